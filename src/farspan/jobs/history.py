"""How far each site's history has got, as the other sites remember it. No I/O and no clock.

A site logs a mark, then offers it to another site, which remembers it. Only one mark is on offer
to each site at a time. So a site that is shown any other mark above the last confirmed one has
lost the part of its log that had it, however much it has logged since.
"""

from collections.abc import Collection

from msgspec import Struct, field
from msgspec.structs import replace

from farspan.versions.api import Loss, Settlement

KEPT_DATES = 256  # beyond that, the older ones are thinned out


class Mark(Struct, frozen=True, order=True, array_like=True):
    """A place in a site's log. The time is an entry's, so no two branches of a log share one."""

    epoch: int = 0  # rises with each loss
    time_us: int = 0


class Told(Struct, frozen=True, array_like=True):
    """The marks of this site that another site may remember."""

    confirmed: Mark = Mark()
    offered: Mark = Mark()
    first_us: int = 0  # of the first mark that this history offered to it; 0 if that is not known

    def predates(self, remembered: Mark) -> bool:
        """Whether a mark is from before a wipe. The other site may have been empty for a while."""
        return 0 < remembered.time_us < self.first_us

    def explains(self, remembered: Mark) -> bool:
        """Whether a mark is in this site's past, or in a part of it that is known to be lost."""
        return (
            remembered.epoch < self.offered.epoch
            or (remembered <= self.confirmed and not self.predates(remembered))
            or remembered == self.offered
        )


class Remembered(Struct, frozen=True, array_like=True):
    """What one site keeps of another's history."""

    mark: Mark = Mark()
    losses: tuple[Loss, ...] = ()

    @property
    def setbacks(self) -> tuple[int, int]:
        """Changes with each loss of that site. One that it finds by itself raises no epoch."""
        return self.mark.epoch, len(self.losses)


class History(Struct):
    """Part of the jobs table, so that finding a loss and refusing the open jobs are one step."""

    epoch: int = 0
    losses: tuple[Loss, ...] = ()
    told: dict[str, Told] = field(default_factory=dict)  # by other site
    heard: dict[str, Remembered] = field(default_factory=dict)
    earliest_cutoffs_us: dict[str, int] = field(default_factory=dict)  # by dataset, after a reload
    restored_us: int = 0  # when this site last found, by itself, that it was restored
    dates: list[tuple[int, int]] = field(default_factory=list)  # of marks: the log's, the site's

    def told_to(self, peer: str) -> Told:
        return self.told.get(peer, Told())

    def heard_from(self, peer: str) -> Remembered:
        return self.heard.get(peer, Remembered())

    def open_loss(self, dataset: str = "") -> Loss | None:
        """This site's earliest unsettled loss, of its past or else of that dataset's rows."""
        unsettled = [x for x in self.losses if not x.settlement and x.dataset in ("", dataset)]
        return min(unsettled, key=lambda loss: loss.since_us, default=None)

    @property
    def began_us(self) -> int:
        """When it first offered a mark to another site, or 0 if that is not known."""
        return min((told.first_us for told in self.told.values()), default=0)

    def disowns(self, began_us: int) -> bool:
        """Whether a history that began then may be this site's, before it knew of its wipe."""
        if not (began_us and (loss := self.open_loss())):
            return False
        wipes = (x for x in self.losses if x.went_back and not x.since_us)
        if any(x.settlement and x.found_us >= began_us for x in wipes):
            return False  # that history has resumed since, so it is the site's real past
        wiped = not loss.since_us and loss.witness != loss.site
        return began_us > self.began_us or (wiped and began_us == self.began_us)

    def is_lost_with(self, peers: list[str], recovering: Collection[str] = ()) -> bool:
        """Whether this site and all of these have gone back in time, and none has resumed.

        It does not count if one has resumed that was still `recovering` when it answered. Those
        that this site first met after a restore are left out: they may have seen none of its past.
        """
        older = (peer for peer in peers if not 0 < self.restored_us < self.told_to(peer).first_us)
        sites = [
            (self.losses, False),
            *((self.heard_from(p).losses, p in recovering) for p in older),
        ]
        return all(
            any(x.went_back and (unsure or not x.settlement) for x in losses)
            for losses, unsure in sites
        )

    def proven_epoch(self, peers: list[str], since_us: int) -> int:
        """With an open loss found since then, a new epoch counts once a site has called back."""
        if all(x.settlement or x.dataset or x.found_us <= since_us for x in self.losses):
            return self.epoch
        return max((self.told_to(peer).confirmed.epoch for peer in peers), default=self.epoch)

    def gaps(self) -> list[tuple[int, int]]:
        """The stretches of time whose records the site has lost. Several sites may report each."""
        gaps: list[tuple[int, int]] = []
        for loss in sorted((x for x in self.losses if x.went_back), key=lambda x: x.since_us):
            if gaps and loss.since_us <= gaps[-1][1]:
                gaps[-1] = gaps[-1][0], max(gaps[-1][1], loss.found_us)
            else:
                gaps.append((loss.since_us, loss.found_us))
        return gaps

    def has_checked(self, peer: str) -> bool:
        """Whether a site has compared its memory with this one's, since that was restored."""
        return not self.restored_us or self.told_to(peer).confirmed.time_us > self.restored_us

    def note_restore(self, site: str, backup_us: int, time_us: int) -> bool:
        """Whether that is news."""
        if any(loss.found_us > backup_us and not loss.dataset for loss in self.losses):
            return False
        since_us = self._date(backup_us)
        self.losses += (Loss(site=site, witness=site, since_us=since_us, found_us=time_us),)
        self.restored_us = time_us
        return True

    def reopen(self, site: str, witness: str, since_us: int, time_us: int) -> None:
        """A settled loss has turned out to be greater."""
        since_us = self._date(since_us)
        self.losses += (Loss(site=site, witness=witness, since_us=since_us, found_us=time_us),)

    def forfeit(self, site: str, dataset: str, time_us: int) -> None:
        if all(x.settlement or x.since_us or x.dataset != dataset for x in self.losses):
            loss = Loss(site=site, witness=site, since_us=0, found_us=time_us, dataset=dataset)
            self.losses += (loss,)

    def offer(self, peer: str, time_us: int, site_us: int = 0, notes_first: bool = True) -> None:
        told = self.told_to(peer)
        if told.offered == told.confirmed:
            first_us = time_us if notes_first and peer not in self.told else told.first_us
            self.told[peer] = Told(told.confirmed, Mark(self.epoch, time_us), first_us)
            self.dates += [(time_us, site_us)] * bool(site_us)
            if len(self.dates) > KEPT_DATES:
                del self.dates[1 : KEPT_DATES // 2 : 2]

    def _date(self, time_us: int) -> int:
        """A time of day before all later entries. The log's own keeps any leader's leap."""
        earlier = (site_us for log_us, site_us in reversed(self.dates) if log_us <= time_us)
        return min(time_us, next(earlier, time_us))

    def hear(self, peer: str, told: Told, losses: tuple[Loss, ...]) -> None:
        """Remember a site's new mark, unless the site cannot account for the old one."""
        old = self.heard_from(peer)
        if told.explains(old.mark):
            self.heard[peer] = Remembered(told.offered, _union(old.losses, losses))

    def check(self, site: str, peer: str, remembered: Remembered, time_us: int) -> Loss | None:
        """Take in what `peer` remembers of this site, and return the loss if it shows a new one."""
        told = self.told_to(peer)
        self.losses = _union(self.losses, remembered.losses)
        if remembered.mark == told.offered:
            self.told[peer] = replace(told, confirmed=told.offered)
        if told.explains(remembered.mark):
            return None
        since_us = 0 if told.predates(remembered.mark) else self._date(told.confirmed.time_us)
        loss = Loss(site=site, witness=peer, since_us=since_us, found_us=time_us)
        if self.has_checked(peer) or not self.open_loss():  # else it is the restore that it knows
            self.losses += (loss,)
        self.epoch = remembered.mark.epoch + 1
        mark = Mark(self.epoch, time_us)
        self.told = {other: replace(each, offered=mark) for other, each in self.told.items()}
        return loss

    def settle(self, settlement: Settlement, last_changes_us: dict[str, int]) -> None:
        if not all(loss.settlement for loss in self.losses):
            self.earliest_cutoffs_us = last_changes_us
            self.losses = tuple(
                replace(loss, settlement=loss.settlement or settlement) for loss in self.losses
            )


def _union(ours: tuple[Loss, ...], theirs: tuple[Loss, ...]) -> tuple[Loss, ...]:
    """A site may also lose the record of a loss, or of its settlement.

    A restore narrows the loss of a wiped site to what came after its backup.
    """
    settled_last = sorted(ours + theirs, key=lambda x: (x.settlement is not None, x.since_us))
    by_time = {loss.found_us: loss for loss in settled_last}
    return tuple(by_time[found_us] for found_us in sorted(by_time))

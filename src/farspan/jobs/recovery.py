"""What a site that has lost its past has learnt of it (journal/one-state-for-a-loss.md). No I/O.

The site is recovering exactly while `History.open_loss` finds a loss. All else follows from that.
"""

import heapq
from collections.abc import Collection, Iterable
from itertools import chain

from msgspec import Struct, field

from farspan.jobs.changes import NOTED, Change
from farspan.jobs.erasure_order import Lost, Note, interleaved, woven
from farspan.jobs.history import Told
from farspan.rows.api import Dataset, Quarantine
from farspan.transport.api import Method

KEPT_IDS = 40 * NOTED  # enough for all notes that a witness keeps, and few enough to tell it


class Standing(Struct, frozen=True):
    """What a site says of its own past, to one that catches up with it."""

    told: Told  # to the site that asks, which so sees a loss that this one has yet to find
    recovering: bool  # or, like a site that was just added, it has yet to copy a latest version
    empty: bool  # it may yet be restored from a backup


STANDING: Method[None, Standing] = Method("jobs.standing", None, Standing)


class Listed(Struct, frozen=True):
    """What `site restore` has shown of a dataset."""

    dataset: Dataset
    loads: list[str]  # the last ids


class Recovery(Struct):
    """Part of the jobs table, so that one entry opens or settles a loss with all that it owes."""

    in_force: bool = False  # the entries before that are applied as by releases up to 0.7.0
    owed: dict[str, dict[str, Lost]] = {}  # by `drop_key`, and the site or backup that knows of it
    # By the dataset's name: the notes that earlier losses owed, and that were repeated or given up.
    past: dict[str, list[Note]] = {}
    unfiled: list[Note] = field(default_factory=list, name="settled")  # the same, of release 0.8.0
    witnesses: dict[str, bool] = {}  # that have answered: whether each still had this site's notes
    recovering: list[str] = []  # those that may have lacked their own past when they answered
    dropped: dict[str, list[str]] = {}  # by dataset: loads taken before it heard of a deletion
    unquarantined: dict[str, list[Quarantine]] = {}  # likewise
    listed: list[Listed] = []
    lost_changes: list[Change] = []  # that other sites or later backups know of
    settled_ids: list[int] = []  # of the changes that earlier losses repeated or gave up
    settled_changes: list[Change] = []  # the same, of release 0.11.0
    # Lost changes that needed no repeat, as notes of this past. An older backup may need one.
    carried: list[Change] = []
    later_datasets: list[Dataset] = []  # that later backups have, and the restored one lacks

    def owe_changes(self, lost: Iterable[Change], settled: Iterable[Change] = ()) -> None:
        self.lost_changes = list(dict.fromkeys([*self.lost_changes, *lost]))
        self._settle_changes(settled)

    def all_settled(self) -> set[int]:
        return set(self.settled_ids).union(*(each.ids for each in self.settled_changes)) - {0}

    def settle_ids(self, ids: Iterable[int]) -> None:
        """One that drops out is only asked for again, should a site still have its note."""
        self.settled_ids = list(dict.fromkeys([*self.settled_ids, *ids]))[-KEPT_IDS:]

    def carry(self, notes: list[Change]) -> None:
        every = list(dict.fromkeys([*self.carried, *notes]))
        self.settle_ids(each.identity for each in every[:-NOTED])
        self.carried = every[-NOTED:]

    def news_among(self, notes: Iterable[Change]) -> list[Change]:
        """Those that it does not owe yet. A note that opens now is news, if it did not before."""
        owed = {(each.identity, each.sealed_id) for each in self.lost_changes}
        own = {each.identity for each in self.carried}
        return [e for e in notes if not (e.identity in own or (e.identity, e.sealed_id) in owed)]

    def _settle_changes(self, settled: Iterable[Change]) -> None:
        self.settled_changes = list(dict.fromkeys([*self.settled_changes, *settled]))[-4 * NOTED :]

    def owe(self, dataset: str, source: str, lost: Lost, weaves: bool = True) -> None:
        """Until the loss is settled, this only grows. A later answer may add older notes."""
        if lost.notes:
            known = self.owed.setdefault(dataset, {}).get(source, lost)
            if weaves:
                both = Lost(
                    min(known.after_us, lost.after_us), woven(known.notes, None, lost.notes)
                )
            else:
                both = Lost(known.after_us, list(dict.fromkeys([*known.notes, *lost.notes])))
            self.owed[dataset][source] = both

    def hear(self, peer: str, remembers: bool, recovering: bool) -> None:
        self.witnesses[peer] = remembers or self.witnesses.get(peer, False)
        self.recovering = [other for other in self.recovering if other != peer]
        self.recovering += [peer] * recovering

    @property
    def settled(self) -> set[Note]:
        return set(self.unfiled).union(*self.past.values())

    def settle(self, dormant: Collection[str] = (), files: bool = True, ids: bool = True) -> None:
        kept = {dataset: self.owed.pop(dataset) for dataset in dormant if dataset in self.owed}
        for dataset, sources in self.owed.items():
            name, lists = name_of(dataset), [lost.notes for lost in sources.values()]
            if files and ids:
                in_order = interleaved([self.past.get(name, []), *lists])
                self.past[name] = list(dict.fromkeys(in_order))
            elif files:
                notes = heapq.merge(self.past.get(name, ()), *lists, key=lambda note: note.time_us)
                self.past[name] = list(dict.fromkeys(notes))
            else:
                self.unfiled = list(dict.fromkeys(chain(self.unfiled, *lists)))
        if ids:
            oldest_first = sorted(each.ids for each in self.lost_changes)
            self.settle_ids(filter(None, chain(*oldest_first)))
        else:
            self._settle_changes(self.lost_changes)
        self.owed, self.witnesses, self.lost_changes = kept, {}, []
        self.dropped, self.unquarantined, self.listed, self.later_datasets = {}, {}, [], []


def name_of(dataset: str) -> str:
    """Erasures go by the name in a `drop_key`, since a dataset may come back with another id."""
    return dataset.partition("/")[0]

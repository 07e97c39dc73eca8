"""What a site that has lost its past has learnt of it (journal/one-state-for-a-loss.md). No I/O.

The site is recovering exactly while `History.open_loss` finds a loss. All else follows from that.
"""

from collections.abc import Collection

from msgspec import Struct

from farspan.jobs.erasure_order import Lost, Note
from farspan.jobs.history import Told


class Standing(Struct, frozen=True):
    """What a site says of its own past, to one that catches up with it."""

    told: Told  # to the site that asks, which so sees a loss that this one has yet to find
    recovering: bool  # or, like a site that was just added, it has yet to copy a latest version
    empty: bool  # it may yet be restored from a backup


class Recovery(Struct):
    """Part of the jobs table, so that one entry opens or settles a loss with all that it owes."""

    in_force: bool = False  # the entries before that are applied as by releases up to 0.7.0
    owed: dict[str, dict[str, Lost]] = {}  # by `drop_key`, and the site or backup that knows of it
    settled: list[Note] = []  # that earlier losses owed, and that were repeated or given up
    witnesses: dict[str, bool] = {}  # that have answered: whether each still had this site's notes
    recovering: list[str] = []  # those that may have lacked their own past when they answered

    def owe(self, dataset: str, source: str, lost: Lost) -> None:
        """Until the loss is settled, this only grows."""
        if lost.notes:
            known = self.owed.setdefault(dataset, {}).get(source, lost)
            notes = list(dict.fromkeys([*known.notes, *lost.notes]))
            self.owed[dataset][source] = Lost(known.after_us, notes)

    def hear(self, peer: str, remembers: bool, recovering: bool) -> None:
        self.witnesses[peer] = remembers or self.witnesses.get(peer, False)
        self.recovering = [other for other in self.recovering if other != peer]
        self.recovering += [peer] * recovering

    def settle(self, dormant: Collection[str] = ()) -> None:
        kept = {dataset: self.owed.pop(dataset) for dataset in dormant if dataset in self.owed}
        losts = (lost for sources in self.owed.values() for lost in sources.values())
        notes = (note for lost in losts for note in lost.notes)
        self.settled = list(dict.fromkeys([*self.settled, *notes]))
        self.owed, self.witnesses = kept, {}

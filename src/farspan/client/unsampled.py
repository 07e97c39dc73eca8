"""Compares an addition with the site's rows, where earlier releases recorded too little of theirs.

The rows are sums over all loads. So they can show that a load repeats no earlier one, but not that
it does: users may have repeated themselves. A load that they do not clear is refused.
"""

from collections.abc import Iterator, Sequence
from datetime import date

import numpy as np
from numpy.typing import NDArray

from farspan.client.rows import RowsClient
from farspan.errors import Conflict
from farspan.inputs.staging import Staged
from farspan.rows.api import Additions, Size
from farspan.rows.batch import Batch
from farspan.rows.holding import pairs_of, slots_of
from farspan.rows.records import SLOTS
from farspan.rows.samples import HELD_SHARE, LEAST_LINES
from farspan.rows.texts import Texts, offsets_of

SENT_ENTRIES = 2**19
TELLING_ROWS = 500  # of a load, that some slots must have to stand for all of it
FILES_AT_ONCE = 500
CHANCE = 1e-3  # that the lines which a new file starts with all happen to be stored


def check_new(
    client: RowsClient, dataset: str, day: date | None, staged: Staged, earlier: Additions
) -> None:
    """Raise Conflict if the load may have the lines of an earlier one, or one of its files."""
    if client.holdings(dataset).unreadable:  # this may be the load that brings them back
        return
    least, site = earlier.least_unsampled, _Site(client, dataset, day)
    if least and _may_hold(site, staged, least):
        what = "this load may have nearly all lines that an earlier release added in one load"
    elif earlier.unmarked and (name := _stored_file(site, staged.probes)):
        what = f"{name} may be among the files that an earlier release added"
    else:
        return
    raise Conflict(
        f"{what} to dataset {dataset}, whose rows have the same users and items; name only what is "
        "new, or to add all of it, give the load an --id"
    )


class _Site:
    def __init__(self, client: RowsClient, dataset: str, day: date | None) -> None:
        self._client, self._dataset, self._day = client, dataset, day

    def compare(self, batch: Batch) -> Iterator[tuple[NDArray[np.bool_], int]]:
        """Step by step, the entries that are known to be stored, and the next slot to compare."""
        slots, start, stored = slots_of(batch), 0, np.zeros(batch.entries, bool)
        while start < SLOTS:
            rest = batch.take(np.flatnonzero(slots >= start))
            held = self._client.held(self._dataset, self._day, rest)
            places = np.flatnonzero(np.repeat(slots >= start, np.diff(batch.indptr)))
            stored[places[held.entries]], start = True, held.stop
            yield stored, start


def _may_hold(site: _Site, staged: Staged, least: Size) -> bool:
    """Whether enough of its entries are stored to make up an addition of that size."""
    if sum(staged.lines) < HELD_SHARE * least.lines:
        return False
    kept, stop = Batch([], [0], [], [], "add"), SLOTS
    for batch in map(staged.batch, range(len(staged))):
        kept, stop = _first_rows(_joined([kept, batch]), stop)
    pairs = pairs_of(kept)
    for stored, compared in site.compare(kept):
        count, share = len(np.unique(pairs[stored])), min(compared, stop) / SLOTS
        if count >= HELD_SHARE * least.entries:
            return True
        if share * least.rows >= TELLING_ROWS and 2 * count < share * least.entries:
            return False
    return stop < SLOTS


def _stored_file(site: _Site, probes: Sequence[tuple[str, Batch]]) -> str | None:
    """One whose lines are stored: nearly all, or if it has grown, too many of the first."""
    found: list[NDArray[np.bool_]] = []
    for at in range(0, len(probes), FILES_AT_ONCE):
        batches = [batch for _, batch in probes[at : at + FILES_AT_ONCE]]
        *_, (stored, _) = site.compare(_joined(batches))
        found += np.split(stored, np.cumsum([batch.entries for batch in batches[:-1]], dtype=int))
    runs = [int(np.append(each, False).argmin()) for each in found]
    all_stored, all_lines = sum(int(each.sum()) for each in found), sum(map(len, found))
    for (name, _), stored, run in zip(probes, found, runs, strict=True):
        usual = (all_stored - run) / max(1, all_lines - run)
        if stored.mean() >= HELD_SHARE or (run >= LEAST_LINES and usual**run * len(runs) < CHANCE):
            return name
    return None


def _first_rows(batch: Batch, stop: int) -> tuple[Batch, int]:
    """Its rows in the slots below `stop`, which is halved until they can be sent at once."""
    slots, lengths = slots_of(batch), np.diff(batch.indptr)
    while stop > 1 and np.maximum(lengths, 1)[slots < stop].sum() > SENT_ENTRIES:
        stop //= 2
    return batch.take(np.flatnonzero(slots < stop)), stop


def _joined(batches: Sequence[Batch]) -> Batch:
    return Batch(
        Texts.join([batch.keys for batch in batches]),
        offsets_of(np.concatenate([np.diff(batch.indptr) for batch in batches])),
        np.concatenate([batch.indices for batch in batches]),
        np.concatenate([batch.values for batch in batches]),
        "add",
    )

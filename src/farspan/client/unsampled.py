"""Compares an addition with the site's rows, where earlier releases recorded too little of theirs.

The rows are sums over all loads. So they can show that a load repeats no earlier one, but not that
it does: users may have repeated themselves. A load that they do not clear is refused.
"""

from collections.abc import Callable, Sequence
from datetime import date
from functools import partial

import numpy as np

from farspan.client.rows import RowsClient
from farspan.errors import Conflict
from farspan.inputs.staging import Staged
from farspan.rows.api import Additions, Held, Size
from farspan.rows.batch import Batch
from farspan.rows.holding import slots_of
from farspan.rows.records import SLOTS
from farspan.rows.samples import HELD_SHARE
from farspan.rows.texts import Texts, offsets_of

SENT_ENTRIES = 2**19
TELLING_ROWS = 500  # of a load, that some slots must have to stand for all of it
FILES_AT_ONCE = 20


def check_new(
    client: RowsClient, dataset: str, day: date | None, staged: Staged, earlier: Additions
) -> None:
    """Raise Conflict if the load may have the lines of an earlier one, or one of its files."""
    if client.holdings(dataset).unreadable:  # this may be the load that brings them back
        return
    least = earlier.least_unsampled
    held, ask = partial(client.held, dataset, day), partial(client.stored_file, dataset, day)
    if least and _may_hold(held, staged, least):
        what = "this load may have nearly all lines that an earlier release added in one load"
    elif earlier.unmarked and (name := _stored_file(ask, staged)):
        what = f"{name} may be among the files that an earlier release added"
    else:
        return
    raise Conflict(
        f"{what} to dataset {dataset}, whose rows have the same users and items; name only what is "
        "new, or to add all of it, give the load an --id"
    )


def _may_hold(held: Callable[[Batch], Held], staged: Staged, least: Size) -> bool:
    """Whether enough of its entries are stored to make up an addition of that size."""
    if sum(staged.lines) < HELD_SHARE * least.lines:
        return False
    kept, stop = Batch([], [0], [], [], "add"), SLOTS
    for batch in map(staged.batch, range(len(staged))):
        kept, stop = _first_rows(_joined([kept, batch]), stop)
    slots, start, count = slots_of(kept), 0, 0
    while start < SLOTS:
        answer = held(kept.take(np.flatnonzero(slots >= start)))
        count, start = count + answer.entries, answer.stop
        share = min(start, stop) / SLOTS
        if count >= HELD_SHARE * least.entries:
            return True
        if share * least.rows >= TELLING_ROWS and 2 * count < share * least.entries:
            return False
    return stop < SLOTS


def _stored_file(ask: Callable[[Batch], int | None], staged: Staged) -> str | None:
    end = Batch(["end"], [0, 0], [], [], "add")
    for at in range(0, len(staged.probes), FILES_AT_ONCE):
        probes = staged.probes[at : at + FILES_AT_ONCE]
        number = ask(_joined([batch for _, lines in probes for batch in (lines, end)]))
        if number is not None:
            return probes[number][0]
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

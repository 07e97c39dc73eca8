"""Entries whose items the dataset does not have yet. They count in the first cut that has them.

They are stored with their rows, in columns from `WAITING` on, which only this site knows. So they
are replaced, erased, repaired and dropped with those rows. Column `WAITING + n` stands for the
site's n-th awaited name, or in a dataset without a catalogue, for column n.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.rows.api import RowShard
from farspan.rows.batch import WAITING
from farspan.rows.catalogue import LOST, Catalogues
from farspan.rows.state import Ledger
from farspan.rows.texts import offsets_of
from farspan.sitelog.host import Host
from farspan.specs import Cut


async def resolve(
    host: Host, catalogues: Catalogues, ledger: Ledger, cut: Cut, shard: RowShard
) -> tuple[RowShard, NDArray[np.bool_]]:
    """Move a stored shard's waiting entries to their columns. Also say which rows' still wait."""
    lasts = shard.indices[shard.indptr[1:] - 1] if ledger.has_waiting and len(shard.indices) else 0
    if np.max(lasts) < WAITING:
        return shard, np.zeros(len(shard.key_hashes), bool)
    named = ledger.dataset.catalogue_digest is not None
    columns = await catalogues.awaited_columns(cut.dataset) if named else None
    return await host.compute(place, shard, columns, cut.columns)


def place(
    shard: RowShard, columns: NDArray[np.int32] | None, width: int
) -> tuple[RowShard, NDArray[np.bool_]]:
    """`columns` has the column of each awaited name. Those from `width` on do not count."""
    _, indptr, indices, values = shard
    waits = np.flatnonzero(indices >= WAITING)
    rows, numbers = indptr.searchsorted(waits, "right") - 1, indices[waits] - WAITING
    targets = numbers if columns is None else columns[numbers]
    if (targets == LOST).any():
        raise Unavailable(
            "some entries wait for items whose names are in a lost file; `farspan dataset show` "
            "at this site says what to load again"
        )
    lengths = np.diff(indptr) - np.bincount(rows, minlength=len(indptr) - 1)
    left_out = np.bincount(rows[targets >= width], minlength=len(lengths)) > 0
    due = np.flatnonzero(targets < width)
    due = due[np.lexsort((targets[due], rows[due]))]
    rows, targets, added = rows[due], targets[due], values[waits[due]]
    firsts = np.flatnonzero((np.diff(rows, prepend=-1) != 0) | (np.diff(targets, prepend=-1) != 0))
    if doubled := len(firsts) < len(
        rows
    ):  # a name has two numbers if its file was lost for a while
        rows, targets = rows[firsts], targets[firsts]
        added = np.add.reduceat(added.astype(np.float64), firsts)
    stops = indptr[rows] + lengths[rows]
    places = _search(indices, indptr[rows], stops, targets)
    meets = (places < stops) & (indices[places] == targets)
    sums = added.astype(np.float64) + np.where(meets, values[places], 0)
    gone, new = np.sort(np.concatenate([waits, places[meets]])), sums != 0
    for changed, step in (rows[meets], -1), (rows[new], 1):
        lengths += step * np.bincount(changed, minlength=len(lengths))
    places = (places - gone.searchsorted(places))[new]
    indices = np.insert(np.delete(indices, gone), places, targets[new])
    if values.strides == (0,) and not (doubled or meets.any()):
        values = np.broadcast_to(np.float32(1), len(indices))
    else:
        values = _joined([np.delete(values, gone), sums[new]], places)
    return RowShard(shard.key_hashes, offsets_of(lengths), indices, values), left_out


def _joined(
    parts: Sequence[NDArray[np.floating]], places: NDArray[np.intp]
) -> NDArray[np.floating]:
    """The first part with the second inserted, as float32 if that loses nothing."""
    narrow = [part.astype(np.float32, copy=False) for part in parts]
    if all(map(np.array_equal, narrow, parts)):
        return np.insert(narrow[0], places, narrow[1])
    return np.insert(parts[0].astype(np.float64, copy=False), places, parts[1])


def _search(
    indices: NDArray[np.int32],
    starts: NDArray[np.int64],
    stops: NDArray[np.int64],
    targets: NDArray[np.int32],
) -> NDArray[np.int64]:
    """Where each target belongs in its own ascending range of the indices."""
    while (unsettled := starts < stops).any():
        middles = (starts + stops) // 2
        above = unsettled & (indices[middles] < targets)
        starts, stops = np.where(above, middles + 1, starts), np.where(above, stops, middles)
    return starts

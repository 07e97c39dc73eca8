"""A model of the memory and the disk space that a job takes, and whether a site's nodes have them.

journal/job-footprint.md has the measurements behind the constants.
"""

from collections.abc import Sequence
from typing import NamedTuple

from farspan.algorithm.layout import BUILD_BYTES_PER_ENTRY, Layout, shard_count
from farspan.algorithm.tallies import word_unit
from farspan.jobs.api import Footprint
from farspan.jobs.protocol import Demand
from farspan.kernels.narrow import SLAB
from farspan.kernels.runs import suits
from farspan.placement import MIN_COPIES
from farspan.runtime.estimate import SEARCHED, usual_rounds
from farspan.runtime.memory import (
    Room,
    Shape,
    divide,
    least_budget_bytes,
    least_bytes,
    spared_bytes,
)
from farspan.specs import Weighting

_PLACE_BYTES = 1.125  # of an entry of a crowded shard
_CELL_BYTES = 1 / 1024  # of each of its cells, filled or not
_COUNT_BYTES = 0.125 + 0.2  # a bit for each entry, and a byte for the usual share that is not 1
_THIN_PLACE_BYTES = 4
FLOAT_BYTES = 4
_BUILD_BYTES_OF_COUNTS = 7  # of memory for each entry, at least, while a shard is laid out
_TALLY_BYTES = 24  # of a shard's sums for a column, unless it is crowded with counts
_LOOSE_TALLY_BYTES = 6  # for each entry, in place of those
_LOADING_BYTES, _SPARE_BYTES = 4, 2
_CHECKPOINT_BLOCKS = 3.5  # of float32: the basis that a restart keeps, and both forecasts
_RECORD_BYTES = 8  # of an item in a version, besides those


class Size(NamedTuple):
    """Of a site's rows."""

    rows: int
    entries: int
    value_bytes: int  # of a raw value: 0 if all are alike, 1 or 2 for counts, or else 4


class _Dense(NamedTuple):
    """The bytes that a site keeps for each direction of a job."""

    of_row: int
    of_column: int

    def bytes(self, rows: int, columns: int, directions: int) -> int:
        return directions * (self.of_row * rows + self.of_column * columns)


# Of a cold job, and of a warm one.
_OPEN_DENSE = _Dense(28, 20), _Dense(18, 18)
_DECODED_BYTES = 5, 2.5  # of those for a column: the basis, which is dropped before any is spilled
_PRIVATE_DENSE = _Dense(56, 20), _Dense(20, 10)
_PRIVATE_RARE_DENSE = _Dense(56, 12), _Dense(20, 9)  # its rounds leave out the rare items
_SEARCH_DENSE = _Dense(12, 1)  # for each of a private night's random directions
_COMMON_PICKS = 100  # for each item, below which many are rare
# For each component. An open job with few items in use makes no passes, and a private one may leave
# nearly all items out of them.
_LEAST_OPEN_DENSE = _Dense(4, 4)
_LEAST_PRIVATE_DENSE = _Dense(12, 0)
_LEAST_SHARE = 0.8  # of the entries that a rounded sample has shown


def message_bytes(wan_bytes: int, sites: int) -> int:
    """What a site stores: its parts of each sum, the others' for its strips, and each answer once.

    Parts and answers each make about half of the traffic.
    """
    return wan_bytes * (3 * sites - 1) // (2 * sites * max(sites - 1, 1))


def footprint(
    job: Demand, size: Size, rooms: Sequence[Room], private: bool, copies: int = MIN_COPIES
) -> Footprint:
    """Of the node with the least room, among those that would do the work.

    A job leaves out a node whose disk is full. So if the job does not fit on all nodes, it may on
    those with the most room.
    """
    roomiest = sorted(rooms, key=lambda room: -room.disk_bytes / room.threads)
    on_all = _tightest(job, size, roomiest, private, copies)
    fewer = range(len(rooms), min(copies, MIN_COPIES) - 1, -1)
    tried = (_tightest(job, size, roomiest[:n], private, min(copies, n)) for n in fewer)
    return next((each for each in tried if each.fits), on_all)


def _tightest(
    job: Demand, size: Size, rooms: Sequence[Room], private: bool, copies: int
) -> Footprint:
    layout = Layout(job.columns, job.k, job.settings, job.k * job.warm)
    shard_rows = size.rows // shard_count(size.rows, size.entries, job.columns)
    shape, threads = Shape.of(layout, private, shard_rows), sum(room.threads for room in rooms)
    least = size._replace(entries=int(_LEAST_SHARE * size.entries))
    common = size.entries >= _COMMON_PICKS * job.columns
    private_dense = _PRIVATE_DENSE if common else _PRIVATE_RARE_DENSE
    dense = (private_dense if private else _OPEN_DENSE)[job.warm]
    tile_bytes = _tile_bytes(layout, size, job.weighting)
    dense_bytes = dense.bytes(size.rows, job.columns, min(job.columns, layout.width))
    searched = min(job.columns, SEARCHED) * (private and job.warm)
    dense_bytes += _SEARCH_DENSE.bytes(size.rows, job.columns, searched)
    usual_bytes = tile_bytes + _tally_bytes(layout, size, job.weighting) + dense_bytes
    least_dense = _LEAST_PRIVATE_DENSE if private else _LEAST_OPEN_DENSE
    least_dense_bytes = least_dense.bytes(size.rows, job.columns, job.k)
    least_cached_bytes = int(_LEAST_SHARE * (tile_bytes + least_dense_bytes))
    real = size.value_bytes == FLOAT_BYTES
    build_bytes = BUILD_BYTES_PER_ENTRY if real else _BUILD_BYTES_OF_COUNTS
    shards = shard_count(size.rows, int(size.entries / _LEAST_SHARE), job.columns)  # at most
    shard_bytes = build_bytes * least.entries // shards
    least_memory_bytes = least_bytes(shape, shard_bytes)
    fixed_bytes = least_memory_bytes + min(shape.solver_bytes, shape.scores_bytes)  # if both peak
    needed_bytes, decoded_bytes = _needed_and_decoded(job, layout, size, private, dense_bytes)
    entry_bytes = usual_bytes - dense_bytes
    least_version_bytes = copies * _LOADING_BYTES * job.columns * job.k // len(rooms)
    stored_bytes = _stored_bytes(job, layout, copies) // len(rooms)

    def of_node(room: Room) -> Footprint:
        kept_bytes = divide(room.budget_bytes, room.threads, shape).kept_bytes
        own_bytes = usual_bytes * room.threads // threads
        spare_bytes = kept_bytes * threads // room.threads - needed_bytes  # as if of the site
        streamed_bytes = min(max(0, entry_bytes + decoded_bytes - spare_bytes), entry_bytes)
        spill_bytes = (streamed_bytes + max(0, -spare_bytes)) * room.threads // threads
        least_spill_bytes = max(0, least_cached_bytes * room.threads // threads - kept_bytes)
        least_spill_bytes += spared_bytes(least_spill_bytes)
        memory_bytes = min(fixed_bytes + own_bytes, room.budget_bytes)
        return Footprint(
            memory_bytes=max(memory_bytes, fixed_bytes),
            least_budget_bytes=least_budget_bytes(shape, shard_bytes, room.budget_bytes),
            least_memory_bytes=least_memory_bytes,
            budget_bytes=room.budget_bytes,
            machine_bytes=room.machine_bytes,
            spill_bytes=spill_bytes,
            disk_bytes=spill_bytes + stored_bytes,
            # A private version has no loadings for its rare items, which may be nearly all.
            least_disk_bytes=least_spill_bytes + least_version_bytes * (not private),
            free_disk_bytes=room.disk_bytes,
        )

    def margin(own: Footprint) -> tuple[bool, int]:
        return own.fits, own.free_disk_bytes - own.disk_bytes

    return min(map(of_node, rooms), key=margin)


def _needed_and_decoded(
    job: Demand, layout: Layout, size: Size, private: bool, dense_bytes: int
) -> tuple[int, int]:
    """Of the dense bytes: those that go to disk if they must, and those that only displace entries.

    An open job's needs peak in its last round, with copies of all messages, or when the components
    have taken the place of the sites' parts of the sums.
    """
    if private or layout.exact_type:
        return dense_bytes, 0
    width = min(job.columns, layout.width)
    at_end_bytes = _LOADING_BYTES * job.k * job.columns + job.message_bytes // 2
    needed_bytes = max(job.message_bytes, at_end_bytes) + job.warm * width * job.columns
    needed_bytes += _OPEN_DENSE[job.warm].bytes(size.rows, 0, width)
    needed_bytes += _checkpoint_bytes(job, layout, size.rows)
    return needed_bytes, int(_DECODED_BYTES[job.warm] * width * job.columns)


def _checkpoint_bytes(job: Demand, layout: Layout, rows: int) -> int:
    """An open job whose basis outgrows its limit restarts from a checkpoint, in two copies."""
    rounds = job.rounds or usual_rounds(job.settings, job.warm, private=False)
    if min(rounds * layout.width, job.columns) < layout.most_basis:
        return 0
    values = layout.width * (_CHECKPOINT_BLOCKS * job.columns + 2 * rows)
    return int(MIN_COPIES * FLOAT_BYTES * values)


def _stored_bytes(job: Demand, layout: Layout, copies: int) -> int:
    """A large job deletes its sums' terms, over half of its messages, before it publishes."""
    item_bytes = _LOADING_BYTES * job.k + _SPARE_BYTES * max(layout.m - job.k, 0) + _RECORD_BYTES
    all_bytes = MIN_COPIES * job.message_bytes
    left_bytes = all_bytes if layout.small else all_bytes // 2
    return max(all_bytes, left_bytes + copies * item_bytes * job.columns)


def is_crowded(rows: int, entries: int, columns: int) -> bool:
    """Whether an average shard of a site gets the crowded layout, and not the thin one."""
    shards = shard_count(rows, entries, columns)
    return suits(rows // shards, columns, entries // shards)


def _tile_bytes(layout: Layout, size: Size, weighting: Weighting) -> int:
    """A second copy is made of thin shards, and for strips that are narrower than a tile."""
    rows, entries, value_bytes = size
    if not is_crowded(rows, entries, layout.columns):
        weighted = {"raw": value_bytes, "binary": 0, "log1p": FLOAT_BYTES * bool(value_bytes)}
        return 2 * (_THIN_PLACE_BYTES + weighted[weighting.values]) * entries
    coded_bytes = _COUNT_BYTES if 0 < value_bytes < FLOAT_BYTES else value_bytes
    copy_bytes = (_PLACE_BYTES + coded_bytes) * entries + _CELL_BYTES * rows * layout.columns
    return int(copy_bytes) * (1 if layout.strip_width >= SLAB else 2)


def _tally_bytes(layout: Layout, size: Size, weighting: Weighting) -> int:
    crowded = is_crowded(size.rows, size.entries, layout.columns)
    if word_unit(weighting) and (
        not size.value_bytes or (size.value_bytes < FLOAT_BYTES and crowded)
    ):
        return 0
    shards = shard_count(size.rows, size.entries, layout.columns)
    return min(_TALLY_BYTES * layout.columns * shards, _LOOSE_TALLY_BYTES * size.entries)

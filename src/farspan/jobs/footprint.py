"""A model of the memory and the disk space that a job takes, and whether a site's nodes have them.

journal/job-footprint.md has the measurements behind the constants.
"""

from collections.abc import Sequence
from typing import NamedTuple

from farspan.algorithm.layout import BUILD_BYTES_PER_ENTRY, Layout, shard_count
from farspan.jobs.api import Footprint
from farspan.jobs.protocol import Demand
from farspan.kernels.runs import suits
from farspan.placement import MIN_COPIES
from farspan.runtime.memory import Room, Shape, divide, least_bytes

_GAP_PADDING = 1.25  # of a crowded shard's runs
_BUILD_BYTES_OF_ONES = 5  # of memory for each entry, while a shard without values is laid out
_BOUNDED_VALUE_BYTES = 2  # in a shard with a row that a private job has scaled down
_TALLY_BYTES = 24  # of a shard's sums for a column, unless its values are small integers
_LOOSE_TALLY_BYTES = 6  # for each entry, in place of those
_LOADING_BYTES = 4


class Size(NamedTuple):
    """Of a site's weighted rows."""

    rows: int
    entries: int
    value_bytes: int  # of each entry in a tile: 0 if all are alike, 1 or 2 for multiples, or else 4


class _Dense(NamedTuple):
    """The bytes that a site keeps for each direction of a job."""

    of_row: int
    of_column: int


_USUAL_DENSE = {False: _Dense(26, 20), True: _Dense(16, 18)}  # by whether the job is warm
_LONG_PRIVATE_DENSE = _Dense(26, 48)  # of a cold job whose many rounds cover all items
_COMMON_PICKS = 100  # for each item, from which a private job's rounds do
_LEAST_DENSE = _Dense(8, 4)
_LEAST_SHARE = 0.8  # of the entries that a rounded sample has shown


def footprint(
    job: Demand, size: Size, rooms: Sequence[Room], private: bool, copies: int = MIN_COPIES
) -> Footprint:
    """Of the node with the least room, among those that would do the work.

    A job leaves out a node whose disk is full. So if the job does not fit on all nodes, it may on
    those with the most room.
    """
    roomiest = sorted(rooms, key=lambda room: -room.disk_bytes / room.threads)
    on_all = _tightest(job, size, roomiest, private, copies)
    fewer = range(len(rooms), copies - 1, -1)
    tried = (_tightest(job, size, roomiest[:count], private, copies) for count in fewer)
    return next((each for each in tried if each.fits), on_all)


def _tightest(
    job: Demand, size: Size, rooms: Sequence[Room], private: bool, copies: int
) -> Footprint:
    layout = Layout(job.columns, job.k, job.settings, job.k * job.warm)
    shape, threads = Shape.of(layout), sum(room.threads for room in rooms)
    usual, least = size, size._replace(entries=int(_LEAST_SHARE * size.entries))
    dense = _USUAL_DENSE[job.warm]
    if private:
        usual = size._replace(value_bytes=_BOUNDED_VALUE_BYTES)
        least = least._replace(value_bytes=min(size.value_bytes, _BOUNDED_VALUE_BYTES))
        if not job.warm and size.entries >= _COMMON_PICKS * job.columns:
            dense = _LONG_PRIVATE_DENSE
    usual_bytes = _cached_bytes(layout, usual, dense) + _tally_bytes(layout, usual)
    least_cached_bytes = _cached_bytes(layout, least, _LEAST_DENSE)
    build_bytes = BUILD_BYTES_PER_ENTRY if size.value_bytes else _BUILD_BYTES_OF_ONES
    shards = shard_count(size.rows, int(size.entries / _LEAST_SHARE), job.columns)  # at most
    least_memory_bytes = least_bytes(shape, build_bytes * least.entries // shards)
    version_bytes = copies * _LOADING_BYTES * job.columns * job.k // len(rooms)
    message_bytes = MIN_COPIES * job.message_bytes // len(rooms)

    def of_node(room: Room) -> Footprint:
        kept_bytes = divide(room.budget_bytes, room.threads, *shape).kept_bytes
        own_bytes = usual_bytes * room.threads // threads
        spill_bytes = max(0, own_bytes - kept_bytes)
        least_spill_bytes = max(0, least_cached_bytes * room.threads // threads - kept_bytes)
        memory_bytes = min(least_memory_bytes + own_bytes, room.budget_bytes)
        return Footprint(
            memory_bytes=max(memory_bytes, least_memory_bytes),
            least_memory_bytes=least_memory_bytes,
            budget_bytes=room.budget_bytes,
            machine_bytes=room.machine_bytes,
            spill_bytes=spill_bytes,
            disk_bytes=spill_bytes + version_bytes + message_bytes,
            # A private version has no loadings for its rare items, which may be nearly all.
            least_disk_bytes=least_spill_bytes + version_bytes * (not private),
            free_disk_bytes=room.disk_bytes,
        )

    def margin(own: Footprint) -> tuple[bool, int]:
        return own.fits, own.free_disk_bytes - own.disk_bytes

    return min(map(of_node, rooms), key=margin)


def _cached_bytes(layout: Layout, size: Size, dense: _Dense) -> int:
    """Of the whole site: its entries by row and by column, and the dense blocks."""
    rows, entries, value_bytes = size
    shards = shard_count(rows, entries, layout.columns)
    if not suits(rows // shards, layout.columns, entries // shards):
        entry_bytes = 4.0 + value_bytes
    elif value_bytes < 4:
        entry_bytes = _GAP_PADDING * (1 + value_bytes)
    else:
        entry_bytes = 2 + value_bytes
    direction_bytes = dense.of_row * rows + dense.of_column * layout.columns
    return int(2 * entry_bytes * entries) + min(layout.columns, layout.width) * direction_bytes


def _tally_bytes(layout: Layout, size: Size) -> int:
    if size.value_bytes < 2:
        return 0
    shards = shard_count(size.rows, size.entries, layout.columns)
    return min(_TALLY_BYTES * layout.columns * shards, _LOOSE_TALLY_BYTES * size.entries)

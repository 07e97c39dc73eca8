"""Adds a load's unknown items to its dataset, which shows them to every site for good."""

from collections.abc import Iterable
from datetime import date
from typing import NamedTuple

import numpy as np

from farspan.client.rows import RowsClient
from farspan.inputs.columns import Columns
from farspan.inputs.ids import as_texts
from farspan.inputs.staging import Staged
from farspan.rows.holders import MARK, NOBODY, Holders, mark_of, tags_of
from farspan.rows.segments.segment import hash_keys

Parts = Iterable[tuple[date | None, Staged]]
"""A load's lines, by their `day` or `as_of`."""


class Added(NamedTuple):
    columns: int = 0
    waits_for_owner: str | None = None  # as in `Loaded`


def add_unknown_items(
    client: RowsClient,
    dataset: str,
    columns: Columns,
    width: int,
    parts: Parts,
    corrects: str | None,
    full_days: tuple[date | None, ...],
) -> Added:
    """Add the items up to `width` that the load may, if their owner answers. The others wait.

    This comes before the load begins, so that every run finds the same numbers for those. The
    users of the load that it `corrects`, and those of its `full_days`, no longer count for them.
    """
    adds = columns.unknown_items == "add"
    if width <= columns.count:
        return Added()
    if columns.items is None:
        return _widen(client, dataset, columns, width, parts) if adds else Added()
    names, added = as_texts(columns.new.texts), Added()
    holders = _holders(client, dataset, columns.count, columns.count + len(names), parts)
    holders = holders._replace(corrects=corrects, full_days=full_days)
    if adds:
        shared = np.array(client.shareable(dataset, names, holders), bool)
        if new := list(names.take(places := np.flatnonzero(shared))):
            owner = client.offer_items(dataset, sorted(new), verbatim_ids=columns.verbatim).owner
            found = client.columns_of(dataset, new, verbatim_ids=columns.verbatim)
            shared[places] = [column is not None for column in found]
            added = Added(int(shared.sum()), owner if None in found else None)
        columns.held = columns.count + np.flatnonzero(~shared & (holders.tags != NOBODY))
    client.await_items(dataset, names, holders, columns.verbatim)
    return added


def _widen(client: RowsClient, dataset: str, columns: Columns, width: int, parts: Parts) -> Added:
    """Up to the last column that a user has who is not erased. A number names nothing."""
    if client.erased(dataset, [], None) is not None:
        used = np.flatnonzero(_holders(client, dataset, columns.count, width, parts).tags)
        width = columns.count + int(used.max(initial=-1)) + 1
    if width > columns.count and (now := client.offer_width(dataset, width)).columns < width:
        columns.held_from = now.columns
        return Added(now.columns - columns.count, now.owner)
    return Added(width - columns.count)


def _holders(client: RowsClient, dataset: str, first: int, width: int, parts: Parts) -> Holders:
    """For each column from `first` on, who has it among the users whose rows the site keeps."""
    least, most = (np.full(width - first, start, np.uint64) for start in (2**64 - 1, 0))
    marks = np.zeros(width - first, MARK)
    has_erasures = client.erased(dataset, [], None) is not None
    for day, staged in parts:
        for batch in map(staged.batch, range(len(staged) * (staged.width > first))):
            late = np.flatnonzero(batch.indices >= first)
            rows, places = np.unique(
                batch.indptr.searchsorted(late, "right") - 1, return_inverse=True
            )
            keys, stays = batch.keys.take(rows), np.ones(len(rows), bool)
            if has_erasures:
                stays[client.erased(dataset, keys, day, batch.op == "replace") or []] = False
            kept = stays[places]
            new, hashes = batch.indices[late[kept]] - first, hash_keys(keys)[places[kept]]
            np.minimum.at(least, new, hashes)
            np.maximum.at(most, new, hashes)
            marks[new] = mark_of(staged.checksum)
    return Holders(tags_of(least, most), marks)

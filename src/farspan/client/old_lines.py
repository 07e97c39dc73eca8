"""Keeps the old lines of an undated load from bringing an erased user back.

A file's time proves that its lines are older than an erasure, but never that they are newer: a copy
has a new time too. The site knows one time for a load, that of its newest file, and applies the
erasures since then. Those between its oldest and its newest file are applied here, file by file.
"""

import time
from collections.abc import Collection, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.client.rows import RowsClient
from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.staging import Staged
from farspan.inputs.threads import map_ahead
from farspan.rows.api import Age, Load

EARLIEST_FILE_NS = 10**18  # 2001; archives and builds give files earlier times that mean nothing


def written_us(staged: Staged) -> int | None:
    """When the last of its files was, if all lines are in files. No line can be newer."""
    times = _times_us(staged.filled)
    return None if None in times else max(filter(None, times), default=None)


def leave_out_erased(client: RowsClient, dataset: str, staged: Staged) -> set[str]:
    """Take each user's lines out of the files that are older than that user's erasure.

    Returns the erased users who may still have lines in a file.
    """
    if not any(map(_is_stored, staged.filled)) or client.returning(dataset, []) is None:
        return set()
    batches = map(staged.batch, range(len(staged)))
    erased = {key for batch in batches for key in client.returning(dataset, batch.keys) or ()}
    if not erased:
        return erased
    now_us = time.time_ns() // 1000
    times = [each or now_us for each in _times_us(staged.filled)]
    if not (erased_us := client.erased_between(dataset, [*erased], min(times), max(times))):
        return erased
    remaining = erased - erased_us.keys()
    keys = pa.array(erased_us.keys(), pa.large_string())
    last_us = np.array([*erased_us.values(), 0])

    def are_old(source: Source, users: pa.Array) -> NDArray[np.bool_]:
        found = pc.index_in(users, keys).fill_null(-1).to_numpy()
        old = np.asarray(last_us[found] > (_as_us(source.written_ns()) or now_us))
        if _is_stored(source):
            remaining.update(users.filter((found >= 0) & ~old).unique().to_pylist())
        return old

    cuts_ns = sorted({each * 1000 for each in erased_us.values()})
    parts = (each.versions.split(cuts_ns) if each.versions else [] for each in staged.sources)
    staged.leave_out(
        [part for whole, own in zip(staged.sources, parts, strict=True) for part in own or [whole]],
        are_old,
    )
    return remaining


def check_none_return(client: RowsClient, dataset: str, load: Load, keys: Collection[str]) -> None:
    """Raise BadInput if only the times of files would let the load bring one of these back."""
    if load.exported or not load.progress.unsent:
        return
    first_us = min(load.first_us, load.progress.first_us or load.first_us)
    age = Age(first_us=first_us, written_us=load.written_us or Age().written_us)
    if back := client.returning(dataset, [*keys], age):
        who = f"{min(back)!r}" + (f" and {len(back) - 1:,} more" if back[1:] else "")
        raise BadInput(
            f"this load has lines of users who were erased from dataset {dataset} ({who}), in "
            "files that have been written since; those may be new lines, or old ones that were "
            "copied or compacted; pass --as-of with the day of the export, or if those users have "
            "come back and no such file has their old lines, --trust-file-times"
        )


def _is_stored(source: Source) -> bool:
    """A table in memory is as new as a batch is."""
    return bool(source.places or source.written_ns())


def _times_us(sources: Sequence[Source]) -> list[int | None]:
    """Of each of their files. A table in memory has none."""

    def of(source: Source) -> list[int]:
        return list(source.versions.files.values()) if source.versions else [source.written_ns()]

    return [_as_us(time_ns) for times_ns in map_ahead(of, sources) for time_ns in times_ns]


def _as_us(time_ns: int) -> int | None:
    return time_ns // 1000 if time_ns >= EARLIEST_FILE_NS else None

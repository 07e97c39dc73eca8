"""Dates the lines of an undated load by their files, so that old ones bring no erased user back.

The site knows one time for a load, that of its newest file, and applies the erasures since then.
Those between its oldest and its newest file are applied here, file by file.
"""

import time
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.client.rows import RowsClient
from farspan.inputs.entries import Source
from farspan.inputs.staging import Staged
from farspan.inputs.threads import map_ahead
from farspan.rows.texts import Texts

EARLIEST_FILE_NS = 10**18  # 2001; archives and builds give files earlier times that mean nothing


def written_us(staged: Staged) -> int | None:
    """When the last of its files was, if all lines are in files. No line can be newer."""
    times = _times_us(staged.filled)
    return None if None in times else max(filter(None, times), default=None)


def leave_out_erased(client: RowsClient, dataset: str, staged: Staged) -> None:
    """Take each user's lines out of the files that are older than that user's erasure."""
    now_us = time.time_ns() // 1000
    times = [each or now_us for each in _times_us(staged.filled)]
    in_store = any(source.in_store for source in staged.filled)
    if len(set(times)) < 2 and not in_store:
        return
    span = min(times), max(times), in_store
    if client.erased_between(dataset, Texts.of([]), *span) is None:
        return
    erased_us: dict[str, int] = {}
    for number in range(len(staged)):
        erased_us |= client.erased_between(dataset, staged.batch(number).keys, *span) or {}
    if not erased_us:
        return
    keys = pa.array(erased_us.keys(), pa.large_string())
    last_us = np.array([*erased_us.values(), 0])

    def are_old(source: Source, users: pa.Array) -> NDArray[np.bool_]:
        found = pc.index_in(users, keys).fill_null(-1).to_numpy()
        return np.asarray(last_us[found] > (_as_us(source.written_ns()) or now_us))

    cuts_ns = sorted({each * 1000 for each in erased_us.values()})
    parts = (each.versions.split(cuts_ns) if each.versions else [] for each in staged.sources)
    staged.leave_out(
        [part for whole, own in zip(staged.sources, parts, strict=True) for part in own or [whole]],
        are_old,
    )


def _times_us(sources: Sequence[Source]) -> list[int | None]:
    """Of each of their files. A table in memory has none."""

    def of(source: Source) -> list[int]:
        return list(source.versions.files.values()) if source.versions else [source.written_ns()]

    return [_as_us(time_ns) for times_ns in map_ahead(of, sources) for time_ns in times_ns]


def _as_us(time_ns: int) -> int | None:
    return time_ns // 1000 if time_ns >= EARLIEST_FILE_NS else None

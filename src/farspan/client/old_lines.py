"""Keeps the old lines of an undated load from bringing an erased user back.

The site knows one age for a load, and applies the erasures since then. Earlier ones are applied
here, to the lines that are known to be older: by their file's time, or since an earlier load had
them. Where it is only known that there are such lines, the load is refused.
"""

import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.client import rewrites
from farspan.client.rows import RowsClient
from farspan.errors import BadInput
from farspan.inputs import stretches
from farspan.inputs.entries import Source
from farspan.inputs.staging import Staged
from farspan.inputs.threads import map_ahead
from farspan.rows.api import Age, Load, Seen

EARLIEST_FILE_NS = 10**18  # 2001; archives and builds give files earlier times that mean nothing


def written_us(staged: Staged) -> int | None:
    """When the last of its files was, if all lines are in files. No line can be newer."""
    times = _times_us(staged.filled)
    return None if None in times else max(filter(None, times), default=None)


def leave_out_erased(
    client: RowsClient, dataset: str, staged: Staged, trial: Callable[[], Load]
) -> None:
    """Take each user's lines out that are older than that user's erasure, or raise BadInput.

    `trial` gives the load as the site would record it.
    """
    if (
        not any(each.places or each.versions for each in staged.filled)
        or client.returning(dataset, []) is None
    ):
        return
    batches = map(staged.batch, range(len(staged)))
    erased = {key for batch in batches for key in client.returning(dataset, batch.keys) or ()}
    if not erased:
        return
    now_us = time.time_ns() // 1000
    times = [each or now_us for each in _times_us(staged.filled)]
    old = _Old(client.erased_between(dataset, [*erased], min(times), max(times)), now_us)
    load = trial()
    first_us = min(load.first_us, load.progress.first_us or load.first_us)
    age = Age(first_us=first_us, written_us=load.written_us or Age().written_us)
    let_in = client.returning(dataset, [*erased], age) or []
    earlier = client.loads(dataset) if let_in and not load.exported else []

    def barred_from(other: Seen) -> set[str]:
        return set(let_in) - set(client.returning(dataset, let_in, Age(load=other.id)) or ())

    held = old.find(staged, earlier, barred_from) if earlier else []
    old.leave_out(staged)
    staged.returning = len(back := set(let_in) - staged.left_out)
    if earlier and load.progress.unsent and back:
        corrected = [each for each in earlier if load.corrects and each.name == load.name]
        same = [each for each in earlier if each.content == staged.content]
        for each in filter(lambda each: each.left_out, [*held, *same, *corrected]):
            before = set(client.returning(dataset, [*erased], Age(load=each.id), before=True) or ())
            if each.left_out > len(before - back) and len(before & back) > each.returning:
                _refuse(dataset, before & back, "an earlier run left more users out of these lines")
        for each in filter(lambda each: each.erased_rows, corrected):
            _refuse(dataset, back & barred_from(each), "the export that it corrects was older")
    if let_in and load.progress.unsent and not load.exported:
        for table in filter(lambda each: each.versions, staged.filled):
            erased_us = client.erased_between(dataset, let_in, 0, max(times))
            cause = f"{table.name} has moved lines from before the erasure into newer files"
            _refuse(dataset, rewrites.moved(staged, table, erased_us), cause)


class _Old:
    """Which lines are. `erased_us` has the erasures between a load's oldest and newest file."""

    def __init__(self, erased_us: Mapping[str, int], now_us: int) -> None:
        self._erased_us, self._now_us = erased_us, now_us
        self._stretches: list[tuple[int, int, pa.Array]] = []  # with the keys that are old in each
        self._starts: dict[int, int] = {}

    def find(
        self, staged: Staged, earlier: Sequence[Seen], barred_from: Callable[[Seen], set[str]]
    ) -> list[Seen]:
        """Takes note of the earlier loads whose lines it has among others, and returns them."""
        tables = [each for each in staged.filled if each.kind == "table" and not each.versions]
        contents = {each.content for each in earlier} - {staged.content}
        found, starts = stretches.find(staged, tables, contents) if contents else ([], [])
        self._starts = dict(zip(map(id, tables), starts, strict=False))
        held = [each for each in earlier if any(each.content == own.content for own in found)]
        for each in held:
            if keys := barred_from(each):
                own = (stretch for stretch in found if stretch.content == each.content)
                self._stretches += [(start, stop, _texts(keys)) for _, start, stop in own]
        return held

    def leave_out(self, staged: Staged) -> None:
        if not (self._erased_us or self._stretches):
            return
        keys, last_us = _texts(self._erased_us), np.array([*self._erased_us.values(), 0])
        read = Counter[int]()

        def are_old(source: Source, users: pa.Array) -> NDArray[np.bool_]:
            found = pc.index_in(users, keys).fill_null(-1).to_numpy()
            old = np.asarray(last_us[found] > (_as_us(source.written_ns()) or self._now_us))
            if id(source) in self._starts:
                first = self._starts[id(source)] + read[id(source)]
                read[id(source)] += len(users)
                for start, stop, barred in self._stretches:
                    if len(users[(part := slice(max(0, start - first), max(0, stop - first)))]):
                        old[part] |= pc.is_in(users[part], barred).to_numpy(zero_copy_only=False)
            return old

        cuts_ns = sorted({each * 1000 for each in self._erased_us.values()})
        parts = (each.versions.split(cuts_ns) if each.versions else [] for each in staged.sources)
        pairs = zip(staged.sources, parts, strict=True)
        staged.leave_out([part for whole, own in pairs for part in own or [whole]], are_old)


def _refuse(dataset: str, keys: Collection[str], cause: str) -> None:
    if keys:
        who = f"{min(keys)!r}" + (f" and {len(keys) - 1:,} more" if len(keys) > 1 else "")
        raise BadInput(
            f"this load would bring back users who were erased from dataset {dataset} ({who}), "
            f"though {cause}; delete their old lines, or pass --as-of with the day of the export"
        )


def _texts(keys: Collection[str]) -> pa.Array:
    return pa.array(list(keys), pa.large_string())


def _times_us(sources: Sequence[Source]) -> list[int | None]:
    """Of each of their files. A table in memory has none."""

    def of(source: Source) -> list[int]:
        return list(source.versions.files.values()) if source.versions else [source.written_ns()]

    return [_as_us(time_ns) for times_ns in map_ahead(of, sources) for time_ns in times_ns]


def _as_us(time_ns: int) -> int | None:
    return time_ns // 1000 if time_ns >= EARLIEST_FILE_NS else None

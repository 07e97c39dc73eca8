"""What a load's files and tables may have held when an earlier run read them.

These are only candidates. The fingerprint that the site has kept tells which one it was.
"""

import re
from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace
from functools import partial

from farspan.inputs.entries import Entries, Source


def earlier_states(
    sources: Sequence[Source], lines: Sequence[int], wanted: int
) -> Iterator[list[Source]]:
    """Those with `wanted` lines in all, if each source has so many `lines` now."""
    yield from older_versions(sources, lines, [wanted])
    if wanted < sum(lines):
        by_name = list(range(len(sources)))
        by_age = sorted(by_name, key=lambda at: sources[at].written_ns())
        for order in [by_age, by_name][: 1 + (by_age != by_name)]:
            yield _first_lines(sources, lines, order, wanted)


def former_readings(sources: Sequence[Source]) -> Iterator[list[Source]]:
    """How 0.2.0 may have read the same input, if otherwise.

    It took a matrix's parts in the order of their names, which may have been padded since.
    """
    if any(source.as_in_0_2 for source in sources):
        yield [source.as_in_0_2() if source.as_in_0_2 else source for source in sources]
    if any(source.kind != "table" for source in sources):
        names = [source.name for source in sources]
        unpadded = [re.sub(r"(?<!\d)0+(?=\d)", "", name) for name in names]
        given = tuple(range(len(sources)))
        orders = {tuple(sorted(given, key=each.__getitem__)) for each in (names, unpadded)}
        yield from ([sources[at] for at in order] for order in sorted(orders - {given}))


def older_versions(
    sources: Sequence[Source], lines: Sequence[int], wanted: Collection[int]
) -> Iterator[list[Source]]:
    """One Delta table at a time goes back, with all of its partitions that are named."""
    for table in {source.versions.table for source in sources if source.versions}:
        own = {
            at: s.versions
            for at, s in enumerate(sources)
            if s.versions and s.versions.table == table
        }
        others = sum(count for at, count in enumerate(lines) if at not in own)
        for past in zip(*(versions.earlier() for versions in own.values()), strict=False):
            if others + sum(count for count, _ in past) in wanted:
                older = {
                    at: open_it for at, (count, open_it) in zip(own, past, strict=True) if count
                }
                kept = (at for at in range(len(sources)) if at in older or at not in own)
                yield [older[at]() if at in own else sources[at] for at in kept]


def _first_lines(
    sources: Sequence[Source], lines: Sequence[int], order: Sequence[int], wanted: int
) -> list[Source]:
    kept = {}
    for at in order:
        if wanted <= 0:
            break
        source = sources[at]
        head = replace(source, read=partial(_head, source, wanted), versions=None)
        kept[at] = source if lines[at] <= wanted else head
        wanted -= lines[at]
    return [kept[at] for at in sorted(kept)]


def _head(source: Source, lines: int) -> Iterator[Entries]:
    """A file's first lines, or as many whole rows as have no more entries."""
    for chunk in source.read():
        if len(chunk.values) > lines:
            rows, indptr = lines, chunk.indptr
            if indptr is not None:
                rows = int(indptr.searchsorted(lines, "right")) - 1
                indptr, lines = indptr[: rows + 1], int(indptr[rows])
            keys, items, values = chunk.keys[:rows], chunk.items[:lines], chunk.values[:lines]
            yield replace(chunk, keys=keys, items=items, values=values, indptr=indptr)
            return
        lines -= len(chunk.values)
        yield chunk

"""Finds the lines of earlier loads within a later one, by their fingerprints.

A folder may have gained files, and a file lines, at either end. So a stretch is whole files, or
the first or last lines of a file or of the load.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.inputs.entries import Source
from farspan.inputs.fingerprint import Fingerprint
from farspan.inputs.staging import Staged
from farspan.rows.texts import offsets_of


class Stretch(NamedTuple):
    """Lines that are counted on through all sources."""

    content: str
    start: int
    stop: int


def find(
    staged: Staged, tables: Sequence[Source], contents: Iterable[str]
) -> tuple[list[Stretch], list[int]]:
    """The stretches that have one of the contents, and where each table starts."""
    wanted = {content: Fingerprint.of(content) for content in contents}
    sizes = np.unique([each.lines for each in wanted.values() if each.lines > 1]).astype(np.int64)
    edges = offsets_of(np.array([sum(len(e.keys) for e in each.read()) for each in tables], int))
    totals, so_far = {0: 0}, Fingerprint()
    for table, start, stop in zip(tables, edges, edges[1:], strict=False):
        ends = np.unique([sizes, start + sizes, stop - sizes, edges[-1] - sizes])
        for entries in table.read():
            own = ends[slice(*ends.searchsorted(so_far.lines + np.array([1, len(entries.keys)])))]
            for part in staged.fingerprints(table, entries, own - so_far.lines):
                so_far = so_far.plus(part)
                totals[so_far.lines] = so_far.total
    return list(_matches(wanted, totals, edges)), edges[:-1].tolist()


def _matches(
    wanted: dict[str, Fingerprint], totals: dict[int, int], edges: NDArray[np.int64]
) -> Iterator[Stretch]:
    """Given the total of all lines up to some places, in ascending order."""
    places, sums = np.fromiter(totals, np.int64), np.fromiter(totals.values(), np.uint64)
    for content, (total, lines) in wanted.items():
        starts = np.union1d(edges, edges - lines) if lines > 1 else edges
        both = np.stack([starts, starts + lines])
        at = places.searchsorted(both).clip(max=len(places) - 1)
        same = (places[at] == both).all(axis=0) & (sums[at[1]] - sums[at[0]] == np.uint64(total))
        yield from (Stretch(content, start, start + lines) for start in starts[same].tolist())

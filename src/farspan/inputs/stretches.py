"""Finds the lines of earlier loads within a later one, by their fingerprints.

A stretch starts with a file. It ends with one, or if it starts with the load or in the same file,
anywhere: a folder may have gained files, and a file lines.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from farspan.inputs.entries import Source
from farspan.inputs.fingerprint import Fingerprint
from farspan.inputs.staging import Staged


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
    totals, starts, so_far = {0: 0}, [], Fingerprint()
    for table in tables:
        starts.append(so_far.lines)
        ends = np.union1d(sizes, so_far.lines + sizes)
        for entries in table.read():
            own = ends[slice(*ends.searchsorted(so_far.lines + np.array([1, len(entries.keys)])))]
            for part in staged.fingerprints(table, entries, own - so_far.lines):
                so_far = so_far.plus(part)
                totals[so_far.lines] = so_far.total
    return list(_matches(wanted, totals, np.unique(starts).astype(np.int64))), starts


def _matches(
    wanted: dict[str, Fingerprint], totals: dict[int, int], starts: np.ndarray
) -> Iterator[Stretch]:
    """Given the total of all lines up to some places, in ascending order."""
    places, sums = np.fromiter(totals, np.int64), np.fromiter(totals.values(), np.uint64)
    before = sums[places.searchsorted(starts)]
    for content, (total, lines) in wanted.items():
        at = places.searchsorted(starts + lines).clip(max=len(places) - 1)
        same = (places[at] == starts + lines) & (sums[at] - before == np.uint64(total))
        yield from (Stretch(content, start, start + lines) for start in starts[same].tolist())

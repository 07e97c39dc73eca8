"""Hashes of an addition's files and tables, by which a site finds them in a later load.

Sites keep them, so they can never change.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from farspan.inputs.entries import Source
from farspan.inputs.fingerprint import Fingerprint
from farspan.inputs.ids import hash_texts
from farspan.rows.samples import LEAST_LINES
from farspan.rows.texts import Texts

_SHORT_HEADS = LEAST_LINES.bit_length() - 1


class Marks(NamedTuple):
    """A later load that holds one of the files has its hash in one of the first three."""

    parts: list[int]  # of each file or table, and of how it begins; a site keeps only a few
    heads: list[int]  # of how each would have begun when it was shorter
    files: list[int]  # as `parts`, but all are kept, so none may recur by chance
    places: list[int]  # of the paths


def marks_of(
    sources: Sequence[Source],
    contents: Mapping[int, Fingerprint],
    starts: Mapping[int, list[int]],
    key_prefix: str,
) -> Marks:
    """Given each source's fingerprint and `heads`, by its `id`."""
    parts: list[object] = []
    heads: list[object] = []
    files: list[object] = []
    places: list[object] = []
    for source in filter(lambda each: contents[id(each)].lines, sources):
        content, own, place = (
            contents[id(source)],
            starts.get(id(source), []),
            "".join(source.places[:1]),
        )
        found: list[object] = [source.lineage or content, *own[-1:]]
        found += source.versions.files if source.versions else ()
        is_short = not source.versions and content.lines < LEAST_LINES
        parts += found
        heads += [*own, *(f"{place} {mark}" for mark in own[:_SHORT_HEADS])]
        files += [f"{place} {mark}" for mark in found] if is_short else found
        places += source.places
    return Marks(*(_hashed(key_prefix, each) for each in (parts, heads, files, places)))


def _hashed(key_prefix: str, marks: Iterable[object]) -> list[int]:
    hashes = hash_texts(Texts.of([f"{key_prefix} {mark}" for mark in marks]))
    return sorted(set((hashes >> np.uint64(1)).tolist()))

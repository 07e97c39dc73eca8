"""Files of one load that hold the same lines, which would count twice."""

import os
import re
from collections import defaultdict
from collections.abc import Sequence
from itertools import combinations, product

import numpy as np

from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.files import COMPRESSIONS
from farspan.inputs.unfinished import series_of, shard_of

# As desktops and Dropbox name one.
COPY = (
    r"( \(\d{1,2}\)| - Copy( \(\d+\))?| copy( \d+)?| \(copy\)| \([^/]*conflicted copy[^/]*\))"
    r"(?=\.[^/]*$)"
)
PERIOD = r"[\W_]*\d{4}([-_.]?\d\d){0,2}[\W_]*"
_MOST_ALIKE = 100  # files of one size to compare each with, since all shards may have that size


def check_no_repeats(sources: Sequence[Source]) -> None:
    """Raise BadInput if two sources are one file, a file and its copy, or of two runs of a job."""
    files = [each for each in sources if each.identity and each.reading]
    _check_each_once(files)
    _check_no_copies([each.name for each in files])
    _check_no_renamed_copies(files)
    _check_one_set_of_shards([each.name for each in files])


def _check_each_once(sources: Sequence[Source]) -> None:
    seen: dict[object, Source] = {}
    for source in sources:
        for partition in source.partitions[1:] or [{}]:  # those of a Delta table
            other = seen.setdefault((source.identity, *partition.items()), source)
            if other is not source:
                raise BadInput(
                    f"{other.name} and {source.name} are the same file or table, whose lines would "
                    "count twice; name it once, or remove the link"
                )


def _check_no_copies(names: Sequence[str]) -> None:
    seen: dict[str, str] = {}
    for name in names:
        other = seen.setdefault(re.sub(COPY, "", _unpacked(name)), name)
        if other != name:
            copy = "compressed copy" if _unpacked(other) == _unpacked(name) else "copy"
            raise BadInput(
                f"{other} and {name} seem to be one file and its {copy}, whose lines would count "
                "twice; remove one, or if they differ, rename it"
            )


def _check_no_renamed_copies(sources: Sequence[Source]) -> None:
    """In any language, a copy has its original's size and lines, and its path with some words."""
    sizes: defaultdict[int, dict[int, list[Source]]] = defaultdict(dict)
    for source in (each for each in sources if each.size_bytes):
        sizes[source.size_bytes].setdefault(len(source.name), []).append(source)
    for lengths in sizes.values():
        for shorter, longer in combinations(sorted(lengths), 2):
            for original, copy in product(lengths[shorter][:_MOST_ALIKE], lengths[longer]):
                if _adds_words(original.name, copy.name) and _start_alike(original, copy):
                    raise BadInput(
                        f"{original.name} and {copy.name} seem to be one file and its copy, whose "
                        "lines would count twice; remove one, or if both should count, rename one"
                    )


def _adds_words(name: str, longer: str) -> bool:
    """A year or a date names another export. A copied partition ends in its words."""
    same = next((at for at, each in enumerate(name) if each != longer[at]), len(name))
    added = longer[same : same + len(longer) - len(name)]
    in_partition = "=" in name[:same].rpartition("/")[2] and name.find("/", same) > same
    if re.fullmatch(PERIOD, added) or (in_partition and re.fullmatch(r"[\w-]+", added)):
        return False
    return longer.endswith(name[same:]) and series_of(name) != series_of(longer)


def _start_alike(one: Source, other: Source) -> bool:
    a, b = next(one.read(), None), next(other.read(), None)
    if a is None or b is None or not len(a.values):
        return False
    return bool(a.keys == b.keys and a.items == b.items and np.array_equal(a.values, b.values))


def _check_one_set_of_shards(names: Sequence[str]) -> None:
    """A second run may choose another number of shards, or put another hash in their names."""
    sets: dict[tuple[str, str], tuple[int, dict[int, str]]] = {}
    for name in names:
        if shard := shard_of(_unpacked(name)):
            total, files = sets.setdefault((shard.start, shard.end), (shard.total, {}))
            if total != shard.total or shard.number in files:
                other = files.get(shard.number) or min(files.values())
                raise BadInput(
                    f"{other} and {name} are shards of two runs of one export, whose lines would "
                    "count twice; remove the older run's files, or name only the newer ones"
                )
            files[shard.number] = name


def _unpacked(name: str) -> str:
    stem, suffix = os.path.splitext(name := os.path.normpath(name))
    return stem if suffix.lower() in COMPRESSIONS else name

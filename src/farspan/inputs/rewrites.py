"""Tells an export that was written again from one that was appended to.

pandas, pyarrow, Spark and DuckDB draw new file names for each write, and may leave the earlier
files in place. So only the lines tell: a second write of one export has most of them again.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.ids import Hashes, as_texts, hash_texts, scramble
from farspan.inputs.threads import map_ahead

UUID = r"[\da-f]{8}(?:-[\da-f]{4}){3}-[\da-f]{12}"
RANDOM = rf"{UUID}|[\da-f]{{32}}"
# pyarrow and Spark draw one id for all files of a write.
WRITES = ARROW, SPARK = (
    r"(?P<id>[\da-f]{32})-\d+\.parquet",
    rf"part-\d{{5,}}-.*(?P<id>{UUID}).*[-.]c\d{{3}}\..*",
)
SAMPLE = 256  # entries of each write

Write = list[tuple[Source, int]]  # its files, each with the number of its folder


def check_written_once(sources: Sequence[Source]) -> None:
    """Raise BadInput if one write has most entries of another, in the same folders.

    Values do not count, since the second write may have corrected them. Spark appends only when
    it is told to, often a few late lines, so each of its two writes must have most of the other.
    """
    _check_no_twins(sources)
    if not (writes := _sharing_folders(sources)):
        return
    samples = list(map(_sample, writes))
    sizes = np.array(list(map(len, samples)))
    sought, places = np.unique(np.concatenate(samples), return_inverse=True)
    owners = np.arange(len(writes)).repeat(sizes)
    has_most = set[tuple[int, int]]()
    for number, write in enumerate(writes):
        found = np.zeros(len(sought), bool)
        for hashes in _entries(write) if len(sought) else ():
            at = sought.searchsorted(hashes).clip(max=len(sought) - 1)
            found[at[sought[at] == hashes]] = True
        shared = np.bincount(owners, found[places], len(writes))
        for other in np.flatnonzero(2 * shared > sizes).tolist():
            has_most.add((number, other))
            is_spark = re.fullmatch(SPARK, write[0][0].name.rpartition("/")[2])
            if other != number and (not is_spark or (other, number) in has_most):
                raise BadInput(
                    f"the write of {write[0][0].name} has most users and items of the write of "
                    f"{writes[other][0][0].name}, so they may be one export that would count "
                    "twice; remove the older write's files, or to sum both, pass --trust-files"
                )


def _check_no_twins(sources: Sequence[Source]) -> None:
    """DuckDB draws an id for each file. Files of one write may share entries, but hardly all."""
    series = defaultdict[str, list[Source]](list)
    for source in sources:
        folder, _, name = source.name.rpartition("/")
        if source.kind == "table" and re.search(RANDOM, name) and not _write_of(name):
            series[f"{folder}/{re.sub(RANDOM, '', name)}"].append(source)
    for files in (each for each in series.values() if len(each) > 1):
        seen: dict[int, Source] = {}
        for file, total in zip(files, map_ahead(_sum_of, files), strict=True):
            if total and (other := seen.setdefault(total, file)) is not file:
                raise BadInput(
                    f"{other.name} and {file.name} have the same users and items, so they may be "
                    "one export that would count twice; remove the older write's files, or to sum "
                    "both, pass --trust-files"
                )


def _sum_of(source: Source) -> int:
    return sum(int(hashes.sum()) for hashes in _hashes(source, np.uint64(0))) % 2**64


def _write_of(name: str) -> str | None:
    return next((found["id"] for each in WRITES if (found := re.fullmatch(each, name))), None)


def _sharing_folders(sources: Sequence[Source]) -> list[Write]:
    writes, folders = dict[str, Write](), dict[str, int]()
    for source in sources:
        folder, _, name = source.name.rpartition("/")
        if source.kind == "table" and (write := _write_of(name)):
            number = folders.setdefault(folder, len(folders))
            writes.setdefault(write, []).append((source, number))
    counts = Counter(folder for write in writes.values() for folder in {at for _, at in write})
    return [write for write in writes.values() if any(counts[at] > 1 for _, at in write)]


def _sample(write: Write) -> Hashes:
    least = np.empty(0, np.uint64)
    for hashes in _entries(write):
        least = np.union1d(least, hashes)[:SAMPLE].copy()
    return least


def _entries(write: Write) -> Iterator[Hashes]:
    for source, folder in write:
        yield from _hashes(source, scramble(np.array([folder]))[0])


def _hashes(source: Source, salt: np.uint64) -> Iterator[Hashes]:
    for entries in source.read():
        hashes = np.full(len(entries.keys), salt)
        for ids in entries.keys, entries.items:
            hashes = scramble(hashes + hash_texts(as_texts(ids.cast(pa.large_string()))))
        yield hashes if entries.days is None else scramble(hashes + entries.days.astype(np.uint64))

"""What writers and copiers leave in a folder until they are done."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from pathlib import PurePosixPath
from typing import NamedTuple

import msgspec
from pyarrow.fs import FileType

from farspan.errors import BadInput, Unfinished
from farspan.inputs.files import File
from farspan.inputs.partitions import is_partition

SUCCESS = "_SUCCESS"
# Of a job that writes the whole folder.
STAGING = r"_temporary|__magic.*|\.(spark|hive)-staging.*|beam-temp-.*|\.temp-beam.*"
SCRATCH = r"_?_tmp([._].*)?|\.~tmp~|\.rsync-partial|\.distcp\.tmp.*|\.azDownload-.*"
# Each has the name that the file will get. The second is rsync's.
COPIES = (
    r"\.?(.*?)(\._COPYING_|\.inprogress(\..*)?|_?\.(gstmp|tmp|part|partial|filepart|crdownload))",
    r"\.(.+\.\w+|part-.+)\.(?!backup|sha\d+|sample|snappy)[A-Za-z0-9]{6}",
)
# Each shard may have its own hash before the extension. `week-1-of-2027` is none.
SHARD = r"(.*)-(?!\d{1,3}-of-20\d\d(?!\d))(\d+)-of-(\d+)(?:[-_](?!\d{8}\b)[\da-f]{8,})?([^/]*)"


class Commit(msgspec.Struct):
    """Databricks' record of one write."""

    added: list[str] = []
    removed: list[str] = []

    @classmethod
    def read(cls, file: File) -> "Commit":
        with file.open() as raw:
            return msgspec.json.decode(raw.read(), type=cls)


class Shard(NamedTuple):
    """A name such as `plays-00001-of-00003.csv`."""

    start: str
    number: int
    total: int
    end: str


def shard_of(name: str) -> Shard | None:
    found = re.fullmatch(SHARD, name)
    return Shard(found[1], int(found[2]), int(found[3]), found[4]) if found else None


def check_finished(folder: File, listing: Mapping[str, FileType]) -> None:
    """Raise Unfinished if a folder that is read as a whole may lack files."""
    check_no_job(folder, listing)
    for name, kind in listing.items():
        is_data = kind == FileType.Directory and is_partition(name)
        if not is_data and (re.fullmatch(SCRATCH, name) or final_name(name) is not None):
            raise unfinished_write(folder, name)
    shards: defaultdict[tuple[str, int, str], set[int]] = defaultdict(set)
    for name in listing:
        if not name.startswith(".") and (shard := shard_of(name)):
            shards[shard.start, shard.total, "".join(shard.end.partition(".")[1:])].add(
                shard.number
            )
    for (start, total, end), numbers in shards.items():
        if (count := len(numbers)) < total:
            raise Unfinished(
                f"{folder} has only {count} of the files {start}-*-of-{total:05}{end}, so it is "
                "unfinished; wait for the others, or to load just these, name them"
            )


def check_no_job(folder: File, listing: Collection[str]) -> None:
    """Raise BadInput if a job is writing the folder, or has left it half done."""
    for name in listing:
        started = name.startswith("_started_")
        committed = name.replace("_started_", "_committed_") in listing
        if re.fullmatch(STAGING, name) or (started and not committed):
            raise unfinished_write(folder, name)
        if name.startswith("_committed_"):
            removed = Commit.read(folder / name).removed
            if stale := [old for old in removed if PurePosixPath(old).name in listing]:
                raise BadInput(f"{folder} still holds {stale[0]}, which {name} removes; delete it")


def check_no_rewrite(paths: Iterable[str]) -> None:
    """DuckDB writes `tmp_plays.csv`, and then moves it over `plays.csv`."""
    for path in (given := dict.fromkeys(map(PurePosixPath, paths))):
        if path.name.startswith("tmp_") and path.parent / path.name[4:] in given:
            raise unfinished_write(path.parent, path.name)


def arriving(names: Iterable[str]) -> dict[str, str]:
    """The files that are still being copied, by their series."""
    return {series_of(final): name for name in names if (final := final_name(name))}


def check_no_part_arriving(file: File, copies: Mapping[str, str]) -> None:
    """A file that is named may lie among unrelated ones, but `*.csv` misses a part on its way."""
    if copy := copies.get(series_of(file.path.name)):
        raise unfinished_write(file.parent, copy)


def series_of(name: str) -> str:
    """What the parts of one export have in common. Other days' exports differ in it."""
    pieces = re.split(r"((?<!\d)20\d\d[-_.]?[01]\d[-_.]?[0-3]\d(?!\d))", name)
    return "".join(each if at % 2 else re.sub(r"\d+", "#", each) for at, each in enumerate(pieces))


def final_name(name: str) -> str | None:
    return next((found[1] for each in COPIES if (found := re.fullmatch(each, name))), None)


def unfinished_write(folder: File | PurePosixPath, name: str) -> Unfinished:
    return Unfinished(
        f"{folder} holds {name}, so a write to it is unfinished; wait for the writer, or "
        "if it failed, write the folder again"
    )

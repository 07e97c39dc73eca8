"""Which files a folder stands for, and what the folders' names add to their lines.

A table format's folder also holds files that its log has deleted, and an unfinished write lacks
some. Neither may be read as a plain folder.
"""

import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import PurePosixPath
from typing import Literal

import msgspec
import pyarrow as pa
from pyarrow.fs import FileType

from farspan.errors import BadInput
from farspan.inputs.files import File

DELTA_LOG = "_delta_log"
# For each table format, the name of something in its folder.
TABLE_FORMATS = {
    "an Iceberg table": r"metadata/v?\d[^/]*\.metadata\.json(\.gz)?",
    "a Hudi table": r"\.hoodie.*",
    "a Paimon table": r"snapshot/snapshot-\d+",
    "a Lance table": r"_versions|.*\.lance",
    "a DuckLake table": r"ducklake-[\da-f-]+(-delete)?\.parquet",
    "a transactional Hive table": r"(delete_)?delta_\d{7}_\d{7}(_v?\d+)*|base_\d{7}(_v\d+)?",
    "the output of a Spark stream": r"_spark_metadata",
}
UNFINISHED = (
    r"_temporary|_?_tmp([._].*)?|__magic.*|\.(spark|hive)-staging.*"
    r"|.*\.(_COPYING_|inprogress(\..*)?|tmp|part|partial|filepart|crdownload)"
)
HIDDEN = r"\..*|_[^=]*|.*_\$folder\$"


class _Commit(msgspec.Struct):
    """Databricks' record of one write."""

    removed: list[str] = []


def walk(root: File) -> list[tuple[Literal["file", "delta"], File]]:
    """The files and Delta tables at or below `root`, in order of name."""
    found = list(_walk(_within_its_table(root), root.type()))
    if not found:
        raise BadInput(f"the folder {root} has no files")
    return found


def _walk(place: File, kind: FileType) -> Iterator[tuple[Literal["file", "delta"], File]]:
    if kind == FileType.File:
        yield "file", place
        return
    if kind != FileType.Directory:
        wrong = "does not exist" if kind == FileType.NotFound else "is not a regular file"
        raise BadInput(f"{place} {wrong}")
    listing = place.list()
    if DELTA_LOG in listing:
        yield "delta", place
        return
    _check_plain(place, listing)
    _check_finished(place, listing)
    folder = replace(_with_partition(place, place.path.name), finished="_SUCCESS" in listing)
    for name, kind in listing.items():
        if not re.fullmatch(HIDDEN, name):
            yield from _walk(
                replace(folder / name, finished=folder.finished or place.finished), kind
            )


def _within_its_table(place: File) -> File:
    """A user may name one partition or file of a table. Adds the partition folders above it."""
    named = place
    for parent in place.path.parents:
        if not parent.name:
            break
        folder = File(place.system, parent, str(parent))
        with suppress(OSError):  # the user need not have the right to look there
            if (folder / DELTA_LOG).type() == FileType.Directory:
                raise BadInput(
                    f"{named} is part of the Delta table {folder}, whose log says which files "
                    "still count; load that folder"
                )
            markers = (".hoodie", "_spark_metadata", "metadata")
            _check_plain(folder, {marker: (folder / marker).type() for marker in markers})
        if "=" in parent.name:
            place = _with_partition(place, parent.name)
        elif parent.name != "data":  # Iceberg's files are one folder further down
            break
    return place


def _with_partition(place: File, folder: str) -> File:
    """Read a name like `day=2`. The value stays text, so that `007` is not `7`."""
    name, is_partition, _ = folder.partition("=")
    if not (name and is_partition):
        return place
    import pyarrow.dataset as ds

    partitioning = ds.HivePartitioning(pa.schema({name: pa.string()}))
    value = ds.get_partition_keys(partitioning.parse(f"{folder}/")).get(name)
    return replace(place, partitions={name: value, **place.partitions})


def _check_plain(folder: File, listing: Mapping[str, FileType]) -> None:
    names = [name for name, kind in listing.items() if kind != FileType.NotFound]
    for below in ("metadata", "snapshot"):
        if listing.get(below) == FileType.Directory:
            names += [
                f"{below}/{n}"
                for n, kind in (folder / below).list().items()
                if kind == FileType.File
            ]
    for table, marker in TABLE_FORMATS.items():
        if any(re.fullmatch(marker, name) for name in names):
            raise BadInput(
                f"{folder} is {table}, whose files may hold rows that it has deleted; export its "
                "present rows as Parquet, or pass them to Client.ingest as an Arrow table"
            )


def _check_finished(folder: File, listing: Mapping[str, FileType]) -> None:
    for name in listing:
        started = name.startswith("_started_")
        committed = name.replace("_started_", "_committed_") in listing
        if re.fullmatch(UNFINISHED, name) or (started and not committed):
            raise BadInput(
                f"{folder} holds {name}, so a write to it is unfinished; wait for the writer, or "
                "if it failed, write the folder again"
            )
        if name.startswith("_committed_"):
            with (folder / name).open() as file:
                removed = msgspec.json.decode(file.read(), type=_Commit).removed
            if stale := [old for old in removed if PurePosixPath(old).name in listing]:
                raise BadInput(f"{folder} still holds {stale[0]}, which {name} removes; delete it")

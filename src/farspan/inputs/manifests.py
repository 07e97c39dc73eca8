"""The lists that exports keep of their own files. A folder must have just the files on its list."""

import re
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import PurePosixPath
from typing import NamedTuple

import msgspec
from pyarrow.fs import FileType

from farspan.errors import BadInput, Unfinished
from farspan.inputs.files import File
from farspan.inputs.unfinished import Commit, series_of

REDSHIFT, PARQUET, DATABRICKS = r"[^.]*manifest", "_metadata", "_committed_"


class Manifest(NamedTuple):
    file: File
    listed: set[PurePosixPath]
    covers: Callable[[File], bool]  # whether a file is of this export, and so must be on a list
    sizes: Mapping[PurePosixPath, int | None] = {}  # in bytes
    endings: Collection[str] = ()  # it lists every file with such an ending that has rows


class _Meta(msgspec.Struct, frozen=True):
    content_length: int | None = None


class _Entry(msgspec.Struct):
    url: str
    meta: _Meta = _Meta()


class _Unload(msgspec.Struct):
    entries: list[_Entry]


def manifests_in(folder: File, names: Collection[str]) -> list[Manifest]:
    found = list(_of_databricks(folder, [name for name in names if name.startswith(DATABRICKS)]))
    for name in names:
        is_known = name == PARQUET or re.fullmatch(REDSHIFT, name)
        if is_known and (file := folder / name).type() == FileType.File:
            found += _of_parquet(file) if name == PARQUET else _of_redshift(file, names)
    return found


def check_listed(
    manifests: Sequence[Manifest], folder: File, files: Mapping[PurePosixPath, File]
) -> None:
    """Raise BadInput unless the files below the folder are those that the lists have there."""
    known = {path for manifest in manifests for path in manifest.listed}
    for manifest in manifests:
        listed = {path for path in manifest.listed if path.is_relative_to(folder.path)}
        if not listed and manifest.file.path.parent != folder.path:
            continue  # another export wrote this partition
        name = manifest.file.path.name
        if missing := listed - files.keys():
            raise Unfinished(
                f"{folder} lacks {min(missing).relative_to(folder.path)}, which its {name} lists, "
                "so it is unfinished; wait for the others, or to load just these, name them"
            )
        for path, file in files.items():
            if path not in known and manifest.covers(file):
                raise BadInput(
                    f"{folder} holds {path.relative_to(folder.path)}, which its {name} does not "
                    "list, so it is left from an earlier export; remove it"
                )


def _of_redshift(file: File, beside: Collection[str]) -> Iterator[Manifest]:
    """It has whole URLs, but the folder may be a copy. Other exports may share the folder."""
    with file.open() as raw, suppress(msgspec.DecodeError):
        entries = msgspec.json.decode(raw.read(), type=_Unload).entries
        paths = [PurePosixPath(entry.url).parts for entry in entries]
        shared = min(map(len, paths), default=1) - 1
        while len({parts[:shared] for parts in paths}) > 1:
            shared -= 1
        depths = (n for n in range(shared, -1, -1) if any(parts[n] in beside for parts in paths))
        depth, series = next(depths, shared), {series_of(parts[-1]) for parts in paths}
        sizes = {
            file.path.parent.joinpath(*parts[depth:]): entry.meta.content_length
            for parts, entry in zip(paths, entries, strict=True)
        }
        yield Manifest(file, set(sizes), lambda each: series_of(each.path.name) in series, sizes)


def _of_parquet(file: File) -> Iterator[Manifest]:
    """The summary names the file of each row group, and so none that has no rows."""
    import pyarrow.parquet as pq

    def footer(each: File) -> pq.FileMetaData:
        with each.open() as raw:
            return pq.read_metadata(raw)

    with file.open() as raw:
        if not raw.read(2**16).startswith(b"PAR1"):  # other tools keep notes under this name
            return
    summary = footer(file)
    names = {summary.row_group(at).column(0).file_path for at in range(summary.num_row_groups)}
    if listed := {file.path.parent / name for name in names if name}:
        ends = {path.suffix for path in listed}
        yield Manifest(
            file, listed, lambda f: f.path.suffix in ends and footer(f).num_rows > 0, endings=ends
        )


def _of_databricks(folder: File, names: Sequence[str]) -> Iterator[Manifest]:
    """A file has the number of its write in its name. A later write may remove it."""
    commits = {name: Commit.read(folder / name) for name in names}
    removed = {old for commit in commits.values() for old in commit.removed}

    def manifest(name: str) -> Manifest:
        listed = {folder.path / PurePosixPath(new).name for new in {*commits[name].added} - removed}
        mark = f"-tid-{name.removeprefix(DATABRICKS)}-"
        return Manifest(folder / name, listed, lambda each: mark in each.path.name)

    return map(manifest, commits)

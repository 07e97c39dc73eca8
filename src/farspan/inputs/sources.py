"""Opens whatever a user hands over: files, folders of files, matrices and tables."""

import os
import re
import zipfile
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import pairwise
from pathlib import PurePosixPath
from string import digits
from typing import Any

import msgspec
import pyarrow as pa

from farspan.errors import BadInput, Unavailable, Unfinished
from farspan.inputs.arrays import open_matrix, open_npy, open_npz
from farspan.inputs.choice import (
    check_all_or_no_values,
    check_same_columns,
    check_same_headers,
    check_same_roles,
)
from farspan.inputs.delimited import open_delimited
from farspan.inputs.delta import open_delta
from farspan.inputs.entries import Entries, Source
from farspan.inputs.files import File, State, locate, may_pass, shown
from farspan.inputs.folders import Found, Walker, may_have_failed
from farspan.inputs.matrix_market import open_matrix_market
from farspan.inputs.options import Format, ReadOptions, UsersOnly
from farspan.inputs.partitions import day_of_path, states_day
from farspan.inputs.repeated import check_no_repeats
from farspan.inputs.rewrites import check_written_once
from farspan.inputs.roles import is_time
from farspan.inputs.svmlight import open_svmlight
from farspan.inputs.tables import open_arrow, open_frame, open_parquet
from farspan.inputs.threads import map_ahead
from farspan.inputs.truncation import PART, is_proven_whole, may_be_left_empty
from farspan.inputs.unfinished import check_no_rewrite, series_of, shard_of
from farspan.stores import one_line

Shared = dict[str, Any]
"""The fields of `File` that are one object for all files of a load."""

FORMATS: dict[Format, tuple[Callable[[File, ReadOptions], Source], tuple[str, ...]]] = {
    "parquet": (open_parquet, (".parquet", ".pq")),
    "arrow": (open_arrow, (".arrow", ".arrows", ".feather", ".ipc")),
    "csv": (open_delimited, (".csv", ".tsv", ".tab")),
    "svmlight": (open_svmlight, (".svm", ".svmlight", ".libsvm")),
    "mtx": (open_matrix_market, (".mtx", ".mm")),
    "npz": (open_npz, (".npz",)),
    "npy": (open_npy, (".npy",)),
}
TEXTS = ("csv", "svmlight", "mtx", None)
SIGNATURES = {
    b"\x1f\x8b": ("gzip", ".gz"),
    b"BZh": ("bz2", ".bz2"),
    b"\x28\xb5\x2f\xfd": ("zstd", ".zst"),
    b"\xfd7zXZ": ("xz", ""),
    b"\x04\x22\x4d\x18": ("lz4", ""),
    b"PK\x03\x04": ("zip", ""),
}
TINY_BYTES, SMALL_BYTES = 2**18, 2**23  # files between these are best read side by side
DAMAGE = (
    OSError,
    EOFError,
    ValueError,
    NotImplementedError,
    zipfile.BadZipFile,
    zlib.error,
    msgspec.DecodeError,
    pa.ArrowException,
)


def open_sources(
    data: Any, options: ReadOptions, full: bool = False, users_only: bool = False
) -> list[Source]:
    """Open one load: a path or URL, a matrix, an Arrow table or data frame, or a list of these.

    A `full` load drops the rows that it lacks. With `users_only`, the items may be made up.
    """
    options = UsersOnly(**msgspec.structs.asdict(options)) if users_only else options
    parts = list(flattened(data))
    walker = Walker((shown(part) for part in parts if isinstance(part, str | os.PathLike)), full)
    shared: Shared = {"decimal_marks": {}, "table_versions": {}, "doubts": walker.doubts}
    sources = [source for part in parts for source in _open(part, options, walker, shared)]
    check_no_rewrite([each.name for each in sources if each.identity])
    sources = _with_wholeness(sources, options)
    check_no_repeats(sources)
    check_same_roles(sources)
    check_same_headers(sources)
    check_all_or_no_values(sources)
    check_same_columns(sources, options)
    if (empty := walker.empty or _doubtful_part(sources)) and full:
        raise may_have_failed(empty)
    if not (options.trust_files or users_only):
        check_written_once(sources)
    doubts, verbatim = () if options.trust_files else shared["doubts"], options.verbatim_ids
    return [replace(each, beside_empty=empty, doubts=doubts, verbatim=verbatim) for each in sources]


def _with_wholeness(sources: Sequence[Source], options: ReadOptions) -> list[Source]:
    """A number of parts is as good as a list, but not of files that could be cut unnoticed."""
    files = sum(bool(each.identity) for each in sources)
    if (parts := options.parts) and parts != files:
        finding = f"--parts says that the export has {parts:,} data files, but it has {files:,}"
        if files < parts:
            raise Unfinished(f"{finding}; wait for its writer, or copy it again")
        raise BadInput(f"{finding}; remove those of an earlier export, or correct the number")
    return [
        replace(
            each,
            listed=each.listed or (bool(parts) and each.checks_itself),
            alone=each.alone and files == 1,
            stated_whole=options.assume_whole or bool(parts),
        )
        for each in sources
    ]


def _stands_alone(named: File, found: Found) -> bool:
    """Whether it is a whole export by its name. In a folder, any number may count its parts."""
    path = found.place.path
    if found.delta is not None:
        return named.path.is_relative_to(path)
    stem = series_of(path.name.partition(".")[0])
    if path == named.path:
        is_numbered = re.search(PART, path.name) or re.search(r"(^|[-_])#$", stem)
        return not (is_numbered or shard_of(path.name))
    return path.parent == named.path and "#" not in stem


def _doubtful_part(sources: Sequence[Source]) -> str:
    """Says which file may be empty by mistake. A job that writes headers gives each part one."""
    has_headers = any(each.heading and each.heading.header != "none" for each in sources)
    doubtful = (each.beside_empty for each in sources if has_headers or not each.of_empty_task)
    return next(filter(None, doubtful), "")


def readings(sources: Sequence[Source]) -> list[str]:
    """A line for each way in which some of the sources are read."""
    alike: dict[str, list[str]] = {}
    for source in sources:
        alike.setdefault(source.reading or "no rows", []).append(source.name)
    return [
        f"{first}{f' and {len(more):,} more' if more else ''}: {reading}"
        for reading, (first, *more) in alike.items()
    ]


def check_row_order(sources: Sequence[Source]) -> None:
    """Raise BadInput if parts whose rows go by number come as 1, 10, 2, as sorted names do."""
    for first, second in pairwise(each.name for each in sources if each.kind != "table"):
        same = next((at for at, (a, b) in enumerate(zip(first, second, strict=False)) if a != b), 0)
        start = len(first[:same].rstrip(digits))
        a, b = (re.match(r"[0-9]+(?![0-9A-Za-z])", name[start:]) for name in (first, second))
        if _is_sorted(first, second) and a and b and int(a[0]) > int(b[0]):
            raise BadInput(
                f"{first} comes before {second} by name, but after it by number, and their order "
                "gives the rows their keys; name the files in order of number, or rename them so "
                "that both orders agree, as in part-02"
            )


def _is_sorted(first: str, second: str) -> bool:
    """By code point, or as most locales sort, which pass over case and punctuation."""
    a, b = (re.sub(r"[\W_]", "", name).casefold() for name in (first, second))
    return first < second or a < b


def flattened(data: Any) -> Iterator[Any]:
    if isinstance(data, list | tuple):
        for part in data:
            yield from flattened(part)
    else:
        yield data


def _open(data: Any, options: ReadOptions, walker: Walker, shared: Shared) -> Iterator[Source]:
    if hasattr(data, "__arrow_c_stream__"):
        yield _opened("the table", "arrow", partial(open_frame, data, options))
    elif not isinstance(data, str | os.PathLike):
        yield open_matrix(data)
    else:
        with naming_damage(shown(data), "a file or folder"):
            found = walker.walk(named := locate(data))
        found = [Found(replace(place, **shared), delta) for place, delta in found]
        alone = all(each.place.is_local for each in found)
        try:
            if not options.format:
                _check_no_side_file([each.place for each in found if each.delta is None])
            sources = list(map_ahead(partial(_open_found, options), found, alone))
        except BadInput:
            _check_same_files(walker, named, found)
            raise
        _check_same_files(walker, named, found)
        if len(found) == 1 and _stands_alone(named, found[0]):
            sources = [replace(sources[0], alone=True)]
        yield from sources or [_no_rows(shown(data))]


def _check_no_side_file(files: Sequence[File]) -> None:
    """Beside files that show their format, `--format` would only read a README as rows."""
    others = [file for file in files if not format_of(file)]
    for file in others if len(others) < len(files) else ():
        if not file.finished or file.state().size_bytes:
            raise BadInput(
                f"the name {file} does not show its format, unlike the others in its folder; if it "
                "holds rows, give it their ending, and otherwise put _ before its name, or name "
                "only the files with rows"
            )


def _check_same_files(walker: Walker, named: File, found: Sequence[Found]) -> None:
    """Each file is watched only since it was opened. Before that, the folder may have changed."""
    paths = [each.place.path for each in found]
    with naming_damage(named.name, "a folder"):
        if paths != [named.path] and paths != [each.place.path for each in walker.walk(named)]:
            raise Unavailable(
                f"{named} changed while it was read; load it again once it is written"
            )


def _open_found(options: ReadOptions, found: Found) -> Source:
    file, delta = found
    source = _open_file(file, options) if delta is None else _open_table(file, options, delta)
    above = {name: partition.value for name, partition in file.partitions.items()}
    identity = file.identity(), *(above.get(column) for column in source.roles)
    for name, partition in file.partitions.items():  # these say least about the lines' day
        if (partition.outside or name in source.roles) and not is_time(name):
            del above[name]
    folder = file.path.parent if delta is None else file.path
    if file.dated:
        above = {"date": file.dated} | above
    elif not any(map(states_day, [above, *source.partitions])):
        real = PurePosixPath(file.real_path())  # a link such as `latest` may be stale
        above = (day_of_path(folder) or day_of_path(real.parent if delta is None else real)) | above
    partitions, listed = [above, *source.partitions], source.listed or file.listed
    return replace(source, partitions=partitions, identity=identity, listed=listed)


def _open_table(folder: File, options: ReadOptions, chosen: Mapping[str, str | None]) -> Source:
    return _opened(folder.name, "a Delta table", partial(open_delta, folder, options, chosen))


def _open_file(file: File, options: ReadOptions) -> Source:
    kind = options.format or format_of(file)
    with naming_damage(file.name, file.compression or "a file"):
        state = file.state()
        # Parquet's own compression may be in its name too, as in `plays.parquet.gz`.
        size_bytes = (
            0 if state.size_bytes and kind in TEXTS and file.is_hollow() else state.size_bytes
        )
        is_whole = kind in TEXTS and not file.compression and is_proven_whole(file)
    if not size_bytes:
        with _unless_written(file, state):
            empty = _open_empty(file, kind, is_whole or state.size_bytes > 0)
        return replace(empty, checks_itself=state.size_bytes > 0)
    if not kind:
        raise BadInput(
            f"the name {file} does not show its format; give --format as one of "
            + ", ".join(FORMATS)
        )
    if kind == "mtx":  # it counts its own lines
        file = replace(file, doubts=set())
    with _unless_written(file, state):
        try:
            source = _opened(file.name, kind, partial(FORMATS[kind][0], file, options))
        except BadInput:
            _check_not_packed(file, kind)
            raise

    def read() -> Iterator[Entries]:
        with _unless_written(file, state):
            yield from source.read()
        _check_unchanged(file, state)

    small = (TINY_BYTES if file.is_local else 0) < size_bytes <= SMALL_BYTES
    checks_itself = kind not in ("csv", "svmlight") or bool(file.compression)
    return replace(
        source, read=read, small=small, size_bytes=size_bytes, checks_itself=checks_itself
    )


def _open_empty(file: File, kind: Format | None, is_whole: bool) -> Source:
    """A finished job may leave one for a task that had no rows."""
    if file.finished and (is_whole or not (kind or file.compression)):
        return _no_rows(file.name)
    is_plain = kind in ("csv", "svmlight") and not file.compression  # any other has some bytes
    if file.finished and is_plain and (is_usual := may_be_left_empty(file)) is not False:
        file.doubts.add(f"{file} is empty, as a failed copy may have left it")
        return replace(
            _no_rows(file.name), beside_empty=f"{file} is empty", of_empty_task=bool(is_usual)
        )
    raise BadInput(
        f"{file} is empty, so its export may have failed; a table without rows needs a header"
    )


def _check_not_packed(file: File, kind: Format) -> None:
    """Names the cause, where a file cannot be read since it is not what its name says."""
    with naming_damage(file.name, "a file"), file.open() as raw:
        start = raw.read(2**16)  # Arrow loses the error of a store if that is longer
    for signature, (tool, ending) in SIGNATURES.items():
        is_expected = tool == file.compression or (tool, kind) == ("zip", "npz")
        if start.startswith(signature) and not is_expected:
            renaming = f"rename it to end in {ending}, or " if ending and kind in TEXTS else ""
            raise BadInput(
                f"{file} is compressed with {tool}, so it cannot be read as {kind}; "
                f"{renaming}unpack it"
            ) from None


@contextmanager
def _unless_written(file: File, state: State) -> Iterator[None]:
    """A fault in a file that its writer has yet to finish asks for a retry."""
    try:
        yield
    except BadInput as error:
        _check_unchanged(file, state)
        if file.may_have_writer():
            raise Unfinished(f"{error}; a program may still be writing this file") from None
        raise


def _check_unchanged(file: File, state: State) -> None:
    """All files are opened before any is read, so a load has them as they were at one moment."""
    with naming_damage(file.name, "a file"), suppress(FileNotFoundError):
        if file.state() == state:
            return
    raise Unavailable(f"{file} changed while it was read; load it again once it is written")


def _no_rows(name: str) -> Source:
    return Source(name, "table", lambda: iter(()))


def _opened(name: str, kind: str, open_source: Callable[[], Source]) -> Source:
    with naming_damage(name, kind):
        source = open_source()

    def read() -> Iterator[Entries]:
        with naming_damage(name, kind):
            yield from source.read()

    return replace(source, read=read)


def format_of(file: File) -> Format | None:
    plain = PurePosixPath(file.path.stem) if file.compression else file.path
    return next((kind for kind, (_, ends) in FORMATS.items() if plain.suffix.lower() in ends), None)


@contextmanager
def naming_damage(name: str, kind: str) -> Iterator[None]:
    try:
        yield
    except BadInput:
        raise
    except DAMAGE as error:
        cause: BaseException | None = error
        while cause:  # `zipfile` hides the error that it met
            if may_pass(cause, name):
                raise Unavailable(
                    f"the store of {name} does not answer: {one_line(cause)}"
                ) from error
            cause = cause.__context__
        raise BadInput(f"{name} cannot be read as {kind}: {one_line(error)}") from error

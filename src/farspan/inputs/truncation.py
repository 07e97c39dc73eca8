"""Whether a plain text file was cut short.

Its bytes cannot show that, since every start of a sound file may be a sound file. What its writer
has left beside it can: a manifest, checksums, a marker, and the other parts.
"""

import re
import struct
import zlib
from collections.abc import Collection
from itertools import islice

from pyarrow.fs import FileType

from farspan.errors import BadInput, Unfinished
from farspan.inputs.files import File
from farspan.inputs.unfinished import SUCCESS, series_of

PART = r"part[-_.]([mr]-)?\d+|^data_\d{1,3}(?!\d)|\d+[_.]part[_.]|\d{5}-of-\d{5}|(?<![\dT])0{4}\d+"
SPARK_PART = r"part-\d{5,}-.*[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}.*[-.]c\d{3}\..*"
# Spark's data frames leave an empty file only for their first task, and MapReduce for any.
EMPTY_TASK = r"part-00000\b.*|part-([mr]-)?\d{5}"
_CHECKSUMS_HEAD = struct.Struct(">4si")  # a signature, and the bytes that each CRC-32 covers
_CRC_BYTES = 4
_HEADER_BYTES = 4096


def is_proven_whole(file: File) -> bool:
    """Whether its export says where it ends. Raises BadInput if it ends elsewhere."""
    if file.listed_bytes is None:
        return _has_its_checksums(file)
    if (size_bytes := file.state().size_bytes) != file.listed_bytes:
        raise (Unfinished if size_bytes < file.listed_bytes else BadInput)(
            f"{file} has {size_bytes:,} bytes, but its manifest says {file.listed_bytes:,}, so it "
            "is cut short or changed; copy it again, or if you have edited it, remove the manifest"
        )
    return True


def _has_its_checksums(file: File) -> bool:
    """Hadoop's `.NAME.crc` has one for each chunk. Their number and the last one give the end."""
    if (name := f".{file.path.name}.crc") not in file.beside:
        return False
    if (fits := _fits(file, file.parent / name)) is False:
        raise BadInput(
            f"{file} does not end as its checksums in {name} say, so it is cut short or changed; "
            f"copy it again, or if you have edited it, remove {name}"
        )
    return bool(fits)


def _fits(file: File, checksums: File) -> bool | None:
    """None if they are not Hadoop's."""
    with checksums.open() as sums, file.open() as raw:
        head = sums.read(_CHECKSUMS_HEAD.size).ljust(_CHECKSUMS_HEAD.size, b"\0")
        signature, chunk_bytes = _CHECKSUMS_HEAD.unpack(head)
        if signature != b"crc\0" or chunk_bytes <= 0:
            return None
        chunks = -(-raw.size() // chunk_bytes)
        fits = sums.size() == _CHECKSUMS_HEAD.size + _CRC_BYTES * chunks
        if fits and chunks:
            raw.seek((chunks - 1) * chunk_bytes), sums.seek(sums.size() - _CRC_BYTES)
            fits = zlib.crc32(raw.read()) == int.from_bytes(sums.read())
    return bool(fits)


def part_gone(folder: File, listing: Collection[str]) -> str | None:
    """Says which checksums have outlived their file, unless that was renamed or compressed."""
    summed = {found[1] for name in listing if (found := re.fullmatch(r"\.([^._].*)\.crc", name))}
    others = [name for name in listing if name not in summed and not name.startswith(".")]
    for name in sorted(summed.difference(listing, (each.rpartition(".")[0] for each in others))):
        sums = folder / f".{name}.crc"
        files = (folder / each for each in others if (folder / each).type() == FileType.File)
        if sums.state().size_bytes > _CHECKSUMS_HEAD.size and not any(
            _fits(file, sums) for file in files
        ):
            return f"{folder} lacks {name}, though it has that file's checksums in .{name}.crc"
    return None


def check_unended(file: File, line: int) -> None:
    """Raise BadInput if a file's writer would have ended this last line, as jobs do.

    People and spreadsheets often do not. So it takes two signs that a job has written the file.
    With one, a doubt remains.
    """
    if file.compression or is_proven_whole(file):
        return
    name = file.path.name
    is_marked = file.finished or SUCCESS in file.beside
    signs = is_marked + bool(re.search(PART, name)) + bool(re.fullmatch(SPARK_PART, name))
    if signs > 1 or (signs and _other_parts_end(file, is_marked)):
        raise BadInput(
            f"{file}, line {line}: this last line has no end, unlike those that a job "
            "writes, so the file may be cut short; copy it again, or end that line"
        )
    if signs:
        file.doubts.add(f"{file} may be cut short, since its last line has no end")


def may_be_left_empty(file: File) -> bool | None:
    """Whether its writer leaves a file of this name empty. None if the name shows no writer."""
    if re.fullmatch(EMPTY_TASK, file.path.name):
        return True
    return False if re.fullmatch(SPARK_PART, file.path.name) else None


def _other_parts_end(file: File, is_marked: bool) -> bool:
    """A writer ends all of its parts alike. A marker says that one wrote the whole folder."""
    own, series = file.path.name, series_of(file.path.name)
    others = (
        file.parent / name
        for name in file.beside
        if name != own and not name.startswith(("_", "."))
        if (name.endswith(file.path.suffix) if is_marked else series_of(name) == series)
    )
    with file.open() as raw:
        start = raw.read(_HEADER_BYTES)
    tails = (each.tail(_HEADER_BYTES) for each in islice(others, 3))
    of_lines = (tail for tail in tails if not start.startswith(tail))  # and not of a bare header
    return any(tail.rstrip(b"\0").endswith((b"\n", b"\r")) for tail in of_lines)

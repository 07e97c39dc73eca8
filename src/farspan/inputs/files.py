"""A file or folder, on a local disk or in an object store."""

import io
import os
import re
import signal
import sys
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple
from urllib.parse import quote

import pyarrow as pa
import pyarrow.fs

from farspan.errors import BadInput
from farspan.inputs import bzip2
from farspan.inputs.partitions import Partition
from farspan.stores import is_disk_fault, is_outage

COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
VERSION_KEYS = ("ETag", "Last-Modified", "generation")  # as S3, Azure and Google call them
URL = re.compile(
    r"(?P<scheme>(?i:[a-z][a-z0-9+]*)://)(?P<keys>[^/@:]*:[^@]*@)?(?P<rest>[^?]*)(\?.*)?"
)


class State(NamedTuple):
    """It changes when a file is written or replaced."""

    size_bytes: int
    version: object


@dataclass(frozen=True)
class File:
    system: pyarrow.fs.FileSystem
    path: PurePosixPath  # within `system`
    name: str  # as the user wrote it, but without a URL's keys and settings
    url_has_settings: bool = False
    partitions: Mapping[str, Partition] = field(default_factory=dict)  # from folders' names
    dated: str | None = None  # the name of a folder of the load that it is in, if that is a date
    finished: bool = False  # its writer left a marker that says so
    beside: Collection[str] = ()  # the names in its folder
    listed: bool = False  # what its writer has left would show if its load lacked a file
    listed_bytes: int | None = None  # its size in its export's manifest
    doubts: set[str] = field(default_factory=set)  # of its load; see `Source`
    decimal_marks: dict[str, str] = field(default_factory=dict)  # of its load; see `Numbers`
    table_versions: dict[object, int] = field(default_factory=dict)  # of its load's Delta tables

    def __str__(self) -> str:
        return self.name

    def __truediv__(self, name: str) -> "File":
        return replace(self, path=self.path / name, name=f"{self.name.rstrip('/')}/{name}")

    @property
    def is_local(self) -> bool:
        return isinstance(self.system, pyarrow.fs.LocalFileSystem)

    @property
    def compression(self) -> str | None:
        return COMPRESSIONS.get(self.path.suffix.lower())

    @property
    def url(self) -> str:
        return Path(self.path).as_uri() if self.is_local else _escape(self.name)

    def real_path(self) -> str:
        return os.path.realpath(self.path) if self.is_local else str(self.path)

    def identity(self) -> object:
        """The same under each of its names and links."""
        if not self.is_local:
            return self.system.type_name, self.path
        status = os.stat(self.path)
        return status.st_dev, status.st_ino or os.path.realpath(self.path)

    def type(self) -> pyarrow.fs.FileType:
        """In a store, only a listing shows for sure whether it is a folder.

        An empty object may mark one of the same name. And Arrow looks for a folder only on the
        first page of its keys, which may be empty.
        """
        info = self.system.get_file_info(str(self.path))
        if not (self.is_local or info.size or info.type == pyarrow.fs.FileType.Directory):
            below = pyarrow.fs.FileSelector(str(self.path), allow_not_found=True)
            if self.system.get_file_info(below):
                return pyarrow.fs.FileType.Directory
        return info.type

    @property
    def parent(self) -> "File":
        name = str(self.path.parent) if self.is_local else self.name.rstrip("/").rpartition("/")[0]
        return replace(self, path=self.path.parent, name=name)

    def list(self) -> dict[str, pyarrow.fs.FileType]:
        """What a folder holds, in order of name."""
        if self.is_local:  # Arrow's listing leaves out links that lead nowhere
            return {name: (self / name).type() for name in sorted(os.listdir(self.path))}
        found = self.system.get_file_info(pyarrow.fs.FileSelector(str(self.path)))
        return dict(sorted((info.base_name, info.type) for info in found))

    def open(self) -> pa.NativeFile:
        """The bytes as they are stored."""
        return self.system.open_input_file(str(self.path))

    def unpacked(self, raw: pa.NativeFile, buffer_size: int = io.DEFAULT_BUFFER_SIZE) -> Any:
        """What `open` has given, without any compression."""
        if self.compression == "bz2":
            return io.BufferedReader(bzip2.Streams(raw), buffer_size)
        return pa.input_stream(raw, self.compression, buffer_size)

    def names(self) -> Collection[str]:
        """What a folder holds, without a look at each."""
        return dict.fromkeys(sorted(os.listdir(self.path))) if self.is_local else self.list()

    def tail(self, size_bytes: int) -> bytes:
        """The last bytes as they are stored. A folder has none."""
        if self.type() != pyarrow.fs.FileType.File:
            return b""
        with self.open() as raw:
            raw.seek(max(raw.size() - size_bytes, 0))
            return bytes(raw.read())

    def state(self) -> State:
        if self.is_local:
            status = os.stat(self.path)
            return State(status.st_size, (status.st_ino, status.st_mtime_ns))
        with self.open() as raw:
            said = raw.metadata()
            return State(raw.size(), [said.get(key) for key in VERSION_KEYS])

    def may_have_writer(self) -> bool:
        """Linux grants no read lease on a file that is open for writing. Nor may NFS on any."""
        if not self.is_local or sys.platform != "linux":
            return False
        import fcntl

        with suppress(OSError), open(self.path, "rb") as raw:
            fcntl.fcntl(raw, fcntl.F_SETSIG, signal.SIGURG)  # which, unlike SIGIO, ends no process
            try:
                fcntl.fcntl(raw, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            except BlockingIOError:
                return True
        return False

    def is_hollow(self) -> bool:
        """Whether it is compressed, and then has no bytes."""
        if not self.compression:
            return False
        with self.open() as raw:
            return not self.unpacked(raw).read(1)


def shown(place: str | os.PathLike[str]) -> str:
    """A path or URL as messages may show it."""
    url = URL.fullmatch(os.fspath(place))
    return url["scheme"].lower() + url["rest"] if url else os.fspath(place)


def locate(place: str | os.PathLike[str]) -> File:
    """A path, or the URL of any file system that pyarrow has, such as `s3://bucket/key`."""
    text, name = os.fspath(place), shown(place)
    if not (url := URL.fullmatch(text)):
        return File(pyarrow.fs.LocalFileSystem(), PurePosixPath(_absolute(text)), name)
    start, stop = url.span("rest")
    text = url["scheme"].lower() + text[url.end("scheme") :]
    escaped = (
        text if text.startswith("file:") else text[:start] + _escape(url["rest"]) + text[stop:]
    )
    try:
        system, path = pyarrow.fs.FileSystem.from_uri(escaped)
    except (ValueError, ImportError, pa.ArrowException) as error:
        raise BadInput(f"cannot open {name}: {str(error).replace(escaped, name)}") from None
    return File(system, PurePosixPath(path), name, url_has_settings=name != text)


def may_pass(error: BaseException, name: str) -> bool:
    """Whether it is a failure of the store or disk that holds this path, which a retry may mend."""
    return is_disk_fault(error) or bool(URL.fullmatch(name) and is_outage(error))


def _absolute(text: str) -> Path:
    """Without `..`, so that its parents are the folders that it lies in."""
    path = Path(text).absolute()
    return Path(os.path.realpath(path)) if ".." in path.parts else path


def _escape(text: str) -> str:
    """A key is taken as it is written, as the stores' own tools take it."""
    return quote(text, safe="/:@=")

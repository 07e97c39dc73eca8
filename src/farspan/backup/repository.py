"""One site's backups in a folder or bucket. Every method blocks.

SITE/manifests/000012-20270108T020000Z
SITE/files/<40 hex digits>
SITE/restores/<the time in microseconds>
"""

import errno
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from msgspec.structs import asdict

from farspan.backup.api import Backup, Location
from farspan.backup.manifest import NAME_PATTERN, Manifest, serial_of, time_us_of
from farspan.disk import write_durably
from farspan.errors import BadInput, FarspanError, Forbidden, NotFound, Unavailable
from farspan.stores import is_outage

MANIFESTS, FILES, RESTORES = "manifests", "files", "restores"
S3_TIMEOUT_S = 30.0

_OWN_FILE = re.compile(r"[0-9a-f]{40}|\.[0-9a-f]{16}\.tmp")  # nothing else is ever deleted
_LASTING_ERRORS = errno.EACCES, errno.EPERM, errno.EROFS, errno.ENOTDIR, errno.EEXIST


class Repository:
    def __init__(self, location: Location, site: str) -> None:
        import pyarrow.fs  # a node that makes no backup never loads it

        self.location = location
        self._site = site
        self._root = f"{location.path.rstrip('/')}/{site}"
        self._selector = pyarrow.fs.FileSelector
        self._system = pyarrow.fs.LocalFileSystem()
        if location.s3:
            with self._access("open"):
                self._system = pyarrow.fs.S3FileSystem(
                    **asdict(location.s3), request_timeout=S3_TIMEOUT_S
                )

    def names(self) -> list[str]:
        """Of the backups, oldest first."""
        listed = self._list(f"{self._root}/{MANIFESTS}")
        return sorted(filter(NAME_PATTERN.fullmatch, listed), key=lambda n: (serial_of(n), n))

    def restores_us(self) -> list[int]:
        """When machines were restored from here, by their site log."""
        return sorted(map(int, filter(str.isdecimal, self._list(f"{self._root}/{RESTORES}"))))

    def other_sites(self) -> list[str]:
        sites = self._list(self.location.path, folders=True).keys() - {self._site}
        return sorted(s for s in sites if self._list(f"{self.location.path}/{s}/{MANIFESTS}"))

    def manifest(self, name: str) -> Manifest:
        manifest = Manifest.parse(name, bytes(self.read(MANIFESTS, name)))
        if manifest.head.site != self._site:
            raise BadInput(f"backup {name} is of site {manifest.head.site}, not of {self._site}")
        return manifest

    def summary(self, name: str) -> Backup:
        try:
            return self.manifest(name).summary()
        except (BadInput, NotFound) as error:
            return Backup(name=name, site=self._site, time_us=time_us_of(name), trouble=str(error))

    def files(self) -> dict[str, int]:
        """With their sizes in bytes. Writes that a crash cut short are among them."""
        listed = self._list(f"{self._root}/{FILES}")
        return {name: size for name, size in listed.items() if _OWN_FILE.fullmatch(name)}

    def read(self, folder: str, name: str) -> memoryview:
        """A file server that is away gives the error of a bad sector too, but for all files."""
        with self._access("read"):
            for _ in range(2):
                try:
                    with self._system.open_input_file(f"{self._root}/{folder}/{name}") as file:
                        return memoryview(file.read_buffer()).cast("B")
                except FileNotFoundError:
                    raise NotFound(f"{self.shown(folder, name)} is missing") from None
                except OSError as error:
                    if error.errno != errno.EIO:
                        raise
                    self._list(f"{self._root}/{MANIFESTS}")
        raise BadInput(f"{self.shown(folder, name)} is damaged: reading it gives an I/O error")

    def write(self, folder: str, name: str, *buffers: Any) -> None:
        """Durably, and whole or not at all. Pyarrow promises neither for a folder."""
        path = f"{self._root}/{folder}/{name}"
        with self._access("write to"):
            if not self.location.s3:
                return write_durably(Path(path), *buffers)
            with self._system.open_output_stream(path, compression=None) as stream:
                for buffer in buffers:
                    stream.write(buffer)
        return None

    def delete(self, folder: str, name: str) -> None:
        with self._access("delete from"), suppress(FileNotFoundError):
            self._system.delete_file(f"{self._root}/{folder}/{name}")

    def abort_uploads(self) -> None:
        """Those that a crash cut short. In a folder, they are among the `files` instead."""
        if self.location.s3:
            from farspan.backup.uploads import abort_unfinished

            with self._access("abort the unfinished uploads in"):
                abort_unfinished(self.location.s3, self._root, S3_TIMEOUT_S)

    def shown(self, folder: str, name: str) -> str:
        return f"{str(self.location).rstrip('/')}/{self._site}/{folder}/{name}"

    def _list(self, path: str, folders: bool = False) -> dict[str, int]:
        with self._access("list"):
            found = self._system.get_file_info(self._selector(path, allow_not_found=True))
        return {each.base_name: each.size for each in found if each.is_file != folders}

    @contextmanager
    def _access(self, verb: str) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, Unavailable) as error:
            cause = error.__cause__ if isinstance(error, Unavailable) else error
            raise self._kind(cause)(f"cannot {verb} {self.location}: {cause or error}") from error

    def _kind(self, cause: BaseException | None) -> type[FarspanError]:
        if not isinstance(cause, OSError):
            return BadInput if cause else Unavailable
        if not self.location.s3:
            return BadInput if cause.errno in _LASTING_ERRORS else Unavailable
        if is_outage(cause):
            return Unavailable
        # BadInput would let a restore pass over a backup that the store withholds, as damaged.
        return BadInput if "NO_SUCH_BUCKET" in str(cause) else Forbidden

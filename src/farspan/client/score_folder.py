"""A folder of scores, on a disk or in an object store, that is whole or absent.

Parts gather in a hidden draft beside the folder, from which an interrupted run goes on. On a disk,
the draft is then renamed. A store moves one object at a time, so meanwhile the folder has a file
that no Parquet reader accepts. A store has no locks either: see `ScoreFolder._copy_in`.
"""

import errno
import hashlib
import os
import re
import secrets
import shutil
import stat
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from itertools import chain
from pathlib import Path, PurePosixPath
from typing import Any, Literal

import msgspec
import pyarrow.parquet as pq
from pyarrow.fs import FileType

from farspan.client.export import make_output_folder
from farspan.disk import sync_path
from farspan.errors import EXIT_RETRY, BadInput, Conflict, FarspanError, Unavailable
from farspan.failpoints import failpoint
from farspan.inputs.files import File, locate, may_pass
from farspan.scores.api import Plan
from farspan.stores import is_denial

ABOUT, SUCCESS, INCOMPLETE = "_farspan.json", "_SUCCESS", "INCOMPLETE"
_OWN = re.compile(
    rf"((part-\d{{5,}}|{INCOMPLETE})-[0-9a-f]{{16}}\.parquet|{INCOMPLETE}"
    rf"|({ABOUT}|{SUCCESS})(\.[0-9a-f]{{16}})?)(\.tmp)?"
)


class InUse(Unavailable, Conflict):
    """A conflict that ends with the other run, and so is worth a retry."""


class About(msgspec.Struct, frozen=True, kw_only=True):
    """What a folder holds. Equal ones have equal parts."""

    format: Literal[1, 2] = 2  # 1 had no columns of the version
    model: str
    top: int
    alignment: str | None  # a digest of the map to other axes
    plan: Plan
    standardise: bool = False
    vectors: bool = False
    draft: str | msgspec.UnsetType = msgspec.UNSET  # random in a store, so no part's name recurs

    def file_of(self, part: int) -> str:
        """Two runs that differ never share a name, so their parts cannot be mixed."""
        digest = hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:16]
        return f"part-{part:05}-{digest}.parquet"


class ScoreFolder:
    """Making one writes nothing. It raises BadInput unless the place is free, or has scores."""

    def __init__(self, place: str | os.PathLike[str]) -> None:
        if not os.fspath(place):
            raise BadInput("the name of the folder for the scores is empty")
        folder = locate(place)
        self._folder = folder = replace(folder, path=PurePosixPath(folder.real_path()))
        self._system = folder.system
        if len(folder.path.parts) < 2:
            raise BadInput(f"{folder} is a root or a bucket; name a folder inside it")
        if folder.is_local and (os.path.ismount(folder.path) or Path(folder.path) == Path.cwd()):
            raise BadInput(f"{folder} is in use, and cannot be replaced; name a folder inside it")
        self._draft, self._old = (
            folder.parent / f".{folder.path.name}.{word}" for word in ("unfinished", "old")
        )
        try:
            bucket = replace(folder, path=PurePosixPath(folder.path.parts[0]))
            if bucket.type() == FileType.NotFound:
                raise BadInput(f"there is no bucket {bucket.path}, for {folder}")
            for each in folder, self._draft, self._old:
                self._own_files(each)
        except OSError as error:  # another run may have moved a folder meanwhile
            passes = may_pass(error, folder.name) or isinstance(error, FileNotFoundError)
            kind = Unavailable if passes else BadInput
            raise kind(f"cannot look into {folder}: {error}") from None

    @contextmanager
    def drafting(self, wanted: About) -> Iterator[About]:
        """Start a draft, or go on with one of the same scores, whose plan then stands.

        An error that no retry can mend removes it.
        """
        with self._naming_faults(), self._locked():
            about = self._earlier_run(wanted)
            try:
                if about is None:
                    self._empty(self._draft)
                    if not self._draft.is_local:
                        wanted = msgspec.structs.replace(wanted, draft=secrets.token_hex(8))
                    self._write_about(wanted, ABOUT)
                yield about or wanted
            except FarspanError as error:
                if error.exit_code != EXIT_RETRY:
                    self._remove(self._draft)
                raise

    def missing(self, about: About) -> list[int]:
        done = set(self._own_files(self._draft))
        return [part for part in range(about.plan.parts) if about.file_of(part) not in done]

    def add(self, about: About, part: int, tables: Iterator[Any]) -> None:
        """Write one or more tables as a part. Floats gain nothing from compression."""
        compression = dict.fromkeys(
            ("key", "picks.list.element", "version", "version_time"), "zstd"
        )
        options = {"use_dictionary": False, "write_statistics": False, "write_batch_size": 2**14}
        first = next(tables)
        with (
            self._new_file(about.file_of(part)) as file,
            pq.ParquetWriter(file, first.schema, compression=compression, **options) as writer,
        ):
            for table in chain([first], tables):
                writer.write_table(table)

    def rows_in(self, about: About, part: int) -> int:
        with (self._draft / about.file_of(part)).open() as file:
            return int(pq.read_metadata(file).num_rows)

    def commit(self, about: About) -> None:
        """Put the draft in the place of any earlier scores."""
        parts = [*map(about.file_of, range(about.plan.parts))]
        turn = "" if self._folder.is_local else f".{secrets.token_hex(8)}"
        self._write_about(about, ABOUT + turn)
        with self._new_file(SUCCESS + turn):
            pass
        names, found = {*parts, ABOUT, ABOUT + turn, SUCCESS + turn}, self._own_files(self._draft)
        if not names <= set(found):
            raise Unavailable(f"another run has changed {self._draft}; run this one again")
        self._delete(self._draft, set(found) - names)
        earlier = set(self._own_files(self._folder))
        failpoint("scores.before_commit")
        if self._folder.is_local:
            self._rename()
        else:
            self._copy_in(parts, earlier, turn)
        failpoint("scores.after_commit")

    def _rename(self) -> None:
        folder, draft, old = (Path(each.path) for each in (self._folder, self._draft, self._old))
        sync_path(draft)
        self._remove(self._old)
        with suppress(FileNotFoundError):
            folder.rename(old)
        failpoint("scores.in_commit")
        draft.rename(folder)
        sync_path(folder.parent)
        self._remove(self._old)

    def _copy_in(self, parts: list[str], earlier: set[str], turn: str) -> None:
        """The draft stays whole until the end, so that a rerun only repeats this.

        A run that another has overtaken can spoil nothing. All that it adds is a copy from the
        draft, where the later run has deleted the sources. And it deletes only what it listed
        before its first copy, so no part or marker of the later run.
        """

        def copy(source: str, name: str) -> None:
            self._system.copy_file(str(self._draft.path / source), str(self._folder.path / name))

        # Readers that are given `*.parquet`, or look for that themselves, meet only the first.
        markers = [f"{INCOMPLETE}-{turn[1:]}.parquet", INCOMPLETE]
        if earlier != {*parts, ABOUT, SUCCESS}:  # or else a run with the same draft has done it
            for name in markers:
                copy(ABOUT + turn, name)
            self._delete(self._folder, {SUCCESS} & earlier)
            self._delete(self._folder, earlier - {*parts, *markers, ABOUT, SUCCESS})
            for name in parts:
                copy(name, name)
                failpoint("scores.in_commit")
            copy(ABOUT + turn, ABOUT)
            self._check_copied(parts, ABOUT + turn)
            self._delete(self._folder, set(markers))
            copy(SUCCESS + turn, SUCCESS)
            self._check_copied([SUCCESS], ABOUT + turn)
        with suppress(FileNotFoundError):  # that other run removes it too
            self._remove(self._draft)

    def _check_copied(self, names: list[str], about: str) -> None:
        """A store says "OK" before it copies, and Arrow takes a cut answer for success."""
        lacking = {*names, ABOUT}.difference(self._own_files(self._folder))
        if not lacking:
            with (self._draft / about).open() as own, (self._folder / ABOUT).open() as copied:
                lacking = set() if own.read() == copied.read() else {ABOUT}
        if lacking:
            raise Unavailable(f"the store has not copied {min(lacking)}; run this again")

    def _write_about(self, about: About, name: str) -> None:
        with self._new_file(name) as file:
            file.write(msgspec.json.format(msgspec.json.encode(about)))

    def _earlier_run(self, wanted: About) -> About | None:
        """The number of parts may differ, since it follows the files that hold the rows."""
        if ABOUT not in self._own_files(self._draft):
            return None
        with suppress(msgspec.DecodeError), (self._draft / ABOUT).open() as file:
            about = msgspec.json.decode(file.read(), type=About)
            same_rows = about.plan.scope == wanted.plan.scope
            if (
                same_rows
                and msgspec.structs.replace(about, plan=wanted.plan, draft=wanted.draft) == wanted
            ):
                return about
        return None

    @contextmanager
    def _new_file(self, name: str) -> Iterator[Any]:
        """A stream that fails may leave a short file, also in a store."""
        temporary, path = (str(self._draft.path / each) for each in (f"{name}.tmp", name))
        with self._system.open_output_stream(temporary, compression=None) as file:
            yield file
        if self._draft.is_local:
            sync_path(Path(temporary))
        self._system.move(temporary, path)

    def _own_files(self, folder: File) -> list[str]:
        kind = folder.type()
        if kind == FileType.NotFound:
            return []
        if kind != FileType.Directory:
            raise BadInput(f"{folder} is a file, but scores need a folder")
        names = list(folder.names())
        if others := sorted(name for name in names if not _OWN.fullmatch(name)):
            raise BadInput(
                f"{folder} holds {others[0]}, which `farspan score` did not write, and scores "
                "replace their whole folder; move that away, or choose another folder"
            )
        return names

    def _empty(self, folder: File) -> None:
        self._delete(folder, set(self._own_files(folder)))

    def _delete(self, folder: File, names: set[str]) -> None:
        for name in sorted(names):
            with suppress(FileNotFoundError):  # another run was quicker
                self._system.delete_file(str(folder.path / name))

    def _remove(self, folder: File) -> None:
        self._empty(folder)
        if folder.type() != FileType.NotFound:
            self._system.delete_dir(str(folder.path))

    @contextmanager
    def _locked(self) -> Iterator[None]:
        """A store has no locks. There, the later of two runs makes the earlier fail."""
        import fcntl

        with ExitStack() as stack:
            if self._draft.is_local:
                make_output_folder(Path(self._draft.path))
                stack.callback(os.close, descriptor := os.open(self._draft.path, os.O_RDONLY))
                try:
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    is_own = os.path.samestat(os.fstat(descriptor), os.stat(self._draft.path))
                except BlockingIOError:
                    is_own = False
                if not is_own:
                    raise InUse(f"another run is writing scores to {self._folder}")
                self._copy_permissions()
            yield

    def _copy_permissions(self) -> None:
        """Give the draft the owner, group, mode and ACLs of the folder that it is to replace."""
        folders = (each.path for each in (self._folder, self._old) if os.path.isdir(each.path))
        if not (folder := next(folders, None)):
            return
        status, draft = os.stat(folder), self._draft.path
        if os.geteuid() not in (0, os.stat(draft).st_uid):
            return  # the account that began the draft has done it
        mode = stat.S_IMODE(status.st_mode) | stat.S_IRWXU
        with suppress(PermissionError):
            os.chown(draft, -1, status.st_gid)
            os.chown(draft, status.st_uid, -1)
        if os.stat(draft).st_gid != status.st_gid:  # another group gets only what everybody gets
            mode = mode & ~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3
        _drop_acls(draft)
        shutil.copystat(folder, draft)
        os.chmod(draft, mode)

    @contextmanager
    def _naming_faults(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            kind = BadInput if is_denial(error) else Unavailable
            raise kind(f"cannot write to {self._folder}: {error}") from error


def _drop_acls(folder: PurePosixPath) -> None:
    """A new folder inherits its parent's default ACL, and `shutil.copystat` removes none."""
    if sys.platform == "linux":
        for name in "system.posix_acl_access", "system.posix_acl_default":
            try:
                os.removexattr(folder, name)
            except OSError as error:
                if error.errno not in (errno.ENODATA, errno.ENOTSUP):
                    raise

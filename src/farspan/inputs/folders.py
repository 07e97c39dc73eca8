"""Which files a folder stands for, and what the folders' names add to their lines.

A table format's folder also holds files that its log has deleted, and an unfinished write lacks
some. Neither may be read as a plain folder.
"""

import os
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from pathlib import PurePosixPath
from typing import NamedTuple

from pyarrow.fs import FileType

from farspan.errors import BadInput, Unfinished
from farspan.inputs import partitions, unfinished
from farspan.inputs.files import File, locate
from farspan.inputs.manifests import Manifest, check_listed, manifests_in
from farspan.inputs.partitions import Partition, is_date, is_partition
from farspan.inputs.roles import is_time, role_of
from farspan.inputs.truncation import part_gone
from farspan.inputs.unfinished import SUCCESS
from farspan.stores import is_denial

DELTA_LOG = "_delta_log"
# For each table format, the name of something in its folder.
TABLE_FORMATS = {
    "an Iceberg table": r"metadata/([^/]*\.metadata\.json(\.gz)?|snap-.*\.avro)",
    "a Hudi table": r"\.hoodie.*",
    "a Paimon table": r"snapshot/snapshot-\d+",
    "a Lance table": r"_versions|.*\.lance",
    "a DuckLake table": r"ducklake-[\da-f-]+(-delete)?\.parquet",
    "a transactional Hive table": r"(delete_)?delta_\d{7}_\d{7}(_v?\d+)*|base_\d{7}(_v\d+)?",
    "the output of a Spark stream": r"_spark_metadata",
}
MARKERS = (DELTA_LOG, ".hoodie", "_spark_metadata", "metadata", "snapshot")  # to look for by name
# What a file system or a desktop keeps in a folder.
SYSTEM = (
    r"lost\+found|\$RECYCLE\.BIN|System Volume Information|[#@](recycle|eaDir)|__MACOSX"
    r"|Thumbs\.db|desktop\.ini"
)
HIDDEN = rf"\..*|_[^=]*|.*_\$folder\$|{SYSTEM}"
NO_DATA = (
    r"_SUCCESS.*|_(common_)?metadata|_(started|committed)_.*|.*_\$folder\$"
    rf"|\.(.*\.crc|DS_Store|(git)?keep)|{SYSTEM}"
)


class Found(NamedTuple):
    """A file, or a Delta table with the values of the partitions to read from it."""

    place: File
    delta: Mapping[str, str | None] | None = None


class Walker:
    """Finds one load's files. It looks only once into each folder above those that are named.

    A `full` load drops the rows that it lacks.
    """

    def __init__(self, named: Iterable[str], full: bool = False) -> None:
        self._one_export = len(named := list(named)) == 1  # nothing lists the paths that are named
        folders = {part for path in named for part in path.split("/")}
        values = Counter(folder.partition("=")[0] for folder in filter(is_partition, folders))
        self._several_days = sum(map(is_date, folders)) > 1
        self._varied = {name for name, count in values.items() if count > 1}  # so, of the table
        self._markers: dict[str, dict[str, FileType]] = {}
        self._denied: set[str] = set()  # folders that may have a Delta log for all that is known
        self._arriving: dict[str, dict[str, str]] = {}
        self._names: dict[str, Collection[str]] = {}
        self._manifests: dict[str, list[Manifest]] = {}
        self._hidden: File | None = None  # passed over in this walk, though it may hold rows
        self.doubts: set[str] = set()  # as in `Source`
        self.empty = ""  # says which folder has neither files nor a marker
        self._needs_markers = full  # or else its writer is seen to leave them

    def walk(self, root: File) -> list[Found]:
        """The files and Delta tables at or below `root`, in order of name.

        There are none only if the writer has marked the folder as finished.
        """
        self._hidden = None
        found = list(self._walk(self._below_partitions(root), kind := root.type(), named=True))
        if not found and (root / SUCCESS).type() != FileType.File:
            raise Unfinished(f"the folder {root} has no files")
        if not found and self._hidden:
            raise _only_hidden(root, self._hidden)
        if self.empty and self._needs_markers:
            raise may_have_failed(self.empty)
        if all(each.delta is None for each in found):
            self._check_surroundings(root, kind)
        unmarked = (each.place for each in found if not each.place.finished)
        if kind == FileType.Directory and any(f.path.suffix == ".parquet" for f in unmarked):
            self._check_no_unseen_table(root)
        return found

    def _check_no_unseen_table(self, named: File) -> None:
        """Keys may cover only one partition of a table, and not its log."""
        place = named
        while is_partition(place.path.name):
            if (place := place.parent).url in self._denied:
                raise BadInput(
                    f"{named} may be a partition of a Delta table, whose files may hold deleted "
                    f"rows, since access to {place / DELTA_LOG} is denied; allow reading that, or "
                    f"if there is no such table, put {SUCCESS} in the partition or name its files"
                )

    def _check_surroundings(self, place: File, kind: FileType) -> None:
        """A file or a partition that is named is no more finished than the folder it is part of,
        unless the partition has its own marker.
        """
        unfinished.check_no_job(place.parent, [place.path.name] * (kind != FileType.File))
        if kind == FileType.File:
            unfinished.check_no_part_arriving(place, self._arriving_in(place.parent))
            place = place.parent
        partitions_passed = []
        try:
            while is_partition(place.path.name):
                partitions_passed.append(place)
                self._arriving_in(place := place.parent)
        except BadInput:
            if all((each / SUCCESS).type() != FileType.File for each in partitions_passed):
                raise

    def _arriving_in(self, folder: File) -> dict[str, str]:
        """Raises BadInput if a job is writing the folder."""
        if folder.url not in self._arriving:
            names = self._names_in(folder)
            with _unless_denied():
                unfinished.check_no_job(folder, names)
                self.doubts.update(filter(None, [part_gone(folder, names)]))
            self._arriving[folder.url] = unfinished.arriving(names)
        return self._arriving[folder.url]

    def _names_in(self, folder: File) -> Collection[str]:
        if folder.url not in self._names:
            self._names[folder.url] = ()
            with _unless_denied():
                self._names[folder.url] = folder.names()
        return self._names[folder.url]

    def _walk(self, place: File, kind: FileType, named: bool = False) -> Iterator[Found]:
        listing = place.list() if kind == FileType.Directory else {}
        if DELTA_LOG in listing:
            yield Found(place, {})
            return
        if (named or (place.is_local and os.path.islink(place.path))) and (
            table := self._table_around(place)
        ):
            yield table
        elif kind == FileType.File:
            yield Found(replace(place, beside=self._names_in(place.parent)) if named else place)
        elif kind == FileType.Directory:
            check_plain(place, listing)
            unfinished.check_finished(place, listing)
            if gone := part_gone(place, listing):
                if all(f".{name}.crc" in listing for name in _shown(place, listing)):
                    raise Unfinished(f"{gone}; copy it again, or to load without it, remove those")
                self.doubts.add(gone)  # another file may have been joined from the parts
            manifests = manifests_in(place, listing)
            for manifest in manifests:
                del listing[manifest.file.path.name]
            folder = self._with_partition(place, place.path.name, named)
            finished = place.finished or SUCCESS in listing
            self._needs_markers |= SUCCESS in listing
            shown = _shown(place, listing)
            hidden = [n for n in listing if n not in shown and not re.fullmatch(NO_DATA, n)]
            if hidden:
                self._hidden = folder / hidden[-1]
            if hidden and not (shown or named):
                raise _only_hidden(place, folder / hidden[-1])
            if not (shown or finished):
                self.empty = f"the folder {place} has no files and no {SUCCESS}"
            found: list[Found] = []
            for name, kind in shown.items():
                found += self._walk(replace(folder / name, finished=finished, beside=listing), kind)
            manifests += self._manifests_above(place) if named else []
            check_listed(manifests, place, {each.place.path: each.place for each in found})
            sizes = {path: size for each in manifests for path, size in each.sizes.items()}
            lists = named and self._one_export
            listed = _listed(place, listing, manifests) if lists else set()
            endings = _endings_listed(place, manifests) if lists else set()
            for file, delta in found:
                listed_bytes = sizes.get(file.path, file.listed_bytes)
                is_listed = file.path in listed or file.path.suffix in endings
                file = replace(file, listed=is_listed, listed_bytes=listed_bytes)
                yield Found(file, delta)
        else:
            wrong = "does not exist" if kind == FileType.NotFound else "is not a regular file"
            raise BadInput(f"{place} {wrong}")

    def _manifests_above(self, place: File) -> Iterator[Manifest]:
        """Those of the table that it is a partition of."""
        while is_partition(place.path.name):
            if (place := place.parent).url not in self._manifests:
                self._manifests[place.url] = []
                with _unless_denied():
                    self._manifests[place.url] = manifests_in(place, place.names())
            yield from self._manifests[place.url]

    def _below_partitions(self, place: File) -> File:
        """Adds the partition folders above it. Past another folder, only known names count."""
        adjacent = True
        for parent in place.path.parents:
            name = parent.name.partition("=")[0]
            adjacent &= is_partition(parent.name)
            if name not in place.partitions and (
                adjacent or role_of(name) or is_time(name) or is_date(name)
            ):
                place = self._with_partition(place, parent.name, named=True)
        return place

    def _with_partition(self, place: File, folder: str, named: bool) -> File:
        if is_date(folder) and (not named or (self._several_days and not place.dated)):
            return replace(place, dated=folder)
        if not (found := partitions.parse(folder)):
            return place
        name, value = found
        partition = Partition(value, outside=named and name not in self._varied)
        return replace(place, partitions={**place.partitions, name: partition})

    def _table_around(self, named: File) -> Found | None:
        """A user may name any file or folder of a table, or a link to one."""
        real = [locate(os.path.realpath(named.path))] if named.is_local else []
        for place in [named, *real]:
            below: list[str] = []
            while place.path.parent.name:
                below.insert(0, place.path.name)
                markers = self._markers_in(place := place.parent)
                if DELTA_LOG in markers:
                    return _delta_partition(named, place, below)
                _check_names(place, _unless_partition(below[0]))
        return None

    def _markers_in(self, folder: File) -> dict[str, FileType]:
        """Raises BadInput for a table that cannot be read."""
        if folder.url not in self._markers:
            kinds = {}
            for marker in MARKERS:
                with _unless_denied():
                    kinds[marker] = (folder / marker).type()
            found = {name: kind for name, kind in kinds.items() if kind != FileType.NotFound}
            if DELTA_LOG not in kinds:
                self._denied.add(folder.url)
            if DELTA_LOG not in found:
                with _unless_denied():
                    check_plain(folder, found)
            self._markers[folder.url] = found
        return self._markers[folder.url]


def may_have_failed(finding: str) -> BadInput:
    return BadInput(
        f"{finding}, so its export may have failed; write it again, or if it has no rows, remove it"
    )


def _listed(
    folder: File, names: Collection[str], manifests: Iterable[Manifest]
) -> set[PurePosixPath]:
    """The files that would be missed. A name with `-of-00003` says nothing of other folders."""
    shards = {folder.path / name for name in names if unfinished.shard_of(name)}
    return shards.union(*(each.listed for each in manifests))


def _endings_listed(folder: File, manifests: Iterable[Manifest]) -> set[str]:
    """A table's manifest says nothing of a partition that another export wrote."""
    own = (e for e in manifests if any(path.is_relative_to(folder.path) for path in e.listed))
    return {ending for each in own for ending in each.endings}


def _shown(folder: File, listing: Mapping[str, FileType]) -> dict[str, FileType]:
    """An underscore hides a partition too, unless all have one: then it is in the column's name."""
    shown = {name: kind for name, kind in listing.items() if not re.fullmatch(HIDDEN, name)}
    plain = {name: kind for name, kind in shown.items() if not name.startswith("_")}
    if any(map(is_partition, plain)):
        return plain
    if plain and plain != shown:
        raise BadInput(
            f"{folder / min(shown.keys() - plain.keys())} may be hidden, or a partition; "
            "to skip it put . before its name, and to read it remove the underscore"
        )
    return shown


def _only_hidden(folder: File, example: File) -> BadInput:
    return BadInput(
        f"the folder {folder} has only hidden files, such as {example}; rename those "
        "that hold rows, or if there are no rows, remove them"
    )


def _delta_partition(named: File, table: File, below: list[str]) -> Found:
    values = list(map(partitions.parse, below))
    if None in values or named.type() == FileType.File:
        raise BadInput(
            f"{named} is part of the Delta table {table}, whose log says which files still count; "
            "load that folder"
        )
    return Found(table, dict(filter(None, values)))


def _unless_partition(name: str) -> list[str]:
    return [] if is_partition(name) else [name]


def check_plain(folder: File, listing: Mapping[str, FileType], but: str = "") -> None:
    """Raise BadInput if the folder is a table that cannot be read, other than `but`."""
    names = [other for name in listing for other in _unless_partition(name)]
    for below in ("metadata", "snapshot"):
        if below in listing and (folder / below).type() == FileType.Directory:
            inside = (folder / below).list().items()
            names += [f"{below}/{name}" for name, kind in inside if kind == FileType.File]
    _check_names(folder, names, but)


def _check_names(folder: File, names: Iterable[str], but: str = "") -> None:
    for table, marker in TABLE_FORMATS.items():
        if (
            any(re.fullmatch(marker, name) for name in names)
            and table.split()[1].lower() not in but
        ):
            raise not_plain(f"{folder} is {table}")


def not_plain(finding: str) -> BadInput:
    return BadInput(
        f"{finding}, whose files may hold rows that it has deleted; export its present rows as "
        "Parquet, or pass them to Client.ingest as an Arrow table"
    )


@contextmanager
def _unless_denied() -> Iterator[None]:
    """The user need not have the right to look into the folders above those that are named."""
    try:
        yield
    except OSError as error:
        if not is_denial(error):
            raise

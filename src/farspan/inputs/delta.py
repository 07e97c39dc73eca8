"""Delta tables, as their log says they are now."""

import re
from bisect import bisect_right
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from datetime import datetime
from functools import cache, partial
from itertools import takewhile
from math import inf
from typing import Any, NamedTuple
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs

from farspan.errors import BadInput
from farspan.inputs.entries import Source, Versions
from farspan.inputs.files import File
from farspan.inputs.folders import check_plain
from farspan.inputs.options import ReadOptions
from farspan.inputs.roles import is_period
from farspan.inputs.tables import open_batches
from farspan.inputs.unfinished import check_log

HISTORY = 100  # commits, among which the last overwrite is sought
PAST_VERSIONS = 1000  # among which that of an interrupted load is sought
MOVING = {"OPTIMIZE", "DELETE", "UPDATE", "MERGE", "RESTORE"}
DELETED = "deletion_vector.cardinality"


class _Added(NamedTuple):
    """What the log says of a file."""

    lines: int
    written_ns: int


@contextmanager
def _naming_faults() -> Iterator[None]:
    from deltalake.exceptions import DeltaError

    try:
        yield
    except DeltaError as error:
        raise ValueError(str(error)) from None


@_naming_faults()
def open_delta(
    folder: File, options: ReadOptions, chosen: Mapping[str, str | None], version: int | None = None
) -> Source:
    """The chosen partitions of a version, by default the latest. The source keeps to that one."""
    from deltalake import DeltaTable

    if folder.url_has_settings:  # deltalake would ignore them, and go to another server
        raise BadInput(
            f"{folder} is a Delta table, which takes no keys or settings from its URL; "
            "set them in the environment, such as AWS_ENDPOINT_URL and AWS_REGION"
        )

    def batches(columns: list[str]) -> Iterator[tuple[pa.RecordBatch, float]]:
        # One partition gives one order, on which `Staged.digest` depends.
        settings = {"datafusion.execution.target_partitions": 1}
        with _naming_faults():
            where = " AND ".join(_equals(schema.field(key), text) for key, text in chosen.items())
            scan = table.scan(columns, where or None, settings)
            rows, seen = max(1, table.count()), 0
        for batch in pa.RecordBatchReader.from_stream(scan):
            seen += len(batch)
            yield batch, min(1.0, seen / rows)

    table = DeltaTable(folder.url, version)
    if version is None:
        check_log(folder / "_delta_log", table.version())
    metadata = table.metadata()
    # Another format's log beside it may be the newer one, unless the table itself writes that.
    mirrors = metadata.configuration.get("delta.universalFormat.enabledFormats", "")
    check_plain(folder, folder.list(), but=mirrors)
    held = table.partitions() if metadata.partition_columns else []
    held = [values for values in held if chosen.items() <= values.items()]
    name = "/".join([str(folder), *(f"{column}={value}" for column, value in chosen.items())])
    if chosen and (not held or None in chosen.values()):
        raise BadInput(f"{name} is not a partition of the Delta table {folder} as it is now")
    periods = list(filter(is_period, metadata.partition_columns))
    name, schema = f"{name} (version {table.version()})", pa.schema(table.schema().to_arrow())
    source = open_batches(name, schema, batches, options, folder.partitions, periods)
    rewrites = (commit["version"] for commit in table.history(HISTORY) if _rewrites(commit))
    lineage = f"{metadata.id} {sorted(chosen.items())} {max(rewrites, default=0)}"
    written_ns = {path: file.written_ns for path, file in _files(table, chosen).items()}

    def earlier() -> Iterator[tuple[int, Callable[[], Source]]]:
        with _naming_faults():
            for older in range(table.version())[: -PAST_VERSIONS - 1 : -1]:
                files = _files(DeltaTable(folder.url, older), chosen).values()
                lines = sum(file.lines for file in files)
                yield lines, partial(open_delta, folder, options, chosen, older)

    def part(paths: Collection[str], version: Any = table) -> Source:
        read = partial(_read_files, name, version, folder, paths)
        source = open_batches(name, schema, read, options, folder.partitions, periods)
        return replace(source, written_ns=lambda: max(written_ns[path] for path in paths))

    @cache
    @_naming_faults()
    def commits() -> list[Mapping[str, Any]]:
        """Newest first."""
        return [each for each in table.history(PAST_VERSIONS) if each["version"] <= table.version()]

    def at(time_ns: int) -> int | None:
        before = (each for each in commits() if each.get("timestamp", inf) * 10**6 <= time_ns)
        return next((each["version"] for each in before), None)

    def rewrites_since(version: int) -> list[Mapping[str, Any]]:
        return [each for each in commits() if each["version"] > version and _moves_rows(each)]

    @_naming_faults()
    def changes(version: int) -> list[Source | None]:
        if not (since := rewrites_since(version)):
            return [None, None]
        then = _files(older := DeltaTable(folder.url, version), chosen).keys()
        rewritten = _files(DeltaTable(folder.url, since[0]["version"]), chosen).keys()
        gone, come = then - written_ns.keys(), (written_ns.keys() & rewritten) - then
        return [part(gone, older) if gone else None, part(come) if come else None]

    def deleted(version: int, user: str) -> bool:
        standing = takewhile(lambda each: each.get("operation") != "RESTORE", commits())
        conditions = (_deletion(each) for each in standing if each["version"] > version)
        return any(user in _listed(each, source.roles[0]) for each in conditions)

    def carried(version: int, user: str) -> bool:
        since = rewrites_since(version)
        plain = (
            each.get("operation") == "OPTIMIZE" or _lists_values(_deletion(each)) for each in since
        )
        return bool(since) and all(plain) and not deleted(-1, user)

    def split(cuts_ns: Sequence[int]) -> list[Source]:
        spans: dict[int, list[str]] = {}
        for path, time_ns in written_ns.items():
            spans.setdefault(bisect_right(cuts_ns, time_ns), []).append(path)
        return list(map(part, spans.values())) if len(spans) > 1 else []

    return replace(
        source,
        partitions=held,
        lineage=lineage,
        versions=Versions(
            str(metadata.id), written_ns, earlier, split, at, changes, carried, deleted
        ),
        written_ns=lambda: max(written_ns.values(), default=0),
    )


def _read_files(
    name: str, table: Any, folder: File, paths: Collection[str], columns: list[str]
) -> Iterator[tuple[pa.RecordBatch, float]]:
    """A scan does not say which file a line is from."""
    from deltalake.exceptions import DeltaProtocolError

    system = pyarrow.fs.SubTreeFileSystem(str(folder.path), folder.system)
    try:
        dataset = table.to_pyarrow_dataset(filesystem=system)
    except DeltaProtocolError:
        raise BadInput(
            f"{name} has files from before and after the erasure of a user of this load, and with "
            "deletion vectors or column mapping, its old lines cannot be told from its new ones; "
            "delete the user from the table, or date all lines with --as-of"
        ) from None
    fragments = {fragment.path: fragment for fragment in dataset.get_fragments()}
    for path in paths:
        for batch in fragments[unquote(path)].to_batches(dataset.schema, columns):
            yield batch, 1.0


def _files(table: Any, chosen: Mapping[str, str | None]) -> dict[str, _Added]:
    """Those of the chosen partitions."""
    actions = pa.table(table.get_add_actions(flatten=True))
    if not len(actions) or not {f"partition.{key}" for key in chosen} <= {*actions.column_names}:
        return {}
    for column, value in chosen.items():
        values = actions[f"partition.{column}"]
        # Spark writes a time without its zone, which Arrow's cast of text refuses.
        given = datetime.fromisoformat(str(value)) if pa.types.is_timestamp(values.type) else value
        actions = actions.filter(pc.equal(values, pa.scalar(given).cast(values.type)))
    fields = {"path", "modification_time", "num_records", DELETED}.intersection(
        actions.column_names
    )
    return {
        file["path"]: _Added(
            (file.get("num_records") or 0) - (file.get(DELETED) or 0),
            file["modification_time"] * 10**6,
        )
        for file in actions.select(fields).to_pylist()
    }


def _rewrites(commit: Mapping[str, Any]) -> bool:
    """Whether a commit replaced the table's rows."""
    mode = str((commit.get("operationParameters") or {}).get("mode")).lower()
    return mode == "overwrite" or bool(re.search("REPLACE|TRUNCATE", commit.get("operation", "")))


def _moves_rows(commit: Mapping[str, Any]) -> bool:
    return commit.get("operation") in MOVING or _rewrites(commit)


def _deletion(commit: Mapping[str, Any]) -> str:
    """Its condition, if it is one."""
    given = (commit.get("operationParameters") or {}).get("predicate") or ""
    return str(given) if commit.get("operation") == "DELETE" else ""


def _listed(condition: str, column: str) -> list[str]:
    """The values, if it says no more than that the column has one of them."""
    bare = re.sub(r"""#\d+L?|\b(U?Int\d+|(Large)?Utf8(View)?)(?=\()|[][()"'`\\]""", "", condition)
    found = re.fullmatch(rf"(?i){re.escape(column)} (=|in) ([^\s,]+(, ?[^\s,]+)*)", bare)
    return re.split(", ?", found[2]) if found else []


def _lists_values(condition: str) -> bool:
    """So it shows whom it deletes, as a range or a subquery does not."""
    return bool(condition) and not re.search(
        r"(?i)[<>!]|\b(select|exists|list|like|not)\b", condition
    )


def _equals(field: pa.Field, text: str | None) -> str:
    """In SQL, which takes quoted text for a value of any type but a boolean."""
    column, value = field.name.replace('"', '""'), str(text).replace("'", "''")
    cast = "::BOOLEAN" if pa.types.is_boolean(field.type) else ""
    return f"\"{column}\" = '{value}'{cast}"

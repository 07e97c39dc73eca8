"""Opens a Delta table by its checkpoints and commits, and checks that those are whole."""

import re
from collections import Counter
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import msgspec
from pyarrow.fs import FileSelector

from farspan.errors import BadInput
from farspan.inputs.files import File
from farspan.inputs.unfinished import final_name, unfinished_write

if TYPE_CHECKING:
    from deltalake import DeltaTable

COMMIT = r"\d{20}\.json"
CHECKPOINT = r"\d{20}\.checkpoint(\.\d{10}\.(?P<parts>\d{10})|\..+)?\.(parquet|json)"
COMPACTED = r"\d{20}\.(?P<last>\d{20})\.compacted\.json"
VECTORS = "numDeletionVectors"  # stands for the three metrics that `_vectors` joins
COUNTED = [  # a commit's metrics, and the kinds of line that they count
    (r"num(target)?(files|addedfiles|filesadded|restoredfiles?)", ("add", "cdc")),
    (r"num(target)?(removedfiles?|filesremoved)", ("remove",)),
    (VECTORS.lower(), ("add",)),
    (VECTORS.lower(), ("remove",)),
]
CUT = "so the log is cut short; copy it again, or if it is whole, pass --trust-files"

Action = dict[str, Any]


class _Checksum(msgspec.Struct, rename="camel"):
    """What a writer may note of the whole table, in `VERSION.crc`."""

    num_files: int


def open_table(folder: File, trusted: bool) -> tuple["DeltaTable", bool]:
    """Its latest version, or the one that the load has read before. Also whether a cut shows."""
    from deltalake import DeltaTable

    table, log = DeltaTable(folder.url), folder / "_delta_log"
    version = folder.table_versions.setdefault(folder.identity(), table.version())
    found = log.system.get_file_info(FileSelector(str(log.path)))
    sizes = dict(sorted((info.base_name, info.size) for info in found))
    commits = range(_last_checkpoint(sizes, version) + 1, version + 1)
    # A compacted file may lack old removals. deltalake reads one only if a step spans all of it.
    ends = {int(match["last"]) for name in sizes if (match := re.fullmatch(COMPACTED, name))}
    first, *steps = [*sorted(end - 1 for end in ends if end in commits[1:]), version]
    if first != table.version():
        table = DeltaTable(folder.url, first)
    for step in steps:
        table.load_as_version(step)
    counted = True
    for name in sizes:
        if re.fullmatch(COMMIT, name) and int(name[:20]) in commits:
            counted &= _check_commit(log / name, trusted)
        if re.fullmatch(COMMIT, final := final_name(name) or "") and int(final[:20]) > version:
            raise unfinished_write(log, name)
    if (name := f"{version:020}.crc") in sizes and not trusted:
        _check_files(log / name, len(table.file_uris()))
    return table, counted and not trusted


def _last_checkpoint(sizes: dict[str, int], version: int) -> int:
    """Or -1. deltalake passes over one unless all its parts have bytes."""
    parts = Counter(
        (int(name[:20]), int(match["parts"] or 1))
        for name, size in sizes.items()
        if size and (match := re.fullmatch(CHECKPOINT, name))
    )
    whole = (number for (number, needed), count in parts.items() if count >= needed)
    return max((each for each in whole if each <= version), default=-1)


def _check_commit(commit: File, trusted: bool) -> bool:
    """It must have the lines that its first line counts. False if it has files, and no counts."""
    with commit.open() as raw:
        actions = msgspec.json.Decoder(Action).decode_lines(raw.read())
    if not actions:
        raise BadInput(f"{commit} is empty, so its writer may have crashed; write it again")
    metrics = (actions[0].get("commitInfo") or {}).get("operationMetrics") or {}
    counted = bool(metrics) or not any(each.keys() & {"add", "remove"} for each in actions)
    # Spark counts the files without rows that it has written, but gives them no line.
    if "numFiles" in metrics and int(metrics.get("numOutputRows", -1)) in range(_rows(actions) + 1):
        del metrics["numFiles"]
    metrics[VECTORS] = _vectors(metrics)
    for metric, stated in {} if trusted else metrics.items():
        for pattern, kinds in COUNTED:
            if not re.fullmatch(pattern, metric.replace("_", "").lower()):
                continue
            if (found := sum(any(map(each.get, kinds)) for each in actions)) < int(stated):
                raise BadInput(
                    f"{commit} has {found} of the {stated} lines that its {metric} counts, {CUT}"
                )
    return counted


def _vectors(metrics: dict[str, Any]) -> int:
    """How many files have a new deletion vector, at least. Each is removed and added again.

    Spark counts an updated vector apart. Another writer may count it as added and removed too.
    """
    counts = {name.replace("_", "").lower().replace("target", ""): n for name, n in metrics.items()}
    added, updated, removed = (
        int(counts.get(VECTORS.lower() + kind, 0)) for kind in ("added", "updated", "removed")
    )
    return added + updated - min(added, updated, removed)


def _rows(actions: list[Action]) -> int:
    """Of the added files that state theirs."""
    stats = ((each.get("add") or {}).get("stats") for each in actions)
    return sum(msgspec.json.decode(each).get("numRecords") or 0 for each in stats if each)


def _check_files(checksum: File, found: int) -> None:
    """This shows a cut that no metric does. The file is optional, and may be half written."""
    with checksum.open() as raw, suppress(msgspec.DecodeError):
        if (stated := msgspec.json.decode(raw.read(), type=_Checksum).num_files) != found:
            raise BadInput(f"{checksum} counts {stated} files, but the commits give {found}, {CUT}")

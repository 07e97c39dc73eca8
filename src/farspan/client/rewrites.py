"""Finds erased users' old lines that a Delta table has moved into newer files."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

import pyarrow as pa
import pyarrow.compute as pc

from farspan.errors import BadInput
from farspan.inputs.entries import Source, Versions
from farspan.inputs.staging import Staged


def moved(staged: Staged, table: Source, erased_us: Mapping[str, int]) -> set[str]:
    """The users for whom most lines of the files that have gone since their erasure are in others.

    If those files cannot be read, it is those whom the log shows no sign of deleting.
    """
    versions = table.versions
    assert versions
    by_version: defaultdict[int | None, list[str]] = defaultdict(list)
    for key, time_us in erased_us.items():
        by_version[versions.at(time_us * 1000)].append(key)
    found: set[str] = set()
    for version, keys in by_version.items():
        if version is not None:
            found |= _moved_since(staged, table, versions, version, keys)
    return found


def _moved_since(
    staged: Staged, table: Source, versions: Versions, version: int, keys: Sequence[str]
) -> set[str]:
    ids = {key: key.removeprefix(staged.key_prefix) for key in keys}
    keys, newer = [key for key in keys if not versions.deleted(version, ids[key])], table
    with suppress(BadInput):
        gone, come = versions.changes(version)
        newer = come or table
        if not (gone and come and (then := _lines(staged, gone, keys))):
            return set()
        now = _lines(staged, come, then)
        return {key for key, own in then.items() if 2 * (own & now[key]).total() >= own.total()}
    keys = [key for key in keys if versions.carried(version, ids[key])]
    with suppress(BadInput):  # with deletion vectors, no file can be read alone
        return set(_lines(staged, newer, keys))
    return set(_lines(staged, table, keys))


def _lines(
    staged: Staged, source: Source, keys: Collection[str]
) -> dict[str, Counter[tuple[str, float]]]:
    wanted = pa.array(keys, pa.large_string())
    found: defaultdict[str, Counter[tuple[str, float]]] = defaultdict(Counter)
    for entries in source.read():
        own = pc.is_in(users := staged.prefixed(entries.keys), wanted)
        columns = users, entries.items.cast(pa.large_string()), pa.array(entries.values)
        for key, item, value in zip(*(c.filter(own).to_pylist() for c in columns), strict=True):
            found[key][item, value] += 1
    return found

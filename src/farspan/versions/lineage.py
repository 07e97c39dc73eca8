"""The versions that a version descends from, which outlasts their retirement at any site."""

from collections.abc import Container, Mapping

from msgspec.structs import replace

from farspan.versions.api import Manifest

MOST_RUNS = 64  # a run ends at each number that may be another version's


def descended(manifest: Manifest, parent: Manifest, void: Container[int] = ()) -> Manifest:
    """With its ancestors: the parent's, and the parent. No version can have a `void` number."""
    runs, number = _runs(parent), parent.version
    if runs and all(between in void for between in range(runs[-1][1] + 1, number)):
        runs[-1] = runs[-1][0], number
    else:
        runs.append((number, number))
    return replace(manifest, ancestors=runs[-MOST_RUNS:])


def nearest(manifest: Manifest, among: Mapping[int, object]) -> int | None:
    """The closest of some versions that is an ancestor."""
    runs = _runs(manifest)
    return max((n for n in among if any(a <= n <= b for a, b in runs)), default=None)


def _runs(manifest: Manifest) -> list[tuple[int, int]]:
    """A version of an earlier release names only its parent."""
    parent = manifest.parent
    return list(manifest.ancestors or ([] if parent is None else [(parent, parent)]))

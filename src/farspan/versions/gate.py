"""Measures how a version differs from its parent, and says when that is too much.

All of it follows from the two manifests, so every site comes to the same verdict by itself.
"""

import numpy as np
from msgspec.structs import replace

from farspan.arrays import Array
from farspan.specs import SKETCH_PROBES, Solution
from farspan.versions.api import Manifest

USUAL_DRIFT = 0.5
USUAL_ROW_CHANGE = 0.1
_NOTICEABLE_ROW_CHANGE = 0.01
_DIGITS = 4
_SURE = 4  # deviations
_MOST_UNSEEN = 0.2  # of a drift: if it may be higher by more, it counts as not measured


def measured(manifest: Manifest, parent: Manifest) -> Manifest:
    """With its drift and row changes, in place of the large matrix that the drift comes from.

    That matrix ends with what the new rows have along the parent's components, which shows those
    that have faded though others of their strength have taken their place.

    Without sketches, a new direction may have come from nothing or from a near-tie. The job's
    `most_drift` then stays, and the drift is None if that is far above what can be seen.
    """
    new, old = _in_parent_s_units(manifest.solution), parent.solution
    assert new.overlap is not None
    rows = np.frombuffer(new.overlap, "<f4").reshape(-1, old.k).astype(np.float64)
    (overlap, shares), before = np.split(rows, [new.k]), np.array(old.explained_variance)
    lost = (before - shares * new.total_variance).max(initial=0) / (before[0] or 1)
    seen = max(drift(overlap, np.array(new.explained_variance), before), float(lost))
    most = new.most_drift
    if new.sketch and old.sketch and new.strip_width == old.strip_width:
        seen, most = max(seen, _risen(overlap, new, old)), None
    return replace(
        manifest,
        solution=replace(manifest.solution, overlap=None, most_drift=most),
        drift=None if most and most > seen + _MOST_UNSEEN else round(seen, _DIGITS),
        row_changes=_row_changes(new, parent),
        absent_rows={s: n for s, n in _last_rows(parent).items() if s in manifest.absent_sites},
    )


def _in_parent_s_units(new: Solution) -> Solution:
    unit = new.unit or 1
    return replace(
        new,
        explained_variance=[each / (unit * unit) for each in new.explained_variance],
        total_variance=new.total_variance / (unit * unit),
    )


def drift(overlap: Array, new: Array, old: Array) -> float:
    """The largest change of variance along any direction, over the parent's first variance.

    Outside its span, a version counts as having its last variance. So components that only swap,
    among themselves or with the next best, add next to nothing, though their angles are large.
    """
    floor, k = min(new[-1], old[-1]), len(old)
    outside, axes = np.linalg.eigh(np.eye(len(new)) - overlap @ overlap.T)
    loadings = np.hstack([overlap, axes * np.sqrt(outside.clip(min=0))])
    change = loadings.T * (new - floor) @ loadings
    change[range(k), range(k)] -= old - floor
    return float(np.abs(np.linalg.eigvalsh(change)).max() / (old[0] or new[0] or 1))


def _risen(overlap: Array, new: Solution, old: Solution) -> float:
    """As `drift`, along the directions that the parent lacks, whose variance it did not keep.

    The sketches show it. Any change along other directions blurs them, by about 1 part in 20.
    """
    assert new.sketch is not None and old.sketch is not None
    p = SKETCH_PROBES
    (now, probed), (before, _) = (
        np.hsplit(np.frombuffer(each, "<f4").reshape(p, -1).astype(np.float64), [p])
        for each in (new.sketch, old.sketch)
    )
    change = now * new.total_variance - before * old.total_variance
    change -= np.eye(p) * np.trace(change) / p
    ways = probed @ np.linalg.svd(overlap)[0]
    squares = np.square(ways).sum(axis=0).clip(1e-30)
    rises = (change @ ways * ways).sum(axis=0) / (squares * squares * (1 - 1 / p))
    way = ways[:, best := rises.argmax()]
    rest = change - rises[best] * (np.outer(way, way) - np.eye(p) * squares[best] / p)
    blur = np.sqrt(2 * np.square(rest).mean()) / squares[best]
    return float(rises[best] - _SURE * blur) / (
        old.explained_variance[0] or new.total_variance or 1
    )


def past_limits(manifest: Manifest) -> list[str]:
    """Why the version must wait to be promoted, if it must."""
    reasons, model = [], manifest.model
    if absent := ", ".join(manifest.absent_sites):
        present = len(manifest.cuts or manifest.solution.site_rows or ())  # cuts follow the commit
        if model.min_sites is None:
            reasons.append(f"it lacks the rows of site {absent}")
        elif present < model.min_sites:
            reasons.append(
                f"it lacks the rows of site {absent}, and so has {present} sites, below the "
                f"model's minimum of {model.min_sites}"
            )
    if model.max_drift is not None and not _most(manifest) <= model.max_drift:
        reasons.append(f"{_drift_words(manifest)}, above the limit of {model.max_drift:g}")
    if (limit := model.max_row_change) is not None:
        reasons += [
            f"{_row_words(site, change)}, past the limit of {100 * limit:g}%"
            for site, change in manifest.row_changes.items()
            if abs(change) > limit
        ]
    return reasons


def oddities(manifest: Manifest) -> list[str]:
    """What is unusual about the version, in the measures for which its model sets no limit."""
    found, changes = [], manifest.row_changes
    if manifest.model.max_drift is None and _most(manifest) > USUAL_DRIFT:
        found.append(_drift_words(manifest))
    if manifest.model.max_row_change is None:
        for site, change in changes.items():
            others = [other for name, other in changes.items() if name != site] or [change]
            stalled = change == 0 and min(others) >= _NOTICEABLE_ROW_CHANGE
            # A young dataset grows fast, but at every site.
            # The site itself breaks a tie, or one odd site of three would make all seem so.
            usual = float(np.median(others + [change] * (len(others) % 2 == 0)))
            apart = abs((1 + change) / (1 + max(usual, 0)) - 1)
            if stalled or apart > USUAL_ROW_CHANGE:
                found.append(_row_words(site, change))
    return found


def _last_rows(manifest: Manifest) -> dict[str, int]:
    """By site, in the last version that it took part in."""
    return manifest.absent_rows | (manifest.solution.site_rows or {})


def _row_changes(new: Solution, parent: Manifest) -> dict[str, float]:
    """Of the sites that took part before. Versions of earlier releases have only the total."""
    now, before = new.site_rows, _last_rows(parent)
    if now is None or parent.solution.site_rows is None:
        now, before = {"": new.rows}, {"": parent.solution.rows}
    return {site: (now[site] - rows) / max(rows, 1) for site, rows in before.items() if site in now}


def _most(manifest: Manifest) -> float:
    """The drift, or the most that it may be if it could not be measured."""
    return (manifest.solution.most_drift or 0) if manifest.drift is None else manifest.drift


def _drift_words(manifest: Manifest) -> str:
    verb = "could not be measured, and may be" if manifest.drift is None else "is"
    return f"its drift from version {manifest.parent} {verb} {_most(manifest):.3g}"


def _row_words(site: str, change: float) -> str:
    whose = f"site {site}'s" if site else "the"
    how = f"changed by {change:+.1%}" if change else "stood still, while the others grew"
    return f"{whose} number of rows {how}"

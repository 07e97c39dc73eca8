"""One picture of a result beside the exact answer, which `farspan demo` can draw."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from farspan.report.charts import BLUE, GREY, missed_axis
from farspan.report.exact import Array, Truth
from farspan.specs import Quality


def draw(
    path: Path,
    matrices: Sequence[Any],
    components: Array,
    manifest: Mapping[str, Any],
    truth: Truth,
) -> None:
    """`matrices` has each site's rows, and `manifest` is as `farspan fit` writes it."""
    figure = Figure(figsize=(10.5, 3.2), layout="constrained")
    tastes, variances, rounds = figure.subplots(1, 3)
    means = np.stack([rows.mean(axis=0) for rows in matrices])
    _tastes(tastes, manifest["sites"], (means - truth.mean) @ components.T)
    _variances(variances, manifest["explained_variance"], truth.variances[:-1])
    _rounds(rounds, manifest, truth)
    for axes in figure.axes:
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path, dpi=90)


def _tastes(axes: Axes, sites: Sequence[str], scores: Array) -> None:
    numbers, limit = np.arange(1, scores.shape[1] + 1), np.abs(scores).max()
    axes.pcolormesh(numbers, range(len(sites)), scores, cmap="RdBu_r", vmin=-limit, vmax=limit)
    axes.set_yticks(range(len(sites)), sites)
    axes.invert_yaxis()
    axes.set(xlabel="component (red: above the mean)", title="Each site's average user")


def _variances(axes: Axes, found: Sequence[float], exact: Array) -> None:
    numbers = np.arange(1, len(found) + 1)
    axes.plot(numbers, exact, color=GREY, linewidth=1, label="exact PCA")
    axes.plot(numbers, found, "o", color=BLUE, markersize=3.5, label="farspan")
    axes.set(xlabel="component", ylabel="variance", ylim=(0, None), title="The same variances")
    axes.legend(frameon=False)


def _rounds(axes: Axes, manifest: Mapping[str, Any], truth: Truth) -> None:
    best = truth.variances[:-1].sum() / manifest["total_variance"]
    missed = [max(1 - captured / best, 1e-7) for captured in manifest["quality"]["history"]]
    axes.plot(missed, "o-", color=BLUE, markersize=3.5)
    axes.set(xlabel="round", ylabel="variance missed")
    axes.set_title(f"{manifest['rounds']} rounds, {manifest['wan_bytes'] / 1e6:.1f} MB in all")
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    quality = msgspec.convert(manifest["quality"], Quality)
    missed_axis(axes, missed, quality.most_missed(manifest["settings"]["loss"]))

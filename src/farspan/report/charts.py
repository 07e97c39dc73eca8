"""The report's charts, as SVG text."""

import io
from collections.abc import Sequence

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, PercentFormatter

from farspan.specs import Solution

BLUE = "#2457a6"
GREY = "#5c6670"
_WIDE_RANGE = 30  # of largest to smallest, from which a logarithmic axis reads better


def scree(solution: Solution) -> str:
    """Each component's variance."""
    return _by_component(solution.explained_variance, "variance")


def cumulative(solution: Solution) -> str:
    """The share of the total variance in the first so many components."""
    shares = np.cumsum(solution.explained_variance) / (solution.total_variance or 1)
    axes = _line(shares.tolist(), 1, "components", "share of all variance")
    axes.set_ylim(bottom=0)
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    return _svg(axes)


def convergence(history: Sequence[float], missed_estimate: float, bound: float) -> str:
    """The estimated share of the best captured variance that each step still missed."""
    best = (history[-1] or 1) / (1 - min(missed_estimate, 0.99))
    missed = [max(1 - captured / best, missed_estimate, 1e-7) for captured in history]
    axes = _line(missed, 0, "round", "variance missed (estimated)")
    missed_axis(axes, missed, bound)
    return _svg(axes)


def missed_axis(axes: Axes, missed: Sequence[float], bound: float) -> None:
    """A logarithmic axis of shares of variance missed, with a line at the most that may be."""
    axes.axhline(bound, color=GREY, linestyle="--", linewidth=1, label=f"bound: {bound:.2%}")
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter(lambda share, _: f"{100 * share:g}%")
    axes.tick_params(axis="y", which="minor", labelleft=False)
    axes.set_ylim(bottom=min(bound, *missed) / 4, top=max(bound, *missed) * 4)
    axes.legend(frameon=False)


def residuals(solution: Solution) -> str:
    """Each component's relative residual."""
    return _by_component(solution.quality.residuals, "relative residual")


def drift(radians: Sequence[float]) -> str:
    """The principal angles to the parent version."""
    return _svg(_line(sorted(np.degrees(radians)), 1, "principal angle", "degrees"))


def _by_component(values: Sequence[float], label: str) -> str:
    axes = _line(values, 1, "component", label)
    if 0 < _WIDE_RANGE * min(values, default=0) < max(values, default=0):
        axes.set_yscale("log")
    else:
        axes.set_ylim(bottom=0)
    return _svg(axes)


def _line(values: Sequence[float], first: int, x_label: str, y_label: str) -> Axes:
    axes = Figure(figsize=(5.2, 3.1), layout="constrained").subplots()
    marker = "o" if len(values) <= 64 else ""
    axes.plot(range(first, first + len(values)), values, color=BLUE, marker=marker, markersize=3)
    axes.set(xlabel=x_label, ylabel=y_label)
    axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    return axes


def _svg(axes: Axes) -> str:
    text, figure = io.StringIO(), axes.get_figure(root=True)
    assert figure is not None
    with rc_context({"svg.hashsalt": "farspan"}):  # the same version gives the same page
        figure.savefig(text, format="svg", metadata={"Date": None})
    return text.getvalue()

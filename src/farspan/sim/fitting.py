"""What a job on some files takes, shows and gives, on a simulated federation or in one process."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

from farspan.client.model import Model
from farspan.errors import BadInput
from farspan.inputs.agreement import stage_sites
from farspan.inputs.columns import Columns
from farspan.inputs.entries import Source
from farspan.inputs.staging import Staged

Show: TypeAlias = Callable[[str, float, str], None]
"""Is told a step's name, the share of it that is done, and a few words."""


class Inputs(NamedTuple):
    """Each site's rows, checked, on columns that all agree on."""

    columns: Columns
    sites: list[Staged]


class Fitted(NamedTuple):
    model: Model  # readable for as long as the federation runs
    account: dict[str, object]  # what the job took, for the result's manifest


def read_inputs(
    sites: Sequence[Sequence[Source]], k: int, count: int | None, base: int | None
) -> Inputs:
    """Check every site's files. `count` and `base` are as for `stage_sites`."""
    columns, staged = stage_sites(sites, count, base)
    if k > columns.count:
        raise BadInput(f"k is {k}, but the files have only {columns.count} columns")
    return Inputs(columns, staged)


def show_loaded(show: Show, rows: int, columns: int, entries: int) -> None:
    show("loading", 1.0, f"{rows:,} rows, {columns:,} columns, {entries:,} entries")


def show_progress(show: Show, phase: str, round: int, rounds: int, missed: float | None) -> None:
    """`rounds` and `missed` are estimates."""
    words = f"round {round}" if phase == "round" else phase
    if phase == "round" and missed is not None:
        words += f", from about {missed:.3%} short of the best"
    show("solving", round / (max(rounds, round) + 1), words)


def about_row(site: str, key: str | None) -> str:
    """The end of a refusal. Whoever has the files is every site's operator, and may see keys."""
    return f". The row at {site} has the key {key!r}"

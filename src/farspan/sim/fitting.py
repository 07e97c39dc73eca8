"""What a job on some files takes, shows and gives, on a simulated federation or in one process."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeAlias

from farspan.client.model import Model
from farspan.errors import BadInput
from farspan.inputs.columns import Columns, agree_on_columns
from farspan.inputs.entries import Source
from farspan.inputs.staging import Staged
from farspan.specs import MAX_COLUMNS

READERS = 3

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
    """Check every site's files. `count` and `base` are as for `agree_on_columns`."""
    columns = agree_on_columns([source for site in sites for source in site], count, base)
    if columns.count > MAX_COLUMNS:
        raise BadInput(f"the files have {columns.count} columns; the limit is {MAX_COLUMNS}")
    with ThreadPoolExecutor(READERS) as pool:
        staged = list(pool.map(lambda sources: Staged(sources, columns), sites))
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

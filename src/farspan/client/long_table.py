"""Reads a table with a user, an item and perhaps a value on each line, with numpy alone."""

import re
from contextlib import suppress
from datetime import date
from decimal import Decimal
from typing import Any
from uuid import UUID

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.markers import change_pattern, markers_among, why_refused
from farspan.inputs.options import ReadOptions
from farspan.inputs.roles import (
    Layout,
    check_no_times,
    check_stored,
    choose_columns,
    pandas_index,
    role_of,
)


class LongTable:
    """A pandas, polars or Arrow table, read as `ingest` reads it, with a row for each user.

    A column is given by name, or by position from 1. `value_column="none"` counts lines.
    Where items are numbers, `index_base` is that of the first column.
    """

    def __init__(
        self,
        table: Any,
        *,
        user_column: str | int | None = None,
        item_column: str | int | None = None,
        value_column: str | int | None = None,
        index_base: int | None = None,
    ) -> None:
        self.index_base = index_base
        user, item, value = (
            None if column is None else str(column)
            for column in (user_column, item_column, value_column)
        )
        options = ReadOptions(user_column=user, item_column=item, value_column=value)
        table = _with_named_index(table)
        if (labels := column_labels(table)) is None:
            raise BadInput(f"a long table must be a data frame or Arrow table, not {type(table)}")
        if twice := [label for label in labels if labels.count(label) > 1]:
            raise BadInput(f"the table has several columns named {twice[0]!r}")
        times = [at for at, label in enumerate(labels) if _holds_times(table[label])]
        index, ranges = _index_in_arrow(table)
        markers = markers_among([*map(str, labels)])
        labels += ranges
        layout = Layout(index=[labels.index(name) for name in index], idle=[*times, *markers])
        chosen = [
            labels[at] for at in choose_columns("the table", [*map(str, labels)], options, layout)
        ]
        check_stored("the table", chosen, ranges)
        for label in (labels[at] for at in markers if labels[at] not in chosen):
            _check_no_change(str(label), column_values(table[label]))
        users, items, *values = (column_values(table[label]) for label in chosen)
        self.users, self.rows = _distinct(users, "user")
        """The user of each row of a result, in order of first appearance; and each line's row."""
        self.items, self.item_positions = _distinct(items, "item")
        """The distinct items, and each line's position among them."""
        self.values = values[0] if values else np.ones(len(users))
        if self.values.dtype.kind in "iuf":
            check_no_times("the table", [*map(str, chosen)], self.values, options)


def column_labels(table: Any) -> list[Any] | None:
    """The labels of a table's columns, or None if it is not a table."""
    labels = getattr(table, "column_names", None)
    labels = getattr(table, "columns", None) if labels is None else labels
    return None if labels is None else list(labels)


def column_values(column: Any) -> NDArray[Any]:
    """A missing value becomes None or NaN."""
    # Arrow would fill in a dictionary's gaps, and give a UUID as its bytes.
    is_uuid = getattr(getattr(column, "type", None), "extension_name", None) == "arrow.uuid"
    if (is_uuid or getattr(column, "null_count", 0)) and hasattr(column, "to_pylist"):
        return np.array(column.to_pylist(), object)
    return np.asarray(column)


def usual_roles(table: Any) -> dict[str, str]:
    """The labels, of columns or of a pandas index, that usually mean the user or the item."""
    labels = [*_index_names(table), *_index_in_arrow(table)[1], *(column_labels(table) or [])]
    roles = {label: role_of(label) for label in labels if isinstance(label, str)}
    return {label: role for label, role in roles.items() if role and role != "value"}


def _check_no_change(name: str, values: NDArray[Any]) -> None:
    pattern = re.compile(f"{change_pattern(name)}", re.IGNORECASE)
    for line, text in enumerate(map(str, values), 1):
        if pattern.fullmatch(text.removesuffix(".0")):  # as Arrow prints a whole float
            raise BadInput(f"the table, row {line}: {why_refused(name, text)}")


def _holds_times(column: Any) -> bool:
    first = column_values(column[:1])
    return first.dtype.kind == "M" or any(isinstance(value, date) for value in first)


def _index_in_arrow(table: Any) -> tuple[list[str], list[str]]:
    return pandas_index(
        table.schema if hasattr(table, "column_names") and hasattr(table, "schema") else None
    )


def _index_names(table: Any) -> list[Any]:
    return [name for name in getattr(getattr(table, "index", None), "names", ()) if name]


def _with_named_index(table: Any) -> Any:
    """pandas' `groupby` leaves the user and the item in the index."""
    names = [name for name in _index_names(table) if name not in getattr(table, "columns", ())]
    return table.reset_index(names) if names else table


def _distinct(ids: NDArray[Any], role: str) -> tuple[list[Any], NDArray[np.int64]]:
    """The ids in order of first appearance, and each line's position among them."""
    if ids.dtype.kind == "f":  # as pandas makes of integers that once had a gap
        exact = (np.abs(ids) < 2.0 ** (np.finfo(ids.dtype).nmant + 1)) & (ids == np.rint(ids))
        if not exact.all():
            line = exact.argmin()
            raise BadInput(f"the table, row {line + 1}: the {role} {ids[line]} is not an exact id")
        ids = ids.astype(np.int64)
    places: dict[Any, int] = {}
    positions = np.array([places.setdefault(one, len(places)) for one in ids.tolist()], np.int64)
    spellings = [_as_loaded(one) for one in places]
    for place, one in enumerate(spellings):
        if isinstance(one, bool) or not isinstance(one, str | int | np.integer | UUID) or one == "":
            line = (positions == place).argmax()
            raise BadInput(
                f"the table, row {line + 1}: the {role} is {one!r}, not text or a whole number"
            )
    texts: dict[str, int] = {}  # a load takes 7 and "7" for one id
    merged = np.array([texts.setdefault(str(one), len(texts)) for one in spellings], np.int64)
    firsts = np.unique(merged, return_index=True)[1]
    return [spellings[first] for first in firsts], merged[positions]


def _as_loaded(one: Any) -> Any:
    """A load takes a whole decimal, as warehouses write ids, for an integer, and bytes for text."""
    if isinstance(one, Decimal) and one.is_finite() and one == one.to_integral_value():
        return int(one)
    if isinstance(one, bytes):
        with suppress(UnicodeDecodeError):
            return one.decode()
    return one

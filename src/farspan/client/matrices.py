"""Turns each form of rows that a model scores into one sparse matrix. Labels always count."""

import math
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.client.items import Item, ItemNames
from farspan.client.long_table import LongTable, column_labels, column_values, usual_roles
from farspan.errors import BadInput
from farspan.inputs.roles import pandas_index

Rows = Any
"""Raw values: a sparse matrix or 2-D array (rows, D), one `{item: value}` for each row, a table
with a column for each item, or a long table of users, items and values."""

_LONG_WIDTH = 4  # columns: the user, the item, the value and a time
_EXACT_WHOLE = 2**53
_COLUMN_NUMBER = re.compile(r"[0-9]{1,18}")


def as_matrix(rows: Rows, names: ItemNames, allow_unknown: bool, pad: bool = False) -> Any:
    """A checked float64 CSR copy, with duplicates summed and no stored zeros.

    It has D columns, and then, if they are allowed, one for each unknown item. With `pad`, a
    matrix may have fewer columns, as from before the last items were added.
    """
    import scipy.sparse

    try:
        matrix = scipy.sparse.csr_array(given := _read(rows, names, allow_unknown, pad))
        matrix.check_format(full_check=True)
    except BadInput:
        raise
    except (TypeError, ValueError) as error:
        raise BadInput(
            f"cannot score these rows: {error}. Give a matrix, a table with a column for each "
            "item, a table of users and items, or a list with one {item: value} for each row"
        ) from None
    width = matrix.shape[1]
    if width > names.width and not allow_unknown:
        raise BadInput(f"the rows have {width} columns, but the version has {names.width}")
    _check_wide_enough(width, names, pad)
    if scipy.sparse.issparse(given) and not (
        given.nnz == matrix.nnz and matrix.has_canonical_format
    ):
        matrix = _summed(given.tocoo())
    matrix.resize(matrix.shape[0], max(width, names.width))
    matrix.eliminate_zeros()
    if len(bad := np.flatnonzero(~np.isfinite(matrix.data))):
        row = np.searchsorted(matrix.indptr, bad[0], side="right") - 1
        raise BadInput(f"row {row} has the value {matrix.data[bad[0]]}; it must be finite")
    return matrix


def _summed(entries: Any) -> Any:
    """Exactly, as a load does it, so that a purchase and its refund leave no entry."""
    matrix, values = entries.tocsr(), entries.data
    if matrix.nnz == len(values) or not np.isfinite(size := np.abs(values).sum()):
        return matrix
    if size > _EXACT_WHOLE or (values % 1).any():
        places = entries.row.astype(np.int64) * entries.shape[1] + entries.col
        order = np.argsort(places, kind="stable")
        bounds = np.flatnonzero(np.diff(places[order], prepend=-1, append=-1))
        for entry in np.flatnonzero(np.diff(bounds) > 2).tolist():  # two are rounded only once
            matrix.data[entry] = math.fsum(values[order[bounds[entry] : bounds[entry + 1]]])
    return matrix


def _check_wide_enough(width: int, names: ItemNames, pad: bool) -> None:
    """A narrow matrix may also be transposed, lists of item numbers, or a table of ids."""
    if width < names.width and not pad:
        raise BadInput(
            f"the rows have {width} columns, but the version has {names.width}. If they are "
            "from before new items were added, pass `pad=True`. A matrix needs a row for each user "
            "and a column for each item; pass lists of items as {item: 1}, and a table of users "
            "and items as `farspan.LongTable(table, user_column=..., item_column=...)`"
        )


def row_labels(rows: Rows, names: ItemNames) -> Any:
    """The users of a long table, or the index of a pandas frame, or None."""
    rows = _as_table(rows, names)
    if isinstance(rows, LongTable):
        return rows.users
    return getattr(rows, "index", None) if hasattr(rows, "iloc") else None


def _as_table(rows: Rows, names: ItemNames) -> Rows:
    if hasattr(rows, "dims") and hasattr(rows, "to_pandas"):  # xarray
        rows = rows.to_pandas()
    return LongTable(rows) if _is_long(rows, names) else rows


def _read(rows: Rows, names: ItemNames, allow_unknown: bool, pad: bool) -> Any:
    import scipy.sparse

    def entries(count: int, row: Any, columns: NDArray[np.int64], values: Any) -> Any:
        shape = (count, max(names.width, int(columns.max(initial=0)) + 1))
        return scipy.sparse.coo_array((_numbers(values), (row, columns)), shape)

    if scipy.sparse.issparse(rows):
        _check_numbers(rows.dtype)
        return _two_dimensional(rows).astype(np.float64)
    if isinstance(rows, Mapping):
        raise BadInput("rows must be a list of {item: value}; put a single row in a list")
    rows = _as_table(rows, names)
    if isinstance(rows, LongTable):
        items = [*map(str, rows.items)] if names.has_catalogue else _from_zero(rows, names)
        columns = names.columns(items, allow_unknown)[rows.item_positions]
        return entries(len(rows.users), rows.rows, columns, rows.values)
    if (labels := column_labels(rows)) is not None:
        columns = _label_columns(labels, names, allow_unknown, pad)
        users = [label for label, role in usual_roles(rows).items() if role == "user"]
        users += pandas_index(getattr(rows, "schema", None))[0]
        # A pivot may have its users beside its items, and they are no unknown item.
        are_items = (columns < names.width) | np.array([x not in users for x in labels], bool)
        given = _table_values(rows)[:, are_items].tocoo()
        return entries(given.shape[0], given.row, columns[are_items][given.col], given.data)
    if isinstance(rows, Sequence) and (labelled := _labelled_rows(rows)) is not None:
        labels = [label for row in labelled for label, _ in row]
        if all(isinstance(row, Mapping) for row in rows):
            columns = names.columns(labels, allow_unknown)
        else:
            distinct = list(dict.fromkeys(labels))
            places = _label_columns(distinct, names, allow_unknown, pad)
            found = dict(zip(distinct, places, strict=True))
            columns = np.array([found[label] for label in labels], np.int64)
        row = np.repeat(np.arange(len(rows)), [len(row) for row in labelled])
        return entries(len(rows), row, columns, [value for row in labelled for _, value in row])
    return _two_dimensional(_numbers(rows))


def _is_long(rows: Rows, names: ItemNames) -> bool:
    """Whether a table has a line for each entry, and not a column for each item.

    An item may have a name that usually means the user or the item, such as "books".
    """
    roles, labels = usual_roles(rows), column_labels(rows) or []

    def are_items(labels: Iterable[Any]) -> NDArray[np.bool_]:
        texts = [str(label) for label in labels]
        if not names.has_catalogue:
            return np.array([bool(_COLUMN_NUMBER.fullmatch(text)) for text in texts], bool)
        return names.columns(texts, allow_unknown=True) < names.width

    in_columns = [label for label in labels if label in roles]
    if len(set(roles.values())) < 2:  # a pivot has its users in the index, or beside its items
        return bool(in_columns) and not are_items(labels).any()
    of_items = [label for label, role in roles.items() if role == "item"]
    if not set(of_items) <= set(in_columns):
        return True
    values = [column_values(rows[label]) for label in of_items]
    if not all(each.dtype.kind in "biuf" for each in values):
        return True
    mostly_items = are_items(labels).mean() > 0.5
    if not (mostly_items or are_items(of_items).any()):
        return True
    if len(of_items) == 1 and (len(labels) <= _LONG_WIDTH or not mostly_items):
        numbers = np.unique(values[0])
        if are_items(f"{n:.0f}" if isinstance(n, float) else n for n in numbers.tolist()).any():
            raise BadInput(
                f"the column {of_items[0]!r} may hold items, or the values of one item; pass "
                "`farspan.LongTable(table)`, or else a list with one {item: value} for each row"
            )
    return False


def _labelled_rows(rows: Sequence[Any]) -> list[list[tuple[Any, Any]]] | None:
    """Each row's labels and values, if the rows are mappings, series or named tuples."""

    def pairs(row: Any) -> list[tuple[Any, Any]] | None:
        if hasattr(row, "items"):
            return list(row.items())
        fields = getattr(row, "_fields", None) or getattr(row, "__fields__", None)  # or Spark's
        if renamed := [name for at, name in enumerate(fields or ()) if name == f"_{at}"]:
            raise BadInput(
                f"the named tuples have lost an item's name, and call it {renamed[0]}; "
                "pass the table itself, and not its `itertuples()`"
            )
        return None if fields is None else list(zip(fields, row, strict=True))

    labelled = [found for found in map(pairs, rows) if found is not None]
    if 0 < len(labelled) < len(rows):
        raise ValueError("some have labels and some have none")
    return labelled if len(labelled) == len(rows) else None


def _label_columns(
    labels: list[Any], names: ItemNames, allow_unknown: bool, pad: bool
) -> NDArray[np.int64]:
    """The column that each of a table's labels stands for."""
    if not all(isinstance(x, str | int | np.integer) and not isinstance(x, bool) for x in labels):
        raise BadInput("each column's label must be an item's name or a whole number")
    positions = np.arange(len(labels))
    if labels and labels == positions.tolist():  # as in a frame that was made from an array
        named = names.columns(map(str, labels), True) if names.has_catalogue else positions
        if ((named >= names.width) | (named == positions)).all():
            _check_wide_enough(len(labels), names, pad)
            return positions
    if not names.has_catalogue and any(names.index_bases):
        raise BadInput(
            f"{_bases(names)}, so these labels may be items or columns; pass a matrix, a list of "
            "{column: value}, or `farspan.LongTable(table, index_base=...)`"
        )
    if names.has_catalogue and not all(isinstance(label, str) for label in labels):
        raise BadInput(
            "the dataset's items have names, but not all of these columns' labels are text; "
            "if they are ids, convert them, as with `frame.rename(columns=str)`"
        )
    columns = names.columns(labels if names.has_catalogue else _numbered(labels), allow_unknown)
    if len(labels) > 1 and (columns >= names.width).all():
        raise BadInput(
            f"none of the columns {labels!r:.200} is an item of this version; if each line has a "
            "user and an item, pass `farspan.LongTable(table, user_column=..., item_column=...)`"
        )
    return columns


def _from_zero(table: LongTable, names: ItemNames) -> list[Item]:
    if table.index_base is None and any(names.index_bases):
        raise BadInput(
            f"{_bases(names)}; say where this one's start, as in "
            f"`farspan.LongTable(table, index_base={names.index_bases[-1]})`"
        )
    return [int(item) - (table.index_base or 0) for item in _numbered(table.items)]


def _bases(names: ItemNames) -> str:
    bases = " or ".join(map(str, names.index_bases))
    return f"the dataset was loaded with items numbered from {bases}"


def _numbered(labels: list[Any]) -> list[Item]:
    """Without a catalogue, a label must be a column's number, which may be written as text."""
    for label in labels:
        if isinstance(label, str) and not _COLUMN_NUMBER.fullmatch(label):
            raise BadInput(
                f"the dataset has no item names, so {label!r} matches no column; use column "
                "numbers, or to match columns by position, pass an array"
            )
    return [int(label) if isinstance(label, str) else label for label in labels]


def _table_values(table: Any) -> Any:
    """As a CSC matrix. Each column is read by itself, so that a sparse table stays small."""
    import scipy.sparse

    if hasattr(table, "column_names"):
        columns = (column_values(column) for column in table.columns)
    elif hasattr(table, "iloc"):
        columns = (column.array for _, column in table.items())
    else:
        return scipy.sparse.csc_array(_numbers(table))
    rows, values = [np.zeros(0, np.intp)], [np.zeros(0)]
    for column in map(_numbers, columns):
        rows.append(np.flatnonzero(column))
        values.append(column[rows[-1]])
    arrays = np.concatenate(values), np.concatenate(rows), np.cumsum([*map(len, rows)])
    return scipy.sparse.csc_array(arrays, (len(table), len(rows) - 1))


def _numbers(values: Any) -> NDArray[np.float64]:
    parts = values if isinstance(values, Sequence) else [values]
    if any(isinstance(part, np.ma.MaskedArray) and np.ma.is_masked(part) for part in parts):
        raise BadInput("some values are masked; say what they stand for, as with `.filled(0)`")
    array = np.asarray(values)
    _check_numbers(array.dtype)
    return array.astype(np.float64)


def _check_numbers(dtype: np.dtype[Any]) -> None:
    if dtype.kind not in "biufO":
        raise TypeError(f"their values are {dtype}, not real numbers")


def _two_dimensional(rows: Any) -> Any:
    if rows.ndim != 2:
        raise ValueError(f"they have shape {rows.shape}, but need two dimensions")
    return rows

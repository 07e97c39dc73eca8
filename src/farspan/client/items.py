"""Translates between item names and a version's column indices."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from farspan.client.connection import Connection
from farspan.client.rows import RowsClient
from farspan.errors import BadInput, NotFound

_MAX_KNOWN_NAMES = 1_000_000

Item = str | int
"""A name in the dataset's catalogue, or a column index. The name "7" is not the index 7."""


class ItemNames:
    """The first `width` items of a dataset. A catalogue only grows, so these never change."""

    def __init__(self, connection: Connection, dataset: str, width: int) -> None:
        self.width = width
        self._rows = RowsClient(connection)
        self._dataset = dataset
        self._known: dict[str, int] = {}

    def all(self) -> list[str] | None:
        """Every name, or None if the dataset's columns are plain integers."""
        return self._rows.catalogue(self._dataset)[: self.width] if self.has_catalogue else None

    def of(self, columns: list[int]) -> list[Item]:
        """The names of columns, or the indices themselves if there is no catalogue."""
        if not self.has_catalogue:
            return list(columns)
        distinct = list(set(columns))
        names = dict(zip(distinct, self._rows.names_of(self._dataset, distinct), strict=True))
        return [names[column] for column in columns]

    def columns(self, items: Iterable[Item], allow_unknown: bool = False) -> NDArray[np.int64]:
        """The column of each item. An unknown one is an error, or if allowed, gets `width`."""
        if isinstance(items, str):
            raise BadInput(f"items must be a list; put the single item {items!r} in one")
        given = items.tolist() if isinstance(items, np.ndarray) else list(items)
        found = self._find({item for item in given if isinstance(item, str)})
        numbers = [found[item] if isinstance(item, str) else item for item in given]
        columns = np.array(numbers or np.empty(0, np.int64))
        if columns.dtype.kind not in "iu" or columns.ndim != 1:
            raise BadInput("each item must be a name or a whole number")
        unknown = (columns < 0) | (columns >= self.width)
        if unknown.any() and not allow_unknown:
            item = given[unknown.argmax()]
            raise NotFound(f"item {item!r} is not among the version's {self.width} items")
        return np.where(unknown, self.width, columns).astype(np.int64)

    @cached_property
    def has_catalogue(self) -> bool:
        """Whether the items have names."""
        return self._rows.dataset(self._dataset).catalogue_digest is not None

    def _find(self, names: set[str]) -> dict[str, int]:
        if not names:
            return {}
        if not self.has_catalogue:
            raise BadInput(
                f"dataset {self._dataset} has no item names, so {min(names)!r} must be an integer"
            )
        found = {name: self._known.get(name, -1) for name in names}
        if new := [name for name, column in found.items() if column < 0]:
            columns = self._rows.columns_of(self._dataset, new)
            learnt = {n: c for n, c in zip(new, columns, strict=True) if c is not None}
            found |= learnt
            if len(self._known) + len(learnt) <= _MAX_KNOWN_NAMES:
                self._known.update(learnt)
        return found

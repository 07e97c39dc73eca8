"""Translates between item names and a version's column indices."""

from collections.abc import Collection, Iterable, Sequence
from functools import cached_property
from typing import Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

from farspan.client.connection import Connection
from farspan.client.rows import RowsClient
from farspan.errors import BadInput, UnknownItem
from farspan.rows.api import Meant
from farspan.rows.texts import check_list
from farspan.specs import Cut
from farspan.versions.api import Manifest

_MAX_KNOWN_NAMES = 1_000_000

Item = str | int
"""A name in the dataset's catalogue, or a column index. The name "7" is not the index 7."""
Mask = NDArray[np.bool_]


class Catalogue(Protocol):
    """A dataset's item names. It only grows, so an answer never changes."""

    @property
    def exists(self) -> bool: ...
    def all(self) -> list[str]: ...
    def names_of(self, columns: Sequence[int]) -> list[str]: ...
    def columns_of(self, names: Sequence[str]) -> list[int | None]: ...


class SiteCatalogue:
    """Asks the site for the names that it needs, which are those of a version or else an error."""

    def __init__(self, connection: Connection, manifest: Manifest) -> None:
        self._meant = Meant(manifest.dataset_id, manifest.catalogue_digest)
        self._rows = RowsClient(connection, self._meant)
        self._dataset, self._width = manifest.model.dataset, manifest.solution.columns
        self._known: dict[str, int] = {}

    @cached_property
    def exists(self) -> bool:
        if self._meant.id or self._meant.catalogue_digest:
            return self._meant.catalogue_digest is not None
        return self._rows.dataset(self._dataset).catalogue_digest is not None

    def all(self) -> list[str]:
        return list(self._rows.packed_catalogue(self._dataset, self._width))

    def names_of(self, columns: Sequence[int]) -> list[str]:
        distinct = list(set(columns))
        names = dict(zip(distinct, self._rows.names_of(self._dataset, distinct), strict=True))
        return [names[column] for column in columns]

    def columns_of(self, names: Sequence[str]) -> list[int | None]:
        found = {name: self._known.get(name) for name in names}
        if new := [name for name, column in found.items() if column is None]:
            columns = self._rows.columns_of(self._dataset, new, pinned=True)
            learnt = {n: c for n, c in zip(new, columns, strict=True) if c is not None}
            found |= learnt
            if len(self._known) + len(learnt) <= _MAX_KNOWN_NAMES:
                self._known.update(learnt)
        return [found[name] for name in names]


class LocalCatalogue:
    """Has every name in memory, or None for a dataset of numbered columns."""

    def __init__(self, names: list[str] | None) -> None:
        self.exists = names is not None
        self._names = names or []

    def all(self) -> list[str]:
        return self._names

    def names_of(self, columns: Sequence[int]) -> list[str]:
        return [self._names[column] for column in columns]

    def columns_of(self, names: Sequence[str]) -> list[int | None]:
        exact = self._columns
        return [exact[n] if n in exact else self._trimmed.get(n.strip(" ")) for n in names]

    @cached_property
    def _columns(self) -> dict[str, int]:
        return {name: column for column, name in enumerate(self._names)}

    @cached_property
    def _trimmed(self) -> dict[str, int]:
        """The first column that has each name, with any spaces around it."""
        if all(name.strip(" ") == name for name in self._names):
            return self._columns
        return {name.strip(" "): column for name, column in reversed(self._columns.items())}


class ItemNames:
    """The first `width` items of a dataset, and what the sites' `cuts` say of its columns."""

    def __init__(self, catalogue: Catalogue, width: int, cuts: Collection[Cut] = ()) -> None:
        self.width = width
        self.index_bases = sorted({base for cut in cuts for base in cut.index_bases})
        self.catalogue = catalogue
        self._only_columns: set[int] = set()  # integers that are no other item's name

    @property
    def has_catalogue(self) -> bool:
        """Whether the items have names."""
        return self.catalogue.exists

    def all(self) -> list[str] | None:
        """Every name, or None if the dataset's columns are plain integers."""
        return self.catalogue.all()[: self.width] if self.has_catalogue else None

    def of(self, columns: list[int]) -> Sequence[Item]:
        """The names of columns, or the indices themselves if there is no catalogue."""
        return self.catalogue.names_of(columns) if self.has_catalogue else columns

    def columns(self, items: Iterable[Item], allow_unknown: bool = False) -> NDArray[np.int64]:
        """The column of each item. If unknown ones are allowed, each gets one from `width` on."""
        if isinstance(items, str):
            raise BadInput(f"items must be a list; put the single item {items!r} in one")
        check_list(items, "items")
        given = items.tolist() if isinstance(items, np.ndarray) else list(items)
        found = self._find(list({item for item in given if isinstance(item, str)}))
        numbers = [found[item] if isinstance(item, str) else item for item in given]
        columns = np.array(numbers or np.empty(0, np.int64))
        if columns.dtype.kind not in "iu" or columns.ndim != 1:
            raise BadInput("each item must be a name or a whole number")
        indices = {int(item) for item in given if not isinstance(item, str)}
        if indices and self.has_catalogue:
            self._check_not_names(indices)
        unknown = np.flatnonzero((columns < 0) | (columns >= self.width))
        if len(unknown) and not allow_unknown:
            item = given[unknown[0]]
            raise UnknownItem(f"item {item!r} is not among the version's {self.width} items")
        columns, places = columns.astype(np.int64), dict[Item, int]()
        columns[unknown] = [places.setdefault(given[i], self.width + len(places)) for i in unknown]
        return columns

    def indices(self, columns: ArrayLike) -> NDArray[np.int64]:
        """Checked column indices, whatever the items are called."""
        return ItemNames(LocalCatalogue(None), self.width).columns(np.asarray(columns))

    def mask(self, items: Iterable[Item]) -> Mask | None:
        """Whether each column is among `items`, or None if none is. Unknown items are ignored."""
        columns = self.columns(items, allow_unknown=True)
        if not len(known := columns[columns < self.width]):
            return None
        mask = np.zeros(self.width, bool)
        mask[known] = True
        return mask

    def _check_not_names(self, indices: set[int]) -> None:
        """A load reads the integer 7 as the name "7", so here it could mean either."""
        found = self._find([str(index) for index in sorted(indices - self._only_columns)])
        others = {name: column for name, column in found.items() if column not in (-1, int(name))}
        if not others:
            if len(self._only_columns) < _MAX_KNOWN_NAMES:
                self._only_columns.update(map(int, found))
        elif not self._count_the_columns(indices):
            name, column = next(iter(others.items()))
            raise BadInput(
                f"the integer {name} could be column {name}, or the item {name!r}, which is "
                f"column {column}; pass ids as text, and columns in a matrix or to "
                "`lookup_columns`"
            )

    def _count_the_columns(self, indices: set[int]) -> bool:
        """All columns, as `enumerate` gives them, are no list of ids if most are no item's."""
        if len(indices) != self.width or indices != set(range(self.width)):
            return False
        found = self._find(list(map(str, indices)))
        return 2 * sum(column >= 0 for column in found.values()) < self.width

    def _find(self, names: list[str]) -> dict[str, int]:
        if not names:
            return {}
        if not self.has_catalogue:
            raise BadInput(f"the dataset has no item names, so {min(names)!r} must be an integer")
        columns = self.catalogue.columns_of(names)
        return {n: -1 if c is None else c for n, c in zip(names, columns, strict=True)}

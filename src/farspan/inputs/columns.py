"""A dataset's columns: turning items into column numbers, and agreeing on them across files."""

import threading
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.choice import check_same_roles
from farspan.inputs.entries import Entries, Source, check_position, convert, reject
from farspan.inputs.ids import as_texts, check_ids, distinct, hash_texts
from farspan.inputs.options import UnknownItems
from farspan.specs import MAX_COLUMNS

NUMBERS_HINT = "; here items are column numbers, since the columns have no names"
HINT = "; to load the rest, pass --unknown-items skip, or add"
PLAIN_INTEGER = r"^(0|[1-9]\d{0,17})$"
MERGE_CHUNKS = 16


class Columns:
    """`count` columns. If they have `items`, tables name them; all else goes by number.

    Unless `unknown_items` are refused, they are columns from `count` on, and new names join `new`.
    """

    def __init__(
        self,
        count: int,
        items: Sequence[str] | None = None,
        index_base: int | None = None,
        unknown_items: UnknownItems = "refuse",
    ) -> None:
        self.count = count
        self.items = items
        self.index_base = index_base
        self.unknown_items = unknown_items
        self.new: dict[str, int] = {}
        self._numbering = threading.Lock()
        self._names = pa.array(items or [], pa.large_string())
        self._by_column = hash_texts(as_texts(self._names))
        self._order = np.argsort(self._by_column)
        self._hashes = self._by_column[self._order]

    def of(self, source: Source, entries: Entries) -> NDArray[np.int32]:
        """The column of each entry. Raises BadInput for an item that has none."""
        if source.kind == "table" and self.items is not None:
            return self._look_up(entries)
        if source.kind == "svmlight" and self.index_base is None:
            raise BadInput(
                f"{source.name} does not say whether its indices start at 0 or at 1; "
                "give every site the same --index-base"
            )
        base = 0 if source.kind == "matrix" else self.index_base or 0
        numbers = _numbers(entries)
        # A matrix's new columns have no names, so a catalogue could never take them.
        may_skip = self.unknown_items != "refuse" and self.items is None
        check_position(
            numbers, base, MAX_COLUMNS if may_skip else self.count, "column", entries.where
        )
        return np.asarray(numbers - base if base else numbers, np.int32)

    def identities(
        self, source: Source, entries: Entries, columns: NDArray[np.int32]
    ) -> NDArray[np.integer[Any]]:
        """A number for each entry's item, which stays the same as the catalogue grows."""
        if source.kind != "table" or self.items is None:
            return columns
        hashes, new = self._by_column.take(columns, mode="clip"), columns >= self.count
        if new.any():
            hashes[new] = hash_texts(as_texts(entries.items.filter(new)))
        return hashes

    def describe(self) -> str:
        if self.items is not None:
            return f"{self.count:,} items, matched by name"
        return f"{self.count:,} columns, numbered from {self.index_base or 0}"

    def _look_up(self, entries: Entries) -> NDArray[np.int32]:
        items, positions = distinct(entries.items)
        names = items.cast(pa.large_string())
        texts = as_texts(names)
        check_ids(texts, positions, "item", entries.where)
        columns = np.full(len(names), -1, np.int32)
        if len(self._names):  # Arrow's own look-up would index the whole catalogue on each call
            hashes = hash_texts(texts)
            order = np.argsort(hashes)
            columns[order] = self._order.take(self._hashes.searchsorted(hashes[order]), mode="clip")
            if pc.not_equal(self._names.take(columns), names).true_count:
                columns = pc.index_in(names, self._names).fill_null(-1).to_numpy()
        if len(unknown := np.flatnonzero(columns < 0)):
            if self.unknown_items == "refuse":
                cause = "the item {!r} is not in the dataset's catalogue" + HINT
                reject(
                    columns[positions] < 0,
                    entries.where,
                    lambda i: cause.format(texts[positions[i]]),
                )
            columns = columns.copy()
            with self._numbering:
                columns[unknown] = [
                    self.new.setdefault(name, self.count + len(self.new))
                    for name in names.take(unknown).to_pylist()
                ]
        return columns.take(positions)


def agree_on_columns(sources: Sequence[Source], count: int | None, base: int | None) -> Columns:
    """Decide the columns once for all sites' files, unless `count` and `base` already do.

    Tables alone give a catalogue of the items in them. Otherwise items are column numbers.
    """
    check_same_roles(sources)
    if count is None and base is None and all(source.kind == "table" for source in sources):
        items = _catalogue(sources)
        return Columns(len(items), items)
    count = count or _stated_width(sources)
    unstated = [source for source in sources if source.kind != "matrix"]
    svmlight = any(source.kind == "svmlight" for source in sources)
    if count is None or (base is None and svmlight):
        spans = [(numbers.min(), numbers.max()) for numbers in _all_numbers(unstated)]
        if base is None:
            base = int(svmlight and all(lowest > 0 for lowest, _ in spans))
        if count is None:
            count = min(max((int(top) for _, top in spans), default=0) + 1 - base, MAX_COLUMNS)
    return Columns(count, index_base=base)


def _numbers(entries: Entries) -> NDArray[Any]:
    if entries.items.type == pa.int32():
        return np.asarray(entries.items)
    numbers = convert(entries.items, pa.int64(), entries.where, "item", NUMBERS_HINT)
    return np.asarray(numbers)


def _all_numbers(sources: Sequence[Source]) -> Iterator[NDArray[Any]]:
    return (_numbers(e) for source in sources for e in source.read() if len(e.items))


def _stated_width(sources: Sequence[Source]) -> int | None:
    widths = {source.columns: source.name for source in sources if source.columns is not None}
    if len(widths) > 1:
        raise BadInput(
            "the files differ in width: "
            + ", ".join(f"{name} has {width} columns" for width, name in widths.items())
            + f"; if their columns line up from the first, pass --columns {max(widths)}"
        )
    return next(iter(widths), None)


def _catalogue(sources: Sequence[Source]) -> list[str]:
    """All items, in order of value if all are plain integers, else in order of text."""
    parts = [pa.array([], pa.large_string())]
    for source in sources:
        for entries in source.read():
            items, positions = distinct(entries.items)
            parts.append(items.cast(pa.large_string()))
            check_ids(as_texts(parts[-1]), positions, "item", entries.where)
            if len(parts) > MERGE_CHUNKS:
                parts = [pa.chunked_array(parts).unique()]
    names = pa.chunked_array(parts).unique()
    numeric = pc.match_substring_regex(names, PLAIN_INTEGER).false_count == 0
    return list(
        names.take(pc.sort_indices(names.cast(pa.int64()) if numeric else names)).to_pylist()
    )

"""Narrow data needs no rounds: the sites add up their exact scatter matrices."""

from collections.abc import Iterator, Sequence

import numpy as np

from farspan.codec.exact import pack
from farspan.solver.arrays import Array, reciprocal, row_of_each_entry
from farspan.solver.layout import Layout
from farspan.solver.moments import Columns
from farspan.solver.prepare import Rows
from farspan.solver.wire import arrays_of, from_lower

_CHUNK_ROWS = 2048


def is_narrow(columns: Columns, layout: Layout) -> bool:
    """A scatter matrix spans a site's rows unless there are more of them than columns."""
    used = columns.used_count
    cheap = used <= 3 * layout.m and columns.smallest_site_rows >= 2 * used
    return cheap or used <= layout.width


def _chunks(rows: Rows, columns: Columns) -> Iterator[tuple[int, Array]]:
    used = np.flatnonzero(columns.used)
    for start in range(0, len(rows.indptr) - 1, _CHUNK_ROWS):
        indptr = rows.indptr[start : start + _CHUNK_ROWS + 1]
        part = slice(indptr[0], indptr[-1])
        chunk = np.zeros((len(indptr) - 1, len(used)))
        where = row_of_each_entry(indptr), np.searchsorted(used, rows.indices[part])
        chunk[where] = rows.values[part]
        yield start, chunk


def _centred_chunks(rows: Rows, columns: Columns) -> Iterator[tuple[int, Array]]:
    for start, chunk in _chunks(rows, columns):
        yield start, chunk - columns.centre[columns.used]


def scatter(rows: Rows, columns: Columns) -> Array:
    """A shard's centred scatter matrix over the used columns."""
    total = np.zeros((columns.used_count,) * 2)
    for _, chunk in _centred_chunks(rows, columns):
        total += chunk.T @ chunk
    return total


def closest_rows(rows: Rows, columns: Columns, scaled_axes: Array) -> tuple[Array, Array]:
    """The rows that make up most of some direction, and their cosines to it.

    `scaled_axes` are the site's eigenvectors over their singular values.
    """
    found, cosines = [np.zeros(0, np.int64)], [np.zeros(0)]
    axis_scale = reciprocal(np.linalg.norm(scaled_axes, axis=0))
    for start, chunk in _centred_chunks(rows, columns):
        scores = chunk @ scaled_axes
        row, axis = np.nonzero(scores * scores > 0.5)
        found.append(start + row)
        length = np.linalg.norm(chunk[row], axis=1)
        cosines.append(abs(scores[row, axis]) * axis_scale[axis] / length)
    return np.concatenate(found), np.concatenate(cosines)


def _patterns(rows: Rows, columns: Columns) -> Iterator[Array]:
    """Chunks of 1 for each entry and 0 elsewhere. Every row has the full columns."""
    full = np.isin(np.flatnonzero(columns.used), columns.full)
    for _, chunk in _chunks(rows, columns):
        yield ((chunk != 0) | full).astype(np.float32)


def pair_counts(rows: Rows, columns: Columns) -> Array:
    """How many of a shard's rows have each pair of the used columns."""
    total = np.zeros((columns.used_count,) * 2, np.int64)
    for chunk in _patterns(rows, columns):
        total += (chunk.T @ chunk).astype(np.int64)
    return total


def companions(pairs: Array) -> Array:
    """For each pair of columns that one row alone has, how many columns go with both; else 0."""
    together = (pairs > 0).astype(np.float32)
    counts: Array = np.where(np.triu(pairs == 1, 1), together @ together, 0).astype(np.int32)
    return counts * (2 * counts <= len(pairs))  # a row of most columns is told by its values


def outlined_rows(rows: Rows, columns: Columns, companion_counts: Array) -> int:
    """How many rows are exactly the columns that go with one of their pairs."""
    found, sizes = 0, np.unique(companion_counts[companion_counts > 0])
    for chunk in _patterns(rows, columns):
        lengths = chunk.sum(axis=1)
        for size in np.intersect1d(sizes, lengths):
            alike = chunk[lengths == size]
            found += int((alike @ (companion_counts == size) * alike).any(axis=1).sum())
    return found


def solve(payloads: Sequence[bytes], used: int, k: int) -> tuple[Array, bytes]:
    """The top eigenvalues (k,) of the sum of the sites' scatters, and their packed vectors."""
    total = np.sum([arrays_of(payload)[0] for payload in payloads], axis=0)
    values, vectors = np.linalg.eigh(from_lower(total, used, used))
    values = np.maximum(values[::-1][:k], 0)
    return np.pad(values, (0, k - len(values))), pack(vectors[:, ::-1][:, :k])


def strip_of(payload: bytes, columns: Columns, span: slice, k: int) -> Array:
    """One strip of the components. Unused columns' axes stand in for any that are missing."""
    (vectors,) = arrays_of(payload)
    used, before = columns.used[span], int(columns.used[: span.start].sum())
    w = np.zeros((len(used), k))
    w[used, : vectors.shape[1]] = vectors[before : before + used.sum()]
    first = vectors.shape[1] + span.start - before
    spare = np.flatnonzero(~used)[: max(0, k - first)]
    w[spare, first + np.arange(len(spare))] = 1
    return w

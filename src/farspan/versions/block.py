"""A block of a version, and its format on disk and on the wire.

An item's record is its k loadings, its mean, its IDF and reliability if the version has them, and
a check word, all in little-endian 32-bit words. It can be verified without the rest of its block.

A block is a 32-byte header and a table with each item's record. With reliabilities, most loadings
may be zero. So the table then lacks them, and gives each item's row among those of the resolved
items, which follow it. Any spare directions come last: a bit for each item that has them, and
then those items' rows, as float16.
"""

import hashlib
import struct
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.parameters import Mask, Parameters
from farspan.specs import MAX_COMPONENTS

Records = NDArray[np.uint32]  # (items, words)
Payload = bytes | NDArray[np.uint8]

_MAGIC = b"FSPNBLK\0"
_FORMATS = (1, 2)  # a block with neither reliabilities nor spares is written in the first
_HEADER = struct.Struct("<8s6I")
_HAS_IDF, _HAS_RELIABILITY = 1, 2
HEADER_BYTES = _HEADER.size
NO_ROW = 2**32 - 1  # in the table, of an unresolved item


class Layout(NamedTuple):
    """The fields of a version's records."""

    k: int
    has_idf: bool
    has_reliability: bool

    @staticmethod
    def of(block: Parameters) -> "Layout":
        k = block.components.shape[1]
        return Layout(k, block.idf is not None, block.reliability is not None)

    @property
    def words(self) -> int:
        return record_words(*self)

    @property
    def table_words(self) -> int:
        """The length of an item's line in a block's table."""
        return self.words - self.k + 1 if self.has_reliability else self.words


class Header(NamedTuple):
    """A block's place and shape."""

    number: int
    items: int
    layout: Layout
    spares: int

    @property
    def table_end(self) -> int:
        return HEADER_BYTES + 4 * self.items * self.layout.table_words

    @property
    def spared_bytes(self) -> int:
        """Of the bits that tell which items have spares, in whole words."""
        return 4 * -(-self.items // 32) if self.spares else 0

    def loadings_end(self, resolved: int) -> int:
        return self.table_end + resolved * 4 * self.layout.k * self.layout.has_reliability

    def size_bytes(self, resolved: int, spared: int) -> int:
        return self.loadings_end(resolved) + self.spared_bytes + spared * 2 * self.spares


class Stored(NamedTuple):
    """Views of a block's bytes."""

    header: Header
    table: Records
    block: Parameters  # packed

    def records(self, positions: NDArray[Any]) -> Records:
        lines: Records = self.table[positions]
        if not self.header.layout.has_reliability:
            return lines
        rows, loadings = lines[:, -1], self.block.components.view("<u4")
        resolved = rows < len(loadings)
        return joined(lines, resolved, loadings[rows[resolved]])


def record_words(k: int, has_idf: bool, has_reliability: bool = False) -> int:
    """The length of one item's record."""
    return k + has_idf + has_reliability + 2


def encode(index: int, block: Parameters) -> NDArray[np.uint8]:
    """The bytes of a version's block number `index`, which may be packed."""
    block, layout = block.packed(), Layout.of(block)
    spared, spares = (0, 0) if block.spares is None else block.spares.shape
    header = Header(index, len(block.mean), layout, spares)
    payload = np.empty(header.size_bytes(len(block.components), spared), np.uint8)
    version = _FORMATS[layout.has_reliability or spares > 0]
    flags = _HAS_IDF * layout.has_idf | _HAS_RELIABILITY * layout.has_reliability
    _HEADER.pack_into(payload.data, 0, _MAGIC, version, *header[:2], layout.k, flags, spares)
    if spares and block.spared is not None:
        bits = np.pad(block.spared, (0, 8 * header.spared_bytes - header.items))
        start = header.loadings_end(len(block.components))
        payload[start : start + header.spared_bytes] = np.packbits(bits, bitorder="little")
    _, table, stored = _views(payload, header, len(block.components), block.spared)
    for target, part in zip(stored[:-1], block[:-1], strict=True):
        if target is not None:
            target[:] = part
    positions = np.arange(header.items)
    if layout.has_reliability:
        resolved, loadings = block.resolved, stored.components.view("<u4")
        table[:, -2] = _check_words(table[:, :-1], positions, layout.k)
        table[resolved, -2] += np.einsum("ij,j->i", loadings, _factors(layout.k))
        table[:, -1] = NO_ROW
        table[resolved, -1] = np.arange(len(loadings))
    else:
        table[:, -1] = _check_words(table, positions)
    return payload


def parse_header(payload: Payload) -> Header:
    if len(payload) < HEADER_BYTES or bytes(payload[:8]) != _MAGIC:
        raise BadInput("these bytes do not start with the header of a version's block")
    _, version, index, items, k, flags, spares = _HEADER.unpack(bytes(payload[:HEADER_BYTES]))
    if version not in _FORMATS:
        raise BadInput(f"the block has format {version}, but this release reads only {_FORMATS}")
    if k > MAX_COMPONENTS:
        raise BadInput(f"the block claims {k} components; the limit is {MAX_COMPONENTS}")
    layout = Layout(k, bool(flags & _HAS_IDF), bool(flags & _HAS_RELIABILITY))
    return Header(index, items, layout, spares)


def parse(payload: Payload) -> Stored:
    """The check words are not looked at."""
    header = parse_header(payload)
    resolved = header.items
    if header.layout.has_reliability and len(payload) >= header.table_end:
        resolved = int(_views(payload, header, 0, None).block.resolved.sum())
    spared, start = np.zeros(0, bool), header.loadings_end(resolved)
    if header.spares and len(payload) >= start + header.spared_bytes:
        bits = np.frombuffer(payload, np.uint8, header.spared_bytes, start)
        spared = np.unpackbits(bits, count=header.items, bitorder="little").view(bool)
    if len(payload) != (expected := header.size_bytes(resolved, int(spared.sum()))):
        raise BadInput(f"the block has {len(payload)} bytes, but its header implies {expected}")
    return _views(payload, header, resolved, spared)


def joined(lines: Records, resolved: NDArray[np.bool_], loadings: Records) -> Records:
    """The records of some lines of a table that lacks the `loadings` of the resolved ones."""
    k = loadings.shape[1]
    records = np.zeros((len(lines), k + lines.shape[1] - 1), "<u4")
    records[resolved, :k], records[:, k:] = loadings, lines[:, :-1]
    return records


def intact(records: Records, positions: NDArray[Any]) -> NDArray[np.bool_]:
    """Whether each record is undamaged and belongs at that position within its block."""
    result: NDArray[np.bool_] = records[:, -1] == _check_words(records, positions)
    return result


def split(records: Records, layout: Layout) -> Parameters:
    """Views of the fields of `records`."""
    table, k = records.view("<f4"), layout.k
    idf = table[:, k + 1] if layout.has_idf else None
    return Parameters(
        table[:, :k], table[:, k], idf, table[:, -2] if layout.has_reliability else None
    )


def mean_products(block: Parameters) -> list[float]:
    """The block's share of the mean's product with each component, and then with itself."""
    mean = block.mean.astype(np.float64)
    products = np.einsum("i,ij->j", mean[block.resolved], block.packed().components)
    return [*products.tolist(), float(np.sum(mean * mean))]


def digest_of(payload: Payload) -> str:
    """The digest that a manifest lists for a block."""
    return hashlib.sha256(np.frombuffer(payload, np.uint8).data).hexdigest()


def _views(payload: Payload, header: Header, resolved: int, spared: Mask | None) -> Stored:
    def matrix(kind: str, offset: int, rows: int, width: int) -> NDArray[Any]:
        return np.frombuffer(payload, kind, rows * width, offset).reshape(rows, width)

    layout = header.layout
    table = matrix("<u4", HEADER_BYTES, header.items, layout.table_words)
    if layout.has_reliability:
        loadings = matrix("<f4", header.table_end, resolved, layout.k)
        block = split(table[:, :-1], layout._replace(k=0))._replace(components=loadings)
    else:
        block = split(table, layout)
    if header.spares and spared is not None:
        start = header.loadings_end(resolved) + header.spared_bytes
        spares = matrix("<f2", start, int(spared.sum()), header.spares)
        block = block._replace(spares=spares, spared=spared)
    return Stored(header, table, block)


def _check_words(records: Records, positions: NDArray[Any], zeros: int = 0) -> Records:
    """Of records that lack their first words, which are `zeros`."""
    factors = _factors(zeros + records.shape[1] - 1)[zeros:]
    total: Records = np.einsum("ij,j->i", records[:, :-1], factors)
    total += (positions + 1).astype(np.uint32)
    return total


@cache
def _factors(words: int) -> NDArray[np.uint32]:
    """Odd factors are invertible modulo 2**32, so a change to any one word changes the sum."""
    return (2 * np.arange(words, dtype=np.uint32) + 1) * np.uint32(0x9E3779B1)

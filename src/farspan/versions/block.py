"""A block of a version, and its format on disk and on the wire.

A block is a 32-byte header and one record for each item, all in little-endian 32-bit words. A
record is the item's k loadings, its mean, its IDF and reliability if the version has them, and a
check word. So one `pread` fetches an item, and can be verified without the rest of its block.
Any spare directions follow the records, as float16.
"""

import hashlib
import struct
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.specs import MAX_COMPONENTS

Floats = NDArray[np.float32]
Records = NDArray[np.uint32]  # (items, words)
Payload = bytes | NDArray[np.uint8]

_MAGIC = b"FSPNBLK\0"
_FORMATS = (1, 2)  # a block with neither reliabilities nor spares is written in the first
_HEADER = struct.Struct("<8s6I")
_HAS_IDF, _HAS_RELIABILITY = 1, 2
HEADER_BYTES = _HEADER.size
MIN_RELIABILITY = 0.3


class Block(NamedTuple):
    """The parameters of n items."""

    components: Floats  # (n, k)
    mean: Floats  # (n,)
    idf: Floats | None = None  # (n,)
    reliability: Floats | None = None  # (n,): the expected cosine with the exact loadings
    spares: NDArray[np.float16] | None = None  # (n, any): for the next job. Readers get None.

    @property
    def vectors(self) -> dict[str, Floats | None]:
        """The fields with one number for each item."""
        return {"mean": self.mean, "idf": self.idf, "reliability": self.reliability}

    @property
    def layout(self) -> "Layout":
        return Layout(self.components.shape[1], self.idf is not None, self.reliability is not None)

    @property
    def resolved(self) -> NDArray[np.bool_]:
        """Whether each item rises above the noise. Readers treat the others as unknown."""
        if self.reliability is None:
            return np.ones(len(self.mean), bool)
        return self.reliability >= np.float32(MIN_RELIABILITY)

    def take(self, items: NDArray[Any] | slice) -> "Block":
        """Some of the items."""
        return Block._make(None if part is None else part[items] for part in self)


class Layout(NamedTuple):
    """The fields of a version's records."""

    k: int
    has_idf: bool
    has_reliability: bool

    @property
    def words(self) -> int:
        return record_words(*self)


class Header(NamedTuple):
    """A block's place and shape."""

    number: int
    items: int
    layout: Layout
    spares: int


def record_words(k: int, has_idf: bool, has_reliability: bool = False) -> int:
    """The length of one item's record."""
    return k + has_idf + has_reliability + 2


def encode(index: int, block: Block) -> NDArray[np.uint8]:
    """The bytes of a version's block number `index`. Unresolved items get loadings of zero."""
    items, layout = len(block.mean), block.layout
    spares = 0 if block.spares is None else block.spares.shape[1]
    payload = np.empty(_size_bytes(items, layout, spares), np.uint8)
    version = _FORMATS[layout.has_reliability or spares > 0]
    flags = _HAS_IDF * layout.has_idf | _HAS_RELIABILITY * layout.has_reliability
    _HEADER.pack_into(payload.data, 0, _MAGIC, version, index, items, layout.k, flags, spares)
    records, stored = parse(payload)[1], decode(payload)
    for target, part in zip(stored, block, strict=True):
        if target is not None:
            target[:] = part
    stored.components[~stored.resolved] = 0
    records[:, -1] = _check_words(records, np.arange(items))
    return payload


def parse(payload: Payload) -> tuple[Header, Records]:
    """The header and a view of the records. The check words are not looked at."""
    if len(payload) < HEADER_BYTES or bytes(payload[:8]) != _MAGIC:
        raise BadInput("these bytes do not start with the header of a version's block")
    _, version, index, items, k, flags, spares = _HEADER.unpack(bytes(payload[:HEADER_BYTES]))
    if version not in _FORMATS:
        raise BadInput(f"the block has format {version}, but this release reads only {_FORMATS}")
    if k > MAX_COMPONENTS:
        raise BadInput(f"the block claims {k} components; the limit is {MAX_COMPONENTS}")
    layout = Layout(k, bool(flags & _HAS_IDF), bool(flags & _HAS_RELIABILITY))
    if len(payload) != (expected := _size_bytes(items, layout, spares)):
        raise BadInput(f"the block has {len(payload)} bytes, but its header implies {expected}")
    records = np.frombuffer(payload, "<u4", items * layout.words, HEADER_BYTES)
    return Header(index, items, layout, spares), records.reshape(items, layout.words)


def decode(payload: Payload) -> Block:
    """Views of all of a block's fields."""
    header, records = parse(payload)
    block = split(records, header.layout)
    if not header.spares:
        return block
    spares = np.frombuffer(payload, "<f2", offset=HEADER_BYTES + records.nbytes)
    return block._replace(spares=spares.reshape(header.items, header.spares))


def intact(records: Records, positions: NDArray[Any]) -> NDArray[np.bool_]:
    """Whether each record is undamaged and belongs at that position within its block."""
    result: NDArray[np.bool_] = records[:, -1] == _check_words(records, positions)
    return result


def split(records: Records, layout: Layout) -> Block:
    """Views of the fields of `records`."""
    table, k = records.view("<f4"), layout.k
    idf = table[:, k + 1] if layout.has_idf else None
    return Block(table[:, :k], table[:, k], idf, table[:, -2] if layout.has_reliability else None)


def mean_products(block: Block) -> list[float]:
    """The block's share of the mean's product with each component, and then with itself."""
    mean = block.mean.astype(np.float64)
    return [*np.einsum("i,ij->j", mean, block.components).tolist(), float(np.sum(mean * mean))]


def digest_of(payload: Payload) -> str:
    """The digest that a manifest lists for a block."""
    return hashlib.sha256(np.frombuffer(payload, np.uint8).data).hexdigest()


def _size_bytes(items: int, layout: Layout, spares: int) -> int:
    return HEADER_BYTES + items * (4 * layout.words + 2 * spares)


def _check_words(records: Records, positions: NDArray[Any]) -> Records:
    total: Records = np.einsum("ij,j->i", records[:, :-1], _factors(records.shape[1] - 1))
    total += (positions + 1).astype(np.uint32)
    return total


@cache
def _factors(words: int) -> NDArray[np.uint32]:
    """Odd factors are invertible modulo 2**32, so a change to any one word changes the sum."""
    return (2 * np.arange(words, dtype=np.uint32) + 1) * np.uint32(0x9E3779B1)

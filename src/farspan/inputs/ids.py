"""Row keys and item names in bulk: finding the distinct ones, checking and hashing them."""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from farspan.inputs.entries import Where, reject
from farspan.rows.texts import MAX_TEXT_BYTES, Texts

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_BYTE_MASKS = np.array([2 ** (8 * size) - 1 for size in range(9)], np.uint64)


def distinct(ids: pa.Array) -> tuple[pa.Array, NDArray[Any]]:
    """The distinct ids, and the position of each id among them."""
    encoded = ids.dictionary_encode()
    return encoded.dictionary, encoded.indices.to_numpy()


def as_texts(ids: pa.Array) -> Texts:
    """Text, or integers as their decimal text."""
    strings = ids.cast(pa.large_string())
    if not len(strings):
        return Texts.of([])
    _, offsets, data = strings.buffers()
    whole = Texts(np.frombuffer(offsets, np.int64), np.frombuffer(data or b"", np.uint8))
    return whole.slice(strings.offset, strings.offset + len(strings))


def check_ids(ids: Texts, positions: NDArray[Any], role: str, where: Where) -> None:
    """Raise BadInput for the first entry whose id is empty or too long."""
    lengths = np.diff(ids.offsets)
    wrong = (lengths == 0) | (lengths > MAX_TEXT_BYTES)
    if wrong.any():
        too_long = f"has more than {MAX_TEXT_BYTES} bytes"
        reject(
            wrong[positions],
            where,
            lambda i: f"the {role} {too_long if lengths[positions[i]] else 'is missing'}",
        )


def scramble(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64's finaliser, in place."""
    for shift, multiplier in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        numbers ^= numbers >> np.uint64(shift)
        numbers *= np.uint64(multiplier)
    numbers ^= numbers >> np.uint64(31)
    return numbers


def hash_texts(texts: Texts) -> NDArray[np.uint64]:
    """A well-spread hash of each text, eight bytes at a step. Reruns of loads depend on it."""
    padded = np.concatenate([texts.data, np.zeros(8, np.uint8)])
    words = np.ndarray(len(padded) - 7, "<u8", padded, strides=(1,))
    starts, left = texts.offsets[:-1], np.diff(texts.offsets)
    hashes = left.astype(np.uint64) * _MULTIPLIER
    unfinished = np.arange(len(texts))
    while len(unfinished):
        mixed = hashes[unfinished] ^ (words[starts] & _BYTE_MASKS[np.minimum(left, 8)])
        mixed *= _MULTIPLIER
        hashes[unfinished] = (mixed ^ (mixed >> np.uint64(32))) * _MULTIPLIER
        longer = left > 8
        unfinished, starts, left = unfinished[longer], starts[longer] + 8, left[longer] - 8
    return hashes

"""Rounds one strip of a matrix to a stated error and codes it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.codec import exact

Array = NDArray[Any]


def encode(a: Array, item_scale: Array, error: Array) -> bytes:
    live = item_scale[:, None] > 0
    a = np.divide(a, item_scale[:, None], out=np.zeros_like(a), where=live)
    size = np.abs(a)
    top = np.maximum(size.max(axis=0, initial=0), 1e-30).astype(float)
    low, high = top / 2**20, top * 2
    for _ in range(9):
        step = np.sqrt(low * high).astype(np.float32)
        off = np.sqrt(np.square(size - np.floor(size / step + 0.42) * step).sum(0, dtype=float))
        low, high = np.where(off > error, low, step), np.where(off > error, step, high)
    step = low.astype(np.float32)
    return exact.pack(step, (np.sign(a) * np.floor(size / step + 0.42)).astype(np.int32))


def decode(payload: bytes, item_scale: Array, m: int) -> Array:
    step, symbols = exact.unpack(payload, 4 * m * (len(item_scale) + 1))
    result: Array = symbols.astype(np.float32) * step * item_scale[:, None]
    return result

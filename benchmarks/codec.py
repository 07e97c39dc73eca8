"""Bits and speed of the lossy codec on one core, beside plain rounding at the same error.

python benchmarks/codec.py
"""

import time

import numpy as np

from farspan.codec import exact, lossy
from farspan.inputs.generate import Recipe, matrix

ERROR = 0.4
REPEATS = 15


def loadings(popularity: str, n: int, m: int) -> np.ndarray:
    """One strip of a site's X.T @ X @ W for a random W, with rare items weighted up."""
    x = matrix(Recipe(40_000, 65_536, 30, popularity), 0)
    scores = x @ np.random.default_rng(0).standard_normal((x.shape[1], m), np.float32)
    strip = x[:, :n].T
    return (strip @ scores / (1 + strip.sum(axis=1)[:, None]) ** 0.375).astype(np.float32)


def plain_bits(a: np.ndarray, error: np.ndarray) -> tuple[float, float]:
    """Plain rounding to `error`: its entropy by row class, and zstd's size for it in nibbles."""
    size, low, high = np.abs(a), error / np.sqrt(len(a)), 4 * error
    for _ in range(14):
        step = np.sqrt(low * high)
        coarse = np.linalg.norm(size - np.floor(size / step + 0.42) * step, axis=0) > error
        low, high = np.where(coarse, low, step), np.where(coarse, step, high)
    levels = (np.sign(a) * np.floor(size / low + 0.42)).astype(np.int64)
    classes = (2 * np.log2(np.abs(levels).sum(axis=1) + 1)).astype(np.uint8)
    groups = [levels[classes == own].ravel() for own in np.unique(classes)]

    entropy = 0.0
    for symbols in (classes, *groups):
        counts = np.unique(symbols, return_counts=True)[1]
        entropy -= counts @ np.log2(counts / counts.sum())
    nibbles = [(np.clip(group, -8, 7) + 8).astype(np.uint8) for group in groups]
    large = levels[(levels <= -8) | (levels >= 7)]
    packed = exact.pack(classes, large, *(part[::2] << 4 | part[1::2] for part in nibbles))
    return entropy, 8 * len(packed)


def run(popularity: str, n: int, m: int) -> None:
    a, item_scale = loadings(popularity, n, m), np.ones(n, np.float32)
    error, seconds = ERROR * np.linalg.norm(a, axis=0), np.empty((REPEATS, 2))
    for repeat in range(REPEATS):
        start = time.perf_counter()
        payload = lossy.encode(a, item_scale, error)
        middle = time.perf_counter()
        decoded = lossy.decode(payload, item_scale, m)
        seconds[repeat] = middle - start, time.perf_counter() - middle
    off = np.linalg.norm(decoded - a, axis=0)
    assert np.abs(off / error - 1).mean() < 0.1
    entropy, zstd = np.array(plain_bits(a, off)) / a.size
    encoding, decoding = a.size / seconds.min(axis=0) / 1e6
    print(
        f"{popularity:5} {n:5} x {m:3}  bits a value: codec {8 * len(payload) / a.size:.2f}"
        f"  plain entropy {entropy:.2f}  plain zstd {zstd:.2f}"
        f"  M values/s: encode {encoding:3.0f}  decode {decoding:3.0f}"
    )


if __name__ == "__main__":
    for shape in ((1024, 84), (8192, 254)):
        for kind in ("zipf", "equal"):
            run(kind, *shape)

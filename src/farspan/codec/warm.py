"""Compiles the lossy codec once, so that nodes load it from numba's cache."""

import numpy as np

from farspan.codec import ans, contexts, header, lossy, steps, stream, tokens
from farspan.kernels.jit import frozen

_NO_ITEMS, _BLANK = frozen(np.empty(0, np.float32)), header.Header.blank(1).with_runs(0)


def _whole() -> None:
    scale = np.ones(2, np.float32)
    lossy.decode(lossy.encode(np.eye(2, dtype=np.float32), scale, np.zeros(2)), scale, 2)
    steps.misled(scale, *np.ones((2, 2), np.int32), frozen(np.ones(2)))


def _tokens() -> None:
    counts, ends = np.empty(0, np.int64), np.empty(0, np.int32)
    tokens.choose(counts, ends, _BLANK.extras, _BLANK.weights, np.empty((3, contexts.BINS + 1)))


def _header() -> None:
    buffer = np.zeros(header.most_bytes(1) + 8, np.uint8)
    header.write(buffer, *_BLANK)
    header.read(frozen(buffer), *header.Header.blank(1))


def _write() -> None:
    rows = np.empty((0, 1), np.int32), np.empty(0, np.int64), np.empty(0, np.int32)
    stream.write(*rows, _NO_ITEMS, _BLANK, ans.build(_BLANK))


def _read() -> None:
    model = _BLANK, ans.build(_BLANK), np.ones(1, np.float32), _NO_ITEMS
    stream.read(memoryview(bytes(256)), *model, np.empty((0, 1), np.float32), False)


TASKS = _whole, _read, _write, _tokens, _header
"""The first covers the others. Those compile its later stages, for other processes to do."""

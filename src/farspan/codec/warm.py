"""Compiles the lossy codec once, so that nodes load it from numba's cache."""

import numpy as np

from farspan.codec import lossy


def compile_all() -> None:
    """Code a small matrix and decode it."""
    scale = np.ones(2, np.float32)
    lossy.decode(lossy.encode(np.eye(2, dtype=np.float32), scale, np.zeros(2)), scale, 2)

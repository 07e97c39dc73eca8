"""Products of the coordinator's matrices. Every site waits for these, and so do its own threads."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial, reduce

import numpy as np

from farspan.arrays import Array
from farspan.kernels.matmul import add_product

_PARTS = 4
_LEAST_TERMS = 2**25  # of a product that is worth sharing: about a millisecond

_pool = ThreadPoolExecutor(_PARTS - 1, "times")


def times(*matrices: Array) -> Array:
    """Their product from left to right, in the first one's type. Its bits are repeatable."""
    return reduce(_product, matrices)


def _product(a: Array, b: Array) -> Array:
    if a.size * b.shape[1] < _LEAST_TERMS:
        return np.asarray(a @ b, a.dtype)
    out = np.empty((len(a), b.shape[1]), a.dtype)
    some_rows = partial(add_product, b=np.ascontiguousarray(b, a.dtype), blank=True)
    parts = zip(np.array_split(out, _PARTS), np.array_split(a, _PARTS), strict=True)
    begun = []
    for work, part in reversed([(_pool.submit(some_rows, *part), part) for part in parts]):
        if work.cancel():  # no other thread has got to it, so a busy machine costs no wait
            some_rows(*part)
        else:
            begun.append(work)
    for work in begun:
        work.result()
    return out

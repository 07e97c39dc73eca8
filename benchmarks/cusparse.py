"""cuSPARSE's float32 product in all its forms, through its C interface, which has the choices."""

import ctypes
import itertools
import time
from ctypes import byref, c_float, c_int64, c_size_t, c_void_p

import numpy as np
import scipy.sparse as sp

from farspan.kernels.card import Card

ALGORITHMS = {
    "csr": {"CSR_ALG1": 4, "CSR_ALG2": 6, "CSR_ALG3": 12},
    "coo": {"COO_ALG1": 1, "COO_ALG4": 5},
}
ORDERS = {"C": 2, "F": 1}
INDEX_32, FLOAT_32, NOT_SUPPORTED = 2, 0, 10


class Cusparse:
    def __init__(self, card: Card) -> None:
        from cuda.pathfinder import load_nvidia_dynamic_lib

        self._card, self._handle = card, c_void_p()
        self._library = ctypes.CDLL(load_nvidia_dynamic_lib("cusparse").abs_path)
        self._call("Create", byref(self._handle))

    def rates(self, x: sp.csr_array, m: int) -> dict[str, float]:
        """The entries a second of x @ (sources, m), as the best of five, for each form."""
        import cupy

        card, rates, rng = self._card, {}, np.random.default_rng(0)
        dense = rng.integers(-128, 128, (x.shape[1], m)).astype(np.float32)
        rows = np.arange(x.shape[0], dtype=np.int32).repeat(np.diff(x.indptr))
        firsts = {"csr": card.copy_of(x.indptr.astype(np.int32)), "coo": card.copy_of(rows)}
        rest = card.copy_of(x.indices.astype(np.int32)), card.copy_of(x.data.astype(np.float32))
        for kind, order in itertools.product(ALGORITHMS, ORDERS):
            result = np.empty((x.shape[0], m), np.float32, order)
            b_memory = card.copy_of(dense.ravel(order))
            for name, algorithm in ALGORITHMS[kind].items():
                c_memory, size = card.zeros(result.nbytes), c_size_t()
                types = (INDEX_32,) * (2 if kind == "csr" else 1)
                arrays = (c_void_p(memory.ptr) for memory in (firsts[kind], *rest))
                shape = map(c_int64, (*x.shape, x.nnz))
                a = self._create(kind.title(), *shape, *arrays, *types, 0, FLOAT_32)
                b = self._dense(dense.shape, order, b_memory.ptr)
                c = self._dense(result.shape, order, c_memory.ptr)
                one, zero = byref(c_float(1)), byref(c_float(0))
                arguments = self._handle, 0, 0, one, a, b, zero, c, FLOAT_32, algorithm
                if not self._call("SpMM_bufferSize", *arguments, byref(size)):
                    continue
                buffer, seconds = card.empty(size.value), []
                self._call("SpMM_preprocess", *arguments, c_void_p(buffer.ptr))
                for _ in range(5):
                    start = time.perf_counter()
                    supported = self._call("SpMM", *arguments, c_void_p(buffer.ptr))
                    cupy.cuda.runtime.deviceSynchronize()
                    seconds.append(time.perf_counter() - start)
                if supported:
                    card.read(c_memory.ptr, result)
                    np.testing.assert_array_equal(result[-3:], x[-3:] @ dense)
                    rates[f"{name}, order {order}"] = x.nnz / min(seconds)
        return rates

    def _dense(self, shape: tuple[int, ...], order: str, at: int) -> c_void_p:
        sizes = map(c_int64, (*shape, shape[order == "C"]))
        return self._create("DnMat", *sizes, c_void_p(at), FLOAT_32, ORDERS[order])

    def _create(self, kind: str, *arguments: object) -> c_void_p:
        self._call(f"Create{kind}", byref(descriptor := c_void_p()), *arguments)
        return descriptor

    def _call(self, name: str, *arguments: object) -> bool:
        """Whether the form is supported."""
        status = getattr(self._library, f"cusparse{name}")(*arguments)
        if status not in (0, NOT_SUPPORTED):
            raise RuntimeError(f"cusparse{name} failed with status {status}")
        return not status

"""How compiled functions are declared and called."""

import ctypes
import math
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import cache, wraps
from typing import Any, cast

import numba
import numpy as np
from numpy.typing import DTypeLike, NDArray

from farspan.kernels.cache import KernelCache

Array = NDArray[Any]
Compiled = Callable[..., Any]

LINE_BYTES = 64

# Without numba's runtime a kernel cannot allocate, and no reference counting lands in its loops.
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def kernel(function: Compiled, nogil: bool = True) -> Compiled:
    """Compile `function` on first use, with strict IEEE arithmetic and without the GIL.

    The code is cached beside the source, or else in the user's cache folder. If neither can be
    written, each process compiles what it does not find beside the source.
    """
    compiled: Any = numba.njit(**_OPTIONS | {"nogil": nogil})(function)
    with suppress(RuntimeError):
        compiled._cache = KernelCache(function)
    return cast(Compiled, compiled)


def brief(function: Compiled) -> Compiled:
    """A kernel of a few microseconds. It keeps the GIL, as a hand-off would take far longer."""
    return kernel(function, nogil=False)


def family(make: Callable[..., Compiled]) -> Callable[..., Compiled]:
    """Kernels that differ in some constants. Each is made once, however many threads ask."""
    made, lock = cache(make), threading.Lock()

    @wraps(make)
    def get(*constants: object) -> Compiled:
        with lock:
            return made(*constants)

    return get


def inlined(function: Compiled) -> Compiled:
    """A function for kernels, which costs no call."""
    compiled: Compiled = numba.njit(forceinline=True, no_cpython_wrapper=True, **_OPTIONS)(function)
    return compiled


def pasted(function: Compiled) -> Compiled:
    """Like `inlined`, but constant arguments stay constants. It is slower to compile."""
    compiled: Compiled = numba.njit(inline="always", **_OPTIONS)(function)
    return compiled


@inlined
def element(array: Array, index: int) -> Any:
    """array[index] without numba's test for negative indices."""
    return array[np.uint64(index)]


def frozen(array: Array, dtype: DTypeLike | None = None) -> Array:
    """A read-only, contiguous form of `array`, copied only if it must be.

    numba compiles anew for each mix of writable and read-only arguments, so all inputs pass here.
    """
    view = np.ascontiguousarray(array, dtype).view()
    view.setflags(write=False)
    return view


def aligned(size: int, dtype: DTypeLike, boundary_bytes: int = LINE_BYTES) -> Array:
    """An uninitialised flat array that starts on a cache line, or on another boundary."""
    size_bytes = size * np.dtype(dtype).itemsize
    raw = np.empty(size_bytes + boundary_bytes, np.uint8)
    return np.frombuffer(raw, dtype, size, -_start(raw) % boundary_bytes)


def small_zeros(dtype: DTypeLike, *shape: int) -> Array:
    """Zeros that start on a cache line. numpy's own would hand off the GIL."""
    raw = bytearray(math.prod(shape) * np.dtype(dtype).itemsize + LINE_BYTES)
    return np.ndarray(shape, dtype, raw, -_start(raw) % LINE_BYTES)


def _start(memory: Any) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def check_output(name: str, array: Array, shape: tuple[int, int], dtype: np.dtype) -> None:
    """Kernels check no bounds, so what they write to must be just as they expect."""
    if array.shape != shape or array.dtype != dtype or not array.flags.c_contiguous:
        raise ValueError(f"{name} is {array.dtype} {array.shape}, not contiguous {dtype} {shape}")


def address(array: Array) -> int:
    """Where an array starts. It must outlive the kernel that gets the number."""
    return array.ctypes.data

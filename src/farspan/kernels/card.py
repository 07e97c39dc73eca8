"""The few things that the products ask of a GPU, through CuPy."""

import threading
from functools import cache
from importlib import resources
from typing import Any, Protocol

import numpy as np

from farspan.kernels.jit import Array, address, frozen


class Memory(Protocol):
    """Bytes on the card, which are freed with the last reference."""

    ptr: int


class Card:
    """The first GPU that the process may see.

    Each call returns once it is done. Threads have a stream each, so their calls overlap. CuPy
    raises RuntimeError or MemoryError if the card fails or is full.
    """

    def __init__(self) -> None:
        import cupy

        self._cuda, self._runtime = cupy.cuda, cupy.cuda.runtime
        self._pool = cupy.cuda.MemoryPool()
        self._thread = threading.local()
        properties = self._runtime.getDeviceProperties(0)
        self.name: str = properties["name"].decode()
        self.total_bytes: int = properties["totalGlobalMem"]
        module = cupy.RawModule(code=self.source())
        module.compile()
        self._kernel = cache(module.get_function)

    def source(self) -> str:
        return (resources.files("farspan.kernels") / "crowded.cu").read_text()

    def free_bytes(self) -> int:
        """What neither this process nor another is using."""
        return int(self._runtime.memGetInfo()[0] + self._pool.free_bytes())

    def empty(self, size_bytes: int) -> Memory:
        memory: Memory = self._pool.malloc(size_bytes)
        return memory

    def zeros(self, size_bytes: int) -> Memory:
        memory, stream = self.empty(size_bytes), self._stream()
        self._runtime.memsetAsync(memory.ptr, 0, size_bytes, stream.ptr)
        stream.synchronize()
        return memory

    def copy_of(self, array: Array) -> Memory:
        memory = self.empty(array.nbytes)
        self.write(memory.ptr, array)
        return memory

    def write(self, to: int, array: Array) -> None:
        array = frozen(array)
        self._copy(to, address(array), array.nbytes, self._runtime.memcpyHostToDevice)

    def read(self, at: int, array: Array) -> None:
        """Fill a contiguous array."""
        self._copy(address(array), at, array.nbytes, self._runtime.memcpyDeviceToHost)

    def run(self, name: str, grid: tuple[int, ...], block: tuple[int, ...], *words: int) -> None:
        """Launch a kernel whose arguments all have 64 bits."""
        with self._stream() as stream:
            self._kernel(name)(grid, block, tuple(map(np.int64, words)))
            stream.synchronize()

    def _copy(self, to: int, at: int, size_bytes: int, direction: int) -> None:
        if size_bytes:
            stream = self._stream()
            self._runtime.memcpyAsync(to, at, size_bytes, direction, stream.ptr)
            stream.synchronize()

    def _stream(self) -> Any:
        if not hasattr(self._thread, "stream"):
            self._thread.stream = self._cuda.Stream(non_blocking=True)
        return self._thread.stream

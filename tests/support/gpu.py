"""Tests of the GPU skip without CuPy or without a card, unless the host can stand in for it."""

import ctypes
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from farspan.kernels.card import Card
from farspan.kernels.jit import address, aligned


def _has_gpu():
    try:
        import cupy

        return cupy.cuda.runtime.getDeviceCount() > 0
    except (ImportError, RuntimeError):
        return False


class HostCard(Card):
    """Runs the card's threads one after another. cuda_on_host.h replaces the PTX."""

    name, total_bytes = "the host", 2**30

    def __init__(self):
        source = re.sub(r"^(#define PTX.*?\}|PTX\(.*?\)\))$", "", self.source(), flags=re.M | re.S)
        header = Path(__file__).with_name("cuda_on_host.h")
        options = "-O1 -shared -fPIC -ffp-contract=off -fno-strict-aliasing -x c++ -"
        with tempfile.TemporaryDirectory() as folder:
            command = ["c++", "-include", header, *options.split(), "-o", f"{folder}/kernels.so"]
            subprocess.run(command, input=source, text=True, check=True)
            self._library = ctypes.CDLL(f"{folder}/kernels.so")

    def free_bytes(self):
        return self.total_bytes

    def empty(self, size_bytes):
        (array := aligned(size_bytes, np.uint8)).fill(0x55)
        return SimpleNamespace(array=array, ptr=address(array))

    def zeros(self, size_bytes):
        return self.copy_of(np.zeros(size_bytes, np.uint8))

    def run(self, name, grid, block, *words):
        numbers = np.array([*(*grid, 1, 1)[:3], *(*block, 1)[:2], *words, *[0] * 8], np.int64)
        self._library.launch(self._library[name], numbers.ctypes)

    def write(self, to, array):
        ctypes.memmove(to, array.tobytes(), array.nbytes)

    def read(self, at, array):
        ctypes.memmove(address(array), at, array.nbytes)


AnyCard = Card if _has_gpu() else HostCard
needs_any_card = pytest.mark.skipif(
    not (_has_gpu() or shutil.which("c++")), reason="there is no GPU, and no C++ compiler"
)
needs_gpu = pytest.mark.skipif(not _has_gpu(), reason="there is no GPU, or no CuPy")

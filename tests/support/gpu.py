"""Tests of the GPU skip without CuPy or without a card."""

import pytest


def _has_gpu():
    try:
        import cupy

        return cupy.cuda.runtime.getDeviceCount() > 0
    except (ImportError, RuntimeError):
        return False


needs_gpu = pytest.mark.skipif(not _has_gpu(), reason="there is no GPU, or no CuPy")

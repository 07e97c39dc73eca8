"""The device that a node's configuration asks for, once it has shown the CPU's bits."""

import logging

import numpy as np

from farspan.arrays import noise
from farspan.config import DeviceKind
from farspan.kernels import products
from farspan.kernels.card import Card
from farspan.kernels.device import CPU, Device
from farspan.kernels.gpu import Gpu
from farspan.kernels.products import Summing

_ROWS, _COLUMNS, _WIDTH = 200, 512, 64
_STEP = 2.0**-10  # of the loadings

logger = logging.getLogger(__name__)


def open_device(kind: DeviceKind) -> Device:
    """A node whose GPU cannot be used still holds rows and can work, so it gets the CPU."""
    if kind == "cpu":
        return CPU
    try:
        gpu = Gpu(Card())
        if _trial(gpu) == _trial(CPU):
            return gpu
        trouble = f"{gpu.name} does not give the CPU's bits"
    except ModuleNotFoundError as error:
        trouble = f"{error}; install farspan[gpu]"
    except Exception as error:  # CuPy's have no common base
        trouble = str(error)
    logger.warning("cannot use a GPU: %s", trouble)
    return Device(trouble=trouble)


def _trial(device: Device) -> list[bytes]:
    """Both products of weighted counts, in every way of summing."""
    rows, indices = np.nonzero(noise((_ROWS, _COLUMNS), 0) > 0)
    indptr, counts = np.searchsorted(rows, np.arange(_ROWS + 1)), 1 + (rows + indices) % 3
    tiles = products.mapped(products.lay_out(indptr, indices, counts, _COLUMNS, _COLUMNS), np.sqrt)
    results, grid = [], np.full(_COLUMNS, _STEP)
    for dtype, summing in (
        ("i1", Summing.FASTEST),
        ("i1", Summing.ROUNDED),
        ("i2", Summing.IN_ORDER),
    ):
        w, z = products.narrow(noise((_COLUMNS, _WIDTH), 1), dtype), np.zeros((_ROWS, _WIDTH), "f4")
        products.add_scores([(tiles, z)], 0, w, device, summing)
        pair = products.transposed(tiles), products.narrow(z, dtype)
        results += [z, *products.loadings([pair], 0, grid, device, summing is Summing.ROUNDED)]
    return [array.tobytes() for array in results]

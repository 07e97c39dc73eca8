"""The device that a node's configuration asks for, once it has shown the CPU's bits."""

import logging

import numpy as np

from farspan.arrays import noise
from farspan.config import DeviceKind
from farspan.kernels import products
from farspan.kernels.card import Card
from farspan.kernels.device import CPU, Device
from farspan.kernels.gpu import Gpu

_ROWS, _COLUMNS, _WIDTH = 200, 512, 64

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
    """Both products, as exact sums and as chains."""
    rows, indices = np.nonzero(noise((_ROWS, _COLUMNS), 0) > 0)
    indptr, ones = np.searchsorted(rows, np.arange(_ROWS + 1)), np.ones(len(rows), np.float32)
    tiles, results = products.lay_out(indptr, indices, ones, _COLUMNS, _COLUMNS), []
    for dtype in np.int8, np.int16:
        z = products.scores(tiles, products.narrow(noise((_COLUMNS, _WIDTH), 1), dtype), device)
        pair = products.transposed(tiles), products.narrow(z, dtype)
        results += [z, *products.loadings([pair], 0, np.ones(_COLUMNS), device)]
    return [array.tobytes() for array in results]

"""A short calculation whose bits show whether two nodes compute alike, and how fast."""

import hashlib
import os
import time
from importlib import metadata
from pathlib import Path

import numpy as np

from farspan.arrays import noise
from farspan.sitelog.api import Hardware
from farspan.steady import name_for_this_boot

VERSION = 31  # raise it with any change to kernels, codec or solver that changes a job's bits
SOURCES = (
    *("arrays", "weighting", "rescaling", "keystream"),
    *("kernels", "codec", "dataflow", "sums", "algorithm"),
)
# No short calculation reaches all that these compile or compress, so their releases must match.
LIBRARIES = ("numba", "llvmlite", "zstandard")
PROBE_SHAPE = (1031, 131)  # odd sizes reach the kernels' edge cases too
REFERENCE_FLOPS = 50e9
FEWEST_PRODUCTS = 5


def _probe() -> np.ndarray:
    squares = np.arange(np.prod(PROBE_SHAPE), dtype=np.int64) ** 2
    return (squares % 65521 / 65521 - 0.5).reshape(PROBE_SHAPE)


def _sources(root: Path) -> list[bytes]:
    """The text of the modules that compute, whatever line ends a checkout gave them."""
    paths = [
        path
        for name in SOURCES
        for path in (*root.glob(f"{name}.py"), *root.glob(f"{name}/**/*.py"))
    ]
    return [path.read_bytes().replace(b"\r\n", b"\n") for path in sorted(paths)]


def fingerprint() -> str:
    """The version, and a hash of the code and library results that a job's bits depend on."""
    double = _probe()
    single = double.astype(np.float32)
    gram = double.T @ double
    results = [
        gram,
        single.T @ single,
        single @ gram.astype(np.float32),
        *np.linalg.eigh(gram),
        np.linalg.cholesky(gram),
        *np.linalg.svd(gram),
        np.linalg.eigvalsh(gram),
        *(array.sum(axis=axis) for array in (single, double) for axis in (0, 1)),
        *(np.einsum("ij,ij->j", array, array) for array in (single, double)),
        noise(PROBE_SHAPE, 0),  # numpy may change a generator's stream in any release
    ]
    parts = [
        *(result.tobytes() for result in results),
        *(metadata.version(library).encode() for library in LIBRARIES),
        *_sources(Path(__file__).parents[1]),
    ]
    digest = hashlib.sha256(b"\0".join(parts))
    return f"{VERSION}-{digest.hexdigest()[:16]}"


def peak_speed(for_s: float = 0.005) -> float:
    """One thread's best speed at a matrix product that it repeats, where 1 is 50 GFLOP/s."""
    matrix = np.ones(PROBE_SHAPE, np.float32)
    square = matrix[: PROBE_SHAPE[1]]
    times_s = [time.perf_counter()]
    while len(times_s) <= FEWEST_PRODUCTS or times_s[-1] - times_s[0] < for_s:
        matrix @ square
        times_s.append(time.perf_counter())
    return 2 * matrix.size * PROBE_SHAPE[1] / float(np.diff(times_s).min()) / REFERENCE_FLOPS


def hardware(speed: float) -> Hardware:
    """The cores that this process may use."""
    cores = sorted(os.sched_getaffinity(0))
    return Hardware(name_for_this_boot(str(cores)), len(cores) * speed)

"""Importing this pins the BLAS kernel and its thread count. It must come before numpy."""

import os
import platform
from pathlib import Path


def _has_avx2() -> bool:
    cpu = Path("/proc/cpuinfo")
    return platform.machine() == "x86_64" and cpu.exists() and " avx2 " in cpu.read_text()


for _variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
    os.environ[_variable] = "1"
if _has_avx2():
    os.environ.setdefault("OPENBLAS_CORETYPE", "Haswell")

"""Importing this pins the BLAS kernel and its thread count. It must come before numpy."""

import os
import platform
from pathlib import Path


def common_kernel(machine: str, cpu_info: str) -> str | None:
    """The OpenBLAS kernel that every supported CPU of this architecture can run."""
    if machine == "aarch64":
        return "ARMV8"
    return "Haswell" if machine == "x86_64" and "avx2" in cpu_info.split() else None


for _variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
    os.environ[_variable] = "1"
_cpu = Path("/proc/cpuinfo")
if _kernel := common_kernel(platform.machine(), _cpu.read_text() if _cpu.exists() else ""):
    os.environ.setdefault("OPENBLAS_CORETYPE", _kernel)

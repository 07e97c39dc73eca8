"""Code compiled for a CPU without AVX or fused multiply-add gives this CPU's bits."""

import os
import subprocess
import sys
from pathlib import Path

SCRIPT = """
import hashlib
import numpy as np
from farspan.codec import lossy
from tests.kernels.test_products import product_bits

z = np.random.default_rng(0).random((3000, 43), np.float32) - np.float32(0.5)
scale = np.ones(len(z), np.float32)
payload = lossy.encode(z, scale, 2.0 ** -(np.arange(43) % 16))
parts = *product_bits(), payload, lossy.decode(payload, scale, 43).tobytes()
print([hashlib.sha256(part).hexdigest() for part in parts])
"""


def digests(**environment):
    command = [sys.executable, "-c", SCRIPT]
    return subprocess.check_output(
        command, env=os.environ | environment, cwd=Path(__file__).parents[2], text=True
    )


def test_a_baseline_cpu_gives_the_same_bits(tmp_path):
    baseline = digests(NUMBA_CPU_NAME="generic", NUMBA_CACHE_DIR=str(tmp_path))
    assert baseline == digests()

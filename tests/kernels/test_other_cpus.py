"""Code compiled for a CPU without AVX or fused multiply-add gives this CPU's bits."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from numba.core.codegen import get_host_cpu_features

SCRIPT = """
import hashlib, sys
import numpy as np
from farspan.codec import lossy
from farspan.kernels.matmul import add_inner
from farspan.kernels.short_matmul import add_short_product
from tests.kernels.test_products import product_bits

z = np.random.default_rng(0).random((3000, 43), np.float32) - np.float32(0.5)
scale = np.ones(len(z), np.float32)
parts = list(product_bits()) if sys.argv[1:] else []
for errors in 2.0 ** -(np.arange(43) % 16), np.full(43, 5.0), np.full(13, 5.0):
    payload = lossy.encode(z[:, : len(errors)], scale, errors)
    parts += payload, lossy.decode(payload, scale, len(errors)).tobytes()
gram, mixed = np.zeros((70, 70)), np.zeros((600, 70), np.float32)
wide = z.reshape(-1)[:42000].reshape(600, 70)
add_inner(gram, wide, wide.copy())
add_short_product(mixed, wide, gram)
parts += gram.tobytes(), mixed.tobytes()
print([hashlib.sha256(part).hexdigest() for part in parts])
"""


def digests(*arguments, **environment):
    command = [sys.executable, "-c", SCRIPT, *arguments]
    return subprocess.check_output(
        command, env=os.environ | environment, cwd=Path(__file__).parents[2], text=True
    )


def test_a_baseline_cpu_gives_the_same_bits(tmp_path):
    baseline = digests("products", NUMBA_CPU_NAME="generic", NUMBA_CACHE_DIR=str(tmp_path))
    assert baseline == digests("products")


@pytest.mark.skipif("+avx2" not in get_host_cpu_features(), reason="this CPU lacks AVX2")
def test_the_codec_has_the_same_bits_with_avx2_alone(tmp_path):
    cpu = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}
    assert digests(**cpu, NUMBA_CACHE_DIR=str(tmp_path)) == digests()

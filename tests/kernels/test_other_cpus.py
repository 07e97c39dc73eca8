"""Code compiled for a CPU without AVX or fused multiply-add gives this CPU's bits."""

import os
import subprocess
import sys

SCRIPT = """
import hashlib
import numpy as np
from farspan.codec import lossy
from farspan.inputs.generate import Recipe, matrix
from farspan.kernels import sparse

x = matrix(Recipe(3000, 1024, 12, shuffled=False), 0)
tiles = sparse.lay_out(x.indptr, x.indices, x.data / np.float32(3), 1024, 512)
assert tiles.crowded.tolist() == [True, False]
w = np.random.default_rng(0).random((1024, 43), np.float32) - np.float32(0.5)
z, out = np.zeros((x.shape[0], 43), np.float32), np.zeros((2, 512, 43), np.int32)
sparse.add_scores(tiles, 0, w, z)
for strip in range(2):
    items, sums = sparse.sum_loadings([(tiles, z)], strip, np.ones(512), np.full(43, 1e6))
    out[strip, items] = sums
scale = np.ones(len(z), np.float32)
payload = lossy.encode(z, scale, 2.0 ** -(np.arange(43) % 16))
parts = z.tobytes(), out.tobytes(), payload, lossy.decode(payload, scale, 43).tobytes()
print([hashlib.sha256(part).hexdigest() for part in parts])
"""


def digests(**environment):
    command = [sys.executable, "-c", SCRIPT]
    return subprocess.check_output(command, env=os.environ | environment, text=True)


def test_a_baseline_cpu_gives_the_same_bits(tmp_path):
    baseline = digests(NUMBA_CPU_NAME="generic", NUMBA_CACHE_DIR=str(tmp_path))
    assert baseline == digests()

"""The fastest PCA of pooled sparse rows that we know of on a CPU. versus_torch.py runs it.

It is block Lanczos in float32, with PyTorch's `embedding_bag` as the sparse product, and needs only
numpy, scipy and torch. With --goal it prints the fastest setting that captures that variance. With
--setting it prints the seconds that this takes, which include the transpose but not the reading.
"""

import argparse
import json
import sys
import time
from pathlib import Path

import numpy as np
import scipy.linalg
import scipy.sparse as sp
import torch
from torch.nn.functional import embedding_bag

WIDTHS = 16, 32, 64  # of a block, and of the panels in which it is multiplied
MOST_DIRECTIONS = 20  # over k
SMALLEST_SQUARE = 1e-7  # of a direction in a block, over the largest


def sparse_product(matrix, ones):
    """A bag of embeddings is a CSR row, so the bags' sums are the product."""
    items, starts = torch.from_numpy(matrix.indices), torch.from_numpy(matrix.indptr[:-1])
    weights = None if ones else torch.from_numpy(matrix.data)

    def times(dense):
        table = torch.from_numpy(np.ascontiguousarray(dense))
        return embedding_bag(items, table, starts, mode="sum", per_sample_weights=weights).numpy()

    return times


class Scatter:
    """X'X of the centred rows X."""

    def __init__(self, rows, panel):
        ones = bool((rows.data == 1).all())
        (self.rows, self.columns), self.panel = rows.shape, panel
        self._scores = sparse_product(rows, ones)
        self._loadings = sparse_product(rows.T.tocsr(), ones)
        self._shares = np.full(self.rows, 1 / self.rows, np.float32)

    def __call__(self, block):
        if block.shape[1] > self.panel:
            panels = np.hsplit(block, range(self.panel, block.shape[1], self.panel))
            return np.hstack([self(panel) for panel in panels])
        scores = self._scores(block)
        scores -= self._shares @ scores
        return self._loadings(scores)


class Lanczos:
    """Without restarts. The basis is kept as rows, and is fully reorthogonalised."""

    def __init__(self, scatter, width, most_steps):
        room = width * most_steps
        self._scatter, self._width, self._size = scatter, width, 0
        self._basis = np.empty((room, scatter.columns), np.float32)
        self._projected = np.zeros((room, room))  # its lower triangle
        self._image = np.random.default_rng(1).random((scatter.columns, width), np.float32) - 0.5

    def step(self):
        block, width, old = self._image, self._width, self._size
        if old:
            known = self._basis[:old]
            block -= known[-2 * width :].T @ self._overlap
            block -= known.T @ (known @ block)
        squares, axes = np.linalg.eigh((block.T @ block).astype(float))
        block = block @ np.float32(axes / np.sqrt(squares.clip(SMALLEST_SQUARE * squares[-1])))
        new = self._size = old + width
        self._basis[old:new], self._image = block.T, self._scatter(block)
        self._overlap = self._basis[:new][-2 * width :] @ self._image
        self._projected[old:new, new - len(self._overlap) : new] = self._overlap.T

    def answer(self, k):
        """The components as rows, and their variances."""
        projected = self._projected[: self._size, : self._size]
        values, vectors = (
            a[..., : -k - 1 : -1] for a in scipy.linalg.eigh(projected, driver="evd")
        )
        return np.float32(vectors.T) @ self._basis[: self._size], values / (self._scatter.rows - 1)


def timed(rows, k, width, panel, steps):
    started = time.perf_counter()
    lanczos = Lanczos(Scatter(rows, panel), width, steps)
    for _ in range(steps):
        lanczos.step()
    return lanczos.answer(k), time.perf_counter() - started


def fewest_steps(rows, k, width, goal):
    most = MOST_DIRECTIONS * max(k, width) // width
    lanczos = Lanczos(Scatter(rows, width), width, most)
    for steps in range(1, most + 1):
        lanczos.step()
        if steps * width >= 2 * k and lanczos.answer(k)[1].sum() >= goal:
            return steps
    return None


def fastest_setting(rows, k, goal):
    settings = [
        (width, panel, steps)
        for width in WIDTHS
        if (steps := fewest_steps(rows, k, width, goal))
        for panel in WIDTHS
        if panel <= width
    ]
    if not settings:
        sys.exit("the peer reached the goal at no setting")
    return min(settings, key=lambda setting: min(timed(rows, k, *setting)[1] for _ in range(2)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="npz files, whose rows are stacked")
    parser.add_argument("-k", type=int, required=True)
    task = parser.add_mutually_exclusive_group(required=True)
    task.add_argument("--goal", type=float)
    task.add_argument("--setting", type=int, nargs=3, metavar=("WIDTH", "PANEL", "STEPS"))
    parser.add_argument("--out", type=Path, help="an npz file for the answer")
    options = parser.parse_args()
    rows = sp.vstack([sp.load_npz(file) for file in options.files], "csr", np.float32)
    if options.goal:
        print(json.dumps(fastest_setting(rows, options.k, options.goal)))
        return
    timed(rows, options.k, *options.setting)  # compiles the kernels, and starts the threads
    (components, variances), seconds = timed(rows, options.k, *options.setting)
    if options.out:
        np.savez(options.out, components=components, variances=variances)
    print(seconds)


if __name__ == "__main__":
    main()

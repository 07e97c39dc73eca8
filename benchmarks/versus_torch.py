"""Times `farspan fit` and subspace iteration in PyTorch in turn, and checks both answers.

    python benchmarks/versus_torch.py [OPTIONS OF fit.py] -- --wan none --policy open

PyTorch is the fastest peer that we know of. It gets the rows already pooled, in both orders, and
all cores. It runs at the width and the number of passes that meet the accuracy contract soonest,
which only the exact answer can tell it. Install `torch` first.
"""

import sys
import time

import numpy as np
import scipy.sparse
import torch
from fit import exact_answer, option_parser, run_once, site_files

from farspan.report.accuracy import check

WIDTHS = (1.25, 1.5, 2.0)  # over k
MOST_PASSES = 60


class Peer:
    def __init__(self, pooled, k):
        def tensor(a):
            parts = a.indptr.astype(np.int32), a.indices.astype(np.int32), a.data
            return torch.sparse_csr_tensor(*map(torch.from_numpy, parts), a.shape)

        self.k, self.x, self.transposed = k, tensor(pooled), tensor(pooled.T.tocsr())
        self.mean = torch.from_numpy(pooled.mean(axis=0, dtype=np.float64).astype(np.float32))

    def iterates(self, width):
        """The directions after each pass."""
        w = torch.randn(len(self.mean), width, generator=torch.Generator().manual_seed(0))
        while True:
            y = self.transposed @ self.scores(w)
            gram = (y.T @ y).double()
            unit = gram.diag().rsqrt()
            sizes, axes = torch.linalg.eigh(gram * unit * unit[:, None])
            yield (w := y @ (unit[:, None] * axes * sizes.clamp(min=1e-7).rsqrt()).float())

    def scores(self, w):
        return self.x @ w - self.mean @ w

    def answer(self, w):
        """The components and variances within some directions."""
        z = self.scores(w)
        values, axes = (a.flip(-1)[..., : self.k] for a in torch.linalg.eigh((z.T @ z).double()))
        return (w @ axes.float()).T.numpy(), values.numpy() / (len(z) - 1)

    def timed(self, width, passes):
        started, iterates = time.perf_counter(), self.iterates(width)
        for _ in range(passes):
            w = next(iterates)
        return self.answer(w), time.perf_counter() - started


def fastest_setting(peer, truth, accuracy):
    found = []
    for width in (round(share * peer.k) for share in WIDTHS):
        for passes, w in zip(range(1, MOST_PASSES), peer.iterates(width), strict=False):
            answer = peer.answer(w)
            close = answer[1].sum() > 0.9989 * truth.variances[: peer.k].sum()
            if close and accuracy(answer).passes:
                found.append((peer.timed(width, passes)[1], width, passes))
                break
    print("PyTorch's seconds, width and passes:", found, flush=True)
    return min(found)[1:] if found else sys.exit("PyTorch missed the contract at every setting")


def main():
    parser = option_parser(__doc__)
    parser.set_defaults(rows=400e3, columns=100e3, row_length=100)
    options = parser.parse_args()
    files = site_files(options)
    matrices = [scipy.sparse.load_npz(file) for file in files]
    pooled = scipy.sparse.vstack(matrices, format="csr", dtype=np.float32)
    truth, peer = exact_answer(files, matrices, options.k), Peer(pooled, options.k)
    print(f"{pooled.shape[0]:,} x {pooled.shape[1]:,}, {pooled.nnz:,} entries", flush=True)

    def accuracy(answer):
        return check([pooled], *answer, truth.mean, truth)

    setting, theirs, ours = fastest_setting(peer, truth, accuracy), [], []
    for _ in range(options.repeats):
        answer, peer_s = peer.timed(*setting)
        print(f"{peer_s:.2f} s for PyTorch", flush=True)
        seconds, right = run_once(files, options)
        if not right or not accuracy(answer).passes:
            sys.exit("a result missed the accuracy contract")
        theirs.append(peer_s)
        ours.append(seconds)
    print(
        f"medians: PyTorch {np.median(theirs):.2f} s, farspan {np.median(ours):.2f} s, "
        f"{np.median(theirs) / np.median(ours):.2f} times as fast"
    )


if __name__ == "__main__":
    main()

"""Runs jobs on a simulated federation through the ordinary clients, and makes their data."""

import itertools
import os
from contextlib import suppress
from pathlib import Path

import numpy as np
import scipy.sparse as sp

from farspan import Client
from farspan.jobs.api import JobRequest
from farspan.report.accuracy import check
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec, SolverSettings, Weighting

SCRATCH_FOLDERS = "scratch", "tiles"
_numbers = itertools.count()


class Run:
    """A new dataset and model that hold `matrices`, one for each site."""

    def __init__(self, federation, matrices, k, weighting=None, pieces=1):
        self.name = f"case{next(_numbers)}"
        self.clients = [Client(federation.connect(site)) for site in federation.sites]
        self.matrices = [sp.csr_array(matrix) for matrix in matrices]
        home = self.clients[0]
        home.rows.create_dataset(self.name, columns=self.matrices[0].shape[1])
        home.jobs.create_model(
            ModelSpec(
                name=self.name,
                dataset=self.name,
                k=k,
                weighting=weighting or Weighting(),
                max_privacy_cost=1,
            )
        )
        home.jobs.wait_declared(self.name)
        for site, matrix in enumerate(self.matrices):
            order = np.random.default_rng(pieces).permutation(matrix.shape[0])
            for keys in np.array_split(order, pieces) if len(order) else ():
                self.put(site, keys, matrix[keys])

    def put(self, site, keys, rows):
        batch = Batch.from_matrix(np.asarray(keys), rows)
        self.clients[site].rows.put(self.name, f"batch{next(_numbers)}", batch)

    def submit(self, settings=None, **request):
        request.setdefault("parent", "none")
        job = JobRequest(model=self.name, settings=settings or SolverSettings(), **request)
        return self.clients[0].jobs.submit(job).job

    def wait(self, job):
        status = self.clients[0].jobs.wait(job, timeout_s=600)
        return self.clients[-1].model(self.name, status.version, wait_s=60)

    def fit(self, settings=None, **request):
        return self.wait(self.submit(settings, **request))

    def accuracy(self, model, matrices=None, **options):
        return check(
            matrices or self.matrices,
            model.components_,
            model.explained_variance_,
            model.mean_,
            **options,
        )


def tastes(rows, columns, length=20, groups=24, seed=0):
    """Rows that draw most of their items from their group's, with a heavy tail."""
    rng = np.random.default_rng(seed)
    group = (groups * rng.random(rows) ** 1.5).astype(int).repeat(length)
    rank = (columns * rng.random(rows * length) ** 3).astype(int)
    item = (rank + (rng.random(len(rank)) < 0.8) * group * (columns // groups)) % columns
    entries = rng.integers(1, 4, len(item)).astype(np.float32)
    return sp.csr_array((entries, (np.arange(rows).repeat(length), item)), (rows, columns))


def split(matrix, shares=(0.5, 0.3, 0.2)):
    matrix = sp.csr_array(matrix)
    ends = np.round(np.cumsum([0, *shares]) * matrix.shape[0]).astype(int)
    return [matrix[start:stop] for start, stop in itertools.pairwise(ends)]


def damage_scratch(pid, folder):
    """Flip a bit in each scratch file that a process has under a folder. Returns how many."""
    seen = set()  # a mapped file has two descriptors
    for link in list(Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(FileNotFoundError):
            held = os.open(link, os.O_PATH)  # the node may close it, and give its number to another
            try:
                target = os.readlink(own := f"/proc/self/fd/{held}")
                is_scratch = Path(target).parent.name in SCRATCH_FOLDERS and target.startswith(
                    str(folder)
                )
                if is_scratch and target not in seen and os.path.getsize(own) > 1000:
                    np.memmap(own, np.uint8)[1000:1001] ^= 1
                    seen.add(target)
            finally:
                os.close(held)
    return len(seen)


def same_bits(a, b):
    names = "components_", "mean_", "explained_variance_"
    return all(getattr(a, name).tobytes() == getattr(b, name).tobytes() for name in names)

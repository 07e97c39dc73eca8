"""Real nodes with rows that a test can recompute, to back up and restore."""

import shutil
from contextlib import contextmanager

import numpy as np
import scipy.sparse as sp

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.jobs.api import JobRequest, Resume
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec

SITE, COLUMNS, ROWS = "eu", 60, 200


def matrix(number):
    """The rows of one load. They are near a plane, so that a job is quick."""
    rng = np.random.default_rng(number)
    plane = np.random.default_rng(0).random((2, COLUMNS)) * [[9], [4]]
    return sp.csr_array(np.rint(rng.random((ROWS, 2)) @ plane).astype(np.float32))


class Site:
    """A federation of one site, and its admin."""

    def __init__(self, federation):
        self.federation = federation
        self.client = Client(federation.connect(SITE))
        self.backups = self.client.backups
        self.operator = OperatorClient(self.client.connection)

    def declare(self):
        self.client.rows.create_dataset("d", columns=COLUMNS)
        self.client.jobs.create_model(ModelSpec(name="m", dataset="d", k=2))

    def load(self, number, **options):
        options |= {"load_id": f"load-{number}", "key_prefix": f"{number}-"}
        return self.client.ingest("d", matrix(number), **options)

    def loads(self):
        rows = self.client.rows
        saved = (load.id for load in rows.loads("d") if load.committed)
        return [int(each.removeprefix("load-")) for each in saved]

    def fit(self):
        jobs = self.client.jobs
        status = jobs.wait(jobs.submit(JobRequest(model="m")).job, timeout_s=120)
        return self.client.model("m", status.version)

    def resume(self):
        return self.operator.resume(Resume(rows="reloaded"))

    def check_has(self, numbers):
        """A job sees exactly these loads."""
        rows, model = sp.vstack(list(map(matrix, numbers))), self.fit()
        assert model.manifest.solution.rows == rows.shape[0]
        assert model.manifest.solution.entries == rows.nnz
        np.testing.assert_allclose(model.mean_, rows.toarray().mean(axis=0), rtol=1e-3)


@contextmanager
def site_in(folder, nodes=3, keys_from=None, **settings):
    """New machines. `keys_from` is the folder of a site whose `keys/` and `trust/` they get."""
    for name in ("keys", "trust") if keys_from else ():
        shutil.copytree(keys_from / name, folder / name)
    with Federation(
        folder, [SITE], nodes, None, policy="open", threads=1, **settings
    ) as federation:
        yield Site(federation)


def stored_files(store):
    return sorted((store / SITE / "files").iterdir())


def manifests(store):
    return sorted((store / SITE / "manifests").glob("*"))


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)

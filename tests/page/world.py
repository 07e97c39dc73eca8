"""Three sites of real nodes with one model, and an operator who has a browser and the command."""

import asyncio
import inspect
import subprocess
import sys

import pytest

from farspan import Client
from farspan.client.connection import url
from farspan.failpoints import Faults
from farspan.jobs.api import DAY_S, JobRequest
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec
from tests.engine.harness import tastes
from tests.support.browser import browse, needs_browser

SITES = ["home", "near", "far"]
ROWS, COLUMNS = 3000, 200  # at each site
MARKUP = "<img src=x onerror=alert(1)>"

both_policies = pytest.mark.parametrize("policy", ["open", "private"])


def in_browser(test):
    """Runs `async def test(world, page, ...)`."""

    async def run(world, **fixtures):
        async with browse(world.folder / "browser", world.federation) as page:
            await test(world, page, **fixtures)

    def wrapper(**fixtures):
        asyncio.run(run(**fixtures))

    parameters = inspect.signature(test).parameters.values()
    wrapper.__signature__ = inspect.Signature([each for each in parameters if each.name != "page"])
    return needs_browser(wrapper)


class World:
    """Its jobs are submitted under a name that is markup."""

    def __init__(self, federation, folder):
        self.federation, self.folder = federation, folder
        self.at = {site: Client(federation.connect(site)) for site in SITES}
        path = federation.profile("home", "submitter")
        federation.layout.authority("home").issue_profile(path, MARKUP, ["submitter"])
        self.jobs = Client(federation.connect("home", "submitter")).jobs
        self.at["home"].rows.create_dataset("plays", columns=COLUMNS)
        self.jobs.create_model(ModelSpec(name="tastes", dataset="plays", k=4, max_privacy_cost=1))
        self.jobs.wait_declared("tastes")
        matrix = tastes(len(SITES) * ROWS, COLUMNS, groups=6)
        for place, site in enumerate(SITES):
            self.load(site, "first", matrix[place :: len(SITES)])

    def load(self, site, name, matrix):
        keys = [f"{name}{row}" for row in range(matrix.shape[0])]
        self.at[site].rows.put("plays", name, Batch.from_matrix(keys, matrix))

    def submit(self, job, **fields):
        return self.jobs.submit(JobRequest(model="tastes", **fields), job).job

    def commit(self, job, **fields):
        return self.jobs.wait(self.submit(job, **fields), timeout_s=300)

    def follower(self, site):
        leader = self.federation.leader(site)
        return max(node for node in self.federation.nodes(site) if node != leader)

    def page_of(self, site, node=None):
        return f"https://{self.federation.address(site, node or self.follower(site))}/"

    def farspan(self, site, *words):
        """The command's exit code and output."""
        line = [sys.executable, "-m", "farspan.cli", *words]
        line += ["--profile", self.federation.profile(site)]
        done = subprocess.run(list(map(str, line)), capture_output=True, text=True, timeout=300)
        return done.returncode, done.stdout + done.stderr

    def says(self, site, words, text):
        """Wait until the command prints the text, and return all that it printed."""
        for _ in range(30):
            if text in (output := self.farspan(site, *words.split())[1]):
                return output
        raise AssertionError(f"`farspan {words}` at {site} lacks {text!r}:\n{output}")

    def report(self, version, site="home"):
        """Write a version's report, and return its address."""
        path = self.folder / "report.html"
        words = "version", "report", "tastes", "--version", version, "--out", path
        code, output = self.farspan(site, *words)
        assert code == 0, output
        return path.as_uri()

    def pass_the_deadline(self, site):
        faults = Faults(levels={"clock.passed_s": DAY_S + 60})
        for node in self.federation.nodes(site):
            address = self.federation.address(site, node)
            self.at[site].connection.request("POST", url("faults"), json=faults, address=address)

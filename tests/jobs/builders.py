"""Small jobs and reports for tests of the parts that do no I/O."""

from itertools import count

from farspan.jobs import byte_cap
from farspan.jobs.api import JobRequest, Model
from farspan.jobs.commands import Accept, Declare
from farspan.jobs.protocol import Capacity, Link, Report, Stage, Submission
from farspan.jobs.state import Jobs
from farspan.jobs.transitions import apply
from farspan.sitelog.table import Entry
from farspan.specs import Cut, ModelSpec

SITES = ["a", "b", "c"]
MODEL = Model(ModelSpec(name="m", dataset="d", k=8), "a")
CAP_BYTES = 10**8
SECOND_US = 10**6


class Log:
    """One site's table, with a clock that the test moves."""

    def __init__(self, now_us=1000 * SECOND_US):
        self.state = Jobs()
        self.now_us = now_us
        self._indices = count(1)

    def run(self, command):
        self.now_us += 1
        apply(self.state, command, Entry(next(self._indices), self.now_us))


def acceptance(job="j", queue_limit=8, **request):
    return Accept(
        submission=Submission(job, JobRequest(model="m", **request), "ann@a"),
        dataset_owner="a",
        parent=None,
        cap_bytes=CAP_BYTES,
        estimate_bytes=10**6,
        columns=1000,
        arithmetic="test",
        allowances=byte_cap.first_allowances(CAP_BYTES, SITES),
        plan=None,
        queue_limit=queue_limit,
        now_us=1000 * SECOND_US,
    )


def home_with_job(**request):
    log = Log()
    log.run(Declare(MODEL))
    log.run(acceptance(**request))
    return log, log.state.job("j")


def capacity(links=None, speed=1.0, entries=10**6):
    return Capacity(
        nodes=3,
        threads=12,
        speed=speed,
        memory_bytes=2**30,
        rows=10**4,
        entries=entries,
        links={site: Link(*link) for site, link in (links or {}).items()},
    )


def report(stage, columns=1000, **fields):
    cut = Cut("d", 1, 1, columns) if stage >= Stage.CUT else None
    return Report(job="j", stage=stage, cut=cut, capacity=capacity(), **fields)

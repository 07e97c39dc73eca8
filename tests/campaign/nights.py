"""An operator who runs the nights of a window, runs them again, and rolls them back.

Each step meets every ordinary fault. Sites are lost, added and retired between two steps.
"""

import itertools
import random
import threading
from contextlib import AbstractContextManager, nullcontext, suppress
from datetime import UTC, date, datetime, timedelta
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from farspan import Client
from farspan.client.connection import Connection
from farspan.errors import NotFound
from farspan.jobs.api import JobRequest
from farspan.specs import ModelSpec
from tests.campaign.data import COLUMNS, make_day
from tests.campaign.patience import insist
from tests.campaign.record import DayPut, Night, Record, Rollback

if TYPE_CHECKING:
    from tests.campaign.workload import Workload

WINDOW_DAYS = 3
STEPS = ("next", "again", "corrected", "rolled back", "next", "made anew")


class Nights:
    """Constructing it declares the dataset, and sends its window and the two days before."""

    def __init__(self, workload: "Workload", record: Record) -> None:
        self._workload = workload
        self._record = record
        self._chance = random.Random(f"nights {workload.setup.seed}")
        self._steps = itertools.cycle(STEPS)
        self._night = 0
        self._name = name = workload.setup.windowed
        self._model = ModelSpec(name=name, dataset=name, k=3, max_privacy_cost=1)
        today = datetime.now(UTC).date()
        days = [today - timedelta(back) for back in range(WINDOW_DAYS + 3)]
        self._days: dict[str, list[date]] = {site: list(days) for site in workload.sites}
        self.between_steps = threading.Lock()
        home = workload.clients[workload.members[0]]
        insist("a window", lambda: home.rows.create_dataset(name, COLUMNS, None, WINDOW_DAYS))
        self._declare(workload.members[0])
        for site in workload.members:
            self.load(site)

    def load(self, site: str, first: int = 0) -> None:
        """Send a site's batches, which may be there already."""
        rows, index = self._workload.clients[site].rows, self._workload.sites.index(site)
        for number, day in list(enumerate(self._days[site]))[first:]:
            batch = make_day(self._workload.setup.seed, index, number).batch(site)
            put = partial(rows.put, self._name, f"b{number}", batch, day=day)
            with self._record.during(DayPut(site=site, number=number, day=day)):
                insist(f"batch {number} of the window", put)

    def step(self, kind: str | None = None, fault: AbstractContextManager = nullcontext()) -> None:  # noqa: B008
        """Does nothing while a site is being lost or changed."""
        if not self.between_steps.acquire(blocking=False):
            return
        try:
            if (kind := kind or next(self._steps)) == "rolled back":
                self._roll_back(fault)
            else:
                with fault:
                    self._run(kind)
        finally:
            self.between_steps.release()

    def _run(self, kind: str) -> None:
        workload, chance = self._workload, self._chance
        site, request = chance.choice(workload.members), JobRequest(model=self._name)
        with self._record.during(Night(site=site, kind=kind)) as night:
            if kind == "next":
                self._night += 1
            elif kind == "corrected":
                days = self._days[late := chance.choice(workload.members)]
                days.append(chance.choice(days[:WINDOW_DAYS]))
                self.load(late, len(days) - 1)
            elif kind == "made anew":
                self._make_anew()
            jobs, first = workload.clients[site].jobs, f"{self._name}-n{self._night}"
            night.k = self._model.k
            for _ in range(2):  # again, if the budget had to be renewed
                night.job = insist("an id", lambda: jobs.renewal(request, first))
                if not workload.wave([(site, request, None)], [night.job]):
                    break
            night.latest = self._latest()

    def _make_anew(self) -> None:
        jobs = self._workload.clients[self._workload.members[0]].jobs
        models = (status.model for status in insist("the models", jobs.models))
        home = next(model.home for model in models if model.spec.name == self._name)
        self._workload.read_budgets()
        insist("a deletion", lambda: [self._workload.clients[home].jobs.delete_model(self._name)])
        self._model = replace(self._model, k=self._model.k % 3 + 2)
        self._workload.read_budgets()
        self._declare(home)

    def _declare(self, home: str) -> None:
        jobs = self._workload.clients[home].jobs
        insist("a model", lambda: jobs.create_model(self._model))
        insist("its declaration", lambda: jobs.wait_declared(self._name, 1))

    def _roll_back(self, fault: AbstractContextManager) -> None:
        """At the first site, to the last good version, if it still keeps one."""
        site = self._workload.members[0]
        history = self._history(site)
        latest = next((summary.version for summary in history if summary.latest), 0)
        if good := [s.version for s in history if s.version < latest and not s.held_back]:
            profile = self._workload.clients[site].connection.profile
            versions = Client(Connection(profile)).versions  # it outwaits a site that is cut off
            with self._record.during(Rollback(site=site, to=good[-1])) as rollback:
                with fault:
                    insist("a rollback", lambda: versions.roll_back(self._name, rollback.to))

                def spread() -> bool:
                    rollback.latest = self._latest()
                    return set(rollback.latest.values()) == {rollback.to}

                insist("the same latest version at every site", spread)

    def _latest(self) -> dict[str, int | None]:
        return {
            site: next((summary.version for summary in self._history(site) if summary.latest), None)
            for site in self._workload.members
        }

    def _history(self, site: str) -> list:
        def attempt() -> list[list]:
            with suppress(NotFound):
                return [self._workload.clients[site].versions.history(self._name)]
            return [[]]

        return insist("its versions", attempt)[0]

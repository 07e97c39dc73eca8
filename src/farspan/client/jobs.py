"""Models and jobs, from Python."""

import secrets
import time
from collections.abc import Callable
from itertools import chain, repeat
from typing import TypeVar

from msgspec.structs import replace

from farspan.client.connection import Connection, url
from farspan.errors import Conflict, FarspanError, NotReady, Refused
from farspan.jobs.api import (
    NIGHT_S,
    SURVEY_S,
    JobRequest,
    JobStatus,
    ModelStatus,
    Night,
    NightJob,
    Prediction,
    Spread,
    Why,
)
from farspan.specs import Forecast, ModelSpec

POLL_S = 5.0
LIVE_POLL_S = 0.2
REACH_S = 3.5  # for a link to connect, before its state counts
SPREAD_POLL_S = 1.0

Status = TypeVar("Status", ModelStatus, Spread)


class JobsClient:
    """Works at any site, with the submitter role."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def create_model(self, spec: ModelSpec) -> ModelStatus:
        """Declare a model, with this site as its home. The dataset must be known here."""
        return self._connection.call("POST", url("models"), ModelStatus, json=spec)

    def set_limits(self, name: str, **limits: float | None) -> ModelStatus:
        """At its home, as an admin: change limits, such as `max_privacy_cost`, for later jobs."""
        return self._connection.call("PATCH", url("models", name), ModelStatus, json=limits)

    def delete_model(self, name: str) -> list[ModelStatus]:
        """At its home, as an admin: delete a model and its versions everywhere. Lists the rest."""
        return self._connection.call("DELETE", url("models", name), list[ModelStatus])

    def models(self) -> list[ModelStatus]:
        return self._connection.call("GET", url("models"), list[ModelStatus])

    def model(self, name: str) -> ModelStatus:
        return self._connection.call("GET", url("models", name), ModelStatus)

    def wait_declared(self, model: str, timeout_s: float = 60.0) -> ModelStatus:
        """At the home: wait until all sites have the model, and its dataset if declared here."""
        return self._wait_spread(f"model {model}", url("models", model), ModelStatus, timeout_s)

    def wait_dataset_declared(self, dataset: str, timeout_s: float = 60.0) -> None:
        """At the owner: wait until all sites have every column, and so can load rows with them."""
        path = url("datasets", dataset, "spread")
        self._wait_spread(f"dataset {dataset}", path, Spread, timeout_s)

    def _wait_spread(self, what: str, path: str, answer: type[Status], timeout_s: float) -> Status:
        deadline_s = time.monotonic() + timeout_s
        for poll_s in chain([REACH_S], repeat(SPREAD_POLL_S)):
            wait = {"wait_s": _clamp(deadline_s - time.monotonic(), poll_s)}
            status = self._connection.call("GET", path, answer, query=wait)
            for site, cause in status.conflicts.items():
                raise Conflict(f"site {site} rejects the declaration: {cause}")
            if not status.pending_sites:
                return status
            sites = ", ".join(status.pending_sites)
            if (
                status.unreachable_sites == status.pending_sites
                and not self._connection.waits_for_sites
            ):
                raise NotReady(
                    f"{what} is saved, but has not reached site {sites}, which is unreachable; it "
                    "gets there by itself once that is back"
                )
            if time.monotonic() >= deadline_s:
                break
        raise NotReady(f"{what} has not reached site {sites} in {timeout_s:g} s")

    def submit(self, request: JobRequest, job: str | None = None, renew: bool = False) -> JobStatus:
        """Start a job. Submitting the same request under the same id again finds the first one.

        If its model was deleted since, the job is ID.2, ID.3 and so on. With `renew` it also is
        if the last one published nothing, had another request, or lacks a change of the rows.
        """
        if job and renew:
            job = self.renewal(request, job)
        job = job or f"{request.model[:40]}-{secrets.token_hex(6)}"
        return self._connection.call("PUT", url("jobs", job), JobStatus, json=request)

    def renewal(self, request: JobRequest, job: str) -> str:
        """The id that `submit` with `renew` would use now."""
        return self._connection.call("POST", url("jobs", job, "renewal"), str, json=request)

    def night(self, night: Night) -> NightJob:
        """Find the night's job, or have the model's home start one."""
        timeout_s = self._connection.timeout_s + NIGHT_S
        return self._connection.call(
            "POST", url("nights"), NightJob, json=night, timeout_s=timeout_s
        )

    def status(self, job: str, wait_s: float = 0.0) -> JobStatus:
        """The status now, or as soon as it is final within `wait_s` (up to 30)."""
        timeout_s = self._connection.timeout_s + wait_s
        return self._connection.call(
            "GET", url("jobs", job), JobStatus, query={"wait_s": wait_s}, timeout_s=timeout_s
        )

    def wait(
        self,
        job: str,
        timeout_s: float | None = None,
        on_status: Callable[[JobStatus], None] | None = None,
        linger_s: float = 30.0,
    ) -> JobStatus:
        """Return once the version is readable at every site, or raise why it never will be.

        If some site is still away `linger_s` after the version became readable here, this returns
        a status without `seconds` and `wan_bytes`. After `timeout_s` it raises `NotReady`, and
        the job goes on. If the version did not become the latest, `held_back` says why.
        So it also waits for any later job that could yet take its place with older rows.
        """
        deadline_s = time.monotonic() + (float("inf") if timeout_s is None else timeout_s)
        status = self._wait(job, deadline_s, on_status, linger_s)
        cuts_late = status.request.wait_for_seal or status.request.cutoff_us is not None
        if status.held_back or not cuts_late:
            return status
        while rivals := self._connection.call("GET", url("jobs", job, "rivals"), list[str]):
            if time.monotonic() >= deadline_s:
                raise NotReady(
                    f"job {job} has committed, but job {rivals[0]} may yet take its place with "
                    "older rows; wait again, or cancel that"
                )
            self.status(rivals[0], _clamp(deadline_s - time.monotonic(), POLL_S))
        return _committed(self.status(job))

    def _wait(
        self,
        job: str,
        deadline_s: float,
        on_status: Callable[[JobStatus], None] | None,
        linger_s: float,
    ) -> JobStatus:
        poll_s = LIVE_POLL_S if on_status else POLL_S
        while True:
            status = self.status(job, _clamp(deadline_s - time.monotonic(), poll_s))
            if on_status:
                on_status(status)
            if status.state == "committed":
                deadline_s = min(deadline_s, time.monotonic() + linger_s)
            if status.final or time.monotonic() >= deadline_s:
                return _committed(status)

    def jobs(self, model: str | None = None, limit: int = 50) -> list[JobStatus]:
        """Unfinished jobs, then finished ones, newest first."""
        query = {"model": model, "limit": limit}
        return self._connection.call("GET", url("jobs"), list[JobStatus], query=query)

    def cancel(self, job: str) -> JobStatus:
        """Stop a job at every site. Raises `Conflict` if it has committed."""
        return self._connection.call("POST", url("jobs", job, "cancel"), JobStatus)

    def why(self, job: str) -> Why:
        """Which site, node or link holds a job up, and what to do."""
        return self._connection.call("GET", url("jobs", job, "why"), Why)

    def plan(self, request: JobRequest) -> Prediction:
        """A dry run: measure the links, and predict the job's time, bytes, memory and disk."""
        waits = {"json": request, "timeout_s": self._connection.timeout_s + SURVEY_S}
        return self._connection.call("POST", url("plans"), Prediction, **waits)

    def absentees(self, request: JobRequest) -> list[str]:
        """The sites that do not answer, lack the job's seal, or have a loss to settle."""
        return self._connection.call("POST", url("absentees"), list[str], json=request)

    def forecast(self, request: JobRequest, timeout_s: float | None = None) -> Forecast:
        """What privacy would cost a cold job. This runs and pays for the job's first messages.

        The job itself then has them for free, unless rows have been loaded since.
        """
        job = self.submit(replace(request, warm=False, forecast=True)).job
        deadline_s = time.monotonic() + (float("inf") if timeout_s is None else timeout_s)
        status = self.status(job)
        while not status.ended and (left_s := deadline_s - time.monotonic()) > 0:
            status = self.status(job, _clamp(left_s, POLL_S))
        if status.forecast is None:
            _committed(status)
        assert status.forecast is not None
        return status.forecast


def _clamp(seconds: float, most_s: float) -> float:
    return round(max(0.0, min(seconds, most_s)), 3)


def _committed(status: JobStatus) -> JobStatus:
    match status.state:
        case "committed":
            return status
        case "refused":
            raise Refused(f"job {status.job} was refused: {status.reason}")
        case "cancelled":
            raise Refused(f"job {status.job} was {status.reason}")
        case "deleted":
            raise Refused(f"job {status.job} has no version: {status.reason}")
        case "failed":
            raise FarspanError(f"job {status.job} failed: {status.reason}")
    waiting = f" for site {', '.join(status.waiting_for)}" if status.waiting_for else ""
    state = f"waiting{waiting}" if waiting else status.state
    state += "".join(f"; {each.cause}" for each in status.holdups)
    raise NotReady(f"job {status.job} is still {state}; see `farspan job why {status.job}`")

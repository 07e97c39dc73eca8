"""Sees a night's job through. The model's home decides which job that is."""

import math
import time
from collections.abc import Callable
from itertools import chain, repeat
from typing import TypeVar

from farspan.client.jobs import JobsClient
from farspan.errors import NotReady, Refused, Unavailable
from farspan.jobs.api import DEADLINE_PASSED, HAS_THE_NIGHT, NEW_JOB, JobRequest, JobStatus, Night

PAUSES_S = (2, 10, 30, 60, 60, 60)  # between the attempts at a step that may yet succeed
ELECTION_S = 10.0  # for which a site may be silent although it is up
MOST_JOBS = 6  # that one run waits for
UNSETTLED = "`farspan site resume"  # in the reason of a job that a site's loss has refused
REFUSAL_S = 5.0  # past a job's deadline, for its refusal to be logged

T = TypeVar("T")


def persist(step: Callable[[], T], note: Callable[[str], None], due_s: float | None = None) -> T:
    """Try until `due_s` on the monotonic clock, or without that, for about four minutes."""
    for longest_s in PAUSES_S if due_s is None else chain(PAUSES_S, repeat(PAUSES_S[-1])):
        try:
            return step()
        except (NotReady, Unavailable) as error:
            pause_s = longest_s if due_s is None else min(longest_s, due_s - time.monotonic())
            if pause_s < 0:
                raise
            note(f"{error}; trying again in {math.ceil(pause_s)} s")
            time.sleep(pause_s)
    return step()


class NightRun:
    """One scheduler's wait for a night's version. Its deadline counts from now."""

    def __init__(
        self,
        jobs: JobsClient,
        request: JobRequest,
        note: Callable[[str], None] = lambda _text: None,
        on_status: Callable[[JobStatus], None] | None = None,
    ) -> None:
        self._jobs, self._request, self._note, self._on_status = jobs, request, note, on_status
        self._due_s = time.monotonic() + request.deadline_s
        self._may_omit = False  # late sites
        self._goes_on = False  # the deadline of the night's job has passed, and another follows
        self._was_held_up = False  # the job that it last waited for

    def run(self) -> JobStatus:
        """The status of the night's version. Raises why there is none."""
        model = self._persist(lambda: self._jobs.model(self._request.model)).model
        self._may_omit = model.spec.min_sites is not None
        status = self._version(None)
        if status.request.without:  # they may have come while it ran
            self._due_s = -math.inf
            try:
                return self._version(status)
            except (Refused, NotReady, Unavailable) as error:
                self._note(str(error))
                return self._jobs.status(status.job)
        return status

    def _version(self, awaited: JobStatus | None) -> JobStatus:
        """An urgent erasure or a change of sites refuses a job, and another may overtake it."""
        for left in reversed(range(MOST_JOBS)):
            status = None
            try:
                status = self._job(awaited.job if awaited else None)
                if not (awaited and status.job == awaited.job):
                    status = self._wait(status)
            except Refused as refusal:
                if not (left and self._goes_on_after(refusal, status)):
                    raise
            except (NotReady, Unavailable) as error:
                if not (left and status and self._may_omit):
                    raise
                self._note(str(error))
            else:
                if not (left and NEW_JOB in "".join(status.held_back)):
                    break
                self._note(f"job {status.job} was in vain: {'; '.join(status.held_back)}")
        assert status is not None
        return status

    def _job(self, awaited: str | None) -> JobStatus:
        def ask() -> tuple[JobStatus, list[str]]:
            is_late = self._is_overdue() or self._goes_on
            found = self._jobs.night(Night(self._request, is_late, awaited))
            return self._jobs.status(found.job), found.silent

        status, silent = self._persist(ask)
        if silent and status.ended:
            time.sleep(max(0.0, min(ELECTION_S, self._due_s - time.monotonic())))
            status, silent = self._persist(ask)
        if silent and status.ended:
            sites = ", ".join(silent)
            self._note(f"site {sites} cannot say whether its rows have changed since {status.job}")
        if status.request.without and not status.ended:
            self._note(f"going on without site {', '.join(status.request.without)}")
        return status

    def _wait(self, status: JobStatus) -> JobStatus:
        """A job whose home vanishes before it commits outlasts its own deadline."""
        over_s = time.monotonic() + status.request.deadline_s
        if self._may_omit and not (status.request.without or self._is_overdue()):
            over_s = min(over_s, self._due_s)

        self._was_held_up = False

        def watch(now: JobStatus) -> None:
            self._was_held_up |= bool(now.holdups)
            if self._on_status:
                self._on_status(now)

        def wait() -> JobStatus:
            timeout_s = max(0.0, over_s - time.monotonic()) + REFUSAL_S if self._may_omit else None
            return self._jobs.wait(status.job, timeout_s, watch)

        return persist(wait, self._note, over_s)

    def _goes_on_after(self, refusal: Refused, job: JobStatus | None) -> bool:
        reason = str(refusal)
        if DEADLINE_PASSED in reason and job:
            goes_on = self._goes_on_after_deadline(job.request)
        elif UNSETTLED in reason:  # that refuses a job at once, and may be settled in time
            if goes_on := self._may_omit and bool(job or not self._is_overdue()):
                self._await_all_sites()
        elif (
            self._goes_on and self._may_omit and not job
        ):  # it cannot, but its own deadline may be yet to come
            if goes_on := not self._is_overdue():
                self._await_all_sites()
            self._goes_on = False
        else:  # the next answer has the version that has made this job needless
            goes_on = NEW_JOB in reason or bool(job and HAS_THE_NIGHT in reason)
        if goes_on:
            self._note(reason)
        return goes_on

    def _goes_on_after_deadline(self, refused: JobRequest) -> bool:
        """A job that had all its sites from the start, and was merely too slow, is not repeated."""
        if self._may_omit:
            absent = tuple(persist(lambda: self._jobs.absentees(self._request), self._note))
            if absent != refused.without:
                self._goes_on = True
                return True
        self._goes_on = (self._was_held_up or not self._is_overdue()) and self._await_all_sites()
        return self._goes_on

    def _await_all_sites(self) -> bool:
        """Whether they are all ready by the deadline."""
        try:
            persist(self._check_all_ready, self._note, self._due_s)
        except (NotReady, Unavailable):
            return False
        return True

    def _check_all_ready(self) -> None:
        if absent := self._jobs.absentees(self._request):
            raise NotReady(f"waiting for site {', '.join(absent)}")

    def _is_overdue(self) -> bool:
        return time.monotonic() >= self._due_s

    def _persist(self, step: Callable[[], T]) -> T:
        """Going on without a site only begins at the deadline, so that gets some more tries."""
        try:
            return persist(step, self._note, self._due_s)
        except (NotReady, Unavailable):
            if not self._may_omit:
                raise
        return persist(step, self._note)

"""A night's version gives way only to one with all of its sites. No I/O and no clock.

A night is the jobs of one model that wait for the same seal, whatever their ids. The same
holds against the jobs of earlier nights, which would take the present rows too.
"""

import math
from itertools import dropwhile

from farspan.jobs.api import HAS_THE_NIGHT, JobRequest, Model
from farspan.jobs.protocol import Definition, Outcome
from farspan.jobs.state import Job, Jobs


def _by_night(state: Jobs, model: Model) -> dict[str | None, list[Job]]:
    """Nights and their jobs are in the order in which the homes numbered them."""
    own = [
        job
        for jobs in (state.closed, state.open)
        for job in jobs.values()
        if job.definition.model.id == model.id and job.definition.model_name == model.spec.name
    ]
    nights: dict[str | None, list[Job]] = {}
    for job in sorted(own, key=lambda job: job.definition.version):
        if job.definition.version and (night := job.definition.request.wait_for_seal):
            nights.setdefault(night, []).append(job)
    return nights


def jobs_of(state: Jobs, model: Model, night: str | None) -> list[Job]:
    """Newest first."""
    return _by_night(state, model).get(night, [])[::-1]


def jobs_since(state: Jobs, model: Model, night: str | None) -> list[Job]:
    """Those of a night, and of the nights that began after it."""
    since = dropwhile(lambda each: each[0] != night, _by_night(state, model).items())
    return [job for _, jobs in since for job in jobs]


def objection(
    state: Jobs,
    model: Model,
    request: JobRequest,
    unserved: tuple[int, ...] | None,
    number: float = math.inf,
) -> str | None:
    """Why a job with this number may not commit. `unserved` is as in its definition."""
    if unserved is None or not request.without:
        return None
    for job in jobs_since(state, model, request.wait_for_seal):
        fuller = job.definition
        lost = ", ".join(site for site in request.without if site not in fuller.request.without)
        if lost and job.committed and fuller.version < number and fuller.version not in unserved:
            return (
                f"version {fuller.version} of model {model.spec.name}{HAS_THE_NIGHT}"
                f"{fuller.request.wait_for_seal} with the rows of site {lost}, and no version "
                "without them may replace it; to compute one anyway, submit a job without --seal"
            )
    return None


def refusal(state: Jobs, definition: Definition) -> Outcome | None:
    cause = objection(
        state, definition.model, definition.request, definition.unserved, definition.version
    )
    return Outcome("refused", cause) if cause else None

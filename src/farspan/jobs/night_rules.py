"""A night's version gives way only to one with all of its sites. No I/O and no clock.

A night is the jobs of one model that wait for the same seal, whatever their ids.
"""

import math

from farspan.jobs.api import HAS_THE_NIGHT, JobRequest, Model
from farspan.jobs.protocol import Definition, Outcome
from farspan.jobs.state import Job, Jobs


def jobs_of(state: Jobs, model: Model, night: str | None) -> list[Job]:
    """Newest first."""
    found = [
        job
        for jobs in (state.closed, state.open)
        for job in jobs.values()
        if night and job.definition.request.wait_for_seal == night and job.definition.version
        if job.definition.model.id == model.id and job.definition.model_name == model.spec.name
    ]
    return sorted(found, key=lambda job: -job.definition.version)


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
    for job in jobs_of(state, model, request.wait_for_seal):
        fuller = job.definition
        lost = ", ".join(site for site in request.without if site not in fuller.request.without)
        if lost and job.committed and fuller.version < number and fuller.version not in unserved:
            return (
                f"version {fuller.version} of model {model.spec.name}{HAS_THE_NIGHT}"
                f"{request.wait_for_seal} with the rows of site {lost}, and no version without "
                "them may replace it; to compute one all the same, submit a job without --seal"
            )
    return None


def refusal(state: Jobs, definition: Definition) -> Outcome | None:
    cause = objection(
        state, definition.model, definition.request, definition.unserved, definition.version
    )
    return Outcome("refused", cause) if cause else None

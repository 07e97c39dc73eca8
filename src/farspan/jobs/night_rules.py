"""A night's version gives way only to one with all of its sites. No I/O and no clock.

A night is the jobs of one model that wait for the same seal, whatever their ids. The same
holds against the jobs of earlier nights, which would take the present rows too.
"""

import math
import re
from itertools import dropwhile

from farspan.jobs.api import HAS_THE_NIGHT, JobRequest, Model
from farspan.jobs.protocol import Definition, Outcome
from farspan.jobs.state import Job, Jobs

YEAR = re.compile(r"20\d\d")


def _by_night(state: Jobs, model: Model) -> dict[str, list[Job]]:
    """Nights and their jobs are in the order in which the homes numbered them."""
    own = [
        job
        for jobs in (state.closed, state.open)
        for job in jobs.values()
        if job.definition.model.id == model.id and job.definition.model_name == model.spec.name
    ]
    nights: dict[str, list[Job]] = {}
    for job in sorted(own, key=lambda job: job.definition.version):
        if job.definition.version and (night := job.definition.request.wait_for_seal):
            nights.setdefault(night, []).append(job)
    return nights


def jobs_of(state: Jobs, model: Model, night: str | None) -> list[Job]:
    """Newest first."""
    return _by_night(state, model).get(night or "", [])[::-1]


def jobs_since(state: Jobs, model: Model, night: str | None) -> list[Job]:
    """Those of a night, and of later nights."""
    nights = _by_night(state, model)
    return [job for each in _since(night, list(nights)) for job in nights[each]]


def _since(night: str | None, begun: list[str]) -> list[str]:
    """Dates of one form have their own order. Other nights have that in which they began."""
    if night is None:
        return []
    form = re.compile(re.sub(r"\d", r"\\d", re.escape(night))) if YEAR.match(night) else None
    after = set(dropwhile(night.__ne__, begun))
    return [n for n in begun if (n >= night if form and form.fullmatch(n) else n in after)]


def objection(
    state: Jobs,
    model: Model,
    request: JobRequest,
    unserved: tuple[int, ...] | None,
    number: float = math.inf,
) -> str | None:
    """Why a job with this number may not commit. `unserved` is as in its definition.

    Of other nights only the newest version counts, so a mistyped date does no lasting harm.
    """
    if unserved is None or not request.without:
        return None
    nights = _by_night(state, model)
    since = _since(request.wait_for_seal, list(nights))
    served = [job.definition for jobs in nights.values() for job in jobs if job.committed]
    served = [each for each in served if each.version < number and each.version not in unserved]
    for at, fuller in enumerate(sorted(served, key=lambda each: -each.version)):
        night = fuller.request.wait_for_seal
        lost = ", ".join(site for site in request.without if site not in fuller.request.without)
        if lost and (night == request.wait_for_seal or (not at and night in since)):
            return (
                f"version {fuller.version} of model {model.spec.name}{HAS_THE_NIGHT}{night} with "
                f"the rows of site {lost}, and no version without them may replace it; to compute "
                "one anyway, submit a job without --seal"
            )
    return None


def refusal(state: Jobs, definition: Definition) -> Outcome | None:
    cause = objection(
        state, definition.model, definition.request, definition.unserved, definition.version
    )
    return Outcome("refused", cause) if cause else None

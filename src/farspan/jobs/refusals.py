"""Remembers submissions that were refused before they became jobs, for the site's status."""

import contextlib

from msgspec import Struct

from farspan.errors import Unavailable
from farspan.jobs.api import RefusedSubmission
from farspan.jobs.protocol import Submission
from farspan.jobs.site import SiteServices
from farspan.sitelog.table import Entry


class _Note(Struct, frozen=True):
    model: str
    model_id: str
    last_job_us: int  # when its newest job by then was submitted
    refused: RefusedSubmission


def _keep_last(notes: dict[str, _Note], note: _Note, _entry: Entry) -> None:
    notes[note.model] = note


class Refusals:
    """Keeps the last one of each model. It counts until the model has a newer job."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        self._table = site.host.log.table("refusals", dict[str, _Note], _Note, {}, _keep_last)

    async def note(self, submission: Submission, reason: str) -> None:
        """If the log cannot be written, the submitter still gets the refusal."""
        name = submission.request.model
        if model := self._site.state.models.get(name):
            refused = RefusedSubmission(submission.job, self._site.host.now_us(), reason)
            note = _Note(name, model.id, self._last_job_us(name), refused)
            with contextlib.suppress(Unavailable):
                await self._table.propose(note)

    def standing(self) -> dict[str, RefusedSubmission]:
        models = self._site.state.models
        return {
            name: note.refused
            for name, note in self._table.state.items()
            if name in models and models[name].id == note.model_id
            if self._last_job_us(name) <= note.last_job_us
        }

    def _last_job_us(self, model: str) -> int:
        state = self._site.state
        jobs = (state.closed | state.open).values()
        return max((j.submitted_us for j in jobs if j.definition.model_name == model), default=0)

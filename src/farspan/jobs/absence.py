"""Jobs without some sites: the consent of those that remain, and their vote for a new home."""

import asyncio
from functools import partial

from msgspec import Struct

from farspan.concurrency import Backoff, together
from farspan.errors import BadInput, Conflict, FarspanError, Refused, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs import night_rules, votes
from farspan.jobs.api import JobRequest, Model, iso_time
from farspan.jobs.commands import Declare, HearHome, Resolve
from farspan.jobs.protocol import Count, Definition, Outcome
from farspan.jobs.reach import unless_down
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.specs import Name
from farspan.transport.api import Method


class Ballot(Struct, frozen=True):
    """Asks a site to take part without some sites, and to vote for the model's home as given."""

    model: Model
    without: tuple[Name, ...]


class Reply(Struct, frozen=True):
    """A site's answer to a ballot. If it objects, it has not voted."""

    model: Model  # with the home that it has voted for
    number: Count  # the highest that it has seen a job of the model have
    objection: str | None = None
    kept: tuple[Count, ...] = ()  # its published versions


CANVASS: Method[Ballot, Reply] = Method("jobs.canvass", Ballot, Reply)
COMMIT_OF: Method[tuple[Model, str, int], Outcome | None] = Method(
    "jobs.commit_of", tuple[Model, Name, Count], Outcome | None
)
"""Has a site vote for the model's home, then gets any commit of a job with that id and time."""
IS_READY: Method[tuple[str, str | None], bool] = Method(
    "jobs.is_ready", tuple[Name, Name | None], bool
)
"""Whether a site has no loss to settle, and has sealed a dataset's label, if one is given."""
MODEL_OF: Method[str, Model | None] = Method("jobs.model_of", Name, Model | None)
WAS_REFUSED: Method[tuple[str, int], bool] = Method("jobs.was_refused", tuple[Name, Count], bool)
"""Whether a site has refused the job of that id and time, once its home was deposed."""
ABSENTEES: Method[JobRequest, list[str]] = Method("jobs.absentees", JobRequest, list[str])


def check_request(site: SiteServices, request: JobRequest) -> None:
    """Raise unless the sites that remain could run the job."""
    sites, present = site.sites, site.sites_of(request)
    for name in filter(None, (request.coordinator, *request.keep_previous_cut, *request.without)):
        if name not in sites:
            raise BadInput(f"there is no site {name}; the sites are {', '.join(sites)}")
    if needed := {request.coordinator, *request.keep_previous_cut}.intersection(request.without):
        raise BadInput(f"site {min(map(str, needed))} cannot both be absent and have a part")
    if site.name in request.without:
        raise BadInput(f"a job without site {site.name} must be submitted at another site")
    if not votes.is_majority(len(present), len(sites)):
        raise Refused(_too_few(present, sites))


def home_of(site: SiteServices, request: JobRequest) -> str:
    """The model's home, or the site that takes over if the job is without it."""
    model = site.state.model(request.model)
    return votes.home_for(model, site.sites_of(request)) if request.without else model.home


async def learn_model(site: SiteServices, request: JobRequest) -> None:
    """Only its home declares a model, and that may have left before every site had it."""
    for peer in site.peers_of(request) if request.without else ():
        model = site.state.models.get(request.model)
        if model and site.rows.has_dataset(model.spec.dataset):
            return
        site.check_takes_declarations()
        call = site.border.call(peer, MODEL_OF, request.model, timeout_s=CALL_TIMEOUT_S)
        cause = f"the job needs site {peer}, which does not answer"
        if (model := await unless_down(site, peer, call, cause)) and not site.state.is_deleted(
            model
        ):
            await site.copy_items(peer, model.spec.dataset)
            await site.propose(Declare(model))


async def check_decides(site: SiteServices, request: JobRequest, asker: str) -> None:
    """Raise unless a request is this site's to decide."""
    if request.without and (refusal := site.state.refusal()):  # it may lack even the model
        raise Refused(refusal.reason)
    await learn_model(site, request)
    if (home := home_of(site, request)) == site.name:
        return
    if request.without or site.state.model(request.model).term:
        raise Unavailable(f"site {home} now decides the jobs of model {request.model}; try again")
    raise Conflict(f"site {asker} has another model named {request.model}")


def _too_few(present: list[str], sites: list[str]) -> str:
    return (
        f"a job needs a majority of the {len(sites)} sites, so that no other part of them can make "
        f"a version under the same number, and it would have only {', '.join(present)}"
    )


def objection(site: SiteServices, without: tuple[str, ...], time_us: int) -> str | None:
    """Why this site takes no part in a job of that time without those sites."""
    if not without:
        return None
    present = [each for each in site.sites if each not in without]
    if secure := site.secure_sites():
        return (
            f'site {min(secure)} has the policy "secure", under which no job may lack a site: the '
            f"totals with and without site {', '.join(without)} would show that site's own sums"
        )
    if site.state.membership.sites is None:
        return f"site {site.name} has yet to hear every site agree on the federation's members"
    if not votes.is_majority(len(present), len(site.sites)):
        return _too_few(present, site.sites)
    for absent in without:
        consent = site.state.absence_consents.get(absent)
        if consent is None or consent.until_us <= time_us:
            ended = f" since its consent ended at {iso_time(consent.until_us)}" if consent else ""
            return (
                f"site {site.name} has not consented to jobs without site {absent}{ended}; its "
                f"admin can run `farspan site consent --without {absent}`"
            )
    return None


def check_consent(site: SiteServices, name: str) -> None:
    """Raise Refused if this site objects to a job or knows it needless, and has not promised."""
    job = site.state.job(name)
    without = job.definition.request.without
    if not job.promised and (cause := objection(site, without, job.submitted_us)):
        raise Refused(cause)
    if not job.promised and (needless := night_rules.refusal(site.state, job.definition)):
        raise Refused(needless.reason)


async def watch_consent(site: SiteServices, name: str) -> None:
    while True:
        check_consent(site, name)
        await site.host.log.changed()


async def canvass(site: SiteServices, request: JobRequest) -> set[int]:
    """Raise unless all of a job's sites consent. Returns the versions that any of them keeps.

    They tell this site of the versions and choices that it has missed.
    """
    ballot = Ballot(site.state.model(request.model), request.without)

    async def ask(where: str) -> Reply:
        reply = await site.border.call(where, CANVASS, ballot, timeout_s=CALL_TIMEOUT_S)
        if where != site.name and not reply.objection:
            await site.trade_choices(where)
        return reply

    cause = "the job needs the consent of site {}, which does not answer"
    sites = site.sites_of(request)
    replies = await together(unless_down(site, s, ask(s), cause.format(s)) for s in sites)
    if objections := dict.fromkeys(reply.objection for reply in replies if reply.objection):
        raise Refused(". And ".join(objections))
    for model, number in {(reply.model, reply.number) for reply in replies}:
        await site.propose(HearHome(model, number))
    return {number for reply in replies for number in reply.kept}


async def take_over(site: SiteServices, request: JobRequest) -> None:
    """If the job's home is absent, have its sites elect this one. They must have consented."""
    model = site.state.model(request.model)
    if model.home != site.name == home_of(site, request):
        if request.forecast:
            raise Refused(
                f"without site {model.home}, it would move the home of model {request.model}"
            )
        site.state.check_caught_up(request.without)
        failpoint("jobs.before_move")
        await site.propose(Declare(votes.moved(model, site.name, site.sites)))
        failpoint("jobs.after_move")
        await canvass(site, request)


async def was_refused(site: SiteServices, definition: Definition) -> bool:
    """For a site that has lost its vote: whether the others have refused a job on its word."""
    asked, peers = (definition.job, definition.submitted_us), site.peers_of(definition.request)
    return any(
        await together(
            site.border.call(peer, WAS_REFUSED, asked, timeout_s=CALL_TIMEOUT_S)
            for peer in peers
            if peer != definition.home
        )
    )


async def absentees(site: SiteServices, request: JobRequest) -> list[str]:
    """The sites that a job would wait for now, or be refused by after a loss."""
    asked = site.state.model(request.model).spec.dataset, request.wait_for_seal

    async def is_ready(where: str) -> bool:
        call = site.border.call(where, IS_READY, asked, timeout_s=2 * CALL_TIMEOUT_S)
        try:
            return await unless_down(site, where, call, f"site {where} does not answer")
        except Unavailable:
            if where == site.name:
                raise
            return False

    sites = site.sites
    ready = await together(map(is_ready, sites))
    return [where for where, answer in zip(sites, ready, strict=True) if not answer]


async def resolve_once_deposed(site: SiteServices, name: str) -> None:
    """End a promised job without its home, once that is deposed. It returns only then.

    Any other site's commit ends it, and so does the word of all of them that they have none.
    """
    definition, backoff = site.state.job(name).definition, Backoff(RETRY_S, LONGEST_PAUSE_S)
    others = set(site.peers_of(definition.request)) - {definition.home}

    def is_in_doubt() -> bool:
        return definition.home != site.name and site.state.job(name).fenced

    async def ask(peer: str) -> Outcome | None:
        model = site.state.models.get(definition.model_name, definition.model)
        asked = model, name, definition.submitted_us
        try:
            commit = await site.border.call(
                peer, COMMIT_OF, asked, timeout_s=CALL_TIMEOUT_S, backoff=backoff
            )
        except FarspanError:
            return None
        others.remove(peer)
        return commit

    while True:
        await site.until(is_in_doubt)
        commit = next(filter(None, await asyncio.gather(*map(ask, sorted(others)))), None)
        if commit or not others:
            return await site.propose(Resolve(name, commit or votes.MOVED))
        await backoff.wait(RETRY_S)


class Absence:
    """Answers on the leader."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.serve(CANVASS, self._vote)
        site.serve(COMMIT_OF, self._commit_of)
        site.serve(IS_READY, self._is_ready)
        site.serve(MODEL_OF, self._model_of)
        site.serve(WAS_REFUSED, self._was_refused)
        site.host.rpc.serve(ABSENTEES, partial(absentees, site))

    async def _vote(self, peer: str, ballot: Ballot) -> Reply:
        site, name = self._site, ballot.model.spec.name
        await site.host.log.sync()
        site.check_not_in_doubt()
        cause = objection(site, ballot.without, (await site.host.clock.read()).most_us)
        if refusal := site.state.refusal(ballot.model.spec.dataset):
            cause = refusal.reason
        if cause:
            return Reply(ballot.model, 0, cause)
        failpoint("jobs.before_vote")
        await site.propose(HearHome(ballot.model, 0))
        failpoint("jobs.after_vote")
        if not site.state.shares(name, ballot.model.id):  # the job brings it, or is refused
            return Reply(ballot.model, 0)
        if peer != site.name:
            await site.brief(peer)
        kept = tuple(each.version for each in site.versions.kept(name))
        return Reply(site.state.model(name), site.state.highest_number(name), kept=kept)

    async def _commit_of(self, _peer: str, asked: tuple[Model, str, int]) -> Outcome | None:
        site, (model, name, submitted_us) = self._site, asked
        site.check_not_in_doubt()
        await site.propose(HearHome(model, 0))
        return votes.commit_of(site.state, name, submitted_us)

    async def _model_of(self, _peer: str, name: str) -> Model | None:
        state = self._site.state
        return None if name in state.apart else state.models.get(name)

    async def _was_refused(self, _peer: str, asked: tuple[str, int]) -> bool:
        await self._site.host.log.sync()
        job = self._site.state.find(asked[0])
        same = job and job.definition.submitted_us == asked[1]
        return bool(job and same and job.fenced and job.outcome)

    async def _is_ready(self, _peer: str, asked: tuple[str, str | None]) -> bool:
        site, (dataset, label) = self._site, asked
        await site.host.log.sync()
        sealed = label is None or site.rows.sealed(dataset, label) is not None
        return sealed and not site.state.refusal(dataset)

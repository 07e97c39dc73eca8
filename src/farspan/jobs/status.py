"""A job's status, from the site log and, on the leader, from the work in hand."""

from farspan.jobs.api import Account, Finding, JobState, JobStatus
from farspan.jobs.decider import Decider
from farspan.jobs.participant import Participant
from farspan.jobs.protocol import Stage
from farspan.jobs.roll_call import own_trouble
from farspan.jobs.site import SiteServices
from farspan.jobs.state import Job
from farspan.jobs.transitions import KEPT_JOBS

OVERDUE_S = 1.0  # shorter waits for another site are the job's ordinary rhythm
DELETED = "its model was deleted, with every version; submit a new job"


def status_of(
    site: SiteServices,
    job: Job,
    participant: Participant | None = None,
    decider: Decider | None = None,
) -> JobStatus:
    """Without `participant`, it lacks only the progress and whom the job waits for."""
    definition, name, account = job.definition, job.definition.job, _account(site, job)
    state = _state(site, job, participant, decider)
    model, version = definition.model_name, definition.version
    held_back = site.versions.unserved(model, version) if state == "committed" else []
    latest = site.versions.latest(model) if held_back else None
    # The meter runs on while the account itself is delivered, which the account has paid for.
    sent = account.link_bytes.get(site.name, {}) if account else site.border.sent_bytes(name)
    return JobStatus(
        job=name,
        request=definition.request,
        home=definition.home,
        submitter=definition.submitter,
        version=definition.version,
        parent=definition.parent,
        state=state,
        reason=DELETED if state == "deleted" else job.outcome.reason if job.outcome else None,
        held_back=held_back,
        superseded_by=latest if latest and latest > version else None,
        rolled_back=state == "committed" and site.versions.rolled_back(model, version),
        forecast=job.outcome.forecast if job.outcome else None,
        submitted_us=job.submitted_us,
        deadline_us=job.deadline_us,
        cap_bytes=definition.cap_bytes,
        plan=job.plan,
        progress=participant.progress if participant else None,
        waiting_for=_waiting_for(site, job, participant, decider) if participant else {},
        holdups=_holdups(site, job, participant, decider),
        sent_bytes=sum(sent.values()),
        seconds=account.seconds if account else None,
        wan_bytes=account.wan_bytes if account else None,
        link_bytes=account.link_bytes if account else None,
    )


def _account(site: SiteServices, job: Job) -> Account | None:
    """Shown only once the manifest has it too, so that a reader who waited finds it there."""
    manifest = site.versions.manifest(job.definition.model_name, job.definition.version)
    pending = manifest and manifest.job == job.definition.job and manifest.seconds is None
    return None if pending else job.account


def _state(
    site: SiteServices, job: Job, participant: Participant | None, decider: Decider | None
) -> JobState:
    definition = job.definition
    if site.state.deleted(job):
        return "deleted"
    if job.outcome is None:
        if job.plan is None:
            is_ready = decider and not decider.laggards()
            has_room = site.state.may_start(site.name, definition.request.without)
            return "queued" if is_ready and not has_room else "waiting"
        if participant.roll_call.absences() if participant else own_trouble(site):
            return "waiting"
        return "committing" if job.promised else "running"
    on_its_way = definition.job in site.state.open or site.state.lacks_version(job)
    if job.outcome.committed and on_its_way:
        key = definition.model_name, definition.version
        retired = not site.versions.manifest(*key) and site.versions.highest(key[0]) > key[1]
        return "committed" if retired or site.versions.published(*key) else "committing"
    return job.outcome.ending


def _waiting_for(
    site: SiteServices, job: Job, participant: Participant, decider: Decider | None
) -> dict[str, float]:
    waits = participant.awaited()
    if job.plan is None or job.outcome or participant.stage >= Stage.HELD:
        # No message is due: the home waits for the sites' reports, and they wait for the home.
        awaited = decider.laggards() if decider else [] if job.account else [job.definition.home]
        waits = dict.fromkeys(awaited, participant.idle_s())
    away = site.unreachable()
    absences = participant.roll_call.absences()
    if absences and job.outcome is None:  # whoever else is late waits for those too
        return {each.subject: max(waits.values(), default=0.0) for each in absences}
    if holdups := _holdups(site, job, participant, decider):  # likewise
        wait_s = max([participant.holdup.age_s(), *waits.values()])
        waits = {each.subject: wait_s for each in holdups}
    return {peer: s for peer, s in sorted(waits.items()) if s >= OVERDUE_S or peer in away}


def _holdups(
    site: SiteServices, job: Job, participant: Participant | None, decider: Decider | None
) -> list[Finding]:
    if job.outcome:
        return []
    if participant is None:
        return own_trouble(site)
    reported = list(decider.holdups()) if decider else participant.holdups()
    return participant.roll_call.absences() or reported


def setbacks(site: SiteServices) -> dict[str, JobStatus | None]:
    """By model, its last job, if that was refused or failed. None: it is too old to be known."""
    state = site.state
    last: dict[str, Job] = {}
    remembered = set()
    for job in sorted((state.closed | state.open).values(), key=lambda j: j.definition.version):
        if (model := job.definition.model_name) in state.models and not state.deleted(job):
            remembered.add(model)
            if job.outcome and job.outcome.ending != "cancelled" and job.definition.version:
                last[model] = job
    found: dict[str, JobStatus | None] = {
        name: None
        for name, model in state.models.items()
        if name not in remembered and len(state.closed) >= KEPT_JOBS
        if state.numbers.get(name, 0) > max(site.versions.highest(name), model.first_version - 1)
    }
    return found | {name: status_of(site, job) for name, job in last.items() if not job.committed}

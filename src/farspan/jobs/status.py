"""A job's status, from the site log and, on the leader, from the work in hand."""

from farspan.jobs.api import Account, JobState, JobStatus
from farspan.jobs.chair import Chair
from farspan.jobs.part import Part
from farspan.jobs.protocol import Stage
from farspan.jobs.site import Site
from farspan.jobs.state import Job

OVERDUE_S = 1.0  # shorter waits for another site are the job's ordinary rhythm


def status_of(
    site: Site, job: Job, part: Part | None = None, chair: Chair | None = None
) -> JobStatus:
    """Without `part`, it lacks only the progress and whom the job waits for."""
    charter, account = job.charter, _account(site, job)
    state = _state(site, job, part, chair)
    return JobStatus(
        job=charter.job,
        request=charter.request,
        home=charter.home,
        submitter=charter.submitter,
        version=charter.version,
        parent=charter.parent,
        state=state,
        reason=job.outcome.reason if job.outcome else None,
        submitted_us=job.submitted_us,
        deadline_us=job.deadline_us,
        cap_bytes=charter.cap_bytes,
        plan=job.plan,
        progress=part.progress if part else None,
        waiting_for=_waiting_for(site, job, part, chair) if part else {},
        sent_bytes=sum(site.border.sent_bytes(charter.job).values()),
        seconds=account.seconds if account else None,
        wan_bytes=account.wan_bytes if account else None,
        link_bytes=account.link_bytes if account else None,
    )


def _account(site: Site, job: Job) -> Account | None:
    """Shown only once the manifest has it too, so that a reader who waited finds it there."""
    manifest = site.versions.manifest(job.charter.model.spec.name, job.charter.version)
    pending = manifest and manifest.job == job.charter.job and manifest.seconds is None
    return None if pending else job.account


def _state(site: Site, job: Job, part: Part | None, chair: Chair | None) -> JobState:
    charter = job.charter
    if job.outcome is None:
        if job.plan is None:
            return "queued" if chair and not chair.laggards() else "waiting"
        if part and site.unreachable():
            return "waiting"
        return "committing" if job.promised else "running"
    if job.outcome.committed and charter.job in site.state.open:
        readable = site.versions.published(charter.model.spec.name, charter.version)
        return "committed" if readable else "committing"
    return job.outcome.ending


def _waiting_for(site: Site, job: Job, part: Part, chair: Chair | None) -> dict[str, float]:
    waits = part.waiting_for()
    if job.plan is None or job.outcome or part.stage >= Stage.HELD:
        # No message is due: the home waits for the sites' reports, and they wait for the home.
        awaited = chair.laggards() if chair else [] if job.account else [job.charter.home]
        waits = dict.fromkeys(awaited, part.idle_s())
    away = site.unreachable()
    return {peer: s for peer, s in sorted(waits.items()) if s >= OVERDUE_S or peer in away}

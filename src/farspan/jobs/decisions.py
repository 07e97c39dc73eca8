"""What a job's home decides next, given its log and the sites' reports. No I/O and no clock."""

from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from farspan.border.api import ends_of_hop, second_hop
from farspan.errors import Refused
from farspan.exposure.ledger import weakest
from farspan.exposure.pacing import least
from farspan.exposure.unfinished import most_spent
from farspan.jobs import byte_cap, votes
from farspan.jobs.api import DEADLINE_PASSED, GOES_ON, Account, Finding
from farspan.jobs.commands import Command, Decide, FixPlan, Grant, Reclaim, RecordAccount, Reinstate
from farspan.jobs.planning import make_plan
from farspan.jobs.protocol import Capacity, Outcome, Report, Stage
from farspan.jobs.state import Job
from farspan.runtime.estimate import estimate
from farspan.specs import Cut

# A link to or from the home still carries the last reports and the account itself after its count.
CLOSING_BYTES = 1500
CLOSING_BYTES_PER_LINK = 16


def merged(old: Report | None, new: Report) -> Report:
    """The furthest that a site has come. Reports overtake each other, and new leaders redo work."""
    if old is None:
        return new
    ahead, behind = (new, old) if new.stage >= old.stage else (old, new)
    sent = {
        site: max(old.sent_bytes.get(site, 0), new.sent_bytes.get(site, 0))
        for site in old.sent_bytes | new.sent_bytes
    }
    return replace(
        ahead,
        outcome=ahead.outcome or behind.outcome,
        receipt=old.receipt or new.receipt,  # the site may have lost its past since the first
        needs_bytes=max(old.needs_bytes, new.needs_bytes),
        sent_bytes=sent,
        recalls=max(old.recalls, new.recalls),
        returned_bytes=max(old.returned_bytes, new.returned_bytes),
        fenced=old.fenced or new.fenced,
    )


def behind(job: Job, reports: dict[str, Report], stage: Stage) -> list[str]:
    """The sites that have not reported `stage`."""
    return [s for s in sorted(job.allowances) if s not in reports or reports[s].stage < stage]


def deadline_outcome(
    job: Job, awaited: Collection[str], holdups: Sequence[Finding] = ()
) -> Outcome:
    """The refusal of a job whose time is up. Other sites are late only because of the holdups."""
    awaited = [each.subject for each in holdups] or awaited
    doing = f"waiting for site {', '.join(awaited)}" if awaited else "unfinished"
    advice = "See `farspan status`, then submit again"
    if holdups:
        doing += f" ({'; '.join(each.cause for each in holdups)})"
        advice = (
            advice if holdups[0].advice == GOES_ON else f"{holdups[0].advice} Then submit again"
        )
    return Outcome(
        "refused",
        f"the deadline of {job.definition.request.deadline_s:g}{DEADLINE_PASSED}{doing}. "
        f"No job is computed without a site's rows, unless the other sites consent. {advice}",
    )


def next_command(
    job: Job,
    reports: dict[str, Report],
    age_us: int,
    *,
    may_start: bool,
    awaited: Collection[str] | None,
    holdups: Sequence[Finding] = (),
    shared: bool = False,
    excused: Collection[str] = (),
) -> Command | None:
    """The next command for the home's log, or None if it can only wait.

    `awaited` is None until the deadline has passed, and then has the sites to name.
    `shared` says that a second site has had the job's commit.
    `excused` has the sites that need not hear of the ending.
    """
    name = job.definition.job
    for report in reports.values():
        if report.outcome and report.outcome.committed and not job.committed:
            return Reinstate(name, report.outcome)
    others = job.allowances.keys() - {job.definition.home}
    fenced = {site for site, report in reports.items() if report.fenced}
    if job.committed and not (shared or job.account) and fenced and others <= fenced:
        return Reinstate(name, votes.MOVED)
    if job.outcome is not None:
        if job.account or set(behind(job, reports, Stage.ENDED)).difference(excused):
            return None
        return RecordAccount(name, _account(job, reports, age_us), _capacities(reports))
    if job.presumed:
        return None if behind(job, reports, Stage.JOINED) else Decide(name, job.presumed)
    if fenced:
        return Decide(name, votes.MOVED)
    for _, report in sorted(reports.items()):
        if report.outcome and not report.outcome.committed:
            return Decide(name, report.outcome)
    if not behind(job, reports, Stage.HELD):
        return Decide(name, _verdict(reports))
    if awaited is not None:
        return Decide(name, deadline_outcome(job, awaited, holdups))
    try:
        if grant := _grant(job, reports):
            return grant
        if job.plan is None and may_start and not behind(job, reports, Stage.CUT):
            return _fix(job, reports)
    except Refused as error:
        return Decide(name, Outcome("refused", str(error)))
    return None


def _verdict(reports: dict[str, Report]) -> Outcome:
    groups: dict[str | None, list[str]] = {}
    for site, report in sorted(reports.items()):
        groups.setdefault(report.digest, []).append(site)
    if len(groups) == 1:
        losses = tuple(loss for _, report in sorted(reports.items()) for loss in report.losses)
        total = weakest(filter(None, (report.total_privacy for report in reports.values())))
        reads = {site: own.reads for site, own in sorted(reports.items()) if own.reads is not None}
        return Outcome("committed", None, _cuts(reports), losses, total, reads=reads)
    sides = " against ".join(", ".join(sites) for sites in groups.values())
    return Outcome(
        "failed",
        f"the sites computed different versions ({sides}); "
        "check that they have the same release and items, and test their nodes' memory",
    )


def _grant(job: Job, reports: dict[str, Report]) -> Grant | Reclaim | None:
    """Refuses only once every site has given back what it had not spent."""
    name, cap = job.definition.job, job.definition.cap_bytes
    returned = {
        site: reports[site].returned_bytes if site in reports else 0 for site in job.allowances
    }
    held = {site: allowance - returned[site] for site, allowance in job.allowances.items()}
    needs = {
        site: max(report.needs_bytes - returned[site], sum(report.sent_bytes.values()))
        for site, report in sorted(reports.items())
        if site in held
    }
    # The greatest lack goes first, or the bytes of each recall would earn a grant, and so another.
    site = max(needs, key=lambda each: needs[each] - held[each], default=None)
    if site is None or needs[site] <= held[site]:
        return None
    if (allowance := byte_cap.top_up(cap, held, site, needs[site])) is not None:
        limit = byte_cap.spendable(cap, len(held)) + sum(returned.values())
        return Grant(name, site, allowance + returned[site], limit)
    if not job.recalled:
        return Reclaim(name, job.recalls + 1)
    if all(each in reports and reports[each].recalls >= job.recalls for each in held):
        raise Refused(
            f"site {site} needs to send {needs[site]:,} bytes and the other sites have used "
            f"{sum(held.values()) - held[site]:,}, which with the reserve would pass the job's "
            f"byte cap of {cap:,}; raise the cap, or ask for less accuracy or a lower k"
        )
    return None


def _fix(job: Job, reports: dict[str, Report]) -> FixPlan:
    """The job is as wide as its widest cut, since a catalogue may be growing."""
    definition, k = job.definition, job.definition.model.spec.k
    columns = max(cut.columns for cut in _cuts(reports).values())
    if columns < k:
        raise Refused(
            f"k is {k}, but dataset {definition.dataset} has only {columns} items so far; load "
            "more with --unknown-items add, or run `farspan dataset extend`"
        )
    estimate_bytes = definition.estimate_bytes * columns // max(1, definition.columns)
    if columns > definition.columns:  # a narrow job's estimate is mostly overhead
        anew = estimate(columns, k, len(reports), definition.request.settings).bytes
        estimate_bytes = min(estimate_bytes, anew)
        room_bytes = byte_cap.spendable(definition.cap_bytes, len(reports))
        if estimate_bytes > room_bytes and not definition.request.cap_bytes:
            raise Refused(
                f"dataset {definition.dataset} has grown from {definition.columns:,} to "
                f"{columns:,} columns, and so past the job's byte cap; submit a new job"
            )
    byte_cap.admit(definition.cap_bytes, estimate_bytes, len(reports))
    plan = make_plan(definition.request, k, columns, _capacities(reports))
    repeat = all(report.repeated for report in reports.values())
    offers = [each.repeated if repeat else each.allowance for each in reports.values()]
    allowance = least(filter(None, [definition.request.allowance, *offers] * any(offers)))
    return FixPlan(definition.job, replace(plan, allowance=allowance, repeat=repeat), passes=True)


def _cuts(reports: dict[str, Report]) -> dict[str, Cut]:
    return {site: report.cut for site, report in sorted(reports.items()) if report.cut}


def _capacities(reports: dict[str, Report]) -> dict[str, Capacity]:
    return {site: report.capacity for site, report in reports.items() if report.capacity}


def _account(job: Job, reports: dict[str, Report], age_us: int) -> Account:
    home = job.definition.home
    paid = {site: Counter(report.sent_bytes) for site, report in sorted(reports.items())}
    closing_bytes = CLOSING_BYTES + CLOSING_BYTES_PER_LINK * len(paid) ** 2
    for site in paid.keys() - {home}:
        for sender, receiver in ((home, site), (site, home)):
            relay = next((r for r in paid if second_hop(r, receiver) in paid[sender]), None)
            for hop in (relay, second_hop(relay, receiver)) if relay else (receiver,):
                paid[sender][hop] += closing_bytes
    links: dict[str, dict[str, int]] = {site: {} for site in paid}
    for site, hops in paid.items():
        for hop, size_bytes in hops.items():
            sender, receiver = ends_of_hop(site, hop)
            sent = links.setdefault(sender, {})
            sent[receiver] = sent.get(receiver, 0) + size_bytes
    receipts = filter(None, (report.receipt for report in reports.values()))
    return Account(age_us / 1e6, links, None if job.committed else most_spent(receipts))

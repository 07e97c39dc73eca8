"""Finds what holds a job up. Each site inspects itself, and the asker compares their accounts."""

import asyncio
import math
import statistics
import time
from collections.abc import Iterator

from msgspec.structs import replace

from farspan.errors import FarspanError
from farspan.jobs.api import Finding, JobStatus, Why
from farspan.jobs.checkup import Checkup, parted
from farspan.jobs.examiner import Examiner, check_nodes
from farspan.jobs.participant import Participant
from farspan.jobs.protocol import INSPECT, Inspection, Link
from farspan.jobs.reach import Reach
from farspan.jobs.runner import JobRunner
from farspan.jobs.site import Site
from farspan.jobs.state import MAX_RUNNING, Job
from farspan.jobs.status import OVERDUE_S, status_of
from farspan.runtime.order import Progress

INSPECT_TIMEOUT_S = 2.5
STARVED_SHARE = 0.45
SLOW_TASK_S = 2.0
SLOW_SITE_TIMES = 2.0
NOTICEABLE_S = 0.2
SLOW_LINK_TIMES = 2.5
LONG_TRIP_S = 1.0
DOUBT_S = 2.0
STALLED_S = 5.0


_GRAVEST_FIRST = ("ending", "site", "link", "error", "node", "seal", "cutoff", "bytes", "queue")
_GOES_ON = "The job goes on by itself once that is mended, and is refused at its deadline."


class Inspector:
    """Runs on the leader. It needs no other site to answer."""

    def __init__(self, site: Site, runner: JobRunner) -> None:
        self._site = site
        self._runner = runner
        site.serve(INSPECT, self._inspect_for)
        self._reach = Reach(site)
        Examiner(site.host)

    async def status(self, name: str) -> JobStatus:
        site, runner = self._site, self._runner
        runner.start_new_jobs()
        job = site.state.job(name)
        status = status_of(site, job, runner.participants.get(name), runner.deciders.get(name))
        if not status.ended and max(status.waiting_for.values(), default=0) >= DOUBT_S:
            site.host.spawn(self._reach.links(STALLED_S))  # those may wait for one that is away
        return status

    async def why(self, name: str) -> Why:
        site = self._site
        status = await self.status(name)
        peers = site.peers if name in site.state.open else []
        own, answers = await asyncio.gather(
            self._inspect_for(site.name, name),
            asyncio.gather(*(self._ask(peer, name) for peer in peers)),
        )
        seen = {peer: answer for peer, answer in zip(peers, answers, strict=True) if answer}
        seen[site.name] = replace(own, unreachable=site.unreachable() if peers else {})
        silent = [peer for peer in peers if peer not in seen]
        return explain(status, site.name, seen, silent, site.host.now_us())

    async def _ask(self, peer: str, name: str) -> Inspection | None:
        """A busy link sends no pings, so its round trip may be out of date. A call is one."""
        site = self._site
        trips_s: list[float] = []
        try:
            while len(trips_s) < 2 and min(trips_s, default=math.inf) > LONG_TRIP_S:
                started_s = time.monotonic()
                seen = await site.border.call(
                    peer, INSPECT, name, job=name, timeout_s=INSPECT_TIMEOUT_S
                )
                trips_s.append(time.monotonic() - started_s - seen.took_s)
        except FarspanError:
            return None
        known = seen.links.get(site.name, Link(None, None))
        return replace(
            seen, links=seen.links | {site.name: replace(known, round_trip_s=min(trips_s))}
        )

    async def _inspect_for(self, _peer: str, name: str) -> Inspection:
        site, started_s = self._site, time.monotonic()
        self._runner.start_new_jobs()
        checkups = await check_nodes(site.host) if name in site.state.open else {}
        participant = self._runner.participants.get(name)
        idle = "done" if site.state.find(name) else "has not heard of the job"
        progress = (participant and participant.progress) or Progress()
        tasks = {
            node: age_s
            for node, age_s in progress.waiting_on_nodes.items()
            if node in checkups and not checkups[node].idle
        }
        nodes = self._troubled_nodes(checkups)
        return Inspection(
            doing=_doing(participant) if participant else idle,
            busy=bool(tasks),
            recent_work_s=sum(t.compute_s + t.disk_s for t in progress.timeline[-4:]),
            findings=[*nodes, *self._findings(site.state.job(name), participant, tasks)]
            if participant
            else [],
            waiting_for=participant.waiting_for() if participant else {},
            links=site.links(),
            unreachable=site.unreachable() if participant else {},
            relayed=site.relayed() if participant else {},
            sent_bytes=sum(site.border.sent_bytes(name).values()),
            took_s=time.monotonic() - started_s,
        )

    def _troubled_nodes(self, checkups: dict[str, Checkup]) -> Iterator[Finding]:
        site, log = self._site.name, self._site.host.log
        for node in log.members():
            if trouble := _trouble_of(node, checkups.get(node), node in log.live()):
                advice = (
                    "Other nodes take its work while most of them are well. Mend or replace it."
                )
                yield Finding("node", f"{site}/{node}", f"at site {site}, {trouble}", advice)
        for a, b in parted(checkups):
            cause = f"at site {site}, nodes {a} and {b} are up, but their link is cut"
            yield Finding("node", f"{site}/{a}", cause, "Check the network between them.")

    def _findings(
        self, job: Job, participant: Participant, tasks: dict[str, float]
    ) -> Iterator[Finding]:
        """`tasks` has the age of the oldest task of each node that is at work."""
        site, live = self._site.name, self._site.host.log.live()
        stalled = job.outcome or self._site.unreachable()  # its tasks then wait for another site
        for node, age_s in tasks.items():
            if age_s > SLOW_TASK_S and node in live and len(tasks) < len(live) and not stalled:
                cause = f"node {node} of site {site} has spent {age_s:.0f} s on one task"
                yield Finding("node", f"{site}/{node}", cause, "Check its load, memory and disk.")
        if trouble := participant.trouble or (
            participant.progress and participant.progress.trouble
        ):
            yield Finding("error", site, f"site {site} tries again after: {trouble}", _GOES_ON)
        if participant.obstacle:
            yield participant.obstacle
        if job.outcome is None and participant.needs_bytes > job.allowances[site]:
            cause = f"site {site} has used its share of the byte cap, and asks the home for more"
            yield Finding("bytes", site, cause, "The job is refused if the cap has no more room.")


def _trouble_of(node: str, checkup: Checkup | None, live: bool) -> str | None:
    """The border sends nothing that it cannot record, so a full disk looks like a cut link."""
    if checkup and checkup.disk_trouble:
        return f"node {node} {checkup.disk_trouble}"
    if checkup and (share := checkup.running_share) < STARVED_SHARE:
        return f"node {node} is slow: it gets to run only {share:.0%} of the time"
    if checkup and checkup.log:
        return checkup.log
    if not live:
        return f"node {node} is down or cut off"
    return None if checkup else f"node {node} is slow: it does not answer its leader in time"


def _doing(participant: Participant) -> str:
    if participant.doing == "computing" and participant.progress:
        phase = participant.progress.phase
        return f"computing: {phase}" + (
            f" {participant.progress.round}" if phase == "round" else ""
        )
    return participant.doing


def explain(
    status: JobStatus, asker: str, seen: dict[str, Inspection], silent: list[str], now_us: int
) -> Why:
    """Put together the accounts of the sites that answered `asker`."""
    findings = [finding for each in seen.values() for finding in each.findings]
    findings += _absences(asker, seen, silent)
    if not status.ended:
        findings += [*_relayed_links(seen), *_slow_links(seen)]
    if status.reason:
        advice = "Nothing was published. Mend the cause, and submit a job with a new id."
        findings.append(Finding("ending", status.home, status.reason, advice))
    if status.state == "queued":
        cause = f"site {status.home} already runs {MAX_RUNNING} jobs, which is the limit"
        findings.append(Finding("queue", status.home, cause, "Wait, or cancel one of them."))
    findings.sort(key=lambda finding: _GRAVEST_FIRST.index(finding.kind))
    if not silent:
        findings += _slowest_site(seen)
    if not findings and not status.ended:
        findings += _awaited_sites(seen)
    stages = {site: each.doing for site, each in seen.items()} | dict.fromkeys(silent, "no answer")
    return Why(
        status=status,
        findings=findings,
        stages=dict(sorted(stages.items())),
        spent_bytes=status.wan_bytes or sum(each.sent_bytes for each in seen.values()),
        seconds_left=_seconds_left(status),
        deadline_in_s=(status.deadline_us - now_us) / 1e6,
    )


def _absences(asker: str, seen: dict[str, Inspection], silent: list[str]) -> Iterator[Finding]:
    """A site that nobody reaches is away. If only some cannot reach it, their links are cut."""
    cut = {(a, b): cause for a, each in seen.items() for b, cause in each.unreachable.items()}
    if len(silent) > 1 and len(seen) == 1:
        cause = f"site {asker} reaches none of {', '.join(silent)}, so it is cut off or stalled"
        yield Finding("site", asker, cause, f"Check its uplink, firewall and disks. {_GOES_ON}")
        return
    for site in silent:
        if not any(far == site for _, far in cut):
            cause = f"site {site} does not answer, though its links seem to be up"
            advice = f"Run `farspan job why` there: its disks may be full. {_GOES_ON}"
            yield Finding("site", site, cause, advice)
            continue
        cut.setdefault((asker, site), "no answer")
        if all((other, site) in cut for other in seen):
            cause = f"site {site} is down or cut off ({cut[asker, site]})"
            advice = f"Run `farspan status` there, and check its uplink. {_GOES_ON}"
            yield Finding("site", site, cause, advice)
            cut = {pair: cause for pair, cause in cut.items() if pair[1] != site}
    for (a, b), cause in sorted(cut.items()):
        if a < b or (b, a) not in cut:
            advice = f"Check the route and the firewalls between them. {_GOES_ON}"
            yield Finding("link", f"{a}->{b}", f"site {a} cannot reach site {b} ({cause})", advice)


def _relayed_links(seen: dict[str, Inspection]) -> Iterator[Finding]:
    advice = "The job goes on, and both hops count against its cap. Check the route between them."
    relayed = {(a, b): via for a, each in seen.items() for b, via in each.relayed.items()}
    for (a, b), via in sorted(relayed.items()):
        if a < b or (b, a) not in relayed:
            cause = (
                f"site {a} cannot reach site {b} directly, or only slowly, "
                f"and goes through {', '.join(via)}"
            )
            yield Finding("link", f"{a}->{b}", cause, advice)


def _slow_links(seen: dict[str, Inspection]) -> Iterator[Finding]:
    links = {(a, b): link for b, each in seen.items() for a, link in each.links.items()}
    rates = [link.bytes_per_s for link in links.values() if link.bytes_per_s]
    usual = statistics.median_high(rates) if rates else 0.0
    advice = "Look for other traffic or loss on it. Later jobs give slow links less to carry."
    for (a, b), link in sorted(links.items()):
        if link.bytes_per_s and link.bytes_per_s * SLOW_LINK_TIMES < usual:
            measure = f"carries {link.bytes_per_s / 125e3:.1f} Mbit/s, others {usual / 125e3:.0f}"
        elif link.round_trip_s and link.round_trip_s > LONG_TRIP_S:
            measure = f"has a round trip of {link.round_trip_s:.1f} s"
        else:
            continue
        yield Finding("link", f"{a}->{b}", f"the link from site {a} to site {b} {measure}", advice)


def _slowest_site(seen: dict[str, Inspection]) -> Iterator[Finding]:
    """A site whose nodes are at work while others wait for it, now or round after round."""
    for site, own in sorted(seen.items()):
        others = [each for other, each in seen.items() if other != site]
        if not (others and own.doing.startswith("computing")):
            continue
        waited_s = max(each.waiting_for.get(site, 0.0) for each in others)
        usual_s = statistics.median(each.recent_work_s for each in others)
        if waited_s >= OVERDUE_S and own.busy:
            cause = f"other sites have waited {waited_s:.0f} s for site {site} ({own.doing})"
        elif own.recent_work_s > max(SLOW_SITE_TIMES * usual_s, NOTICEABLE_S):
            cause = (
                f"site {site} computed for {own.recent_work_s:.1f} s in the last rounds, "
                f"and the others for {usual_s:.1f} s"
            )
        else:
            continue
        advice = "It sets the pace. Check its nodes' load, or give it more nodes or threads."
        yield Finding("site", site, cause, advice)


def _awaited_sites(seen: dict[str, Inspection]) -> Iterator[Finding]:
    """For a long wait with no known cause: the sites at the end of the chain of waits."""
    waited_s = {s: max(each.waiting_for.get(s, 0.0) for each in seen.values()) for s in seen}
    awaited = {site: seen[site] for site in sorted(seen) if waited_s[site] >= STALLED_S}
    last = [site for site, own in awaited.items() if not awaited.keys() & own.waiting_for.keys()]
    for site in last or awaited:
        cause = (
            f"other sites have waited {waited_s[site]:.0f} s for site {site} ({seen[site].doing})"
        )
        yield Finding("site", site, cause, "Run `farspan status` there, and see its leader's log.")


def _seconds_left(status: JobStatus) -> float | None:
    progress = status.progress
    if status.state != "running" or not progress or not progress.round or not progress.timeline:
        return None
    round_s = statistics.median(
        times.wall_s for times in progress.timeline[-4:-1] or progress.timeline
    )
    return round_s * max(1, progress.rounds_estimate - progress.round + 1)

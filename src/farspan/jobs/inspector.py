"""Gives this site's account of a job, and gathers the other sites' for `why.explain`."""

import asyncio
import math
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
from farspan.jobs.roll_call import IS_WORKING
from farspan.jobs.runner import JobRunner
from farspan.jobs.site import SiteServices
from farspan.jobs.state import Job
from farspan.jobs.status import status_of
from farspan.jobs.why import LONG_TRIP_S, STALLED_S, explain
from farspan.runtime.estimate import last_like
from farspan.runtime.order import Progress

INSPECT_TIMEOUT_S = 2.5
STARVED_SHARE = 0.45
SLOW_TASK_S = 2.0
DOUBT_S = 2.0


class Inspector:
    """Runs on the leader. It needs no other site to answer."""

    def __init__(self, site: SiteServices, runner: JobRunner) -> None:
        self._site = site
        self._runner = runner
        site.serve(INSPECT, self._inspect_for)
        site.serve(IS_WORKING, self._is_working)
        self._reach = Reach(site)
        Examiner(site.host, site.rows.store.reserves)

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
        peers = site.peers_of(status.request) if name in site.state.open else []
        own, answers = await asyncio.gather(
            self._inspect_for(site.name, name),
            asyncio.gather(*(self._ask(peer, name) for peer in peers)),
        )
        seen = {peer: answer for peer, answer in zip(peers, answers, strict=True) if answer}
        unreachable = site.unreachable(status.request.without) if peers else {}
        seen[site.name] = replace(own, unreachable=unreachable)
        silent = [peer for peer in peers if peer not in seen]
        request, parent = status.request, site.state.job(name).definition.parent
        warm = site.starts_from(request, parent)
        last = last_like(site.versions.kept(request.model), request.settings, warm)
        earlier = last.timeline.get(site.name, []) if last else []
        return explain(status, site.name, seen, silent, site.host.now_us(), earlier)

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

    async def _is_working(self, _peer: str, name: str) -> bool:
        participant = self._runner.participants.get(name)
        return bool(participant and participant.is_working())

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
        alone_s = {node: min(s, progress.alone_s.get(node, 0)) for node, s in tasks.items()}
        nodes = self._troubled_nodes(checkups)
        absent = site.state.job(name).definition.request.without if participant else ()
        trips_s = site.border.recent_trips_s() if participant else {}
        own = checkups.get(site.host.config.node)
        return Inspection(
            doing=_doing(participant) if participant else idle,
            busy=bool(tasks),
            recent_work_s=sum(t.compute_s + t.disk_s for t in progress.timeline[-4:]),
            recent_disk_s=sum(t.disk_s for t in progress.timeline[-4:]),
            write_s=own.write_s if own and own.running_share >= STARVED_SHARE else 0.0,
            findings=[*nodes, *self._findings(site.state.job(name), participant, alone_s)]
            if participant
            else [],
            waiting_for=participant.waiting_for() if participant else {},
            links={
                peer: replace(link, round_trip_s=trips_s.get(peer, link.round_trip_s))
                for peer, link in site.links().items()
            },
            unreachable=site.unreachable(absent) if participant else {},
            relayed=site.relayed() if participant else {},
            sent_bytes=sum(site.border.sent_bytes(name).values()),
            took_s=time.monotonic() - started_s,
        )

    def _troubled_nodes(self, checkups: dict[str, Checkup]) -> Iterator[Finding]:
        site, log = self._site.name, self._site.host.log
        for node in log.members():
            if trouble := _trouble_of(node, checkups.get(node), node in log.live()):
                advice = "Other nodes take its work while most of them are well. Fix or replace it."
                yield Finding("node", f"{site}/{node}", f"at site {site}, {trouble}", advice)
        for a, b in parted(checkups):
            cause = f"at site {site}, nodes {a} and {b} are up, but their link is cut"
            yield Finding("node", f"{site}/{a}", cause, "Check the network between them.")

    def _findings(
        self, job: Job, participant: Participant, tasks: dict[str, float]
    ) -> Iterator[Finding]:
        """`tasks` says for how long each node that is at work has held the site up."""
        site, live = self._site.name, self._site.host.log.live()
        stalled = job.outcome or self._site.unreachable()  # its tasks then wait for another site
        for node, age_s in tasks.items():
            if age_s > SLOW_TASK_S and node in live and not stalled:
                cause = f"site {site} has waited {age_s:.0f} s for its node {node}"
                yield Finding("node", f"{site}/{node}", cause, "Check its load, memory and disk.")
        own = participant.error(), participant.obstacle, participant.lack_of_memory()
        yield from filter(None, own)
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

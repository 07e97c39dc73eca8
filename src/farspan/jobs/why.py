"""Compares the sites' accounts of a job, to say what holds it up. No I/O and no clock."""

import statistics
from collections.abc import Iterator, Sequence

from farspan.jobs.api import GOES_ON, Finding, JobStatus, Why
from farspan.jobs.network import distant
from farspan.jobs.protocol import Inspection
from farspan.jobs.state import MAX_RUNNING
from farspan.jobs.status import OVERDUE_S
from farspan.runtime.trace import REPLAY
from farspan.specs import RoundTimes

SLOW_SITE_TIMES = 2.0
NOTICEABLE_S = 0.2
SLOW_LINK_TIMES = 2.5
SLOW_WRITE_TIMES, SLOW_WRITE_S = 5.0, 0.02  # a write must be longer by both
LONG_TRIP_S = 1.0
STALLED_S = 5.0

_ROUND = "round "
_DISK_ADVICE = "It sets the pace. Look for other load on its disks, or replace them."
_GRAVEST_FIRST = ("ending", "site", "link", "error", "node", "seal", "cutoff", "bytes", "queue")


def explain(
    status: JobStatus,
    asker: str,
    seen: dict[str, Inspection],
    silent: list[str],
    now_us: int,
    earlier: Sequence[RoundTimes] = (),
) -> Why:
    """Put together the accounts of the sites that answered `asker`.

    `earlier` are the phases of the last job like this one.
    """
    findings = [finding for each in seen.values() for finding in each.findings]
    findings += _absences(asker, seen, silent)
    if not status.ended:
        findings += [*_relayed_links(seen), *_distant_sites(seen), *_slow_links(seen)]
    if status.reason:
        advice = "Nothing was published. Fix the cause, and rerun `nightly` or submit a new job."
        findings.append(Finding("ending", status.home, status.reason, advice))
    if status.state == "queued":
        cause = f"site {status.home} already runs {MAX_RUNNING} jobs, which is the limit"
        findings.append(Finding("queue", status.home, cause, "Wait, or cancel one of them."))
    findings.sort(key=lambda finding: _GRAVEST_FIRST.index(finding.kind))
    if not silent:
        slowest = {finding.subject: finding for finding in _slowest_site(seen)}
        findings += slowest.values()
        findings += [each for each in _slow_writers(seen) if each.subject not in slowest]
    if not findings and not status.ended:
        findings += _awaited_sites(seen)
    stages = {site: each.doing for site, each in seen.items()} | dict.fromkeys(silent, "no answer")
    return Why(
        status=status,
        findings=findings,
        stages=dict(sorted(stages.items())),
        spent_bytes=status.wan_bytes or sum(each.sent_bytes for each in seen.values()),
        seconds_left=_seconds_left(status, earlier),
        deadline_in_s=(status.deadline_us - now_us) / 1e6,
    )


def _absences(asker: str, seen: dict[str, Inspection], silent: list[str]) -> Iterator[Finding]:
    """A site that nobody reaches is away. If only some cannot reach it, their links are cut."""
    cut = {(a, b): cause for a, each in seen.items() for b, cause in each.unreachable.items()}
    if len(silent) > 1 and len(seen) == 1:
        cause = f"site {asker} reaches none of {', '.join(silent)}, so it is cut off or stalled"
        yield Finding("site", asker, cause, f"Check its uplink, firewall and disks. {GOES_ON}")
        return
    for site in silent:
        if not any(far == site for _, far in cut):
            cause = f"site {site} does not answer, though its links seem to be up"
            advice = f"Run `farspan job why` there: its disks may be full. {GOES_ON}"
            yield Finding("site", site, cause, advice)
            continue
        cut.setdefault((asker, site), "no answer")
        if all((other, site) in cut for other in seen):
            cause = f"site {site} is down or cut off ({cut[asker, site]})"
            advice = f"Run `farspan status` there, and check its uplink. {GOES_ON}"
            yield Finding("site", site, cause, advice)
            cut = {pair: cause for pair, cause in cut.items() if pair[1] != site}
    for (a, b), cause in sorted(cut.items()):
        if a < b or (b, a) not in cut:
            advice = f"Check the route and the firewalls between them. {GOES_ON}"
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


def _distant_sites(seen: dict[str, Inspection]) -> Iterator[Finding]:
    links = (((a, b), link) for b, each in seen.items() for a, link in each.links.items())
    trips_s = {pair: link.round_trip_s for pair, link in links if link.round_trip_s}
    for site, (own_s, usual_s) in distant(trips_s).items():
        if site in seen:
            cause = (
                f"site {site} is slowed by its links: their round trips take {own_s * 1e3:.0f} ms "
                f"or more, and the others' {usual_s * 1e3:.0f} ms"
            )
            yield Finding("link", site, cause, "Every round waits for them. Check its uplink.")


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
        if own.recent_work_s > max(SLOW_SITE_TIMES * usual_s, NOTICEABLE_S):
            disk_s = own.recent_disk_s - statistics.median(each.recent_disk_s for each in others)
            if 2 * disk_s > own.recent_work_s - usual_s:
                cause += "; it is slowed by its disks"
                advice = _DISK_ADVICE
            else:
                cause += "; it is slowed by its CPUs, or has more rows for each"
        yield Finding("site", site, cause, advice)


def _slow_writers(seen: dict[str, Inspection]) -> Iterator[Finding]:
    """A site whose work is in memory still waits for its ledger and its log at every step."""
    writes_s = {site: own.write_s for site, own in sorted(seen.items()) if own.write_s}
    for site, own_s in writes_s.items():
        usual_s = statistics.median([s for at, s in writes_s.items() if at != site] or [own_s])
        if own_s > max(SLOW_WRITE_TIMES * usual_s, usual_s + SLOW_WRITE_S):
            cause = (
                f"site {site} is slowed by its disks: a write takes {own_s * 1e3:.0f} ms, "
                f"and the others' {usual_s * 1e3:.0f} ms"
            )
            yield Finding("site", site, cause, _DISK_ADVICE)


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


def _seconds_left(status: JobStatus, earlier: Sequence[RoundTimes]) -> float | None:
    """Rounds are like this job's last ones, or else like the earlier job's, as all else is."""
    progress = status.progress
    if status.state != "running" or not progress or not progress.timeline:
        return None
    *over, now = progress.timeline
    usual_s = {each.name: _without_replay_s(each) for each in earlier}
    if rounds_s := _rounds_s(over)[-3:] or _rounds_s(earlier):
        usual_s = {name: s for name, s in usual_s.items() if not name.startswith(_ROUND)}
        are_over = progress.round and not now.name.startswith(_ROUND)
        numbers = () if are_over else range(1, progress.rounds_estimate + 1)
        usual_s |= {f"{_ROUND}{number}": statistics.median(rounds_s) for number in numbers}
    elif not earlier:
        return None
    own_s = max(usual_s.get(now.name, 0) - _without_replay_s(now), 0)
    begun = {each.name for each in progress.timeline}
    return own_s + sum(s for name, s in usual_s.items() if name not in begun)


def _rounds_s(phases: Sequence[RoundTimes]) -> list[float]:
    return [_without_replay_s(each) for each in phases if each.name.startswith(_ROUND)]


def _without_replay_s(phase: RoundTimes) -> float:
    return max(phase.wall_s - phase.critical_path_s.get(REPLAY, 0), 0)

"""Reads a site's status for what an operator should act on."""

from collections.abc import Iterator

from farspan.border.frames import OTHER_PROTOCOL
from farspan.jobs.api import NOTICED_WAIT_S, iso_time, loss_finding
from farspan.jobs.checkup import parted
from farspan.node.status_api import NodeStatus, Problem, SiteStatus
from farspan.placement import MIN_COPIES, Placement
from farspan.sitelog.restoring import REPLACED_ADVICE, REPLACED_CAUSE
from farspan.specs import FEWEST_SECURE_SITES
from farspan.units import describe_count

LOW_DISK_BYTES = 2**30
CERTIFICATE_NOTICE_DAYS = 30
CLOCK_NOTICE_S = 5.0
NIGHTS_NOTICE = 30
HUNG_WRITE_S = 5.0
STALLED_RESUMES = 3
DAY_S = 86_400


def find_problems(status: SiteStatus) -> list[Problem]:
    problems = [*_of_site(status), *_of_links(status), *_of_data(status), *_of_jobs(status)]
    problems += [*_of_federation(status), *_of_disks(status), *_of_local_links(status)]
    problems += [*_of_erasures(status), *_of_privacy(status), *_of_survival(status)]
    problems += [*_of_farms(status), *_of_items(status)]
    for node in status.nodes:
        problems += _of_node(status, node)
    return sorted(problems, key=lambda problem: problem.severity != "critical")


def old_models(status: SiteStatus, max_age_s: float) -> Iterator[Problem]:
    """A scheduler that has stopped leaves no failed job, so only the versions' age shows it."""
    for name, latest in status.models.items():
        if latest and (age_s := (status.now_us - latest.cutoff_us) / 1e6) > max_age_s:
            age = f"{age_s / DAY_S:.0f} days" if age_s >= 2 * DAY_S else f"{age_s / 3600:.1f} hours"
            yield Problem(
                "warning",
                f"model {name}",
                f"readers get version {latest.version} of model {name}, whose rows are {age} old",
                "Check that its jobs are submitted, and commit. If it is meant to be this old, "
                "raise the site's `max_model_age_s`.",
            )


def _has_leader(status: SiteStatus) -> bool:
    return any(node.health.leader for node in status.nodes if node.health)


def _of_site(status: SiteStatus) -> Iterator[Problem]:
    healths = [node.health for node in status.nodes if node.health]
    if not _has_leader(status):
        # The node with the most complete log knows best what the site waits for.
        advice = max((health.trouble or "" for health in healths), key=len, default="")
        cause = f"site {status.site} has no leader, so it saves no rows and runs no jobs"
        yield Problem("critical", status.site, cause, f"{advice[:1].upper()}{advice[1:]}.")
    if any(health.restoring for health in healths):
        cause = f"site {status.site} is being restored, so it saves no rows and runs no jobs"
        advice = "If that was interrupted, run `farspan site restore` again."
        yield Problem("critical", status.site, cause, advice)
    if any(health.replaced for health in healths):
        yield Problem("critical", status.site, REPLACED_CAUSE, REPLACED_ADVICE)
    if len(releases := sorted({health.release for health in healths})) > 1:
        cause = f"its nodes run releases {', '.join(releases)}"
        yield Problem("warning", status.site, cause, "Finish the rolling restart.")


def _of_federation(status: SiteStatus) -> Iterator[Problem]:
    earliest_last = sorted(status.losses, key=lambda loss: loss.since_us)[::-1]
    behind = {(x.site, x.dataset): x for x in earliest_last if x.settlement is None}
    for finding in map(loss_finding, behind.values()):
        yield Problem("critical", finding.subject, finding.cause, finding.advice)
    if not (sites := status.sites):
        return
    if status.site not in sites.members:
        cause = f"site {status.site} is not one of the federation's, so it takes part in no job"
        advice = "It was retired, or the others have yet to run `farspan site add`."
        yield Problem("critical", status.site, cause, advice)
    for site in sorted(set(sites.members) - set(sites.configured)):
        cause = f"site {site} is one of the federation's, and the configuration lacks it"
        yield Problem("critical", site, cause, "Put it back, or run `farspan site retire`.")
    if peers := ", ".join(sites.catching_up_with):
        cause = f"site {status.site} has yet to copy the datasets and models that {peers} knows"
        yield Problem("warning", status.site, cause, "Wait before you load rows or submit here.")
    for finding in sites.lost_erasures:
        yield Problem("critical", finding.subject, finding.cause, finding.advice)
    for finding in sites.disputes:
        yield Problem("warning", finding.subject, finding.cause, finding.advice)
    for pending in sites.pending:
        if status.site in pending.waiting_for:
            asked = f"{pending.change.action} {' '.join(pending.change.sites)}"
            cause = f"{pending.consents[0].by} asks for this site's consent to {asked}"
            yield Problem("warning", status.site, cause, "See `farspan site list`.")


def _of_node(status: SiteStatus, node: NodeStatus) -> Iterator[Problem]:
    def warning(cause: str, advice: str) -> Problem:
        return Problem("warning", f"{status.site}/{node.node}", f"node {node.node} {cause}", advice)

    if node.slow:
        advice = (
            "Others do its work until it recovers. Check its load, memory, heat, disk and network."
        )
        yield warning(f"is slow: it {node.slow}", advice)
    health = node.health
    if health is None:
        if node.state == "down":
            advice = "Start it, or replace it. If it runs, see `farspan node health`."
            yield warning(f"is down ({node.address})", advice)
        else:
            yield warning(f"does not answer node {status.node}", "Check it and its network.")
        return
    if health.trouble and status.leader:
        yield warning(f"is not ready: {health.trouble}", "Its log has the details.")
    if health.device_trouble:
        advice = "Its results are the same. Fix the cause, and restart it."
        yield warning(f"uses its CPU in place of a GPU: {health.device_trouble}", advice)
    if health.free_disk_bytes < LOW_DISK_BYTES:
        free_mib = health.free_disk_bytes // 2**20
        yield warning(f"has {free_mib} MiB of disk left", "Free some space, or add a node.")
    days = (health.certificate_expires_s - status.now_us / 1e6) / DAY_S
    if days < CERTIFICATE_NOTICE_DAYS:
        advice = "Renew it with `farspan credentials`."
        yield warning(f"has a certificate that expires in {days:.0f} days", advice)
    if abs(offset_s := (health.now_us - status.now_us) / 1e6) > CLOCK_NOTICE_S:
        yield warning(f"has a clock {offset_s:+.0f} s from the site's time", "Check NTP.")


def _of_disks(status: SiteStatus) -> Iterator[Problem]:
    answering = [node for node in status.nodes if node.checkup]
    failing = set()
    for node in answering:
        if node.checkup and (trouble := node.checkup.disk_trouble):
            hangs = node.checkup.write_wait_s >= HUNG_WRITE_S
            if hangs or node.checkup.write_error:
                failing.add(node.node)
            yield Problem(
                "critical" if hangs and _needed(status, node.node) else "warning",
                f"{status.site}/{node.node}",
                f"node {node.node} {trouble}",
                "Free some space, or repair its disk. Stopping it hands its work to the others.",
            )
    writing = [node for node in answering if node.node not in failing]
    keepers, kept = (sum(n.role != "follower" for n in each) for each in (status.nodes, writing))
    zones = {node.node: node.zone for node in status.nodes if node.zone}
    placement = Placement(frozenset(node.node for node in status.nodes), zones)
    if failing and (not placement.is_enough([n.node for n in writing]) or 2 * kept <= keepers):
        cause = (
            f"too few nodes of site {status.site} can write, so it saves no rows and runs no jobs"
        )
        advice = f"Repair the disks of {', '.join(sorted(failing))}."
        yield Problem("critical", status.site, cause, advice)
        return
    members = [node for node in status.nodes if node.state != "draining"]
    takers = [node.node for node in members if node.state != "down" and node.node not in failing]
    placement = Placement(frozenset(node.node for node in members), zones)
    if status.leader and not placement.is_enough(takers):
        cause = f"too few nodes of site {status.site} take copies, so it saves no rows"
        advice = "Start or repair the other nodes, or stop draining one."
        yield Problem("critical", status.site, cause, advice)


def _of_local_links(status: SiteStatus) -> Iterator[Problem]:
    for a, b in parted({node.node: node.checkup for node in status.nodes if node.checkup}):
        yield Problem(
            "critical" if _needed(status, a, b) else "warning",
            f"{status.site}/{a}",
            f"nodes {a} and {b} are up, but their link is cut",
            "Check the network between them, or stop one of them.",
        )


def _needed(status: SiteStatus, *nodes: str) -> bool:
    """Whether a running job has work on all of these nodes."""
    working = (job.progress for job in status.jobs if job.progress and not job.ended)
    return any(set(nodes).isdisjoint(progress.left_out) for progress in working)


def _of_links(status: SiteStatus) -> Iterator[Problem]:
    working = any(not job.ended for job in status.jobs)
    links = status.links
    down = {peer for peer, link in links.items() if link.reachable is False}
    other_release = {peer for peer in down if OTHER_PROTOCOL in (links[peer].problem or "")}
    if len(down) == len(links) > 1 and not other_release:
        cause = f"site {status.site} reaches none of {', '.join(links)}, so it is cut off"
        advice = "Every job waits for it, and its versions grow old. Check its uplink and firewall."
        yield Problem("critical", status.site, cause, advice)
        return
    for peer, link in links.items():
        subject = f"{status.site}->{peer}"
        if peer in down:
            if peer in other_release:
                cause = f"site {peer} is unreachable, since it runs another release of farspan"
                advice = "Jobs wait until all sites have installed one release, and restarted."
            else:
                cause = f"site {peer} is unreachable ({link.problem or 'no answer'})"
                advice = (
                    "Jobs wait for it. Run `farspan status` there, and check the route. "
                    "To do without it, see `farspan site consent --help`."
                )
            grave = working or len(down) == len(links)
            yield Problem("critical" if grave else "warning", subject, cause, advice)
        elif link.via:
            cause = f"the link to site {peer} is cut or slow, so {', '.join(link.via)} relay it"
            yield Problem("warning", subject, cause, "Jobs send more bytes. Check the route.")
        elif link.clock_offset_s and abs(link.clock_offset_s) > CLOCK_NOTICE_S:
            cause = f"the clock of site {peer} is {link.clock_offset_s:+.0f} s from this site's"
            yield Problem("warning", subject, cause, "Check NTP: cutoffs are times of day.")


def _of_survival(status: SiteStatus) -> Iterator[Problem]:
    """A site without zones or a third copy has no margin that other problems do not describe."""
    survival = status.survival
    if not survival or not (survival.zones or survival.copies > MIN_COPIES):
        return
    causes = []
    if survival.now.disks < survival.healthy.disks or survival.now.zone < survival.healthy.zone:
        causes.append(f"can now lose {survival.now}, and not {survival.healthy}")
    if count := survival.short_of_copies:
        causes.append(f"has {count} files with too few copies, or in too few zones")
    if causes:
        advice = "It repairs that by itself once its nodes are up. Stop no others until then."
        yield Problem("warning", status.site, f"site {status.site} {'; it '.join(causes)}", advice)


def _of_data(status: SiteStatus) -> Iterator[Problem]:
    stores = [(f"dataset {d.name}", d.unreadable, d.short_of_copies) for d in status.datasets]
    stores += [
        (f"model {name}", latest.copies == 0, latest.copies == 1)
        for name, latest in status.models.items()
        if latest
    ]
    for subject, unreadable, short in stores:
        if unreadable:
            cause = f"part of {subject} has no copy on a node that is up"
            advice = "Start the nodes that are down. For lost rows, see `farspan dataset show`."
            yield Problem("critical", subject, cause, advice)
        elif short:
            cause = f"part of {subject} is short of copies on nodes that are up"
            needs = "enough nodes can write" if _has_leader(status) else "it has a leader"
            advice = f"The site copies it again once {needs}. Stop no other node until then."
            yield Problem("warning", subject, cause, advice)


def _of_items(status: SiteStatus) -> Iterator[Problem]:
    for each in (each for each in status.datasets if each.offered_items):
        yield Problem(
            "warning",
            f"dataset {each.name}",
            f"dataset {each.name} has {describe_count(each.offered_items, 'new item')} waiting for "
            f"its owner, site {each.owner}",
            "Their entries are saved, and count once that site has added them. This site asks it "
            f"until it has. `farspan dataset items {each.name} --awaited` lists them.",
        )


def _of_erasures(status: SiteStatus) -> Iterator[Problem]:
    for dataset, overdue in status.overdue_erasures.items():
        first, *others = sorted(overdue, key=lambda each: each.deadline_us)
        cause = f"erasure {first.batch_id} of dataset {dataset} is overdue"
        cause += f" since {iso_time(first.deadline_us)}" + f", with {len(others)} more" * bool(
            others
        )
        if first.rewritten:
            nodes = ", ".join(first.waiting_for)
            cause += f": its rows may still be on the disk of node {nodes}"
            up = {node.node for node in status.nodes if node.state != "down"}
            advice = f"Node {nodes} should confirm it within seconds. If not, its log says why."
            if down := ", ".join(node for node in first.waiting_for if node not in up):
                advice = f"Start node {down}, or remove it and wipe its disk."
        else:
            cause += ": the files that hold its rows have yet to be rewritten"
            advice = f"Start the nodes that are down, and see `farspan dataset show {dataset}`."
        yield Problem("critical", f"dataset {dataset}", cause, advice)


def _of_privacy(status: SiteStatus) -> Iterator[Problem]:
    if (
        status.policy == "secure"
        and status.sites
        and len(status.sites.members) < FEWEST_SECURE_SITES
    ):
        cause = f'the policy "secure" needs {FEWEST_SECURE_SITES} sites, so every job is refused'
        yield Problem("critical", f"site {status.site}", cause, "Add a site, or change the policy.")
    for budget in filter(None, (dataset.exposure for dataset in status.datasets)):
        if budget.nights_left is not None and budget.nights_left <= NIGHTS_NOTICE:
            yield Problem(
                "warning" if budget.nights_left else "critical",
                f"dataset {budget.dataset}",
                f"the exposure budget of dataset {budget.dataset} has {budget}",
                "Jobs are refused once it is used up. An admin can accept more exposure with "
                f"`farspan exposure renew {budget.dataset}`.",
            )


def _of_farms(status: SiteStatus) -> Iterator[Problem]:
    for model, farms in status.farms.items():
        for farm in farms.found or ():
            yield Problem(
                "warning",
                f"model {model}",
                f"component {farm.component} of version {farms.version} of model {model} rests on "
                f"about {farm.rows:,} nearly identical rows at this site, which hold "
                f"{farm.share:.0%} of its variance",
                f"List them with `farspan rows outliers {model} --component {farm.component} "
                f"--version {farms.version}`. If they are a farm, add `--quarantine`, and submit a "
                "job. If they are not, `farspan version promote` accepts the version.",
            )


def _of_jobs(status: SiteStatus) -> Iterator[Problem]:
    for job in (job for job in reversed(status.jobs) if not job.ended):
        subject, advice = f"job {job.job}", f"Run `farspan job why {job.job}`."
        if job.progress and (times := job.progress.resumed) >= STALLED_RESUMES:
            cause = (
                f"{subject} has resumed {times} times and got no further: {job.progress.trouble}"
            )
            yield Problem("critical", subject, cause, advice)
        if waits := {site: s for site, s in job.waiting_for.items() if s >= NOTICED_WAIT_S}:
            cause = f"{subject} has waited {max(waits.values()):.0f} s for {', '.join(waits)}"
            if job.holdups:
                cause += f": {'; '.join(each.cause for each in job.holdups)}"
                advice = job.holdups[0].advice
            yield Problem("warning", subject, cause, advice)
    for model, refused in status.refused.items():
        cause = f"job {refused.job} of model {model} was refused at submission"
        cause += f", at {iso_time(refused.time_us)}: {refused.reason}"
        yield Problem("warning", f"model {model}", cause, "Fix that, and submit it again.")
    for model, last in status.setbacks.items():
        cause = f"the last job of model {model} published nothing"
        if last:
            advice = "Fix that, and submit a new job."
            yield Problem("warning", f"job {last.job}", f"{cause}: {last.reason}", advice)
        else:
            yield Problem("warning", f"model {model}", cause, "Submit a new job.")

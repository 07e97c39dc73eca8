"""`farspan job`."""

from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace
from typer import Option

from farspan.cli.common import (
    JsonOption,
    ProfileOption,
    connect,
    connect_within,
    note,
    printable,
    show,
    table,
)
from farspan.cli.options import (
    SolverOptions,
    checked,
    grouped,
    parse_bytes,
)
from farspan.client.jobs import JobsClient
from farspan.client.nights import NightRun
from farspan.errors import EXIT_HELD_BACK, BadInput, Refused
from farspan.jobs.api import (
    NEW_JOB,
    NOTICED_WAIT_S,
    Footprint,
    JobRequest,
    JobStatus,
    Prediction,
    Why,
    iso_time,
)
from farspan.specs import SolverSettings
from farspan.units import describe_bytes, describe_count, parse_seconds

NIGHT_DEADLINE = "6h"
NIGHT_DEADLINE_HELP = "Refuse the job after this long, or with --min-sites, omit late sites."
_NEEDS = "memory a node", "spilled to disk", "disk a node"

app = typer.Typer()
job_app = typer.Typer(help="Compute a model's next version, and watch it.", no_args_is_help=True)
app.add_typer(job_app, name="job")

Coordinator = Annotated[
    str | None, Option(help="The site that solves the small matrices. Default: automatic.")
]
Cap = Annotated[str | None, Option(help="The most bytes that may cross links, such as 20GB.")]
Warm = Annotated[bool, Option("--warm/--cold", help="Start from the parent, if there is one.")]
Without = Annotated[
    list[str] | None,
    Option(help="Leave this site's rows out. Needs `site consent` at every other. Repeatable."),
]
Timeout = Annotated[str | None, Option(help="When waiting, exit with 75 after this long.")]


def _client(profile: Path | None) -> JobsClient:
    return JobsClient(connect(profile))


@job_app.command()
@grouped
def submit(
    model: str,
    settings: SolverOptions,
    job: Annotated[
        str | None, Option("--id", help="Name the job, so that a repeat finds the first.")
    ] = None,
    renew: Annotated[
        bool, Option("--renew", help="Run ID.2, ID.3 ... if ID published nothing or rows changed.")
    ] = False,
    wait: Annotated[bool, Option("--wait", help="Wait until the version is readable.")] = False,
    timeout: Timeout = None,
    cutoff: Annotated[
        str | None, Option(help="Use the rows saved by this time, such as 2027-01-05T02:00Z.")
    ] = None,
    seal: Annotated[str | None, Option(help="Wait until each site seals this label.")] = None,
    keep_previous_cut: Annotated[
        list[str] | None, Option(help="A site that reuses its rows of the last committed job.")
    ] = None,
    without: Without = None,
    parent: Annotated[
        str, Option(help="The version to start from: a number, latest or none.")
    ] = "latest",
    warm: Warm = True,
    coordinator: Coordinator = None,
    cap: Cap = None,
    deadline: Annotated[str, Option(help="Refuse the job after this long, such as 6h.")] = "24h",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Compute a new version from the rows that are saved now."""
    request = checked(
        JobRequest,
        model=model,
        settings=settings,
        cutoff_us=_microseconds(cutoff) if cutoff else None,
        wait_for_seal=seal,
        keep_previous_cut=keep_previous_cut or (),
        without=without or (),
        parent=int(parent) if parent.isdecimal() else parent,
        warm=warm,
        coordinator=coordinator,
        cap_bytes=parse_bytes(cap) if cap else None,
        deadline_s=parse_seconds(deadline),
    )
    client, timeout_s = _client(profile), parse_seconds(timeout) if timeout else None
    status = client.submit(request, job, renew)
    if wait:
        note(f"job {status.job} is submitted")
        _wait(profile, status.job, timeout_s, as_json)
    else:
        show(status, as_json, headline(status))


@job_app.command("night")
@grouped
def run_night(
    model: str,
    night: Annotated[str, typer.Argument(help="The label that every site seals.")],
    settings: SolverOptions,
    cap: Cap = None,
    deadline: Annotated[str, Option(help=NIGHT_DEADLINE_HELP)] = NIGHT_DEADLINE,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run or await a night's job as `farspan nightly` does, without loading anything."""
    request = night_request(model, night, settings, cap, deadline)
    status = NightRun(_client(profile), request, note, narrator()).run()
    show(status, as_json, headline(status))
    check_not_held_back(status)


def night_request(
    model: str, night: str, settings: SolverSettings, cap: str | None, deadline: str
) -> JobRequest:
    return checked(
        JobRequest,
        model=model,
        settings=settings,
        wait_for_seal=night,
        cap_bytes=parse_bytes(cap) if cap else None,
        deadline_s=parse_seconds(deadline),
    )


@job_app.command("wait")
def wait_for(
    job: str, timeout: Timeout = None, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Wait for a job. Exit code 0: done; 3: refused or cancelled; 4: held back; 75: not yet."""
    _wait(profile, job, parse_seconds(timeout) if timeout else None, as_json)


@job_app.command("status")
def show_status(job: str, profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Show one job as this site sees it."""
    status = _client(profile).status(job)
    show(status, as_json, headline(status))


@job_app.command("list")
def list_jobs(
    model: Annotated[str | None, Option(help="List only this model's jobs.")] = None,
    limit: Annotated[int, Option(help="The most jobs to list.")] = 20,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List unfinished jobs, then finished ones, newest first."""
    jobs = _client(profile).jobs(model, limit)
    rows: list[list[object]] = [
        [
            s.job,
            s.request.model,
            s.version,
            iso_time(s.submitted_us),
            s.submitter,
            describe_state(s),
        ]
        for s in jobs
    ]
    show(jobs, as_json, table(["job", "model", "version", "submitted", "by", "state"], rows))


@job_app.command()
def cancel(job: str, profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Stop a job at every site. It publishes nothing."""
    status = _client(profile).cancel(job)
    show(status, as_json, headline(status))


@job_app.command("why")
def explain(job: str, profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Say which site, node or link holds a job up, and what to do."""
    why = _client(profile).why(job)
    show(why, as_json, _explanation(why))


@job_app.command()
@grouped
def plan(
    model: str,
    settings: SolverOptions,
    warm: Warm = True,
    coordinator: Coordinator = None,
    cap: Cap = None,
    without: Without = None,
    forecast: Annotated[
        bool, Option(help="Forecast a cold job's privacy cost, which spends some privacy budget.")
    ] = True,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Predict a job's time, bytes, memory, disk and privacy cost.

    This measures the links between the sites, and publishes nothing.
    """
    request = checked(
        JobRequest,
        model=model,
        settings=settings,
        warm=warm,
        coordinator=coordinator,
        cap_bytes=parse_bytes(cap) if cap else None,
        without=without or (),
    )
    client = _client(profile)
    prediction = client.plan(request)
    if (
        forecast
        and prediction.exposure
        and not prediction.forecast
        and prediction.fits is not False
    ):
        note("forecasting the privacy cost; --no-forecast skips that, and spends no budget")
        try:
            found = client.forecast(request)
            prediction = replace(client.plan(request), forecast=found)
        except Refused as error:
            note(f"there is no forecast: {error}")
    show(prediction, as_json, _prediction(prediction))


def _microseconds(text: str) -> int:
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        moment = None
    if moment is None or moment.tzinfo is None:
        raise BadInput(f"cutoff {text!r} is not a time with a zone, such as 2027-01-05T02:00Z")
    return round(moment.timestamp() * 1e6)


def describe_state(status: JobStatus) -> str:
    fate = ", held back" if status.held_back else ", rolled back" * status.rolled_back
    return _describe_stage(status) + _absence(status) + fate


def _absence(status: JobStatus) -> str:
    absent = ", ".join(status.request.without)
    return absent and f", without site {absent}"


def _describe_stage(status: JobStatus) -> str:
    is_late = max(status.waiting_for.values(), default=0) >= NOTICED_WAIT_S
    is_held_up = status.holdups or (is_late and status.state == "running")
    if (status.state == "waiting" or is_held_up) and status.waiting_for:
        return f"waiting for {', '.join(status.waiting_for)}"
    if status.state == "running" and (progress := status.progress):
        if progress.phase != "round":
            return f"running: {progress.phase}"
        missed = progress.missed_estimate
        short = "" if missed is None else f", {missed:.3%} short of the best"
        return f"running round {progress.round} of about {progress.rounds_estimate}{short}"
    return status.state


def _causes(status: JobStatus) -> str:
    return "".join(f"; {each.cause}" for each in status.holdups)


def headline(status: JobStatus) -> str:
    text = f"job {status.job}{_absence(status)}: {_describe_stage(status)}{_causes(status)}"
    if status.reason:
        text += f": {status.reason}"
    if status.state == "committed":
        text += f" as version {status.version} of model {status.request.model}"
        if status.seconds is None or status.wan_bytes is None:
            text += "; not every site has confirmed it yet"
        else:
            text += f" in {status.seconds:.1f} s, sending {describe_bytes(status.wan_bytes)}"
        if status.held_back:
            text += f"; it is held back: {'; '.join(status.held_back)}"
        elif status.rolled_back:
            text += "; an admin has since rolled it back"
    return printable(text)


def _wait(profile: Path | None, job: str, timeout_s: float | None, as_json: bool) -> None:
    status = JobsClient(connect_within(profile, timeout_s)).wait(job, timeout_s, narrator())
    show(status, as_json, headline(status))
    check_not_held_back(status)


def check_not_held_back(status: JobStatus) -> None:
    """A version that readers do not get fails the command, so that a scheduler tells someone."""
    if status.held_back:
        note(_held_back_advice(status))
        raise typer.Exit(EXIT_HELD_BACK)


def _held_back_advice(status: JobStatus) -> str:
    """Promoting a version that a later job has superseded would undo that job."""
    held, reasons = f"version {status.version} is held back", "; ".join(status.held_back)
    if NEW_JOB in reasons:
        return f"{held}: {reasons}"
    if status.superseded_by:
        return f"{held}, and readers now get the later version {status.superseded_by}"
    promote = f"farspan version promote {status.request.model} --version {status.version}"
    return f"{held} until an admin runs `{promote}`: {reasons}"


def narrator() -> Callable[[JobStatus], None]:
    """Notes each change of an unfinished job's state."""
    last = ""

    def narrate(status: JobStatus) -> None:
        nonlocal last
        text = printable(describe_state(status) + _causes(status))
        if not status.ended and text != last:
            note(last := text)

    return narrate


def _explanation(why: Why) -> str:
    status = why.status
    lines = [
        f"job {status.job}: {describe_state(status)}",
        f"sent {describe_bytes(why.spent_bytes)} of a cap of {describe_bytes(status.cap_bytes)}",
    ]
    if not status.ended:
        left = "" if why.seconds_left is None else f"about {why.seconds_left:.0f} s left; "
        lines.append(f"{left}deadline {iso_time(status.deadline_us)}, in {why.deadline_in_s:.0f} s")
        lines += ["", table(["site", "doing"], [list(stage) for stage in why.stages.items()])]
    for finding in why.findings:
        lines += ["", f"{finding.cause}", f"  {finding.advice}"]
    if not why.findings and not status.ended:
        lines += ["", "Nothing holds it up."]
    return printable("\n".join(lines))


def _prediction(prediction: Prediction) -> str:
    total, version = sum(prediction.shares.values()), prediction.based_on_version
    basis = f"version {version}" if version else "a typical job"

    def without_noise(site: str) -> str:
        return "secure" if site in prediction.secure_sites else "open"

    rows: list[list[object]] = [
        [
            site + (" (coordinator)" if site == prediction.coordinator else ""),
            f"{share / total:.0%}",
            *_needs(prediction.footprints.get(site)),
            prediction.exposure.get(site, f"none: the policy is {without_noise(site)}"),
            prediction.exposure[site].total if site in prediction.exposure else "",
        ]
        for site, share in prediction.shares.items()
    ]
    return (
        f"modelled on {basis}: {describe_count(prediction.rounds, 'round')} "
        f"in {prediction.seconds:.1f} s "
        f"(links {prediction.link_seconds:.1f} s, compute {prediction.compute_seconds:.1f} s)\n"
        f"{describe_bytes(prediction.wan_bytes)} between sites, "
        f"under a cap of {describe_bytes(prediction.cap_bytes)}\n"
        + "every sum is masked\n" * bool(prediction.secure_sites)
        + (f"{prediction.forecast}\n\n" if prediction.forecast else "\n")
        + table(["site", "share", *_NEEDS, "exposure budget", "so far"], rows)
        + "".join(f"\n{line}" for line in _verdicts(prediction))
    )


def _needs(need: Footprint | None) -> list[str]:
    if need is None:
        return ["unknown"] * len(_NEEDS)
    sizes = need.memory_bytes, need.spill_bytes, need.disk_bytes, need.free_disk_bytes
    memory, spill, disk, free = map(describe_bytes, sizes)
    return [memory, spill, f"{disk} of {free}"]


def _verdicts(prediction: Prediction) -> list[str]:
    lines = []
    for site, need in prediction.footprints.items():
        if need.lack:
            lines.append(f"It does not fit site {site}, and would be refused: {need.lack}.")
        elif need.doubt:
            lines.append(f"It barely fits site {site}: {need.doubt}.")
    lines = lines or ["It fits every node's memory and disk."] * bool(prediction.fits)
    costs = {site: own.one_more for site, own in prediction.exposure.items() if own.one_more}
    if site := min(costs, key=lambda each: costs[each].room, default=""):
        sharing = "Readers can share a larger model instead, with `-k`."
        lines.append(f"At site {site}, {costs[site]}. {sharing}")
    return lines

"""``farspan audit``: what crossed this site's border."""

import csv
import sys
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from typing import Annotated, Literal

import msgspec
import typer

from farspan.border.api import Crossing, TapSetting
from farspan.cli.common import JsonOption, ProfileOption, connect, show, table
from farspan.client.audit import AuditClient, totals

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)

app = typer.Typer()
audit = typer.Typer(help="Show what this site has sent to and received from others.")
app.add_typer(audit, name="audit", no_args_is_help=True)

JobOption = Annotated[str | None, typer.Option(help="Only this job.")]
SinceOption = Annotated[datetime | None, typer.Option(help="From this time on, in UTC.")]
UntilOption = Annotated[datetime | None, typer.Option(help="Before this time, in UTC.")]


@audit.command()
def export(
    job: JobOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    as_json: JsonOption = False,
    profile: ProfileOption = None,
) -> None:
    """Print the audit ledger as CSV. With --json, print one object per line."""
    crossings = _crossings(profile, job, since, until)
    if as_json:
        for line in crossings:
            print(msgspec.json.encode(line).decode())
        return
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["time", *Crossing.__struct_fields__[1:]])
    for line in crossings:
        time_us, *fields = msgspec.structs.astuple(line)
        writer.writerow([(EPOCH + time_us * MICROSECOND).isoformat(), *map(_cell, fields)])


@audit.command()
def total(
    job: JobOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    as_json: JsonOption = False,
    profile: ProfileOption = None,
) -> None:
    """Sum the audit ledger by job, site, kind and direction."""
    sums = totals(_crossings(profile, job, since, until))
    header = ["job", "submitter", "peer", "kind", "direction", "crossings", "bytes"]
    rows: list[list[object]] = [[getattr(s, field) or "-" for field in header] for s in sums]
    sent, received = (sum(s.bytes for s in sums if s.direction == way) for way in ("out", "in"))
    lost = ", without the lines that a restore has lost" * any(s.direction == "lost" for s in sums)
    show(sums, as_json, f"{table(header, rows)}\n{sent:,} bytes out, {received:,} in{lost}")


@audit.command()
def tap(
    state: Literal["on", "off"], as_json: JsonOption = False, profile: ProfileOption = None
) -> None:
    """Keep a copy of every payload that leaves. Turning it off deletes the copies."""
    AuditClient(connect(profile)).tap(state == "on")
    show(TapSetting(state == "on"), as_json, f"the tap is {state}")


@audit.command()
def payload(sha256: str, profile: ProfileOption = None) -> None:
    """Write a payload that the tap kept to standard output. SHA256 is from the audit ledger."""
    sys.stdout.buffer.write(AuditClient(connect(profile)).payload(sha256))


def _crossings(
    profile: ProfileOption, job: str | None, since: datetime | None, until: datetime | None
) -> Iterator[Crossing]:
    return AuditClient(connect(profile)).with_gaps(job, _time_us(since) or 0, _time_us(until))


def _time_us(time: datetime | None) -> int | None:
    return None if time is None else (time.replace(tzinfo=UTC) - EPOCH) // MICROSECOND


def _cell(value: object) -> object:
    """A submitter's name may come from another site, and must not become a spreadsheet formula."""
    return f"'{value}" if isinstance(value, str) and value.startswith(tuple("=+-@\t\r")) else value

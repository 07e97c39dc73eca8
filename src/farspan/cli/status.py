"""`farspan status`."""

from concurrent.futures import ThreadPoolExecutor

import typer

from farspan.cli.common import JsonOption, ProfileOption, connect, printable, show, table
from farspan.cli.jobs import describe_state
from farspan.client.connection import Connection, url
from farspan.errors import EXIT_RETRY, Unavailable
from farspan.node.status_api import SiteStatus
from farspan.units import describe_bytes

NODE_TIMEOUT_S = 8.0
ENDED_JOBS_SHOWN = 5
UNKNOWN = "-"

Rows = list[list[object]]

app = typer.Typer()


@app.command("status")
def show_status(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Show this site's problems, nodes, links and jobs. Exits with 75 on a critical problem."""
    status = _fetch(connect(profile, retry_s=0))
    show(status, as_json, _describe(status))
    if any(problem.severity == "critical" for problem in status.problems):
        raise typer.Exit(EXIT_RETRY)


def _fetch(connection: Connection) -> SiteStatus:
    """Prefer a node that follows a leader, since one that does not may only be cut off itself."""

    def ask(address: str | None) -> SiteStatus:
        options = {"address": address, "timeout_s": NODE_TIMEOUT_S}
        return connection.call("GET", url("status"), SiteStatus, **options)

    def try_node(address: str) -> SiteStatus | None:
        try:
            return ask(address)
        except Unavailable:
            return None

    status = ask(None)
    if status.leader:
        return status
    with ThreadPoolExecutor(len(connection.addresses)) as pool:
        others = pool.map(try_node, connection.addresses)
        return next((other for other in others if other and other.leader), status)


def _describe(status: SiteStatus) -> str:
    address = next((n.address for n in status.nodes if n.node == status.node), None)
    verdict = f"{len(status.problems)} problem(s)" if status.problems else "healthy"
    page = f" (page: https://{address}/)" if address else ""
    parts = [f"site {status.site}: {verdict}, as node {status.node} sees it{page}"]
    parts += [printable(f"{p.severity}: {p.cause}\n  {p.advice}") for p in status.problems]
    if survival := status.survival:
        margin = f"With {survival.copies} copies, it can now lose {survival.now}."
        parts.append("\n".join([margin, *survival.limits]))
    sections = [
        (["node", "state", "role", "address", "free disk", "device", "zone"], _nodes(status)),
        (["link to", "state", "round trip", "speed to here"], _links(status)),
        (
            ["dataset", "owner", "columns", "awaited", "batches", "stored", "exposure budget"],
            _datasets(status),
        ),
        (["model", "version", "rows", "snapshot age"], _models(status)),
        (["job", "model", "state", "sent", "cap"], _jobs(status)),
    ]
    parts += [table(header, rows) for header, rows in sections if rows]
    return "\n\n".join(filter(None, [*parts, "\n".join(_privacy(status))]))


def _privacy(status: SiteStatus) -> list[str]:
    totals = ((d.name, d.exposure.total) for d in status.datasets if d.exposure)
    lines = [f"dataset {name}: for one row, all jobs together have {each}" for name, each in totals]
    if status.policy == "secure":
        lines.append("policy secure: this site masks every sum, adds no noise, and has no budget")
    return lines + [
        f"model {name}, job {each.job}: {each}" for name, each in status.bounded.items()
    ]


def _nodes(status: SiteStatus) -> Rows:
    return [
        [
            node.node,
            node.state,
            node.role,
            node.address,
            describe_bytes(node.health.free_disk_bytes) if node.health else UNKNOWN,
            node.health.device if node.health else UNKNOWN,
            node.zone or UNKNOWN,
        ]
        for node in status.nodes
    ]


def _links(status: SiteStatus) -> Rows:
    return [
        [
            site,
            {True: "up", False: "unreachable", None: "idle"}[link.reachable],
            f"{link.round_trip_s * 1e3:.0f} ms" if link.round_trip_s else UNKNOWN,
            f"{link.bytes_per_s / 125e3:.0f} Mbit/s" if link.bytes_per_s else UNKNOWN,
        ]
        for site, link in status.links.items()
    ]


def _datasets(status: SiteStatus) -> Rows:
    return [
        [
            d.name,
            d.owner,
            d.columns,
            UNKNOWN if d.awaited_items is None else d.awaited_items,
            d.batches,
            describe_bytes(d.stored_bytes),
            d.exposure or UNKNOWN,
        ]
        for d in status.datasets
    ]


def _models(status: SiteStatus) -> Rows:
    return [
        [name, latest.version, latest.rows, f"{(status.now_us - latest.cutoff_us) / 3.6e9:.1f} h"]
        if latest
        else [name, "not ready", UNKNOWN, UNKNOWN]
        for name, latest in status.models.items()
    ]


def _jobs(status: SiteStatus) -> Rows:
    ended = [job for job in status.jobs if job.ended][:ENDED_JOBS_SHOWN]
    return [
        [
            job.job,
            job.request.model,
            describe_state(job),
            f"{describe_bytes(job.sent_bytes)} from here"
            if job.wan_bytes is None
            else f"{describe_bytes(job.wan_bytes)} in all",
            describe_bytes(job.cap_bytes),
        ]
        for job in [*(job for job in status.jobs if not job.ended), *ended]
    ]

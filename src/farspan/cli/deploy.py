"""Commands that set a site up on real machines, and change its nodes."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from farspan.cli.common import ConfigArgument, JsonOption, ProfileOption, connect, note, show, table
from farspan.client.operator import OperatorClient
from farspan.config import load_node
from farspan.errors import BadInput, Forbidden, Unavailable
from farspan.node.api import Health, MemberStatus
from farspan.node.launch import become_node

app = typer.Typer()
site_app = typer.Typer(
    help="Set up, restart, back up, restore, add and retire sites.", no_args_is_help=True
)
node_app = typer.Typer(help="Check, run, add, drain and remove nodes.", no_args_is_help=True)
app.add_typer(site_app, name="site")
app.add_typer(node_app, name="node")

TimeoutOption = Annotated[float, typer.Option("--timeout", min=0, help="Seconds to wait.")]

UNIT = """\
[Unit]
Description=farspan node {node} of site {site}
Wants=network-online.target
After=network-online.target time-sync.target
StartLimitIntervalSec=0

[Service]
Type=exec
User={user}
ExecStartPre=-+/sbin/modprobe tcp_bbr
ExecStart={python} -P -m farspan.node {config} {site} {node}
Restart=always
RestartSec=1
RestartPreventExitStatus={bad_input}
TimeoutStopSec=20
LimitNOFILE=65536
LimitCORE=0
CacheDirectory=farspan
Environment=NUMBA_CACHE_DIR=%C/farspan
Environment=CUPY_CACHE_DIR=%C/farspan
ProtectSystem=strict
ReadWritePaths={data_dir}
PrivateTmp=true
PrivateDevices={private_devices}
NoNewPrivileges=true

[Install]
WantedBy=multi-user.target"""


@site_app.command("init")
def init(config: ConfigArgument, site: str, as_json: JsonOption = False) -> None:
    """Make the site's certificate authority and node keys. Existing keys are kept."""
    from farspan.transport.authority import Authority, fingerprints

    authority = Authority.of(config, site)
    created = authority.set_up()
    digests = fingerprints(authority.ca_file)
    lines = [
        *(f"wrote {path}" for path in created),
        f"Send {authority.ca_file} to the other sites. Its SHA-256 fingerprint is",
        *digests,
    ]
    show({"created": created, "fingerprints": digests}, as_json, "\n".join(lines))


@site_app.command("restart")
def restart_site(
    profile: ProfileOption = None, timeout_s: TimeoutOption = 300, as_json: JsonOption = False
) -> None:
    """Restart the nodes, to apply a new release or configuration.

    They restart one by one, or all together if the new release has different arithmetic.
    """
    note("restarting; a node with a new release first compiles its kernels for a minute or two")
    restarted = []
    for node in _operator(profile).restart_all(timeout_s):
        note(f"node {node} is back")
        restarted.append(node)
    show(restarted, as_json, f"restarted {len(restarted)} nodes")


@node_app.command("check")
def check(config: ConfigArgument, site: str, node: str, as_json: JsonOption = False) -> None:
    """Check a node's keys, disk, port and connections. Run it on the node's machine."""
    from farspan.node.preflight import preflight

    checks = preflight(load_node(config, site, node))
    rows: list[list[object]] = [[each.subject, each.verdict, each.detail] for each in checks]
    show(checks, as_json, table(["check", "verdict", "detail"], rows))
    if any(each.verdict == "failed" for each in checks):
        raise typer.Exit(1)


@node_app.command("run")
def run(
    config: ConfigArgument,
    site: str,
    node: str,
    zone: Annotated[
        str | None, typer.Option(help="The node's zone, if a scheduler has chosen it.")
    ] = None,
) -> None:
    """Run a node in the foreground."""
    become_node(config, site, node, zone)


@node_app.command("unit")
def unit(
    config: ConfigArgument,
    site: str,
    node: str,
    user: Annotated[str, typer.Option(help="The account that runs the node.")] = "farspan",
) -> None:
    """Print a systemd unit for a node."""
    own = load_node(config, site, node)
    print(
        UNIT.format(
            site=site,
            node=node,
            user=_unit_word(user).strip('"'),
            python=_unit_word(sys.executable),
            config=_unit_word(config.absolute()).replace("$", "$$"),
            data_dir=_unit_word(own.data_dir),
            private_devices="true" if own.device == "cpu" else "false",
            bad_input=BadInput.exit_code,
        )
    )


@node_app.command("list")
def list_nodes(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Show the site's members."""
    _show_members(_operator(profile).members(), as_json)


@node_app.command("health")
def health(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Ask each node whether it is ready. Exits with 75 unless all are."""
    connection = connect(profile)
    answers: dict[str, Health | None] = {}
    rows: list[list[object]] = []
    for address in connection.addresses:
        try:
            answer = answers[address] = OperatorClient(connection).health(address)
        except Unavailable as error:
            answers[address], refused = None, isinstance(error.__cause__, Forbidden)
            rows.append([address, "", "", "", error if refused else "does not answer"])
        else:
            state = "ready" if answer.ready else answer.trouble or "catching up"
            rows.append([address, answer.node, answer.release, answer.leader or "none", state])
    show(answers, as_json, table(["address", "node", "release", "leader", "state"], rows))
    if not (as_json or all(answers.values())):
        note("A new or upgraded node compiles for a few minutes before it answers. See its log.")
    if not all(each and each.ready for each in answers.values()):
        raise typer.Exit(Unavailable.exit_code)


@node_app.command("add")
def add(
    node: str, address: str, profile: ProfileOption = None, as_json: JsonOption = False
) -> None:
    """Add a node at HOST:PORT, or change a member's address."""
    _show_members(_operator(profile).add(node, address), as_json)


@node_app.command("drain")
def drain(
    node: str,
    undo: Annotated[bool, typer.Option("--undo", help="Cancel the drain.")] = False,
    timeout_s: TimeoutOption = 3600,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Move a node's copies and duties to the others. Waits until that is done."""
    operator = _operator(profile)
    operator.drain(node, not undo)
    if not undo:
        operator.wait_drained(node, timeout_s)
    _show_members(operator.members(), as_json)


@node_app.command("remove")
def remove(
    node: str,
    force: Annotated[bool, typer.Option("--force", help="Even if it is not drained.")] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Remove a drained node from the site. At least three must remain."""
    _show_members(_operator(profile).remove(node, force), as_json)


@node_app.command("restart")
def restart(node: str, profile: ProfileOption = None, timeout_s: TimeoutOption = 300) -> None:
    """Restart one node's process, and wait until it has caught up."""
    _operator(profile).restart(node, timeout_s)
    note(f"node {node} is back")


@node_app.command("recover")
def recover(
    yes: Annotated[bool, typer.Option("--yes", help="Accept that data may be lost.")] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Restart a site that has lost most of its keepers.

    Keepers are the nodes that vote in the site log. Whatever only the missing nodes held is lost,
    and they must never start again.
    """
    if not yes:
        raise BadInput(
            "recovery loses whatever only the missing keepers held, acknowledged receipts "
            "included. Bring them back if you can. If they are gone for good, pass --yes"
        )
    _show_members(_operator(profile).recover(), as_json)


def _operator(profile: Path | None) -> OperatorClient:
    return OperatorClient(connect(profile))


def _show_members(members: list[MemberStatus], as_json: bool) -> None:
    rows: list[list[object]] = [
        [
            member.node,
            member.address,
            "live" if member.live else "down",
            " ".join(duty for duty in ("leader", "keeper", "draining") if getattr(member, duty)),
            member.needed_for,
            member.zone or "",
        ]
        for member in members
    ]
    zone = "zone" if any(member.zone for member in members) else ""
    show(members, as_json, table(["node", "address", "state", "duties", "needed for", zone], rows))


def _unit_word(value: object) -> str:
    """One quoted word of a unit file, in which systemd sees no specifier or new line."""
    text = str(value)
    if not text.isprintable():
        raise BadInput(f"{text!r} has a control character, which a unit file cannot hold")
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("%", "%%") + '"'

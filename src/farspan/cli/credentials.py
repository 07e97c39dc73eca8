"""Commands that issue, renew and revoke a site's certificates."""

import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from farspan.cli.common import ConfigArgument, JsonOption, ProfileOption, connect, note, show, table
from farspan.client.connection import url
from farspan.client.operator import OperatorClient
from farspan.disk import write_durably
from farspan.errors import BadInput
from farspan.node.api import Revocation, Revoke
from farspan.transport.api import ANY_CLIENT, CERTIFICATE_DAYS, Caller

if TYPE_CHECKING:
    from farspan.transport.authority import Authority

MIN_SERIAL_DIGITS = 32  # of 159 random bits, in hexadecimal

app = typer.Typer()
credentials_app = typer.Typer(help="Issue, renew and revoke certificates.", no_args_is_help=True)
app.add_typer(credentials_app, name="credentials")

DaysOption = Annotated[float, typer.Option(help="For how many days the certificate is valid.")]
OutOption = Annotated[Path, typer.Option(help="The file to write. It holds a private key.")]


@credentials_app.command("issue")
def issue(
    config: ConfigArgument,
    site: str,
    name: str,
    role: Annotated[list[str], typer.Option(help=f"{', '.join(ANY_CLIENT)}; may be repeated.")],
    out: OutOption,
    days: DaysOption = CERTIFICATE_DAYS,
    as_json: JsonOption = False,
) -> None:
    """Write a profile for a person or program."""
    authority = _authority(config, site)
    _show_holders([authority.holder(authority.issue_profile(out, name, role, days))], as_json)


@credentials_app.command("renew")
def renew(
    config: ConfigArgument,
    site: str,
    node: Annotated[str | None, typer.Argument(help="Default: every node.")] = None,
    days: DaysOption = CERTIFICATE_DAYS,
    as_json: JsonOption = False,
) -> None:
    """Write new keys for nodes. A running node rereads its file within five seconds."""
    authority = _authority(config, site)
    paths = [authority.issue_node(name, days) for name in ([node] if node else authority.nodes)]
    _show_holders([authority.holder(path) for path in paths], as_json)


@credentials_app.command("list")
def list_issued(config: ConfigArgument, site: str, as_json: JsonOption = False) -> None:
    """List the certificates that the site has issued."""
    _show_holders(_authority(config, site).issued(), as_json)


@credentials_app.command("whoami")
def whoami(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Show your profile's name, roles and expiry."""
    _show_holders([connect(profile).call("GET", url("whoami"), Caller)], as_json)


@credentials_app.command("revoke")
def revoke(
    serial: str,
    site: Annotated[str | None, typer.Option(help="Its issuer. Default: your site.")] = None,
    reason: Annotated[str, typer.Option(help="Kept with the revocation.")] = "",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Refuse a certificate at your site. That includes its open connections."""
    connection = connect(profile)
    serial = serial.lower().replace(":", "").lstrip("0")
    if len(serial) < MIN_SERIAL_DIGITS:  # it would revoke nothing, and seem to have worked
        raise BadInput(
            f"{serial!r} is too short for a serial; copy all of it from `farspan credentials list`"
        )
    certificate = Revoke(site or connection.site, serial, reason)
    _show_revocations([OperatorClient(connection).revoke(certificate)], as_json)


@credentials_app.command("revoked")
def revoked(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Show the certificates that your site refuses."""
    _show_revocations(OperatorClient(connect(profile)).revocations(), as_json)


@credentials_app.command("rotate-authority")
def rotate_authority(config: ConfigArgument, site: str) -> None:
    """Give the authority a new key. Old certificates work until retire-authority."""
    authority = _authority(config, site)
    authority.rotate()
    note(f"Send {authority.ca_file} to every node of every site, then issue profiles and renew.")


@credentials_app.command("retire-authority")
def retire_authority(config: ConfigArgument, site: str) -> None:
    """Stop trusting the authority's older keys."""
    authority = _authority(config, site)
    authority.retire()
    note(f"Send {authority.ca_file} to every node of every site.")


@credentials_app.command("browser")
def browser(
    profile: Path,
    out: OutOption,
    password: Annotated[str, typer.Option(prompt=True, hide_input=True)],
) -> None:
    """Convert a profile to a .p12 file. A browser needs that to open the status page."""
    from farspan.transport.authority import browser_bundle

    if not password:
        raise BadInput("the password is empty; browsers need one")
    write_durably(out, browser_bundle(profile, password))


def _authority(config: Path, site: str) -> "Authority":
    from farspan.transport.authority import Authority

    return Authority.of(config, site)


def _time(seconds: float) -> str:
    return f"{datetime.datetime.fromtimestamp(seconds, datetime.UTC):%Y-%m-%d %H:%M} UTC"


def _show_holders(holders: list[Caller], as_json: bool) -> None:
    rows: list[list[object]] = [
        [each.site, each.name, ",".join(sorted(each.roles)), _time(each.expires_s), each.serial]
        for each in holders
    ]
    show(holders, as_json, table(["site", "name", "roles", "expires", "serial"], rows))


def _show_revocations(revocations: list[Revocation], as_json: bool) -> None:
    rows: list[list[object]] = [
        [
            r.certificate.site,
            r.certificate.serial,
            _time(r.time_us / 1e6),
            r.by,
            r.certificate.reason,
        ]
        for r in revocations
    ]
    show(revocations, as_json, table(["site", "serial", "revoked", "by", "reason"], rows))

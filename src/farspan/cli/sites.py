"""The `farspan site` commands on the federation's sites and their losses."""

from typing import Annotated

from typer import Option, Typer

from farspan.cli.common import JsonOption, ProfileOption, connect, show, table
from farspan.cli.deploy import site_app
from farspan.cli.options import checked
from farspan.client.operator import OperatorClient
from farspan.errors import BadInput
from farspan.jobs.api import Resume, iso_time
from farspan.versions.api import Loss

app = Typer()


@site_app.command("losses")
def list_losses(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List each time that a site was found wiped or restored, and what its admin said."""
    _show_losses(OperatorClient(connect(profile)).losses(), as_json)


@site_app.command()
def resume(
    reloaded: Annotated[
        bool, Option("--reloaded", help="Every lost load and erasure has been sent again.")
    ] = False,
    accept_loss: Annotated[bool, Option("--accept-loss", help="Go on without them.")] = False,
    note: Annotated[str, Option(help="For the record. Every site's readers see it.")] = "",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Let this site take part in jobs again, after it was wiped or restored from a backup."""
    if reloaded == accept_loss:
        raise BadInput("give either --reloaded or --accept-loss; every later manifest says which")
    word = checked(Resume, rows="reloaded" if reloaded else "lost", note=note)
    _show_losses(OperatorClient(connect(profile)).resume(word), as_json)


def _show_losses(losses: list[Loss], as_json: bool) -> None:
    rows: list[list[object]] = [
        [
            loss.site,
            iso_time(loss.since_us) if loss.since_us else "its beginning",
            iso_time(loss.found_us),
            *((s.rows, s.by, s.note) if (s := loss.settlement) else ("not settled", "", "")),
        ]
        for loss in losses
    ]
    header = ["site", "since", "found", "rows", "says", "note"]
    show(losses, as_json, table(header, rows) if rows else "no loss is known")

"""The `farspan site` commands on the federation's sites and their losses."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

from typer import Option, Typer

from farspan.cli.common import JsonOption, ProfileOption, connect, show, table
from farspan.cli.deploy import site_app
from farspan.cli.options import checked
from farspan.client.operator import OperatorClient
from farspan.errors import BadInput, Refused
from farspan.jobs.api import AbsenceRequest, Consent, Resume, SiteChange, Sites, iso_time
from farspan.units import parse_seconds
from farspan.versions.api import Loss, Settlement

app = Typer()

Wait = Annotated[
    str | None, Option(help="Wait this long for the other sites, such as 1h; then exit with 75.")
]
Withdraw = Annotated[bool, Option("--withdraw", help="Take this site's consent back.")]


@site_app.command("list")
def list_sites(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List the sites, the consents to add or retire one, and this site's to do without one."""
    _show_sites(OperatorClient(connect(profile)).sites(), as_json)


@site_app.command()
def add(
    sites: list[str],
    wait: Wait = None,
    withdraw: Withdraw = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Consent to new sites. They join once every present site has run this."""
    change = checked(SiteChange, action="add", sites=sites)
    _show_sites(_consent(profile, change, wait, withdraw), as_json)


@site_app.command()
def retire(
    sites: list[str],
    heir: Annotated[
        str | None, Option(help="Gets their models and datasets. Default: the first that remains.")
    ] = None,
    accept_loss: Annotated[
        bool, Option("--accept-loss", help="Do without any versions that only those sites have.")
    ] = False,
    wait: Wait = None,
    withdraw: Withdraw = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Consent to remove sites permanently. They leave once every remaining site has run this."""
    change = checked(SiteChange, action="retire", sites=sites, heir=heir)
    _show_sites(_consent(profile, change, wait, withdraw, accept_loss), as_json)


@site_app.command()
def consent(
    without: Annotated[list[str], Option(help="The site that may be absent. Repeatable.")],
    duration: Annotated[str, Option("--for", help="How long the consent lasts.")] = "7d",
    withdraw: Withdraw = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Consent to jobs without another site.

    An admin at every remaining site must run this. Those sites must be a majority, and no site may
    have the policy `secure`. Then run `farspan job submit MODEL --without SITE`, or let `nightly`
    go on by itself with `farspan model set MODEL --min-sites N`.
    """
    asked = checked(AbsenceRequest, for_s=parse_seconds(duration))
    operator = OperatorClient(connect(profile))
    if not withdraw and (secure := operator.sites().secure):
        raise Refused(
            f'site {secure[0]} has the policy "secure", under which no job may lack a site'
        )
    for site in without:
        if withdraw:
            operator.withdraw_without(site)
        else:
            operator.consent_without(site, asked.for_s)
    _show_sites(operator.sites(), as_json)


@site_app.command("losses")
def list_losses(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List when sites were wiped or restored, and how they resumed."""
    _show_losses(OperatorClient(connect(profile)).losses(), as_json)


@site_app.command()
def resume(
    reloaded: Annotated[
        bool, Option("--reloaded", help="Every lost load and erasure has been sent again.")
    ] = False,
    accept_loss: Annotated[
        bool, Option("--accept-loss", help="Go on without the lost loads.")
    ] = False,
    accept_lost_erasures: Annotated[
        bool,
        Option("--accept-lost-erasures", help="Go on although erased users may have come back."),
    ] = False,
    note: Annotated[str, Option(help="A note that later manifests show at every site.")] = "",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Allow jobs again after this site was wiped or restored.

    It is refused until you have repeated the erasures and readmissions that the site lost, and with
    --reloaded the loads too. The refusal lists them, with their ids and times.
    """
    if reloaded == accept_loss:
        raise BadInput("give either --reloaded or --accept-loss; every later manifest says which")
    rows = "reloaded" if reloaded else "lost"
    word = checked(Resume, rows=rows, note=note, accept_lost_erasures=accept_lost_erasures)
    _show_losses(OperatorClient(connect(profile)).resume(word), as_json)


def _consent(
    profile: Path | None,
    change: SiteChange,
    wait: str | None,
    withdraw: bool,
    accept_loss: bool = False,
) -> Sites:
    operator, timeout_s = OperatorClient(connect(profile)), wait and parse_seconds(wait)
    if withdraw:
        return operator.withdraw(change)
    operator.consent(change, accept_loss)
    if timeout_s:
        operator.wait_changed(change, timeout_s)
    return operator.sites()


def _show_sites(sites: Sites, as_json: bool) -> None:
    def row(change: SiteChange, consents: Sequence[Consent], state: str) -> list[object]:
        heir = f" --heir {change.heir}" if change.heir else ""
        given = ", ".join(f"{consent.by} {iso_time(consent.time_us)}" for consent in consents)
        return [f"{change.action} {' '.join(change.sites)}{heir}", state, given]

    rows = [row(each.change, each.consents, "made") for each in sites.changes]
    rows += [
        row(p.change, p.consents, f"waits for {', '.join(p.waiting_for)}") for p in sites.pending
    ]
    changes = f"\n\n{table(['change', 'state', 'consents'], rows)}" if rows else ""
    absences = "".join(
        f"\n{each.by} consents to jobs without site {each.without} until {iso_time(each.until_us)}"
        for each in sites.absence_consents
    )
    show(sites, as_json, f"sites: {', '.join(sites.members)}{absences}{changes}")


def _words(word: Settlement) -> tuple[str, str, str]:
    return word.rows + ", without some erasures" * word.lost_erasures, word.by, word.note


def _show_losses(losses: list[Loss], as_json: bool) -> None:
    rows: list[list[object]] = [
        [
            loss.site,
            iso_time(loss.since_us) if loss.since_us else "its beginning",
            iso_time(loss.found_us),
            *(_words(loss.settlement) if loss.settlement else ("not settled", "", "")),
        ]
        for loss in losses
    ]
    header = ["site", "since", "found", "rows", "says", "note"]
    show(losses, as_json, table(header, rows) if rows else "no loss is known")

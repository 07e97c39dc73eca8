"""Keeps a site from consenting to a retirement before it has the versions that it must keep."""

from farspan.concurrency import wait_at_most
from farspan.errors import NotReady
from farspan.jobs.membership_sync import SHOW
from farspan.jobs.site import SETTLING_S, SiteServices

_ACCEPTING = "or pass --accept-loss to retire without waiting"


async def check_versions_are_spared(site: SiteServices, leaving: list[str]) -> None:
    """Raise NotReady unless two sites that stay have each version, as far as this one can help.

    A site that does not answer is waited for only if it would take a last copy along. Any other
    version is copied after the retirement, from the site that stays.
    """

    def unheard() -> list[str]:
        return [peer for peer in leaving if peer in site.state.unasked]

    await wait_at_most(site.host.log.until(lambda: not (unheard() or _uncopied(site))), SETTLING_S)
    uncopied = _uncopied(site)
    if last := [version for version, holders in uncopied.items() if not holders]:
        raise NotReady(
            f"site {site.name} is still copying {last[0]}, which no other remaining site has; run "
            f"this again once `farspan version list` shows it, {_ACCEPTING}"
        )
    awaited = leaving if uncopied else unheard()
    if awaited and await site.ask_leader(SHOW, awaited) != awaited:
        what = next(iter(uncopied), f"the list of the versions at site {', '.join(awaited)}")
        raise NotReady(f"site {site.name} is still copying {what}; run this again, {_ACCEPTING}")


def _uncopied(site: SiteServices) -> dict[str, list[str]]:
    """The versions that this site has yet to copy, in words, with their holders that stay."""
    unsure = {*site.state.leaving, *site.state.unasked}  # the latter may have been wiped since
    staying = [peer for peer in site.peers if peer not in unsure]
    return {
        f"version {version.number} of model {model}": [
            peer for peer in staying if version in offers.get(peer, ())
        ]
        for model, offers in site.state.offered.items()
        for version in site.state.kept_once(model)
        if not site.versions.published(model, version.number)
    }

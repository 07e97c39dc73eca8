"""The endpoints on the federation's sites and their losses."""

from aiohttp import web

from farspan.concurrency import wait_at_most
from farspan.jobs.api import Resume
from farspan.jobs.site import Site
from farspan.jobs.state import Settle
from farspan.transport.http import caller, json_response, read_json
from farspan.versions.api import Loss, Settlement

CATCH_UP_WAIT_S = 10.0


class SiteRoutes:
    """Any node answers them."""

    def __init__(self, site: Site) -> None:
        self._site = site
        site.host.api.route("GET", "/v1/losses", "submitter", self._list_losses)
        site.host.api.route("POST", "/v1/resume", "admin", self._resume)

    def losses(self) -> list[Loss]:
        """This site's, then those that the other sites have told it of."""
        history = self._site.state.history
        heard = (history.heard_from(peer).losses for peer in self._site.peers)
        return [*history.losses, *(loss for losses in heard for loss in losses)]

    def catching_up_with(self) -> list[str]:
        """The sites whose datasets, models and version numbers this one has yet to copy."""
        return self._site.state.unasked

    async def _list_losses(self, _request: web.Request) -> web.Response:
        await self._site.host.log.sync()
        return json_response(self.losses())

    async def _resume(self, request: web.Request) -> web.Response:
        site, resume = self._site, await read_json(request, Resume)
        await site.host.log.sync()
        await wait_at_most(site.host.log.until(lambda: not site.state.unasked), CATCH_UP_WAIT_S)
        last_changes_us = {d.name: site.rows.last_change_us(d.name) for d in site.rows.datasets()}
        settlement = Settlement(resume.rows, who(request), resume.note)
        await site.propose(Settle(settlement, last_changes_us))
        return json_response(site.state.history.losses)


def who(request: web.Request) -> str:
    """The caller, as records name people."""
    return f"{caller(request).name}@{caller(request).site}"

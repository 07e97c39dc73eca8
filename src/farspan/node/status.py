"""The status endpoint, and the page that shows it."""

import asyncio
import contextlib
from collections import Counter
from importlib import resources
from itertools import chain
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from farspan.border.api import LinkState
from farspan.border.service import Border
from farspan.concurrency import in_turns
from farspan.errors import FarspanError, NotFound
from farspan.jobs.reach import LINKS, REACH_TIMEOUT_S
from farspan.jobs.service import JobService
from farspan.jobs.status import setbacks
from farspan.node.process import Process
from farspan.node.status_api import (
    DatasetStatus,
    NodeStatus,
    Problem,
    SiteStatus,
    Survival,
)
from farspan.node.status_problems import find_problems, old_models
from farspan.node.survey import Survey
from farspan.node.survival import assess
from farspan.rows.holdings import overdue_erasures
from farspan.rows.service import RowService
from farspan.scores.farm_watch import WAIT_S, FarmWatch
from farspan.sitelog.host import Host
from farspan.specs import Spec
from farspan.transport.http import json_response, query
from farspan.versions.service import VersionService

FRESH_S = 2.0
COUNT_S = 1.0
ENDED_JOBS_SHOWN = 20

FILES = {
    "status.html": "text/html",
    "status.css": "text/css",
    "status.js": "text/javascript",
    "draw.js": "text/javascript",
}
PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


class _Freshness(Spec, frozen=True, kw_only=True):
    links_within_s: Annotated[float, Meta(ge=FRESH_S, le=86_400)] = FRESH_S


class Status:
    """Each look tries the nodes' disks, and the links inside the site and out of it."""

    def __init__(
        self,
        host: Host,
        process: Process,
        rows: RowService,
        versions: VersionService,
        border: Border,
        jobs: JobService,
        farms: FarmWatch,
    ) -> None:
        self._farms = farms
        self._host = host
        self._rows = rows
        self._versions = versions
        self._border = border
        self._jobs = jobs
        self._survey = Survey(host, process)
        host.api.route("GET", "/v1/status", "submitter", self._get)
        host.api.route("GET", "/", "submitter", self._file)
        host.api.route("GET", "/static/{name}", "submitter", self._file)

    async def gather(self, links_within_s: float, shared: bool = False) -> SiteStatus:
        """The links are tried again unless they were within that time.

        Only the freshest look tries every link inside the site. A `shared` one is the leader's.
        """
        host, site = self._host, self._jobs.site
        survey = self._survey.shared() if shared else self._survey.take(links_within_s <= FRESH_S)
        nodes, links, farms, awaited = await asyncio.gather(
            survey,
            self._links(links_within_s),
            self._farms.by_model(0 if shared else WAIT_S),
            self._awaited(),
        )
        datasets = [
            self._dataset(each.name, awaited.get(each.name))
            async for each in in_turns(self._rows.datasets())
            if self._rows.has_dataset(each.name)
        ]
        jobs = await self._jobs.statuses(limit=len(site.state.open) + ENDED_JOBS_SHOWN)
        sites = self._jobs.sites.overview()
        status = SiteStatus(
            site=host.config.site,
            node=host.config.node,
            now_us=host.clock.now_us(),
            leader=host.log.leader,
            nodes=nodes,
            links={peer: link for peer, link in links.items() if peer in sites.members},
            datasets=datasets,
            models={
                model: next((v for v in self._versions.reads.summaries(model) if v.latest), None)
                for model in self._jobs.models()
            },
            jobs=jobs,
            setbacks=setbacks(site),
            refused=self._jobs.refusals.standing(),
            bounded={
                name: bounded
                for name, model in site.state.models.items()
                if (bounded := site.engine.budget.bounded(model.spec))
            },
            overdue_erasures=overdue_erasures(self._rows.store),
            losses=self._jobs.sites.losses(),
            sites=sites,
            survival=self._survival(nodes),
            farms=farms,
            policy=host.config.policy,
        )
        status.problems.extend(find_problems(status))
        status.problems.extend(
            Problem("warning", f"model {model}", *warning)
            for model in status.models
            for warning in self._versions.reads.warnings(model)
        )
        status.problems.extend(old_models(status, host.config.max_model_age_s))
        return status

    def _survival(self, nodes: list[NodeStatus]) -> Survival:
        """A node that is not ready may have lost copies that the log still lists.

        A file that is lost for good is its dataset's problem, and no measure of the others' margin.
        """
        log, members = self._host.log, self._host.log.members()
        ready = {node.node for node in nodes if node.state in ("up", "draining")}
        rows = (file.intact_on(members) for file in self._rows.store.state.files.values())
        listed = filter(None, chain(rows, self._versions.holders()))
        files = Counter(tuple(ready.intersection(holders)) for holders in listed)
        keepers = {node for node, member in members.items() if member.keeper}
        return assess(log.placement(), keepers, ready, files)

    async def _links(self, within_s: float) -> dict[str, LinkState]:
        if leader := self._host.log.leader:
            with contextlib.suppress(FarspanError):
                return await self._host.rpc.call(leader, LINKS, within_s, REACH_TIMEOUT_S + 0.5)
        return self._border.links()

    async def _awaited(self) -> dict[str, int]:
        """By dataset. A large catalogue takes longer to read, and is counted by a later look."""
        counts = {
            d.name: self._rows.catalogues.count_awaited(d.name) for d in self._rows.datasets()
        }
        done, _ = await asyncio.wait(counts.values(), timeout=COUNT_S) if counts else ((), ())
        return {
            n: each.result() for n, each in counts.items() if each in done and not each.exception()
        }

    def _dataset(self, name: str, awaited: int | None) -> DatasetStatus:
        held = self._rows.holdings(name)
        return DatasetStatus(
            name=name,
            owner=held.dataset.owner,
            columns=held.dataset.columns,
            batches=held.batches,
            stored_bytes=held.stored_bytes,
            short_of_copies=held.short_of_copies,
            unreadable=held.unreadable,
            overdue_erasures=[erasure for erasure in held.erasures if erasure.overdue],
            exposure=self._jobs.site.engine.budget.standing(name),
            awaited_items=awaited,
            offered_items=self._rows.store.state.ledger(name).offered_count,
        )

    async def _get(self, request: web.Request) -> web.Response:
        return json_response(await self.gather(query(request, _Freshness).links_within_s))

    async def _file(self, request: web.Request) -> web.Response:
        name = request.match_info.get("name", "status.html")
        if name not in FILES:
            raise NotFound(f"the status page has no file {name!r}")
        body = await self._host.io((resources.files("farspan.node") / "static" / name).read_bytes)
        return web.Response(
            body=body, content_type=FILES[name], charset="utf-8", headers=PAGE_HEADERS
        )

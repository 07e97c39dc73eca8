"""What a job is likely to take: from the last one like it, or else from a sample of the rows."""

import asyncio
import math
from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from farspan.accountant import epsilon_of
from farspan.concurrency import both, race, together
from farspan.errors import Unavailable
from farspan.jobs import byte_cap, room
from farspan.jobs.api import SURVEY_S, Footprint, JobRequest, Prediction
from farspan.jobs.commands import Measured
from farspan.jobs.footprint import Size
from farspan.jobs.planning import Precedent, predict
from farspan.jobs.protocol import SURVEY, Capacity, Survey
from farspan.jobs.reach import unless_down
from farspan.jobs.site import COARSENESS, SiteServices
from farspan.runtime import popularity
from farspan.runtime.estimate import Data, Estimate, are_alike, estimate, most_masked_bytes
from farspan.runtime.trace import REPLAY
from farspan.specs import Forecast, check_secure_sites
from farspan.versions.api import Manifest

MEASURE_LINKS_S = 4.0
MORE_BYTES, FLAT_BYTES = 1.2, 2.0  # over the estimate: of a job like the last, and of a flat one
SAME_SIZE = 1.2  # the factor within which a rounded sample cannot tell two counts of rows apart


def _likely(coarse: Capacity) -> Capacity:
    rows, entries = (round(count / COARSENESS) for count in (coarse.rows, coarse.entries))
    return replace(coarse, rows=rows, entries=entries)


def _column_bytes(old: Manifest) -> float:
    return (old.wan_bytes or 0) / old.solution.columns


class Sizing:
    """Works on the leader. `warm` says whether the job would start from a parent."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.serve(SURVEY, self._survey_for)

    async def size_up(self, request: JobRequest, warm: bool) -> tuple[int, int]:
        """A job's estimate and its cap, in bytes. Raises `Refused` if it does not fit.

        Only a submitter's own cap is tight enough to be worth a look at the rows.
        """
        site = self._site
        known = {s: c for s, c in site.state.capacities.items() if s in site.peers_of(request)}
        dataset = site.state.model(request.model).spec.dataset
        alike = {s: c for s, c in known.items() if not c.exposure or c.exposure.dataset == dataset}
        must_look = request.cap_bytes and not self._precedent(request, warm)
        sizes = alike | {site.name: site.capacity(dataset)} if must_look else None
        expected = await self._expect(request, warm, sizes)
        return expected.bytes, self._cap_bytes(request, expected)

    async def dry_run(self, request: JobRequest, warm: bool) -> Prediction:
        """Measure every link, and predict the job."""
        site = self._site
        spec, sites = site.state.model(request.model).spec, site.sites_of(request)
        ample = await self._ample(request, warm, spec.dataset)
        demand = room.demand_of(site, spec, request, warm, ample.bytes)
        survey = Survey(spec.dataset, replace(demand, rounds=ample.rounds))
        found = await together(self._survey(each, survey) for each in sites)
        capacities = dict(zip(sites, found, strict=True))
        await site.propose(Measured(capacities))
        expected = await self._expect(request, warm, capacities)
        columns, cap_bytes = self._shape(request)[0], self._cap_bytes(request, expected)
        sizes = {name: _likely(each) for name, each in capacities.items()}
        rows = (
            sum(each.rows for each in sizes.values()) if all(c.footprint for c in found) else None
        )
        precedent = self._precedent(request, warm, rows) or self._precedent(request, not warm, rows)
        prediction = predict(request, spec.k, columns, sizes, cap_bytes, precedent, expected)
        nightly = min((each.nightly for each in prediction.exposure.values()), default=0.0)
        return replace(prediction, forecast=self._night(request, nightly) if warm else None)

    async def _ample(self, request: JobRequest, warm: bool, dataset: str) -> Estimate:
        """For which disks should have room. Only a precedent shows an open job's spectrum."""
        site = self._site
        expected = await self._expect(request, warm, {site.name: site.capacity(dataset)})
        is_known = expected.private or self._precedent(request, warm)
        more = MORE_BYTES if is_known else FLAT_BYTES
        return replace(expected, bytes=int(expected.bytes * more))

    def _night(self, request: JobRequest, nightly: float) -> Forecast | None:
        """A night costs about what its parent did. `nightly` is its usual exposure."""
        versions = self._site.versions
        number = (
            request.parent if isinstance(request.parent, int) else versions.latest(request.model)
        )
        old = versions.manifest(request.model, number or 0)
        if not (old and nightly and (privacy := old.solution.privacy)):
            return None
        cost, exposure = old.solution.quality.privacy_cost, old.solution.quality.exposure
        share = 1 if old.warm else nightly / (exposure or nightly)
        return Forecast(cost, cost, epsilon_of(privacy.mu_squared * share))

    def _shape(self, request: JobRequest) -> tuple[int, int, int]:
        """The job's columns, components and sites."""
        spec = self._site.state.model(request.model).spec
        columns = max(spec.k, self._site.rows.dataset(spec.dataset).columns)  # it may be empty yet
        return columns, spec.k, len(self._site.sites_of(request))

    def _cap_bytes(self, request: JobRequest, expected: Estimate) -> int:
        job = *self._shape(request), request.settings
        most_bytes = max(expected.bytes, estimate(*job).bytes)
        cap_bytes = request.cap_bytes or byte_cap.default_cap(most_bytes, most_masked_bytes(*job))
        byte_cap.admit(cap_bytes, expected.bytes, len(self._site.sites_of(request)))
        return cap_bytes

    async def _expect(
        self, request: JobRequest, warm: bool, sizes: dict[str, Capacity] | None
    ) -> Estimate:
        """Without `sizes`, no rows are read. Sites that they lack are taken to be like the rest."""
        site, data, secure = self._site, None, self._is_secure(sizes)
        if secure:
            check_secure_sites(len(site.sites))
        precedent = self._precedent(request, warm)
        if sizes:
            spec, parts = site.state.model(request.model).spec, sizes.values()
            scale = len(site.sites_of(request)) / len(sizes)
            data = Data(
                rows=sum(part.rows for part in parts) * scale / COARSENESS,
                entries=sum(part.entries for part in parts) * scale / COARSENESS,
                popularity=await popularity.shareable(site.host, site.rows, spec.dataset),
                private_sites=round(sum(part.exposure is not None for part in parts) * scale),
                masked=site.host.config.policy == "masked",
            )
        columns, k, sites = self._shape(request)
        expected = estimate(columns, k, sites, request.settings, warm, data, secure)
        if precedent and request.cap_bytes:
            # The last job's bytes may include relays and retries, and no refused job renews them.
            least = min(map(_column_bytes, self._alike(request, warm)), default=math.inf)
            precedent = precedent._replace(bytes_per_column=min(least, precedent.bytes_per_column))
        return precedent.amend(expected, columns) if precedent else expected

    def _is_secure(self, sizes: dict[str, Capacity] | None = None) -> bool:
        """Whether any site's policy is, as far as this one has heard."""
        site = self._site
        known = {peer: own.secure for peer, own in (site.state.capacities | (sizes or {})).items()}
        known |= {peer: view.secure for peer, view in site.state.membership.heard.items()}
        others = (known.get(peer) for peer in site.peers)
        return site.host.config.policy == "secure" or any(others)

    def _precedent(
        self, request: JobRequest, warm: bool, rows: int | None = None
    ) -> Precedent | None:
        """The newest version that is alike. `rows` are those of all sites now, if known."""
        if not (last := next(self._alike(request, warm), None)):
            return None
        phases = last.timeline[self._site.name]
        wall_s = sum(each.wall_s - each.critical_path_s.get(REPLAY, 0) for each in phases)
        work_s = max(0.0, wall_s - sum(each.links_s for each in phases))
        size = last.solution.rows / rows if rows else 1.0
        size = 1.0 if 1 / SAME_SIZE < size < SAME_SIZE else size
        rounds = last.solution.rounds
        return Precedent(last.version, rounds, _column_bytes(last), wall_s, work_s, warm, size)

    def _alike(self, request: JobRequest, warm: bool) -> Iterator[Manifest]:
        """The versions here that jobs like this one made among the same sites, newest first."""
        site = self._site
        for old in sorted(site.versions.kept(request.model), key=lambda old: -old.version):
            if (
                old.wan_bytes
                and site.name in old.timeline
                and are_alike(old.settings, request.settings)
                and (old.warm, sorted(old.cuts)) == (warm, site.sites_of(request))
                and old.solution.secure == self._is_secure()
                and old.solution.arithmetic == site.host.log.arithmetic()
                and (old.solution.quality.exposure is not None or not site.engine.budget.enforced)
            ):
                yield old

    async def _survey(self, where: str, survey: Survey) -> Capacity:
        site = self._site
        if where == site.name:
            return await self._survey_for(where, survey)
        call = site.border.call(where, SURVEY, survey, job=None, timeout_s=SURVEY_S)
        cause = f"site {where} does not answer, so a job would wait"
        return await unless_down(site, where, call, cause)

    async def _survey_for(self, _peer: str, survey: Survey) -> Capacity:
        site = self._site
        links = race(site.border.measure(None), asyncio.sleep(MEASURE_LINKS_S))
        _, measured = await both(links, self._measure(survey))
        if not measured:
            return site.capacity(survey.dataset)
        size, footprint = measured
        rows, entries = (round(COARSENESS * count) for count in (size.rows, size.entries))
        capacity = site.capacity(survey.dataset)  # whose rows count once for each day
        return replace(capacity, rows=rows, entries=entries, footprint=footprint)

    async def _measure(self, survey: Survey) -> tuple[Size, Footprint] | None:
        site = self._site
        with suppress(Unavailable):  # the rest of the plan holds without its rows
            if survey.job:
                return await room.measure(site, site.rows.now(survey.dataset), survey.job)
        return None

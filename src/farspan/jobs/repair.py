"""Copies a version, or the blocks of it that are lost, from another site.

A job that starts from the version pays for the copy. Otherwise it is background traffic.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import TypeVar

from msgspec.structs import replace

from farspan.border.api import Purpose
from farspan.concurrency import Backoff, first_of
from farspan.errors import FarspanError, NotFound, NotReady, Refused, Unavailable
from farspan.jobs import byte_cap
from farspan.jobs.commands import KeepBlocks
from farspan.jobs.protocol import Definition
from farspan.jobs.site import LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.jobs.state import Job
from farspan.specs import Name
from farspan.transport.api import Answer, Method, Request
from farspan.versions.api import Manifest, StagedBlock
from farspan.versions.block import record_words

LOST_AFTER_S = 10.0  # nodes that are only restarting come back sooner
SILENT_AFTER_S = 5.0  # of a site, before the next is asked
TICK_S = 0.5
BLOCK_TIMEOUT_S = 120.0
MANIFEST_TIMEOUT_S = 20.0

MANIFEST: Method[tuple[str, int, str], Manifest] = Method(
    "jobs.manifest", tuple[Name, int, str], Manifest
)
"""Takes a model's name, the version's number, and the model's id."""
BLOCK: Method[tuple[str, int, int], bytes] = Method("jobs.block", tuple[Name, int, int], bytes)


Version = TypeVar("Version")

logger = logging.getLogger(__name__)


class Nowhere(Unavailable):
    """Every other site has answered that it lacks the version."""


def serve(site: SiteServices) -> None:
    """Let other sites copy the versions that are published here, and repair this site's."""

    def published(model: str, number: int) -> Manifest:
        manifest = site.versions.manifest(model, number)
        if manifest is None or model in site.state.apart:
            raise NotFound(f"site {site.name} has no version {number} of {model}")
        if not site.versions.published(model, number):
            raise NotReady(f"site {site.name} has not published version {number} of {model}")
        return manifest

    async def manifest(_peer: str, request: tuple[str, int, str]) -> Manifest:
        model, number, model_id = request
        if (found := published(model, number)).model_id != model_id:
            raise NotFound(f"site {site.name} has the versions of another model {model}")
        ledger = site.rows.store.state.ledgers.get(found.model.dataset)
        if ledger and not (found.dataset_id or found.catalogue_digest or ledger.dataset.id):
            # An earlier release made it, and the site that copies it may have other items by now.
            return replace(found, catalogue_digest=ledger.digest_at(found.solution.columns))
        return found

    async def block(_peer: str, request: tuple[str, int, int]) -> bytes:
        published(*request[:2])
        return await site.versions.export_block(*request)

    site.serve(MANIFEST, manifest)
    site.serve(BLOCK, block)
    _Repairer(site)


async def obtain(site: SiteServices, definition: Definition, number: int) -> None:
    """Make sure that this site has a committed version of a job's model."""
    model = definition.model_name
    if (held := site.versions.manifest(model, number)) and held.model_id == definition.model.id:
        await _publish_copied_parent(site, site.state.job(definition.job))
        return
    manifest = await _fetch_manifest(site, model, number, definition.model.id)
    if number == definition.parent:
        _check_affordable(site, definition, manifest)
    await site.propose(KeepBlocks(definition.job, manifest.job))
    await _copy_whole(site, manifest)


async def copy_version(site: SiteServices, model: str, number: int, job: str | None = None) -> None:
    """Outside any job: copy a version that the jobs table wants, and so keeps the blocks of."""
    manifest = await _fetch_manifest(site, model, number, site.state.model(model).id)
    if job not in (None, manifest.job):
        raise Unavailable(f"version {number} of {model} came from job {manifest.job}, not {job}")
    await _copy_whole(site, manifest)


async def keep_copying(
    site: SiteServices,
    missing: Callable[[], list[tuple[str, Version]]],
    copy: Callable[[str, Version], Awaitable[None]],
) -> None:
    """Copy each model's missing version, with ever longer pauses while that fails."""
    pause_s = RETRY_S
    while True:
        await site.host.log.until(missing)
        for model, version in missing():
            try:
                await copy(model, version)
                pause_s = RETRY_S
            except FarspanError as error:
                logger.warning("cannot copy version %s of %s yet: %s", version, model, error)
                await asyncio.sleep(pause_s := min(2 * pause_s, LONGEST_PAUSE_S))


def _check_affordable(site: SiteServices, definition: Definition, manifest: Manifest) -> None:
    solution, copied = manifest.solution, len(site.copying[_key(manifest)].blocks)
    columns = max(0, solution.columns - copied * solution.strip_width)
    words = record_words(solution.k, has_idf=True, has_reliability=True)
    size_bytes = 4 * columns * (words + solution.k // 8)  # with the spare directions
    room_bytes = byte_cap.spendable(definition.cap_bytes, len(site.sites_of(definition.request)))
    if size_bytes + definition.estimate_bytes > room_bytes:
        raise Refused(
            f"site {site.name} lacks version {manifest.version}, which the job starts from, and "
            f"copying its {size_bytes:,} bytes would pass the byte cap of "
            f"{definition.cap_bytes:,}; raise the cap, or submit with `--parent none`"
        )


def _key(manifest: Manifest) -> tuple[str, int]:
    return manifest.model.name, manifest.version


async def _copy_whole(site: SiteServices, manifest: Manifest) -> None:
    copying = site.copying[key := _key(manifest)]
    async with copying.lock:
        if site.versions.model_ids().get(key[0], manifest.model_id) != manifest.model_id:
            raise Unavailable(f"site {site.name} still has an earlier model {key[0]}")
        if not site.versions.published(*key):
            while len(copying.blocks) < len(manifest.digests):
                copying.blocks.append(await _copy(site, manifest, len(copying.blocks)))
            blocks, copying.blocks = copying.blocks, []  # if the hold fails, some are lost
            await site.versions.hold(manifest, blocks)
        await site.versions.amend(manifest)  # a restored site may hold it, without the account
        await site.versions.publish(*key)


async def _publish_copied_parent(site: SiteServices, job: Job) -> None:
    """Finish an `obtain` that stopped after its hold. Only a published version is ever retired."""
    model, number = job.definition.model_name, job.definition.parent
    if number is None or site.versions.published(model, number):
        return
    manifest = site.versions.manifest(model, number)
    if manifest and manifest.job == job.copied_job and manifest.job not in site.state.open:
        await site.versions.publish(model, number)


class _Repairer:
    """Every node watches for lost blocks, so that a new leader does not start to wait afresh."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        self._lost_at: dict[str, float] = {}  # by the version's job
        site.host.keep_running("jobs.watch_versions", self._keep_watching)
        site.host.log.while_leader("jobs.repair_versions", self._keep_repaired)

    async def _keep_watching(self) -> None:
        while True:
            jobs = (manifest.job for manifest, _ in self._site.versions.lost())
            self._lost_at = {job: self._lost_at.get(job, monotonic()) for job in jobs}
            await asyncio.sleep(TICK_S)

    def _is_due(self, manifest: Manifest) -> bool:
        """Only a node that is down can still come back with the blocks."""
        log, lost_at = self._site.host.log, self._lost_at.get(manifest.job, math.inf)
        return log.members().keys() <= set(log.live()) or monotonic() > lost_at + LOST_AFTER_S

    async def _keep_repaired(self) -> None:
        """Each version has its own task, so that one which cannot be had holds up no other."""
        site = self._site
        repairs: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                repairs = {job: task for job, task in repairs.items() if not task.done()}
                for manifest, indices in site.versions.lost():
                    if manifest.job not in repairs and self._is_due(manifest):
                        repairs[manifest.job] = tasks.create_task(self._repair(manifest, indices))
                for job in [*site.state.open.values(), *site.state.closed.values()]:
                    if job.outcome and job.copied_job:
                        await _publish_copied_parent(site, job)
                await asyncio.sleep(TICK_S)

    async def _repair(self, manifest: Manifest, indices: list[int]) -> None:
        site, key = self._site, _key(manifest)
        try:
            for index in indices:
                await _copy(site, manifest, index)
        except FarspanError as error:
            logger.warning("cannot repair the version of job %s: %s", manifest.job, error)
            hopeless = isinstance(error, Nowhere) and site.versions.published(*key)
            if hopeless and site.host.log.members().keys() <= set(site.host.log.live()):
                await site.versions.give_up(*key)


async def _fetch_manifest(site: SiteServices, model: str, number: int, model_id: str) -> Manifest:
    request = (model, number, model_id)
    return await _from_any(site, (model, number), MANIFEST, request, Purpose.CALLS)


async def _copy(site: SiteServices, manifest: Manifest, index: int) -> StagedBlock:
    key = _key(manifest)
    payload = await _from_any(site, key, BLOCK, (*key, index), Purpose.MESSAGES)
    return await site.versions.import_block(manifest.job, payload, manifest.digests[index])


def _payer(site: SiteServices, version: tuple[str, int], peer: str) -> str | None:
    """A job that starts from the version, if there is one in which that site takes part."""
    definitions = (job.definition for job in site.state.undecided())
    starting = (d for d in definitions if (d.model_name, d.parent) == version)
    return next((d.job for d in starting if peer not in d.request.without), None)


async def _from_any(
    site: SiteServices,
    version: tuple[str, int],
    method: Method[Request, Answer],
    request: Request,
    purpose: Purpose,
) -> Answer:
    """Ask the sites in turn: first those that a job pays for, and of those the nearest."""
    copying = site.copying[version]
    await copying.backoff.wait(0)
    links, away = site.links(), site.unreachable()

    def distance(peer: str) -> tuple[bool, bool, float]:
        return peer in away, not _payer(site, version, peer), links[peer].round_trip_s or 1.0

    timeout_s = BLOCK_TIMEOUT_S if purpose is Purpose.MESSAGES else MANIFEST_TIMEOUT_S
    errors: list[FarspanError] = []
    for peer in sorted(site.peers, key=distance):
        call = site.border.call(
            peer,
            method,
            request,
            job=_payer(site, version, peer),
            timeout_s=timeout_s,
            purpose=purpose,
            backoff=copying.backoff,
        )
        try:
            answer = await first_of(call, _fail_when_silent(site, peer))
        except FarspanError as error:
            errors.append(error)
        else:
            copying.backoff = Backoff(RETRY_S)
            return answer
    kind = Nowhere if all(isinstance(error, NotFound) for error in errors) else Unavailable
    cause = "; ".join(map(str, errors)) or "there is no other site"
    raise kind(f"site {site.name} has lost a version, and cannot copy {version}: {cause}")


async def _fail_when_silent(site: SiteServices, peer: str) -> None:
    await asyncio.sleep(SILENT_AFTER_S)
    while site.border.links()[peer].silent_s < SILENT_AFTER_S:
        await asyncio.sleep(TICK_S)
    raise Unavailable(f"site {peer} does not answer")

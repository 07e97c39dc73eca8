"""Copies a version, or the blocks of it that are lost, from another site.

These bytes are in the audit ledger, but belong to no job and count against no cap.
"""

import asyncio
import contextlib
import logging

from farspan.errors import FarspanError, NotFound, Unavailable
from farspan.jobs.protocol import Charter
from farspan.jobs.site import Site
from farspan.jobs.state import Job, Shelter
from farspan.specs import Name
from farspan.transport.api import Answer, Method, Request
from farspan.versions.api import Manifest, StagedBlock

LOST_AFTER_S = 10.0  # nodes that are only restarting come back sooner
BLOCK_TIMEOUT_S = 120.0
MANIFEST_TIMEOUT_S = 20.0

MANIFEST: Method[tuple[str, int], Manifest] = Method("jobs.manifest", tuple[Name, int], Manifest)
BLOCK: Method[tuple[str, int, int], bytes] = Method("jobs.block", tuple[Name, int, int], bytes)


logger = logging.getLogger(__name__)


def serve(site: Site) -> None:
    """Let other sites copy the versions that are published here, and repair this site's."""

    def published(model: str, number: int) -> Manifest:
        manifest = site.versions.manifest(model, number)
        if manifest is None or not site.versions.published(model, number):
            raise NotFound(f"site {site.name} has not published version {number} of {model}")
        return manifest

    async def manifest(_peer: str, request: tuple[str, int]) -> Manifest:
        return published(*request)

    async def block(_peer: str, request: tuple[str, int, int]) -> bytes:
        published(*request[:2])
        return await site.versions.export_block(*request)

    site.border.serve(MANIFEST, manifest)
    site.border.serve(BLOCK, block)
    site.host.log.while_leader("jobs.repair_versions", lambda: _keep_repaired(site))


async def obtain(site: Site, charter: Charter, number: int) -> None:
    """Make sure that this site has a committed version of a job's model."""
    model = charter.model.spec.name
    if site.versions.manifest(model, number):
        await _publish_copied_parent(site, site.state.job(charter.job))
        return
    manifest = await _from_any(site, MANIFEST, (model, number), MANIFEST_TIMEOUT_S)
    await site.propose(Shelter(charter.job, manifest.job))
    await _copy_whole(site, manifest)


async def copy_version(site: Site, model: str, number: int) -> None:
    """Outside any job: copy a version that the jobs table wants, and so keeps the blocks of."""
    await _copy_whole(site, await _from_any(site, MANIFEST, (model, number), MANIFEST_TIMEOUT_S))


async def _copy_whole(site: Site, manifest: Manifest) -> None:
    blocks = [await _copy(site, manifest, index) for index in range(len(manifest.digests))]
    await site.versions.hold(manifest, blocks)
    await site.versions.amend(manifest)  # a restored site may hold it, without the job's account
    await site.versions.publish(manifest.model.name, manifest.version)


async def _publish_copied_parent(site: Site, job: Job) -> None:
    """Finish an `obtain` that stopped after its hold. Only a published version is ever retired."""
    model, number = job.charter.model.spec.name, job.charter.parent
    if number is None or site.versions.published(model, number):
        return
    manifest = site.versions.manifest(model, number)
    if manifest and manifest.job == job.sheltered and manifest.job not in site.state.open:
        await site.versions.publish(model, number)


async def _keep_repaired(site: Site) -> None:
    while True:
        await asyncio.sleep(LOST_AFTER_S)
        for job in [*site.state.open.values(), *site.state.closed.values()]:
            if job.outcome and job.sheltered:
                await _publish_copied_parent(site, job)
        if not site.versions.lost():
            continue
        await asyncio.sleep(LOST_AFTER_S)
        for manifest, indices in site.versions.lost():
            try:
                for index in indices:
                    await _copy(site, manifest, index)
            except FarspanError as error:
                logger.warning("cannot repair the version of job %s: %s", manifest.job, error)


async def _copy(site: Site, manifest: Manifest, index: int) -> StagedBlock:
    request = (manifest.model.name, manifest.version, index)
    payload = await _from_any(site, BLOCK, request, BLOCK_TIMEOUT_S)
    return await site.versions.import_block(manifest.job, payload, manifest.digests[index])


async def _from_any(
    site: Site, method: Method[Request, Answer], request: Request, timeout_s: float
) -> Answer:
    """Ask the sites in turn, nearest first."""
    links, away = site.links(), site.unreachable()

    def distance(peer: str) -> tuple[bool, float]:
        return peer in away, links[peer].round_trip_s or 1.0

    for peer in sorted(site.peers, key=distance):
        with contextlib.suppress(FarspanError):
            return await site.border.call(peer, method, request, job=None, timeout_s=timeout_s)
    raise Unavailable(f"site {site.name} has lost a version, and no site can supply {request}")

"""A refused job renews nothing, so no stale fact may have jobs refused."""

from msgspec.structs import replace

from farspan.jobs.api import JobRequest
from farspan.jobs.commands import Measured
from farspan.jobs.sizing import Sizing
from farspan.versions.service import VersionService
from tests.jobs.stage import on_stage


@on_stage()
async def test_one_job_with_many_bytes_does_not_have_later_ones_refused(stage, monkeypatch):
    def with_relays(versions, model):
        def phases(old):
            return old.timeline | {site: old.timeline.get(site, []) for site in old.cuts}

        bytes_of = {1: 10**5, 2: 10**8}
        return [
            replace(old, wan_bytes=bytes_of.get(old.version, old.wan_bytes), timeline=phases(old))
            for old in kept(versions, model)
        ]

    kept = VersionService.kept
    monkeypatch.setattr(VersionService, "kept", with_relays)
    monkeypatch.setattr(Sizing, "_alike", lambda own, *_: iter(own._site.versions.kept("m")[::-1]))
    for job in "usual", "relayed":
        await stage.commit(job, warm=False)
    assert (await stage.jobs["a"].plan(JobRequest(model="m", warm=False))).wan_bytes == 10**8
    await stage.commit("later", warm=False, cap_bytes=10**7)


@on_stage(policy="open")
async def test_a_site_s_policy_is_not_that_of_its_last_job(stage):
    site = stage.cluster["a"].services[await stage.cluster["a"].leader()].jobs.site
    await stage.commit("first")
    await site.propose(Measured({"b": replace(site.state.capacities["b"], secure=True)}))
    sizing = Sizing.__new__(Sizing)
    sizing._site = site
    assert not sizing._is_secure()

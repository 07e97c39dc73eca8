"""Datasets and models of earlier releases have no ids, and live beside those that do."""

import asyncio

import pytest
from msgspec.structs import replace

from farspan.errors import Conflict, Refused
from farspan.jobs import models
from farspan.jobs.api import Resume
from farspan.rows import catalogue
from farspan.versions.service import VersionService
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_identity import client, fork, holding_back_deletions
from tests.jobs.test_pasts import add_c, apart, clean_up, commit_and_close, declare, owners, run
from tests.support.site import eventually


@pytest.fixture
def upgrade():
    """Declarations have no ids until this is called."""
    with pytest.MonkeyPatch.context() as patch:
        for module in (models, catalogue):
            patch.setattr(module, "new_id", lambda _now_us: "")
        yield patch.undo


@on_stage()
async def test_they_can_be_deleted_and_declared_again_while_a_site_is_away(stage, upgrade):
    """It goes away after it has agreed, and before it has dropped its rows."""
    await commit_and_close(stage, "j1")
    upgrade()
    with holding_back_deletions("c"):
        await clean_up(stage, "a")
        await stage.stop("c")
    await stage.rows["a"].create_dataset("d", columns=4)
    await stage.start("c")
    await declare(stage, "a")
    await stage.put("b", "new")
    manifest = await stage.commit("j2")
    assert (manifest.version, manifest.parent, manifest.solution.rows) == (2, None, 1)
    assert not any(stage.manifest(site, 1) for site in SITES)


@on_stage()
async def test_a_wiped_owner_that_declares_them_again_gets_them_back(stage, upgrade):
    await commit_and_close(stage, "j1")
    upgrade()
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await declare(stage, "a", wait=False)
    await stage.put("a", "first")
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await eventually(lambda: stage.table("a").history.losses and not stage.table("a").unasked)
    await stage.operator["a"].resume(Resume(rows="reloaded"))
    manifest = await stage.commit("j2")
    assert (manifest.parent, manifest.solution.rows) == (1, 3)


@pytest.mark.parametrize("again", [False, True])
@on_stage()
async def test_an_added_site_s_own_do_not_act_on_the_federation(stage, upgrade, monkeypatch, again):
    first = await apart(stage, monkeypatch)
    await declare(stage, "c")
    for job in ("j1", "j2"):
        await run(stage, job, "c")
    await clean_up(stage, "c")
    if again:
        await declare(stage, "c")
        await stage.put("c", "trial")
        await run(stage, "j3", "c")
    upgrade()
    await add_c(stage, monkeypatch)
    if again:
        with pytest.raises(Refused, match="from before it joined"):
            await run(stage, "refused", "a")
        await clean_up(stage, "c")
        await eventually(lambda: not stage.services("a").jobs.sites.overview().disputes)
    await eventually(lambda: stage.latest() == [1, 1, 1])
    await eventually(lambda: not stage.table("c").unasked)  # the model may come before the dataset
    assert [owners(stage, site) for site in SITES] == [{"d": "a"}] * 3
    assert stage.manifest("c", 1).digests == first.digests
    manifest = await stage.commit("j2")
    assert (manifest.parent, manifest.solution.rows) == (1, 2)


@on_stage()
async def test_an_old_version_is_not_read_under_a_forked_site_s_names(stage, upgrade, monkeypatch):
    hold = VersionService.hold

    async def as_before(versions, manifest, *rest):
        digest = manifest.catalogue_digest if manifest.cuts else None  # only a copy has its cuts
        await hold(versions, replace(manifest, catalogue_digest=digest), *rest)

    monkeypatch.setattr(VersionService, "hold", as_before)
    await fork(stage)
    assert stage.services("b").versions.manifest("n", 1).catalogue_digest is None
    model = await asyncio.to_thread(client(stage, "a").model, "n", 1, wait_s=30)
    with pytest.raises(Conflict, match="other columns"):
        await asyncio.to_thread(model.names.all)

"""Nothing that a site did before it joined, or after it was retired, acts on the federation."""

import asyncio

import pytest
from msgspec.structs import replace

from farspan.errors import Conflict, Forbidden, Refused
from farspan.jobs.api import Resume, SiteChange
from farspan.specs import ModelSpec
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually

MODEL = ModelSpec(name="m", dataset="d", k=2)
ADD_C = SiteChange(action="add", sites=("c",))


async def configure(stage, monkeypatch, **federations):
    """Start sites again, each with a configuration that lists the given sites."""
    layout = stage.cluster.layout
    await asyncio.gather(*map(stage.stop, federations))

    def config(site, node):
        whole, sites = type(layout).config(layout, site, node), federations.get(site, SITES)
        peers = {name: nodes for name, nodes in whole.peers.items() if name in sites}
        return replace(whole, sites=list(sites), peers=peers)

    monkeypatch.setattr(layout, "config", config)
    await asyncio.gather(*map(stage.start, federations))


async def declare(stage, site, dataset="d", wait=True):
    await stage.rows[site].create_dataset(dataset, columns=COLUMNS)
    await stage.jobs[site].create_model(replace(MODEL, dataset=dataset))
    if wait:
        await stage.jobs[site].wait_declared("m")


async def run(stage, job, at):
    await stage.submit(job, at)
    return stage.manifest(at, (await stage.wait(job, at)).version)


async def commit_and_close(stage, job):
    await stage.commit(job)
    await eventually(lambda: not any(stage.table(site).open for site in SITES))


async def clean_up(stage, site):
    await stage.jobs[site].delete_model("m")
    await stage.rows[site].delete_dataset("d")


async def apart(stage, monkeypatch, federation="ab"):
    """Site c is on its own. The others have dataset d, model m and the version of job j1."""
    await asyncio.gather(*map(stage.stop, SITES))
    for site in SITES:
        stage.wipe(site)
    await configure(stage, monkeypatch, c="c", **dict.fromkeys(federation, federation))
    await declare(stage, "a")
    for site in federation:
        await stage.put(site, "first")
    return await run(stage, "j1", "a")


async def add_c(stage, monkeypatch):
    await configure(stage, monkeypatch, a=SITES, b=SITES, c=SITES)
    for site in "ab":
        await stage.operator[site].consent(ADD_C)
    for site in "ab":
        await stage.operator[site].wait_changed(ADD_C, 60)
    await eventually(lambda: not any(stage.table(site).unasked for site in SITES))


def owners(stage, site):
    return {each.name: each.owner for each in stage.services(site).rows.datasets()}


@on_stage()
async def test_what_an_added_site_once_deleted_stays_at_the_others(stage, monkeypatch):
    first = await apart(stage, monkeypatch)
    await declare(stage, "c")
    await stage.put("c", "trial")
    for job in ("j1", "j2"):
        await run(stage, job, "c")
    await clean_up(stage, "c")
    await add_c(stage, monkeypatch)
    assert [owners(stage, site) for site in SITES] == [{"d": "a"}] * 3
    manifest = await stage.commit("j2")
    assert (manifest.version, manifest.parent, manifest.solution.rows) == (2, 1, 2)
    assert stage.manifest("c", 1).digests == first.digests


@on_stage()
async def test_what_a_founder_deleted_on_its_own_stays_at_the_others(stage, monkeypatch):
    await apart(stage, monkeypatch, "a")
    await declare(stage, "c")
    await clean_up(stage, "c")
    await configure(stage, monkeypatch, a=SITES, b=SITES, c=SITES)
    await stage.jobs["a"].wait_declared("m")
    assert (await stage.commit("j2")).solution.rows == 1


@on_stage()
async def test_a_trial_s_model_versions_and_choices_stay_apart_until_deleted(stage, monkeypatch):
    first = await apart(stage, monkeypatch)
    await declare(stage, "c", "trial")
    await stage.jobs["c"].delete_model("m")
    await declare(stage, "c", "trial")
    numbers = [(await run(stage, job, "c")).version for job in ("j1", "j2", "j3")]
    await stage.versions["c"].roll_back("m", numbers[1])
    await add_c(stage, monkeypatch)
    await stage.submit("refused")
    with pytest.raises(Refused, match="from before it joined"):
        await stage.wait("refused")
    assert [owners(stage, site) for site in "ab"] == [{"d": "a"}] * 2
    assert stage.latest()[:2] == [1, 1]
    disputes = (await stage.operator["c"].sites()).disputes
    assert {each.subject for each in disputes} == {"dataset trial", "model m"}
    with pytest.raises(Conflict, match="model m uses"):
        await stage.rows["c"].delete_dataset("trial")

    await stage.jobs["c"].delete_model("m")
    await eventually(lambda: stage.latest() == [1, 1, 1])
    assert stage.manifest("c", 1).digests == first.digests
    manifest = await stage.commit("j2")
    assert (manifest.parent, manifest.solution.rows) == (1, 2)


@pytest.mark.parametrize("kept", [False, True])
@on_stage()
async def test_rows_from_before_a_site_joined_count_only_on_its_word(stage, monkeypatch, kept):
    await apart(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS)
    await stage.put("c", "early")
    await add_c(stage, monkeypatch)
    with pytest.raises(Refused, match="from before it joined"):
        await run(stage, "j2", "a")
    if kept:
        await stage.rows["c"].create_dataset("d", columns=COLUMNS)
    else:
        await stage.rows["c"].delete_dataset("d")
    await eventually(lambda: owners(stage, "c") == {"d": "a"} and not stage.table("c").unasked)
    await eventually(lambda: not stage.services("a").jobs.sites.overview().disputes)
    assert (await stage.commit("j3")).solution.rows == 2 + kept


@on_stage()
async def test_a_wiped_site_does_not_take_a_dataset_over_by_declaring_it(stage):
    await stage.rows["c"].create_dataset("theirs", columns=4)
    await stage.jobs["c"].wait_dataset_declared("theirs")
    await stage.commit("j1")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await stage.rows["a"].create_dataset("theirs", columns=4)
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await eventually(lambda: stage.table("a").history.losses and not stage.table("a").unasked)
    await eventually(lambda: len({owners(stage, site)["theirs"] for site in SITES}) == 1)
    assert owners(stage, "a")["theirs"] == "c"
    with pytest.raises(Forbidden):
        await stage.rows["a"].delete_dataset("theirs")


@on_stage()
async def test_a_restored_site_does_not_obey_a_retired_one(stage):
    await commit_and_close(stage, "j1")
    await stage.back_up("b")
    known = stage.table("b").membership.heard["a"]
    await stage.stop("a")
    await retire(stage, "a", heir="b")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.start("a")
    await stage.jobs["a"].delete_model("m")
    rows = stage.services("a").rows
    await rows.delete("d", 1, id=rows.dataset("d").id)  # as an earlier release could, alone
    await stage.lose("b")
    await eventually(lambda: stage.table("b").membership.heard["a"] != known)
    await stage.start("c")
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked)
    await stage.operator["b"].resume(Resume(rows="reloaded"))
    assert [owners(stage, site) for site in "bc"] == [{"d": "b"}] * 2
    manifest = await run(stage, "j2", "b")
    assert (manifest.parent, manifest.solution.rows) == (1, 2)


@on_stage()
async def test_a_model_that_a_restored_home_deletes_takes_its_later_versions_along(
    stage, by_snapshot
):
    await commit_and_close(stage, "j1")
    await stage.back_up("a")
    await stage.commit("j2")
    await stage.commit("j3")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await stage.jobs["a"].delete_model("m")
    await stage.jobs["a"].create_model(replace(MODEL, k=3))
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await eventually(lambda: stage.table("a").history.losses and not stage.table("a").unasked)
    await stage.operator["a"].resume(Resume(rows="reloaded"))
    manifest = await stage.commit("j4")
    assert (manifest.version, manifest.parent, manifest.model.k) == (4, None, 3)
    assert not any(stage.manifest(site, number) for site in SITES for number in (1, 2, 3))


@on_stage()
async def test_a_wiped_home_that_declares_the_same_again_gets_its_versions_back(stage):
    await stage.commit("j1")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await stage.rows["a"].create_dataset("d", columns=COLUMNS)
    await stage.jobs["a"].create_model(MODEL)
    await stage.put("a", "first")
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await eventually(lambda: stage.table("a").history.losses and not stage.table("a").unasked)
    await stage.operator["a"].resume(Resume(rows="reloaded"))
    manifest = await stage.commit("j2")
    assert (manifest.parent, manifest.solution.rows) == (1, 3)

"""Sites are added and retired, and models and datasets deleted."""

import asyncio
import json
import subprocess
import sys
from functools import partial

import pytest
import scipy.sparse

from farspan.client.connection import url
from farspan.client.site import Client
from farspan.errors import Conflict, Forbidden, NotFound, NotReady, Refused
from farspan.jobs import deletion
from farspan.jobs.api import JobRequest, Resume, SiteChange
from farspan.jobs.commands import Close
from farspan.jobs.site import SiteServices
from farspan.rows.api import Dataset
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.support.site import eventually


def delete_dataset(stage, site):
    call = stage.cluster[site].connect().call
    return asyncio.to_thread(call, "DELETE", url("datasets", "d"), Dataset)


async def retire(stage, site, heir=None):
    change = SiteChange(action="retire", sites=(site,), heir=heir)
    remaining = [each for each in SITES if each != site]
    for each in remaining:
        assert site in (await stage.operator[each].sites()).members
        await stage.operator[each].consent(change)
    for each in remaining:
        await stage.operator[each].wait_changed(change, 60)


@on_stage()
async def test_the_heir_of_a_dead_home_goes_on_with_its_models_and_datasets(stage):
    await stage.commit("j1")
    stage.script.gate("a", "end")
    await stage.submit("stranded")
    await eventually(lambda: stage.table("b").job("stranded").promised)
    await stage.stop("a")
    await retire(stage, "a", heir="c")
    with pytest.raises(Refused, match="site a was retired"):
        await stage.wait("stranded", at="b")
    await eventually(lambda: not stage.table("b").open)

    await stage.rows["c"].widen("d", COLUMNS + 1)
    await stage.jobs["c"].wait_dataset_declared("d")
    await stage.submit("j3", at="b")
    status = await stage.wait("j3", at="b")
    manifest = stage.manifest("b", status.version)
    assert (status.home, manifest.version, manifest.parent) == ("c", 3, 1)
    assert (manifest.solution.rows, manifest.solution.columns) == (2, COLUMNS + 1)
    assert (list(manifest.cuts), manifest.retired_sites) == (["b", "c"], ["a"])

    await stage.start("a")
    await eventually(lambda: stage.table("a").membership.sites == ("b", "c"))
    with pytest.raises(Refused, match="not one of the federation's"):
        await stage.submit("j4", at="a")
    await eventually(lambda: not stage.table("a").open)


@on_stage()
async def test_a_job_that_waits_for_a_site_is_refused_when_that_is_retired(stage):
    await stage.stop("c")
    await stage.submit("waits")
    await retire(stage, "c")
    with pytest.raises(Refused, match="site c was retired"):
        await stage.wait("waits")
    await eventually(lambda: not stage.table("a").open and not stage.table("b").open)

    await stage.lose("a")  # its configuration still lists site c
    await eventually(stage.services("a").jobs.sites.losses)
    await stage.operator["a"].resume(Resume(rows="lost"))
    await stage.submit("next")
    assert list(stage.manifest("b", (await stage.wait("next")).version).cuts) == ["a", "b"]


@on_stage()
async def test_a_model_can_be_deleted_as_soon_as_its_job_is_final(stage, monkeypatch):
    asked, propose, is_closing = asyncio.Event(), SiteServices.propose, deletion._is_closing

    async def closing_late(site, command):
        if isinstance(command, Close):
            await asked.wait()
        await propose(site, command)

    monkeypatch.setattr(SiteServices, "propose", closing_late)
    monkeypatch.setattr(deletion, "_is_closing", lambda *model: asked.set() or is_closing(*model))
    await stage.commit("j")
    assert await stage.jobs["a"].delete_model("m") == []


@on_stage()
async def test_a_deleted_model_goes_everywhere_and_its_numbers_are_not_used_again(stage):
    await stage.commit("j1")
    await stage.submit("j2", wait_for_seal="never")
    with pytest.raises(Conflict, match="job j2"):
        await stage.jobs["a"].delete_model("m")
    await stage.jobs["a"].cancel("j2")
    await eventually(lambda: not stage.table("a").open)
    with pytest.raises(Forbidden, match="site a"):
        await stage.jobs["b"].delete_model("m")
    with pytest.raises(NotFound):
        await stage.jobs["a"].delete_model("other")

    await stage.stop("c")
    assert await stage.jobs["a"].delete_model("m") == await stage.jobs["a"].delete_model("m") == []
    await eventually(lambda: stage.services("b").versions.latest("m") is None)
    folders = [stage.cluster["b"].data_dir(node) / "versions" for node in stage.cluster["b"].nodes]
    await eventually(lambda: not any(f.is_file() for folder in folders for f in folder.rglob("*")))
    await stage.jobs["b"].create_model(ModelSpec(name="m", dataset="d", k=3))
    await stage.start("c")
    await stage.jobs["b"].wait_declared("m")
    manifest = await stage.commit("j3")
    assert (manifest.version, manifest.parent, manifest.model.k) == (3, None, 3)
    assert not any(stage.manifest(site, 1) for site in SITES)


@on_stage()
async def test_a_deleted_dataset_goes_everywhere_and_its_rows_never_come_back(stage):
    delete = partial(delete_dataset, stage)
    with pytest.raises(Conflict, match="model m uses"):
        await delete("a")
    await stage.jobs["a"].delete_model("m")
    with pytest.raises(Forbidden, match="site a"):
        await delete("b")
    await stage.stop("c")
    with pytest.raises(NotReady, match="site c has yet to"):
        await delete("a")
    await stage.start("c")
    await eventually(lambda: not any(stage.services(site).rows.datasets() for site in SITES), 60)
    await stage.rows["a"].create_dataset("d", columns=COLUMNS)
    await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=2))
    await stage.jobs["a"].wait_declared("m")
    await stage.put("b", "new")
    assert (await stage.commit("j")).solution.rows == 1


@pytest.mark.parametrize("columns", [COLUMNS - 1, COLUMNS + 1])
@on_stage()
async def test_deleting_what_a_wiped_site_declared_by_mistake_spares_the_others(stage, columns):
    await stage.commit("j1")
    await asyncio.gather(stage.stop("a"), stage.stop("b"))
    await stage.lose("c")
    await stage.rows["c"].create_dataset("d", columns=columns)
    await stage.jobs["c"].create_model(ModelSpec(name="m", dataset="d", k=3))
    with pytest.raises(NotReady, match="yet to answer"):
        await delete_dataset(stage, "c")
    await asyncio.gather(stage.start("a"), stage.start("b"))
    await eventually(lambda: stage.table("c").history.losses and not stage.table("c").unasked)
    await eventually(lambda: len(stage.table("c").deliveries.get("model/m", ())) == 2)
    await delete_dataset(stage, "c")
    await stage.jobs["c"].delete_model("m")
    await stage.operator["c"].resume(Resume(rows="lost"))
    await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=2))
    await stage.jobs["a"].wait_declared("m")
    manifest = await stage.commit("j2")
    assert (manifest.solution.rows, manifest.parent) == (2, 1)


def test_a_site_joins_running_nodes_once_every_site_has_consented(tmp_path):
    def farspan(site, *words):
        command = [sys.executable, "-m", "farspan.cli", *words, "--profile", fed.profile(site)]
        return subprocess.run(command, capture_output=True, text=True, timeout=90)

    def load(site):
        matrix = scipy.sparse.random_array((50, 30), density=0.3, rng=ord(site)).tocsr()
        at[site].rows.put("d", "b0", Batch.from_matrix([f"{site}{n}" for n in range(50)], matrix))

    def next_version(site):
        jobs = at[site].jobs
        status = jobs.wait(jobs.submit(JobRequest(model="m", warm=True)).job, 90)
        return at[site].versions.open("m", status.version).manifest

    with Federation(tmp_path, ["a", "b"], wan=None, policy="open", threads=1) as fed:
        at = {site: Client(fed.connect(site)) for site in "ab"}
        at["a"].rows.create_dataset("d", items=[f"item{n}" for n in range(30)])
        at["a"].jobs.create_model(ModelSpec(name="m", dataset="d", k=2))
        at["a"].jobs.wait_declared("m")
        load("a"), load("b")
        assert next_version("a").solution.rows == 100
        assert "configuration lacks site c" in farspan("a", "site", "add", "c").stderr

        fed.add_site("c")
        fed.restart("a"), fed.restart("b")
        fed.wait_ready()
        at["c"] = Client(fed.connect("c"))
        assert farspan("a", "site", "add", "c", "--wait", "0.1s").returncode == 75
        assert next_version("a").solution.rows == 100
        assert "asks for this site's consent to add c" in farspan("b", "status").stdout
        assert not at["c"].rows.datasets()
        with pytest.raises(NotReady):
            at["c"].model("m")

        done = farspan("b", "site", "add", "c", "--wait", "60s", "--json")
        assert json.loads(done.stdout)["members"] == ["a", "b", "c"]
        assert at["c"].model("m", wait_s=60).version == 2
        load("c")
        manifest = next_version("c")
        assert (manifest.solution.rows, manifest.parent) == (150, 2)
        assert "admin@a" in farspan("c", "site", "list").stdout

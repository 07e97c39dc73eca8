"""Sites that came to disagree on a dataset or model find back, and lose nothing in silence."""

import asyncio

import pyarrow as pa
import pytest
from msgspec.structs import replace

from farspan.errors import Conflict, Forbidden, Refused
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.commands import CatchUp
from farspan.jobs.protocol import Inventory
from farspan.specs import ModelSpec
from tests.jobs.builders import MODEL, Log
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_identity import add_unheard, client, declare, fork, run
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually


def disputes(stage, site):
    return stage.services(site).jobs.sites.overview().disputes


async def resume(stage, site, rows="reloaded"):
    await eventually(lambda: stage.table(site).history.open_loss())
    await eventually(lambda: not stage.table(site).unasked)
    await stage.operator[site].resume(Resume(rows=rows))


@on_stage()
async def test_a_dataset_does_not_give_way_to_the_deleted_one_that_it_follows(stage):
    rows = {site: stage.services(site).rows for site in SITES}
    await stage.stop("b")
    await rows["a"].catalogues.set_width("e", 2)
    old = await rows["a"].export("e")
    await rows["a"].delete("e", 1)
    new = await rows["a"].catalogues.set_width("e", 3)
    await stage.start("b")
    await stage.stop("c")
    step = await rows["a"].export("e")
    await stage.stop("a")
    await stage.lose("b")
    wiped = stage.services("b").rows
    await wiped.adopt("a", step)
    with pytest.raises(Conflict, match="deleted"):
        await wiped.adopt("a", old)
    assert wiped.dataset("e").id == new.id


@on_stage()
async def test_a_fork_that_another_site_took_is_mended_without_the_sound_site_s_rows(stage):
    await declare(stage, ["x", "y"])
    await load(stage, "b", ["u"])
    await stage.back_up("a")
    await stage.stop("c")
    await stage.rows["a"].add_items("named", ["lost"])
    await eventually(lambda: stage.services("b").rows.dataset("named").columns == 3)
    await stage.stop("b")
    await stage.lose("a")
    await add_unheard(stage, ["other"])
    await stage.start("c")
    await eventually(lambda: stage.services("c").rows.dataset("named").columns == 3)
    await stage.start("b")
    await resume(stage, "a")
    await eventually(lambda: disputes(stage, "a"))
    for site in "bc":
        with pytest.raises(Forbidden):
            await stage.rows[site].delete_dataset("named")
    for site, rejecting in ("ab", "cc"):
        await eventually(lambda: any(f"site {rejecting} " in d.cause for d in disputes(stage, "a")))  # noqa: B023
        await stage.rows[site].delete_dataset("named")
        await eventually(lambda: not stage.table(site).unasked)  # noqa: B023
    await eventually(lambda: not disputes(stage, "a"))
    assert (
        stage.services("a").versions.manifest("n", (await run(stage, "j")).version).solution.rows
        == 1
    )
    assert [await stage.rows[site].catalogue("named") for site in SITES] == [["x", "y", "lost"]] * 3


async def load(stage, site, users, replay=False):
    table = pa.table({"user": users, "item": ["x"] * len(users)})
    return await asyncio.to_thread(client(stage, site).ingest, "named", table, replay=replay)


@on_stage()
async def test_a_site_that_drops_its_forked_copy_stops_jobs_and_remembers_its_erasures(stage):
    await fork(stage)
    await load(stage, "a", ["stays", "erased", "held"])
    await stage.rows["a"].erase("named", ["erased"])
    await stage.rows["a"].quarantine("named", "held")
    await eventually(lambda: disputes(stage, "a"))
    await stage.rows["a"].delete_dataset("named")
    await eventually(lambda: not stage.table("a").unasked)
    with pytest.raises(Refused, match="has dropped its own rows"):
        await run(stage, "j2")
    assert (await load(stage, "a", ["stays", "erased", "held"], replay=True)).erased_rows == 1
    await resume(stage, "a")
    number = (await run(stage, "j3")).version
    assert stage.services("a").versions.manifest("n", number).solution.rows == 1


@on_stage()
async def test_a_model_that_a_restored_home_declared_again_goes_from_the_site_that_took_it(stage):
    spec = ModelSpec(name="n", dataset="d", k=1)
    await stage.back_up("a")
    await stage.stop("c")
    await stage.jobs["a"].create_model(spec)
    await eventually(lambda: "n" in stage.table("b").models)
    await stage.stop("b")
    await stage.lose("a")
    await stage.jobs["a"].create_model(spec)
    await stage.start("c")
    await eventually(lambda: "n" in stage.table("c").models)
    await stage.start("b")
    await resume(stage, "a")
    await eventually(lambda: not disputes(stage, "a"))
    await stage.jobs["a"].submit(JobRequest(model="n"), "j")
    await stage.wait("j")


def test_a_rebuilt_home_keeps_its_model_when_a_site_shows_it_the_deleted_one():
    deleted, live = replace(MODEL, id="1"), replace(MODEL, id="2", first_version=2, follows=("1",))
    log = Log()
    for peer, model in (("b", live), ("c", deleted)):
        inventory = Inventory(datasets=[], models=[model], numbers={}, latest={})
        log.run(CatchUp(peer, inventory, None, "a", True))
    assert log.state.models == {"m": live} and not log.state.is_deleted(live)


@pytest.mark.parametrize("older", "ac")
@on_stage()
async def test_a_retirement_sums_no_rival_catalogues(stage, older):
    """Site b has the retired site's dataset, and site a, its heir, another of that name."""
    for site in sorted("ac", key=lambda site: site != older):
        await asyncio.gather(*(stage.stop(other) for other in "ac"))
        await stage.start(site)
        await (stage.stop("b") if site == "a" else stage.start("b"))
        await stage.rows[site].create_dataset("named", items=["x", site])
        if site == "c":
            await eventually(lambda: stage.services("b").rows.has_dataset("named"))
            await load(stage, "b", ["u"])
    await stage.stop("c")
    await asyncio.gather(stage.start("a"), stage.start("b"))
    await retire(stage, "c", heir="a")
    await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="named", k=1))
    with pytest.raises(Refused):
        await run(stage, "j")
    await eventually(lambda: disputes(stage, "a"))
    assert stage.services("b").rows.store.state.ledger("named").receipts


@pytest.mark.parametrize("pieces", [["wxyz"], ["w", "xy"], ["wxy", "zu", "v"]], ids="-".join)
@on_stage()
async def test_the_same_items_in_other_pieces_are_no_fork(stage, pieces):
    await declare(stage, ["w", "x"])
    await stage.rows["a"].add_items("named", ["y", "z"])
    await stage.jobs["a"].wait_dataset_declared("named")
    await run(stage, "j1")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await stage.rows["a"].create_dataset("named", items=list(pieces[0]))
    for piece in pieces[1:]:
        await stage.rows["a"].add_items("named", list(piece))
    await load(stage, "a", ["u"])
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await resume(stage, "a", "lost")  # its row of the other dataset
    manifest = stage.services("a").versions.manifest("n", (await run(stage, "j2")).version)
    assert (manifest.parent, manifest.solution.rows) == (1, 1)
    items = list(max("wxyz", "".join(pieces), key=len))
    assert [await stage.rows[site].catalogue("named") for site in SITES] == [items] * 3

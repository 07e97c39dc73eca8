"""An owner that has taken another site's pieces of its catalogue keeps them."""

from farspan import failpoints
from farspan.jobs.agreement import forked_sites
from tests.jobs.stage import on_stage
from tests.jobs.test_identity import add_unheard, declare
from tests.support.site import eventually


@on_stage()
async def test_after_a_crash_at_the_last_piece_a_third_site_can_still_drop_its_fork(stage):
    def digest(site):
        return stage.services(site).rows.dataset("named").catalogue_digest

    await declare(stage, ["w"])
    await stage.back_up("a")
    await stage.stop("c")
    for item in "xy":
        await stage.rows["a"].add_items("named", [item])
    await eventually(lambda: stage.services("b").rows.dataset("named").columns == 3)
    await stage.stop("b")
    await stage.lose("a")
    await add_unheard(stage, ["x", "y"])
    await stage.start("c")
    await eventually(lambda: digest("c") == digest("a") and "c" not in stage.table("a").unasked)
    await stage.stop("c")

    failpoints.arm(failpoints.Faults(traps={"jobs.after_recut": failpoints.Trap("raise")}))
    await stage.start("b")
    await eventually(lambda: failpoints.report().fired)
    await eventually(lambda: "b" not in stage.table("a").unasked)
    await stage.start("c")
    await eventually(lambda: forked_sites(stage.services("a").jobs.site, "named") == ["c"], 30)
    assert digest("a") == digest("b")
    await stage.rows["c"].delete_dataset("named")

"""Open bugs of privacy. Each test shows one, and fails until it is fixed."""

import pytest

from farspan.jobs.api import Resume
from farspan.sim.chain import Chain
from tests.jobs.stage import SITES, on_stage
from tests.leak.test_short_rows import HIDDEN, share_found
from tests.support.site import eventually


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("at the default limit, the lines of a short row's rare items rise above their noise")
def test_the_lines_do_not_give_the_rest_of_a_short_row():
    assert share_found(Chain()) < HIDDEN


@known("a site witnesses a message only once it has paid for its own")
@on_stage()
async def test_a_restore_refunds_nothing_of_a_job_that_ended_while_others_lagged(stage):
    stage.script.pays = True
    await stage.commit("first")
    await stage.back_up("b")
    gates = [stage.script.gate(site, "start")[0] for site in "ac"]
    await stage.submit("night")
    await eventually(lambda: stage.spent("b") > 3 and all(gate.is_set() for gate in gates))
    paid = stage.spent("b")
    await stage.jobs["a"].cancel("night")
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.open_loss())
    await stage.operator["b"].resume(Resume(rows="lost"))
    assert stage.spent("b") >= paid

"""An open bug of changing a site's policy during a job. The README lists it."""

import shutil

import pytest

from farspan.errors import Refused
from farspan.failpoints import Trap
from farspan.sim.federation import Federation
from tests.engine.harness import Run, split, tastes
from tests.engine.test_policy import change_policy
from tests.support.waiting import until


@pytest.mark.xfail(
    strict=True,
    raises=(AssertionError, pytest.fail.Exception),  # it commits if no site had heard the policy
    reason="until its first payment, a job's policy is noted only among its messages",
)
def test_a_site_that_loses_a_job_s_messages_before_it_pays_still_knows_its_policy(tmp_path):
    with Federation(tmp_path, ["a", "b", "c"], wan=None, threads=1) as fed:
        run = Run(fed, split(tastes(3000, 900)), 4)
        for node in fed.nodes("b"):
            fed.arm("b", node, {"exposure.before_pay": Trap("pause")})
        job = run.submit()
        until(lambda: any(fed.state("b", node).paused for node in fed.nodes("b")), 300)
        change_policy(fed, "open")
        fed.kill("b")
        for node in fed.nodes("b"):
            shutil.rmtree(fed.data_dir("b", node) / "messages", ignore_errors=True)
        fed.start("b")
        with pytest.raises(Refused, match=r"site b.* another policy"):
            run.wait(job)

"""A job runs under one policy at each site."""

import json
import shutil
import time

import pytest

from farspan import Client
from farspan.errors import Refused
from farspan.failpoints import Trap
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings
from tests.engine.harness import Run, same_bits, split, tastes
from tests.support.waiting import until


@pytest.fixture
def fed(tmp_path):
    with Federation(tmp_path, ["a", "b"], wan=None, policy="open") as federation:
        yield federation


def new_run(fed):
    return Run(fed, split(tastes(3000, 900), (0.5, 0.5)), 4)


def change_policy(fed, policy="private"):
    config = json.loads(fed.layout.config_file.read_text())
    config["sites"]["b"]["policy"] = policy
    fed.layout.config_file.write_text(json.dumps(config))


def test_a_node_with_another_policy_refuses_the_job(fed):
    run = new_run(fed)
    follower = next(node for node in fed.nodes("b") if node != fed.leader("b"))
    change_policy(fed)
    fed.restart("b", follower)
    fed.wait_ready()
    with pytest.raises(Refused, match=r"site b: node n\d has another policy"):
        run.fit(SolverSettings(rounds=3))


def test_a_job_does_not_go_on_under_a_new_policy_but_the_next_one_runs(fed):
    run, leader = new_run(fed), fed.leader("b")
    fed.arm("b", leader, {"engine.after_message": Trap("pause", 12)})
    job = run.submit(SolverSettings(rounds=3))
    deadline_s = time.monotonic() + 90
    while not fed.state("b", leader).paused:
        assert time.monotonic() < deadline_s
        time.sleep(0.01)
    change_policy(fed)
    fed.restart("b")
    with pytest.raises(Refused, match=r"site b: node n\d has another policy"):
        run.wait(job)
    fed.wait_ready()
    solution = run.fit(SolverSettings(rounds=3, max_privacy_cost=1)).manifest.solution
    assert solution.rounds == 3 and solution.quality.privacy_cost > 0


@pytest.mark.parametrize("policy", ["open", "masked", "private"])
def test_a_site_that_has_lost_a_job_s_messages_still_knows_its_policy(tmp_path, policy):
    with Federation(tmp_path, ["a", "b", "c"], wan=None, threads=1) as fed:
        run = Run(fed, split(tastes(3000, 900)), 4)
        for node in fed.nodes("b"):
            fed.arm("b", node, {"exposure.after_pay": Trap("pause", 8)})
        job = run.submit()
        until(lambda: any(fed.state("b", node).paused for node in fed.nodes("b")), 300)
        change_policy(fed, policy)
        fed.kill("b")
        for node in fed.nodes("b"):
            shutil.rmtree(fed.data_dir("b", node) / "messages", ignore_errors=True)
        fed.start("b")
        if policy == "private":
            assert same_bits(run.wait(job), run.fit())
        else:
            with pytest.raises(Refused, match=r"site b.* another policy"):
                run.wait(job)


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


def test_a_change_of_masks_before_the_first_payment_commits_no_garbage(tmp_path):
    with Federation(tmp_path, ["a", "b", "c"], wan=None, threads=1, policy="masked") as fed:
        run = Run(fed, split(tastes(3000, 900)), 4)
        unpaid = {"exposure.before_pay": Trap("raise", times=None)}
        for site in "abc":
            for node in fed.nodes(site):
                fed.arm(site, node, unpaid if site == "b" else {})

        def has_all_keys(site):
            return any("exposure.before_pay" in fed.arm(site, n).hits for n in fed.nodes(site))

        job = run.submit(SolverSettings(max_privacy_cost=1))
        until(lambda: all(map(has_all_keys, "abc")), 300)
        change_policy(fed, "private")
        fed.kill("b")
        for node in fed.nodes("b"):
            shutil.rmtree(fed.data_dir("b", node) / "messages", ignore_errors=True)
        fed.start("b")
        with pytest.raises(Refused, match=r"site b.* another policy"):
            run.wait(job)


def test_a_leader_whose_file_lacks_the_site_s_epsilon_spends_nothing(tmp_path):
    with Federation(tmp_path, ["a", "b"], wan=None, threads=1) as fed:
        run = new_run(fed)
        config = json.loads(fed.layout.config_file.read_text())
        config["sites"]["b"]["epsilon"] = 4
        fed.layout.config_file.write_text(json.dumps(config))
        fed.restart("b", next(node for node in fed.nodes("b") if node != fed.leader("b")))
        fed.wait_ready()
        with pytest.raises(Refused, match=r"site b: node n\d has a stricter `epsilon`"):
            run.fit(SolverSettings(max_privacy_cost=1))


def test_a_total_epsilon_is_not_complete_after_a_job_without_noise(fed):
    (run := new_run(fed)).fit(SolverSettings(rounds=3))
    change_policy(fed)
    fed.restart("b")
    fed.wait_ready()
    client = Client(fed.connect("b"))
    model = run.fit(SolverSettings(max_privacy_cost=1))
    total = until(lambda: client.model(model.name, model.version).manifest.total_privacy, 60)
    assert total.epsilon > 0 and not total.complete

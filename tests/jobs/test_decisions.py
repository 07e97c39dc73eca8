import random

import pytest
from msgspec.structs import replace

from farspan.errors import Refused
from farspan.jobs import byte_cap
from farspan.jobs.commands import Decide, FixPlan, Grant, Reclaim, RecordAccount
from farspan.jobs.decisions import merged, next_command
from farspan.jobs.protocol import Outcome, Stage
from tests.jobs.builders import CAP_BYTES, SECOND_US, SITES, home_with_job, report


def rule(job, reports, after_s=1, may_start=True):
    awaited = ["c"] if after_s >= job.definition.request.deadline_s else None
    return next_command(job, reports, after_s * SECOND_US, may_start=may_start, awaited=awaited)


def everyone(stage, **fields):
    return {site: report(stage, **fields) for site in SITES}


def test_the_plan_waits_for_every_cut_and_takes_the_widest():
    _, job = home_with_job()
    reports = everyone(Stage.CUT)
    assert rule(job, reports | {"c": report(Stage.JOINED)}) is None
    assert rule(job, reports, may_start=False) is None
    ruling = rule(job, reports | {"b": report(Stage.CUT, columns=1200)})
    assert isinstance(ruling, FixPlan) and ruling.plan.columns == 1200


def test_a_catalogue_that_outgrew_the_cap_refuses_the_job():
    _, job = home_with_job()
    ruling = rule(job, everyone(Stage.CUT, columns=10**7))
    assert ruling.outcome.ending == "refused" and "byte cap" in ruling.outcome.reason


def test_a_narrow_job_s_overhead_does_not_grow_with_its_catalogue():
    _, job = home_with_job()
    job.definition = replace(job.definition, columns=1, estimate_bytes=10_000)
    assert isinstance(rule(job, everyone(Stage.CUT, columns=100_000)), FixPlan)


def test_it_commits_only_what_every_site_holds_alike():
    log, job = home_with_job()
    log.run(rule(job, everyone(Stage.CUT)))
    held = everyone(Stage.HELD, digest="x")
    assert rule(job, held | {"c": report(Stage.CUT)}) is None
    cuts = {site: each.cut for site, each in held.items()}
    assert rule(job, held) == Decide("j", Outcome("committed", cuts=cuts))
    outcome = rule(job, held | {"b": report(Stage.HELD, digest="y")}).outcome
    assert outcome.ending == "failed" and "a, c against b" in outcome.reason


def test_a_site_that_withdrew_is_never_counted_as_holding():
    _, job = home_with_job()
    refusal = Outcome("refused", "site c has 3 rows")
    reports = everyone(Stage.HELD, digest="x") | {"c": report(Stage.ENDED, outcome=refusal)}
    assert rule(job, reports) == Decide("j", refusal)


def test_the_deadline_names_the_awaited_site():
    _, job = home_with_job(deadline_s=30)
    assert rule(job, {}, after_s=29) is None
    assert "30 s passed with the job waiting for site c" in rule(job, {}, after_s=30).outcome.reason


def test_the_account_waits_for_every_site():
    log, job = home_with_job()
    log.run(Decide("j", Outcome("committed")))
    assert rule(job, everyone(Stage.ENDED) | {"b": report(Stage.HELD)}) is None
    ruling = rule(job, everyone(Stage.ENDED, sent_bytes={"z": 10**6}), after_s=7)
    assert isinstance(ruling, RecordAccount) and ruling.account.seconds == 7
    assert ruling.account.wan_bytes == pytest.approx(3e6, rel=0.01)


def test_the_account_puts_relayed_bytes_on_the_links_that_carried_them():
    log, job = home_with_job()
    log.run(Decide("j", Outcome("committed")))
    relayed = {"a": {"b": 10**6, "b>c": 10**6}, "b": {}, "c": {"b": 10, "b>a": 10}}
    reports = {site: report(Stage.ENDED, sent_bytes=sent) for site, sent in relayed.items()}
    links = rule(job, reports).account.link_bytes
    assert "c" not in links["a"] and "a" not in links["c"]
    assert 10**6 < links["b"]["c"] < links["a"]["b"] < 1.01e6


def test_reports_may_arrive_in_any_order():
    reports = [
        report(Stage.JOINED, sent_bytes={"a": 1}),
        report(Stage.CUT, needs_bytes=9, outcome=Outcome("refused", "no")),
        report(Stage.HELD, digest="x", sent_bytes={"a": 5}),
    ]
    for seed in range(10):
        known = None
        for each in random.Random(seed).sample(reports, 3):
            known = merged(known, each)
        assert (known.stage, known.digest, known.needs_bytes) == (Stage.HELD, "x", 9)
        assert known.sent_bytes == {"a": 5} and known.outcome.reason == "no"


@pytest.mark.parametrize("weights", [(1, 1, 1), (2, 1, 1), (3, 3, 2), (0, 0, 1), (1, 20, 0)])
def test_sites_can_use_nearly_all_of_the_cap_and_never_more(weights):
    """They hear late, and the home forgets their reports now and then."""
    log, job = home_with_job()
    log.run(rule(job, everyone(Stage.CUT)))
    chooser, heard = random.Random(0), {}
    spent, needs, returned, recalls = (dict.fromkeys(SITES, 0) for _ in range(4))
    while job.outcome is None:
        site = chooser.choices(SITES, weights)[0]
        needs[site] = spent[site] + returned[site] + 100_000
        spent[site] += 100_000 * (needs[site] <= job.allowances[site])
        site = chooser.choice(SITES)
        if recalls[site] < job.recalls:
            recalls[site], returned[site] = job.recalls, job.allowances[site] - spent[site]
        fields = {"recalls": recalls[site], "returned_bytes": returned[site]}
        heard = {} if chooser.random() < 0.05 else heard
        heard[site] = merged(heard.get(site), report(Stage.CUT, needs_bytes=needs[site], **fields))
        if ruling := rule(job, heard):
            assert isinstance(ruling, Grant | Reclaim | Decide)
            log.run(ruling)
        held = sum(job.allowances.values()) - sum(returned.values())
        assert held <= byte_cap.spendable(CAP_BYTES, len(SITES))
    assert f"byte cap of {CAP_BYTES:,}" in job.outcome.reason
    assert sum(spent.values()) > 0.99 * CAP_BYTES


def test_admission_keeps_enough_back_to_end_the_job():
    byte_cap.admit(byte_cap.default_cap(10**9), 10**9, 12)
    with pytest.raises(Refused, match="estimated to send 1,000,000 bytes"):
        byte_cap.admit(10**6, 10**6, 2)

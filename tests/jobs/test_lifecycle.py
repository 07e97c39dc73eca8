"""The life of a job across three sites, with gates in place of the engine."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from farspan import failpoints, steady
from farspan.border import store
from farspan.border.api import Purpose
from farspan.client.audit import AuditClient
from farspan.config import Limits
from farspan.errors import BadInput, Conflict, FarspanError, Forbidden, NotFound, NotReady, Refused
from farspan.jobs import admission, cutting, decider, runner, state
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec, SolverSettings
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.support.site import eventually


async def finding(stage, at, kind, subject):
    while True:
        why = await stage.jobs[at].why("j")
        for found in why.findings:
            if (found.kind, found.subject) == (kind, subject):
                return why, found
        await asyncio.sleep(0.1)


@on_stage()
async def test_a_job_from_any_site_commits_once_everywhere(stage):
    first = await stage.submit(at="b")
    await stage.put("c", "after")
    assert (await stage.submit(at="c")).version == first.version == 1
    with pytest.raises(Conflict, match="job id j is taken"):
        await stage.submit(at="c", warm=False)
    statuses = [await stage.wait(at=site) for site in SITES]
    assert len({(s.seconds, s.wan_bytes, s.submitter) for s in statuses}) == 1
    for site in SITES:
        manifest = stage.manifest(site)
        assert (manifest.solution.rows, sorted(manifest.cuts)) == (3, list(SITES))
    with pytest.raises(Conflict, match="already committed"):
        await stage.jobs["b"].cancel("j")

    await stage.submit("k", warm=True, coordinator="c")
    assert (await stage.wait("k")).parent == 1
    order = stage.script.orders["b"][-1]
    assert (order.parent, order.warm, order.coordinator) == (1, True, "c")
    await eventually(lambda: stage.latest() == [2, 2, 2])
    assert stage.manifest("a", 2).solution.rows == 4
    assert [s.job for s in await stage.jobs["a"].jobs()] == ["k", "j"]
    await stage.tidy()


@on_stage()
async def test_bad_requests_are_turned_away_before_anything_starts(stage):
    with pytest.raises(NotFound, match="no model nope"):
        await stage.jobs["b"].submit(JobRequest(model="nope"))
    with pytest.raises(BadInput, match="no site x"):
        await stage.submit(at="b", coordinator="x")
    with pytest.raises(NotFound, match="no version 7"):
        await stage.submit(parent=7)
    with pytest.raises(Refused, match="over its byte cap of 1,000"):
        await stage.submit(at="c", cap_bytes=1000)
    with pytest.raises(BadInput, match=f"only {COLUMNS} columns"):
        await stage.jobs["a"].create_model(ModelSpec(name="wide", dataset="d", k=COLUMNS + 1))
    with pytest.raises(Conflict, match="exists with home a"):
        await stage.jobs["b"].create_model(ModelSpec(name="m", dataset="d", k=3))
    prediction = await stage.jobs["b"].plan(JobRequest(model="m"))
    assert sorted(prediction.shares) == list(SITES) and prediction.seconds > 0
    assert await stage.jobs["a"].jobs() == []


@on_stage()
async def test_an_error_at_any_site_reaches_the_submitter_and_publishes_nothing(stage):
    for job, (site, step) in enumerate([("a", "start"), ("c", "start"), ("c", "end")]):
        stage.script.hooks.clear()
        stage.script.fail(site, step, ExceptionGroup("tasks", [Refused("3 rows are too few")]))
        await stage.submit(f"j{job}", at="b")
        with pytest.raises(Refused, match=f"site {site}: 3 rows are too few"):
            await stage.wait(f"j{job}", at="b")

    stage.script.fail("c", "end", KeyError("a user's key"))
    await stage.submit("bug")
    with pytest.raises(FarspanError, match=r"site c met an internal error \(KeyError\)") as caught:
        await stage.wait("bug")
    assert "user's key" not in str(caught.value)

    stage.script.hooks.clear()
    stage.script.bias["b"] = 1.0
    await stage.submit("split")
    with pytest.raises(FarspanError, match=r"different versions \(a, c against b"):
        await stage.wait("split")
    await stage.tidy()
    assert stage.latest() == [None] * 3
    assert not any(stage.manifest(site, number) for site in SITES for number in range(1, 6))


@on_stage()
async def test_nothing_is_readable_until_every_site_holds_it_and_cancel_discards_it(stage):
    reached, _ = stage.script.gate("c", "end")
    await stage.submit()
    await reached.wait()
    await eventually(lambda: stage.manifest("a") and stage.manifest("b"))
    with pytest.raises(NotReady, match="job j is still"):
        await stage.jobs["b"].wait("j", timeout_s=0.3)
    assert (await stage.jobs["b"].cancel("j")).state == "cancelled"
    with pytest.raises(Refused, match="cancelled by admin@b"):
        await stage.wait(at="c")
    await stage.tidy()
    assert stage.latest() == [None] * 3 and not stage.manifest("a")


@on_stage()
async def test_a_job_waits_for_a_site_that_is_away_and_never_ends_without_it(stage):
    await stage.stop("c")
    await stage.submit("short", deadline_s=4)
    await stage.submit()
    why, _ = await finding(stage, "b", "site", "c")
    assert why.status.state == "waiting" and why.stages["c"] == "no answer"
    assert list((await stage.jobs["a"].status("j")).waiting_for) == ["c"]
    with pytest.raises(Refused, match="4 s passed with the job waiting for site c"):
        await stage.wait("short", at="b")
    await stage.put("b", "after")
    await stage.start("c")
    await stage.wait()
    assert stage.manifest("a", 2).solution.rows == 3
    with pytest.raises(Refused, match="deadline"):
        await stage.wait("short", at="c")
    await stage.tidy()


@on_stage()
async def test_a_repeated_submission_also_gives_the_other_sites_time_to_join(stage):
    await stage.stop("c")
    began_s = time.monotonic()
    first = asyncio.create_task(stage.submit(at="b"))
    await eventually(lambda: stage.services("b").jobs._site.state.find("j"))
    await stage.submit(at="b")
    assert time.monotonic() - began_s >= admission.JOIN_WAIT_S - 0.01
    await first


@on_stage()
async def test_a_site_without_its_home_can_still_cancel_and_keep_the_deadline(stage):
    stage.script.gate("a", "start")
    await stage.submit(deadline_s=3)
    await stage.submit("k")
    await stage.stop("a")
    assert (await stage.jobs["b"].cancel("k")).state == "cancelled"
    with pytest.raises(Refused, match="waiting for site a"):
        await stage.wait(at="b")
    await stage.start("a")
    with pytest.raises(Refused, match="cancelled by admin@b"):
        await stage.wait("k", at="c")
    await stage.tidy()


@on_stage()
async def test_a_job_waits_for_seals_and_sees_a_catalogue_grow(stage):
    await stage.submit(wait_for_seal="night")
    for site in "ab":
        await stage.rows[site].seal("d", "night")
    await stage.put("b", "after-its-seal")
    _, found = await finding(stage, "a", "seal", "c")
    assert "farspan rows seal d night" in found.advice
    await stage.rows["a"].widen("d", 2 * COLUMNS)
    await stage.jobs["a"].wait_declared("m")
    await stage.put("c", "before-its-seal")
    await stage.rows["c"].seal("d", "night")
    await stage.wait()
    solution = stage.manifest("a").solution
    assert (solution.rows, solution.columns) == (4, 2 * COLUMNS)


@on_stage()
async def test_a_change_of_speed_reaches_the_next_plan_and_is_no_restart(stage):
    logs = [host.log for host in stage.cluster["c"].hosts.values()]
    downs = [asyncio.ensure_future(logs[0].until_down(node)) for node in logs[0].live()]
    for log in logs:
        log.declare_speed(0.3)
    await eventually(lambda: {log.node_info(n).speed for log in logs for n in log.live()} == {0.3})
    assert not any(down.done() for down in downs)
    await stage.submit()
    plan = (await stage.wait()).plan
    assert plan.shares["c"] == 0 and plan.coordinator != "c"


def step_clocks(offset_s):
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": offset_s}))


@on_stage()
async def test_a_clock_that_steps_back_at_an_explicit_cutoff_costs_the_next_job_no_rows(
    stage, monkeypatch
):
    monkeypatch.setattr(
        cutting, "failpoint", lambda name: "before_cut" in name and step_clocks(-600)
    )
    await stage.submit(cutoff_us=time.time_ns() // 1000 + 10**6)
    await eventually(lambda: failpoints.level("clock.offset_s"))
    for site in SITES:
        await stage.put(site, "second")
    await stage.submit("k")
    step_clocks(0)
    monkeypatch.undo()
    await stage.wait("k")
    assert stage.manifest("a", 2).solution.rows == 6


@pytest.mark.parametrize("offset_s", [-600, 600])
@on_stage()
async def test_when_every_machine_boots_a_late_site_errs_late(stage, monkeypatch, offset_s):
    await stage.put("c", "second")
    await stage.stop("c")
    await stage.submit()
    await stage.stop("a")
    step_clocks(offset_s)
    old_clock = steady._clock
    monkeypatch.setattr(steady, "_clock", lambda node: old_clock(node) + 1)
    await stage.start("c")
    late = await stage.put("c", "third")
    await stage.start("a")
    step_clocks(0)
    await stage.wait()
    manifest = stage.manifest("a")
    assert manifest.solution.rows == 5 and manifest.cuts["c"].cutoff_us >= late.time_us


@on_stage()
async def test_an_explicit_cutoff_may_lie_in_the_past_or_the_future(stage):
    receipt = await stage.put("b", "second")
    await stage.put("c", "third")
    await stage.submit(cutoff_us=receipt.time_us)
    await stage.submit("k", cutoff_us=receipt.time_us + 3 * 10**6)
    late = await stage.put("a", "fourth")
    await stage.wait()
    await stage.wait("k")
    assert stage.manifest("a").solution.rows == 4
    in_time = late.time_us <= receipt.time_us + 3 * 10**6
    assert stage.manifest("a", 2).solution.rows == 5 + in_time


@on_stage(limits=Limits(max_queued_jobs=3))
async def test_jobs_run_together_then_queue_with_their_own_cuts(stage, monkeypatch):
    monkeypatch.setattr(state, "MAX_RUNNING", 2)
    _, opened = stage.script.gate("b", "end")
    for job in ("one", "two", "j"):
        await stage.submit(job)
        await stage.put("c", job)
    with pytest.raises(NotReady, match="3 unfinished jobs"):
        await stage.submit("four", at="b")
    await finding(stage, "a", "queue", "a")
    await eventually(lambda: len(stage.script.orders["c"]) == 2)
    opened.set()
    for job in ("one", "two", "j"):
        await stage.wait(job)
    assert [stage.manifest("a", number).solution.rows for number in (1, 2, 3)] == [3, 4, 5]
    assert stage.latest()[0] == 3


@on_stage()
async def test_a_job_may_use_most_of_its_cap_and_is_refused_before_passing_it(stage):
    stage.script.padding_bytes, stage.script.rounds = 100_000, 10  # 6 MB over six links
    await stage.submit(cap_bytes=8_000_000)
    assert 6_000_000 < (await stage.wait()).wan_bytes < 6_200_000
    with pytest.raises(Refused, match="estimated to send 6,"):
        await stage.submit("k", cap_bytes=5_000_000, warm=False)
    await stage.submit("k", cap_bytes=5_000_000, settings=SolverSettings(loss=0.01))
    with pytest.raises(Refused, match="would pass the job's byte cap of 5,000,000"):
        await stage.wait("k", at="b")
    while (spent := (await stage.jobs["a"].status("k")).wan_bytes) is None:
        await asyncio.sleep(0.05)
    assert 3_000_000 < spent < 5_000_000
    assert stage.latest()[0] == 1


@pytest.mark.parametrize("point", ["jobs.before_grant", "jobs.after_grant"])
@on_stage()
async def test_a_grant_of_bytes_may_be_interrupted(stage, point):
    failpoints.arm(failpoints.Faults({point: failpoints.Trap("raise", times=2)}))
    stage.script.padding_bytes, stage.script.rounds = 100_000, 10  # 6 MB over six links
    await stage.submit(cap_bytes=8_000_000)
    assert 6_000_000 < (await stage.wait()).wan_bytes <= 8_000_000
    assert failpoints.report().fired[point] == 2


@pytest.mark.parametrize("point", ["jobs.before_follow", "jobs.after_follow"])
@on_stage()
async def test_a_disk_error_while_a_site_takes_a_directive_ends_no_job(stage, point):
    failpoints.arm(failpoints.Faults({point: failpoints.Trap("enospc")}))
    await stage.submit()
    assert (await stage.wait()).state == "committed"
    assert failpoints.report().fired[point] == 1
    await stage.tidy()


@on_stage()
async def test_rival_declarations_are_reported_and_never_mixed(stage):
    await stage.create_undelivered("c", ModelSpec(name="x", dataset="d", k=3))
    assert (await stage.jobs["c"].models())[-1].pending_sites == ["a", "b"]
    await stage.stop("c")
    await stage.start("a")
    await stage.start("b")
    await stage.jobs["a"].create_model(ModelSpec(name="x", dataset="d", k=4))
    await eventually(lambda: "x" in stage.services("b").jobs._site.state.models)
    await stage.start("c")
    with pytest.raises(Conflict, match="site c rejects the declaration: model x exists"):
        await stage.jobs["a"].wait_declared("x")
    await stage.jobs["a"].submit(JobRequest(model="x"), "j")
    with pytest.raises(Refused, match="site c rejects the job: model x exists with home c"):
        await stage.wait()


@on_stage()
async def test_a_job_is_as_wide_as_the_cut_of_a_late_site(stage):
    await stage.stop("c")
    await stage.submit()
    await stage.rows["a"].widen("d", 2 * COLUMNS)
    await stage.start("c")
    plan, manifest = (await stage.wait()).plan, stage.manifest("a")
    widths = [cut.columns for cut in manifest.cuts.values()]
    assert manifest.solution.columns == plan.columns == max(widths)


async def load_a_new_column_at_c(stage):
    await stage.rows["a"].widen("d", 2 * COLUMNS)
    await eventually(lambda: stage.services("c").rows.dataset("d").columns > COLUMNS)
    await stage.rows["c"].put("d", "new", Batch(["new"], [0, 1], [COLUMNS], [7]))


async def sums_of(stage, version):
    """The stand-in engine's mean has the sum of each column."""
    width = stage.manifest("a", version).solution.columns
    return (await stage.services("a").versions.items("m", version, 0, width)).mean


@pytest.mark.parametrize("kept", [(), ("b",)])
@on_stage()
async def test_a_new_column_counts_if_the_last_site_cuts_after_it(stage, kept):
    await stage.commit("first")
    await stage.submit(wait_for_seal="night", keep_previous_cut=kept)
    for site in "ab":
        await stage.rows[site].seal("d", "night")
        await eventually(lambda: "j" in stage.services(site).rows.store.state.pins)  # noqa: B023
        assert stage.services(site).rows.store.state.pins["j"].columns == COLUMNS
    await load_a_new_column_at_c(stage)
    await stage.rows["c"].seal("d", "night")
    plan, manifest = (await stage.wait()).plan, stage.manifest("a", 2)
    assert manifest.solution.columns == plan.columns == 2 * COLUMNS
    assert (manifest.solution.rows, (await sums_of(stage, 2))[COLUMNS]) == (len(SITES) + 1, 7)
    assert [manifest.cuts[site].columns for site in kept] == [COLUMNS] * len(kept)


@on_stage()
async def test_a_new_column_is_no_part_of_a_job_that_every_site_has_cut_for(stage):
    reached, go = stage.script.gate("c", "start")
    await stage.submit()
    await reached.wait()
    await load_a_new_column_at_c(stage)
    go.set()
    plan, manifest = (await stage.wait()).plan, stage.manifest("a")
    assert [cut.columns for cut in manifest.cuts.values()] == [COLUMNS] * len(SITES)
    assert (manifest.solution.columns, plan.columns) == (COLUMNS, COLUMNS)
    assert manifest.solution.rows == len(SITES)


@pytest.fixture
def uncached(monkeypatch):
    monkeypatch.setattr(store, "MAX_CACHE_BYTES", 0)


@on_stage()
async def test_a_message_that_rots_before_it_is_pulled_is_made_again(stage, uncached):
    def packs():
        site = stage.cluster["a"]
        return [f for node in site.nodes for f in site.data_dir(node).glob("messages/j/*.pack")]

    reached, opened = stage.script.gate("b", "start")
    await stage.submit()
    await reached.wait()
    folders = await eventually(lambda: len(found := {p.parent for p in packs()}) == 2 and found)
    await eventually(lambda: all(len(store.read_index(folder)) == 2 for folder in folders))
    for path in packs():  # of a's own message and c's, in round 0
        path.write_bytes(bytes(path.stat().st_size))
    opened.set()
    assert (await stage.wait()).state == "committed"


@on_stage()
async def test_a_site_with_other_arithmetic_refuses_before_it_computes(stage):
    await stage.stop("c")
    for node in stage.cluster["c"].nodes:
        await stage.cluster["c"].start(node, arithmetic="newer")
    await stage.cluster["c"].settled()
    await stage.submit()
    with pytest.raises(Refused, match=r"site c has arithmetic newer, .* under test"):
        await stage.wait()
    assert not stage.script.orders["c"]


@on_stage()
async def test_a_job_ends_when_a_site_cannot_pay_even_for_an_answer(stage, monkeypatch):
    monkeypatch.setattr(decider, "FIRST_REMINDER_S", 0.2)
    reached, _ = stage.script.gate("b", "start")
    await stage.submit()
    await reached.wait()
    site = stage.cluster["b"]
    meter = site.services[await site.leader()].border._gateway.meter("j")
    for size_bytes in (2**power for power in range(40, -1, -1)):
        if meter.affords(size_bytes, Purpose.CALLS):
            meter.adjust(["a"], size_bytes)
    for at in SITES:
        with pytest.raises(Refused, match=r"at site b .* higher cap"):
            await stage.jobs[at].wait("j", timeout_s=20)
    await eventually(lambda: not any(stage.services(s).jobs._site.state.open for s in SITES))
    await stage.tidy()


@pytest.mark.parametrize(
    ("step", "error", "times", "ending"),
    [
        ("outcome", MemoryError(), 1, "committed"),
        ("outcome", MemoryError(), 5, "committed"),
        ("outcome", Conflict("a passing mood"), 2, "committed"),
        ("account", KeyError(), 4, "committed"),
        ("definition", MemoryError(), 1, "committed"),
        ("definition", MemoryError(), 4, "refused"),
    ],
)
@on_stage()
async def test_errors_while_a_site_takes_a_directive_strand_nothing(
    stage, monkeypatch, step, error, times, ending
):
    errors, follow = [error] * times, runner.Follow

    def failing(site, directive, *rest):
        if site == "c" and getattr(directive, step) and errors:
            raise errors.pop()
        return follow(site, directive, *rest)

    monkeypatch.setattr(runner, "Follow", failing)
    await stage.submit()
    tables = [stage.services(site).jobs._site for site in SITES]
    await eventually(lambda: all("j" in table.state.closed for table in tables))
    assert not errors and {table.state.job("j").outcome.ending for table in tables} == {ending}
    assert stage.latest() == [1 if ending == "committed" else None] * 3
    await stage.tidy()


@on_stage()
async def test_the_ending_of_a_job_that_has_spent_its_reserve_counts_against_its_cap(stage):
    reached, _ = stage.script.gate("b", "start")
    await stage.submit()
    await reached.wait()
    border = stage.cluster["a"].services[await stage.cluster["a"].leader()].border
    meter = border._gateway.meter("j")
    await stage.jobs["a"].cancel("j")
    for size_bytes in (2**power for power in range(40, -1, -1)):
        if meter.affords(size_bytes, Purpose.CALLS):
            meter.adjust(["b"], size_bytes)
    await eventually(lambda: not any(stage.services(s).jobs._site.state.open for s in SITES))
    audit = AuditClient(stage.cluster["a"].connect())
    told = [c for c in await asyncio.to_thread(list, audit.crossings()) if "jobs.direct" in c.kind]
    assert {crossing.job for crossing in told} == {"j"}


@on_stage()
async def test_a_job_is_warm_if_it_has_a_parent_unless_it_asks_otherwise(stage):
    textbook = SolverSettings(method="textbook", rounds=1)
    requests = [{}, {}, {"warm": False}, {"parent": "none"}, {"settings": textbook}]
    made = [await stage.commit(f"j{n}", **request) for n, request in enumerate(requests)]
    expected = [(None, False), (1, True), (2, False), (None, False), (4, False)]
    assert [(manifest.parent, manifest.warm) for manifest in made] == expected


@on_stage()
async def test_a_job_is_cold_after_a_version_that_the_first_release_shielded(stage):
    exact = stage.script.quality
    stage.script.quality = replace(exact, shield_entries=12, shield_cost=3e-3)
    await stage.commit("shielded")
    stage.script.quality = exact
    made = [await stage.commit(job) for job in ("first", "second")]
    assert [(manifest.parent, manifest.warm) for manifest in made] == [(1, False), (2, True)]
    assert [order.warm for order in stage.script.orders["c"]] == [False, False, True]


@on_stage()
async def test_a_changed_limit_reaches_every_site_and_only_later_jobs(stage):
    def limits():
        return [stage.table(site).model("m").spec.max_privacy_cost for site in SITES]

    home = stage.jobs["a"]
    await stage.stop("c")
    await stage.submit("before")
    await home.set_limits("m", max_privacy_cost=0.25)
    await stage.start("c")
    await stage.wait("before")
    await home.wait_declared("m")
    assert limits() == [0.25] * 3
    assert stage.manifest("c", 1).model.max_privacy_cost == 0.01
    after = await stage.commit("after")
    assert (after.model.max_privacy_cost, after.parent) == (0.25, 1)

    for wrong in ({}, {"k": 3}, {"max_privacy_cost": -1}, {"max_privacy_cost": None}):
        with pytest.raises(BadInput, match="max_privacy_cost"):
            await home.set_limits("m", **wrong)
    with pytest.raises(Forbidden, match="its home, site a"):
        await stage.jobs["b"].set_limits("m", max_privacy_cost=1)
    with pytest.raises(Conflict, match=r"max_privacy_cost = 0\.25; `farspan model set`"):
        await home.create_model(ModelSpec(name="m", dataset="d", k=2))
    await home.create_model(after.model)
    assert limits() == [0.25] * 3

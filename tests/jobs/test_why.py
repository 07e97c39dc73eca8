"""The comparison of sites' own accounts. test_faults.py injects the faults for real."""

from types import SimpleNamespace

from farspan.jobs.protocol import Inspection, Link
from farspan.jobs.why import explain
from farspan.runtime.attempts import _alone_s
from farspan.runtime.calls import Clock
from farspan.runtime.order import Progress
from farspan.specs import RoundTimes
from tests.jobs.builders import SITES

RUNNING = SimpleNamespace(
    ended=False, reason=None, state="running", wan_bytes=None, progress=None, deadline_us=0
)


def account(site, rates=None, trips=None, **fields):
    links = {
        o: Link((trips or {}).get(o, 0.1), (rates or {}).get(o, 6.25e6)) for o in SITES if o != site
    }
    usual = {"busy": False, "recent_work_s": 1.0, "waiting_for": {}, "unreachable": {}}
    return Inspection(doing="computing", findings=[], links=links, sent_bytes=1, **(usual | fields))


def found(silent=(), **unusual):
    seen = {s: account(s, **unusual.get(s, {})) for s in SITES if s not in silent}
    why = explain(RUNNING, "a", seen, list(silent), 0)
    return {(finding.kind, finding.subject): finding.cause for finding in why.findings}


def test_a_healthy_job_has_no_findings():
    assert found(a={"waiting_for": {"b": 0.3}}, b={"busy": True, "recent_work_s": 1.5}) == {}


def seconds_left(phases, rounds, earlier={}):  # noqa: B006
    def timeline(seconds):
        return [RoundTimes(name=name, wall_s=s) for name, s in seconds.items()]

    round = sum(name.startswith("round") for name in phases)
    progress = Progress(round=round, rounds_estimate=rounds, timeline=timeline(phases))
    status = SimpleNamespace(**vars(RUNNING) | {"progress": progress})
    return explain(status, "a", {"a": account("a")}, [], 0, timeline(earlier)).seconds_left


def test_the_time_left_goes_by_rounds_and_by_the_last_job_like_it():
    start = {"snapshot": 500, "moments": 300}
    assert seconds_left(start | {"round 1": 30}, 4) is None
    assert seconds_left(start | {"round 1": 100, "round 2": 30}, 4) == 270
    assert seconds_left(start | {"round 1": 100, "publish": 1}, 4) == 0
    night = start | {"round 1": 110, "publish": 8}
    assert seconds_left({"snapshot": 200}, 1, night) == 718
    assert seconds_left(start | {"round 1": 30}, 1, night) == 88
    assert seconds_left(start | {"round 1": 50, "round 2": 20}, 2, night) == 38


def test_only_a_node_that_computes_while_most_wait_holds_its_site_up():
    def alone_s(before, *computing):
        return _alone_s(before, list("abcde"), [Clock(computing=each) for each in computing])

    assert alone_s({}, 1, 1, 1, 0, 0) == alone_s({"a": 9}, 0, 0, 0, 0, 0) == {}
    assert alone_s({"a": 9, "c": 9}, 2, 1, 0, 0, 0) == {"a": 9.5, "b": 0.5}


def test_a_thin_link_is_named_with_its_speed():
    assert "10.0 Mbit/s, others 50" in found(c={"rates": {"b": 1.25e6}})["link", "b->c"]


def test_the_site_that_sets_the_pace_is_named_but_not_one_that_only_waits():
    assert list(found(b={"recent_work_s": 3.0})) == [("site", "b")]
    chain = found(a={"waiting_for": {"b": 9.0}}, b={"waiting_for": {"c": 9.0}}, c={"busy": True})
    assert list(chain) == [("site", "c")]


def test_a_slow_site_is_named_with_its_cpus_disks_or_links():
    assert "by its CPUs" in found(b={"recent_work_s": 3.0, "recent_disk_s": 0.9})["site", "b"]
    assert "by its disks" in found(b={"recent_work_s": 3.0, "recent_disk_s": 1.1})["site", "b"]
    to_b, from_b = {"trips": {"b": 0.8}}, {"trips": {"a": 0.8, "c": 0.9}}
    far = found(a=to_b, b=from_b, c=to_b)
    assert list(far) == [("link", "b")] and "by its links" in far["link", "b"]
    assert found(b=from_b) == {}  # only its own late measurements say so


def test_a_site_whose_writes_are_slow_is_named_though_its_work_is_in_memory():
    usual = {"a": {"write_s": 0.002}, "c": {"write_s": 0.004}}
    slow = found(b={"write_s": 0.05}, **usual)
    assert list(slow) == [("site", "b")] and "disks: a write takes 50 ms" in slow["site", "b"]
    assert found(b={"write_s": 0.02}, **usual) == found(b={"write_s": 0.05}) == {}
    assert "by its CPUs" in found(b={"write_s": 0.05, "recent_work_s": 3.0}, **usual)["site", "b"]


def test_a_long_wait_is_never_left_unexplained():
    chain = found(a={"waiting_for": {"b": 9.0}}, b={"waiting_for": {"c": 8.0}})
    assert list(chain) == [("site", "c")]
    assert len(found(a={"waiting_for": {"b": 9.0}}, b={"waiting_for": {"a": 9.0}})) == 2


def test_a_silent_site_is_told_from_a_cut_link_and_a_stalled_site():
    lost = {"unreachable": {"c": "timed out"}}
    assert "down or cut off" in found(["c"], a=lost, b=lost)["site", "c"]
    assert list(found(["c"], a=lost)) == [("link", "a->c")]
    assert "links seem to be up" in found(["c"])["site", "c"]

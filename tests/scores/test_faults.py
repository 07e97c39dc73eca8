"""A fault costs time, and never leaves a folder that is half written."""

import subprocess
import sys
import threading

import msgspec
import pytest

from farspan import Client, failpoints
from farspan.client.connection import Connection
from farspan.client.operator import OperatorClient
from farspan.errors import Conflict, NotReady, Refused, Unavailable
from farspan.failpoints import Faults, Trap
from farspan.jobs.api import Resume
from farspan.scores.api import PartRequest
from tests.scores.support import check, keys, read, sites_in, users
from tests.support.waiting import until

ROWS = 120_000  # which take 16 parts
X, KEYS = users(ROWS, length=4), keys(ROWS)
KILLED_AT = """
import sys
from farspan import cli, failpoints
failpoints.arm(failpoints.Faults({sys.argv[1]: failpoints.Trap("crash")}))
cli.main(sys.argv[2:])
"""


class Interrupted(BaseException):
    pass


def interrupt_half_way(done, parts):
    if done >= parts // 2:
        raise Interrupted


@pytest.fixture(scope="module")
def fitted(tmp_path_factory):
    with sites_in(tmp_path_factory.mktemp("sim")) as sites:
        sites.fill("m", X)
        yield sites, sites.fit("m").download()


@pytest.fixture
def sites(fitted):
    sites = fitted[0]
    yield sites
    failpoints.reset()
    for node in sites.federation.nodes(sites.site):
        if sites.federation.state(sites.site, node).pid is None:
            sites.federation.start(sites.site, node)
    sites.federation.wait_ready()


@pytest.fixture
def model(fitted):
    return fitted[1]


@pytest.mark.parametrize("point", ["scores.before_part", "scores.after_part"])
def test_the_other_nodes_take_the_parts_of_one_that_dies(sites, model, tmp_path, point):
    federation, leader = sites.federation, sites.federation.leader(sites.site)
    federation.arm(sites.site, leader, {point: Trap("crash", at_hit=2)})
    assert sites.scores.write("m", tmp_path / "out").parts == 16
    assert federation.state(sites.site, leader).pid is None
    check(read(tmp_path / "out"), model, KEYS, X)


def test_and_those_of_one_that_freezes(sites, model, tmp_path):
    def freeze(done, _):
        if done == 1:
            sites.federation.pause(sites.site, "n1")

    try:
        sites.scores.write("m", tmp_path / "out", on_progress=freeze)
    finally:
        sites.federation.resume(sites.site, "n1")
    check(read(tmp_path / "out"), model, KEYS, X)


@pytest.mark.parametrize("what", ["plan", "part"])
def test_and_a_request_that_a_live_node_never_answers(sites, model, tmp_path, monkeypatch, what):
    first, ended, request = threading.Lock(), threading.Event(), Connection.request

    def hang_once(connection, verb, path, **options):
        if path.endswith(what) and first.acquire(blocking=False):
            ended.wait(120)
            raise AssertionError("the run waited for this request")
        return request(connection, verb, path, **options)

    monkeypatch.setattr(Connection, "request", hang_once)
    monkeypatch.setattr("farspan.client.scores.PATIENCE_S", 2)
    monkeypatch.setattr("farspan.client.scores.PATIENCE_TIMES", 0)
    sites.scores.write("m", tmp_path / "out")
    ended.set()
    check(read(tmp_path / "out"), model, KEYS, X)


def test_a_plan_has_room_for_its_picks(sites):
    few, many = (sites.scores._plan("m", None, False, top).parts for top in (0, 1000))
    assert many >= 8 * few


def test_a_plan_that_was_made_without_top_gives_the_same_picks(sites):
    """Clients up to 0.7.0 ask for such plans."""

    def part(plan, number):
        request = PartRequest(plan=plan, part=number, top=1000)
        return msgspec.msgpack.decode(sites.scores._ask("m", plan.scope.version, "part", request))

    fine = sites.scores._plan("m", None, False, 1000)
    coarse = msgspec.structs.replace(fine, parts=fine.parts // 16)  # the picks' share of memory
    pieces = [part(fine, number)[1:] for number in range(fine.parts // coarse.parts)]
    assert part(coarse, 0)[1:] == [b"".join(arrays) for arrays in zip(*pieces, strict=True)]


def test_a_run_resumes_after_its_whole_site_was_down(sites, model, tmp_path):
    def kill(done, _):
        if done == 4:
            sites.federation.kill(sites.site)

    impatient = Client(Connection(sites.federation.profile(sites.site, "scorer"), retry_s=0))
    with pytest.raises(Unavailable):
        impatient.scores.write("m", out := tmp_path / "out", on_progress=kill)
    assert not out.exists()
    sites.federation.start(sites.site)
    written = sites.scores.write("m", out)
    assert written.rows == ROWS and 4 <= written.resumed_parts < written.parts
    check(read(out), model, KEYS, X)
    assert list(tmp_path.iterdir()) == [out]


@pytest.mark.parametrize("point", ["before_commit", "in_commit", "after_commit"])
def test_a_command_that_is_killed_leaves_old_scores_new_ones_or_none(sites, tmp_path, point):
    sites.scores.write("m", out := tmp_path / "out")
    words = ["score", "m", "--out", out, "--top", "1"]
    words += ["--profile", sites.federation.profile(sites.site, "scorer")]
    assert subprocess.run([sys.executable, "-c", KILLED_AT, f"scores.{point}", *words]).returncode
    if point == "in_commit":
        assert not out.exists()
    else:
        assert ("picks" in read(out)["u0"]) == (point == "after_commit")
    assert sites.scores.write("m", out, top=1).resumed_parts == 16 * (point != "after_commit")
    assert len(read(out)) == ROWS and list(tmp_path.iterdir()) == [out]


def test_a_full_disk_keeps_the_parts_for_a_rerun(sites, tmp_path):
    failpoints.arm(Faults({"scores.before_commit": Trap("enospc")}))
    with pytest.raises(Unavailable, match="No space"):
        sites.scores.write("m", tmp_path / "out")
    assert sites.scores.write("m", tmp_path / "out").resumed_parts == 16


def test_two_runs_do_not_share_a_folder(sites, tmp_path):
    def second(done, _):
        if not done:
            with pytest.raises(Conflict, match="another run") as caught:
                sites.scores.write("m", tmp_path / "out")
            assert caught.value.exit_code == 75

    assert sites.scores.write("m", tmp_path / "out", on_progress=second).rows == ROWS


def test_parts_of_other_options_or_from_before_an_erasure_are_not_resumed(sites, model, tmp_path):
    out = tmp_path / "out"
    with pytest.raises(Interrupted):
        sites.scores.write("m", out, top=2, on_progress=interrupt_half_way)
    assert sites.scores.write("m", out).resumed_parts == 0
    with pytest.raises(Interrupted):
        sites.scores.write("m", out, on_progress=interrupt_half_way)
    sites.put("m", ["late"], X[:1])
    sites.erase("m", ["late"])
    assert sites.scores.write("m", out).resumed_parts == 0
    check(read(out), model, KEYS, X)


def test_an_erasure_that_falls_due_stops_a_run_and_leaves_no_parts(sites, tmp_path):
    def erase(done, _):
        if done == 1:
            sites.erase("due", [doomed.pop()], within_s=0)
            until(lambda: all(each.done for each in sites.here.rows.holdings("due").erasures))

    doomed = sites.fill("due", X)
    sites.fit("due")
    with pytest.raises(Refused, match="--current"):
        sites.scores.write("due", tmp_path / "out", on_progress=erase)
    assert not list(tmp_path.iterdir())
    with pytest.raises(NotReady, match="run this again"):
        sites.scores.write("due", tmp_path / "out", current=True, on_progress=erase)
    assert sites.scores.write("due", tmp_path / "out", current=True).rows == ROWS - 2


def test_a_site_that_has_lost_a_version_s_rows_does_not_score_what_is_left(tmp_path):
    with sites_in(tmp_path / "sim") as sites:
        sites.fill("m", X[:2000])
        sites.here.backups.back_up(tmp_path / "backup")
        sites.put("m", KEYS[2000:3000], X[2000:3000])
        model = sites.fit("m").download()
        sites.there.model("m", wait_s=60)
        sites.federation.wipe(sites.site)
        sites.federation.wait_ready()
        sites.here.backups.restore(tmp_path / "backup")
        sites.here.model("m", wait_s=90)
        with pytest.raises(NotReady, match="site resume"):
            sites.scores.lookup("m", ["u0"])
        OperatorClient(sites.here.connection).resume(Resume(rows="lost"))
        sites.put("m", KEYS[2000:3000], X[2000:3000])
        with pytest.raises(Refused, match=r"wiped or restored.*--current"):
            sites.scores.write("m", tmp_path / "out")
        sites.scores.write("m", tmp_path / "out", current=True)
        check(read(tmp_path / "out"), model, KEYS[:3000], X[:3000])
        sites.fit("m")
        assert sites.scores.write("m", tmp_path / "out").rows == 3000

import msgspec
import pytest
from msgspec.structs import replace

from farspan.errors import Conflict, NotReady
from farspan.jobs import transitions
from farspan.jobs.commands import Close, Decide, Declare, Follow, Grant, Promise, Withdraw
from farspan.jobs.protocol import Outcome
from farspan.jobs.state import Jobs
from tests.jobs.builders import MODEL, SECOND_US, Log, acceptance, home_with_job

REFUSED = Outcome("refused", "no")


def follower(job, age_us=0, node_clock_us=None, cutoff_us=None):
    log = Log(now_us=5000 * SECOND_US)
    log.run(Follow("b", job.directive("b"), age_us, node_clock_us or log.now_us, cutoff_us))
    return log, log.state.job("j")


def test_a_repeated_submission_keeps_its_number_and_its_time():
    log, job = home_with_job()
    first = job.definition
    log.run(acceptance())
    log.run(acceptance("k"))
    assert log.state.job("j").definition == first
    assert [j.definition.version for j in log.state.undecided()] == [1, 2]


def test_an_id_cannot_be_reused_for_another_request():
    log, _ = home_with_job()
    log.run(Close("j"))
    with pytest.raises(Conflict, match="job id j is taken"):
        log.run(acceptance(warm=False))


def test_a_full_queue_turns_new_jobs_away_but_not_repeats():
    log, _ = home_with_job()
    log.run(acceptance(queue_limit=1))
    with pytest.raises(NotReady, match="1 unfinished jobs"):
        log.run(acceptance("k", queue_limit=1))
    log.run(Decide("j", REFUSED))
    log.run(acceptance("k", queue_limit=1))


def test_a_model_cannot_change():
    log, _ = home_with_job()
    with pytest.raises(Conflict, match="exists with home a"):
        log.run(Declare(replace(MODEL, home="b")))


def test_the_home_decides_once():
    log, job = home_with_job()
    log.run(Decide("j", Outcome("committed")))
    log.run(Decide("j", REFUSED))
    log.run(Withdraw("j", REFUSED))
    assert job.outcome.committed


def test_a_site_either_promises_or_withdraws():
    _, at_home = home_with_job()
    log, job = follower(at_home)
    log.run(Promise("j"))
    log.run(Withdraw("j", REFUSED))
    assert job.promised and job.outcome is None

    log, job = follower(at_home)
    log.run(Withdraw("j", REFUSED))
    log.run(Promise("j"))
    assert not job.promised and job.outcome == REFUSED


def test_a_stale_directive_undoes_nothing():
    home, at_home = home_with_job()
    stale = at_home.directive("b")
    log, job = follower(at_home)
    home.run(Grant("j", "b", stale.allowance_bytes + 5, 10**9))
    home.run(Decide("j", Outcome("committed")))
    for directive in (at_home.directive("b"), stale):
        log.run(Follow("b", directive, 0, log.now_us))
    assert job.directive("b") == at_home.directive("b")


def test_grants_never_sum_past_their_limit():
    log, job = home_with_job()
    each = job.allowances["a"]
    for site in "abc":
        log.run(Grant("j", site, 2 * each, 4 * each))
    assert job.allowances == {"a": 2 * each, "b": each, "c": each}


@pytest.mark.parametrize(
    ("age_s", "node_behind_log_s", "cutoff_ago_s"), [(0.2, 0, 0), (60, 0, 60), (60, 500, -30)]
)
def test_a_late_site_keeps_its_cutoff_within_its_log_and_its_deadline_on_its_own_clock(
    age_s, node_behind_log_s, cutoff_ago_s
):
    _, at_home = home_with_job(deadline_s=100)
    times_s = (age_s, 5000 - node_behind_log_s, 5000 - cutoff_ago_s)
    log, job = follower(at_home, *(int(time_s * SECOND_US) for time_s in times_s))
    assert job.cutoff_us == pytest.approx(log.now_us - max(0, cutoff_ago_s) * SECOND_US, abs=10)
    assert job.deadline_us == pytest.approx((5100 - node_behind_log_s - age_s) * SECOND_US, abs=1)


def test_old_jobs_are_forgotten_in_order_and_numbers_go_on(monkeypatch):
    monkeypatch.setattr(transitions, "KEPT_JOBS", 2)
    log, _ = home_with_job()
    log.run(Close("j"))
    for name in "zyx":
        log.run(acceptance(name))
        log.run(Close(name))
        log.state = msgspec.msgpack.decode(msgspec.msgpack.encode(log.state), type=Jobs)
    assert {n: job.definition.version for n, job in log.state.closed.items()} == {"y": 3, "x": 4}

"""Which version is the latest: the gate's measures, and admins' choices in any order."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.versions import gate, lineage
from farspan.versions.api import Choice
from farspan.versions.state import HearChoices, Held, Hold, Publish, RollBack, Versions, apply
from tests.versions.support import manifest_for, random_block

WHOLE = random_block(0, 10, 2)


def version(number, parent=None, drift=None, changes=None, **limits):
    manifest = manifest_for(number, WHOLE, [], 64)
    model = replace(manifest.model, **limits)
    return replace(manifest, model=model, parent=parent, drift=drift, row_changes=changes or {})


def state_with(*manifests):
    state = Versions()
    for manifest in manifests:
        apply(state, Hold(Held(manifest, [], [])))
        apply(state, Publish("m", manifest.version))
    return state


def test_drift_is_the_largest_change_of_the_covariance():
    rng = np.random.default_rng(0)
    old, new = (np.linalg.qr(rng.standard_normal((30, 4)))[0] for _ in range(2))
    before, after = np.array([8.0, 5, 3, 2]), np.array([9.0, 4, 3, 2.5])
    change = new * (after - 2) @ new.T - old * (before - 2) @ old.T
    assert gate.drift(new.T @ old, after, before) == pytest.approx(np.linalg.norm(change, 2) / 8)
    assert gate.drift(np.diag([1.0, -1, 1, 0]), before, before) == pytest.approx(0)
    assert gate.drift(np.eye(4, k=-1), np.array([20.0, 8, 5, 3]), before) == pytest.approx(18 / 8)
    assert gate.drift(np.eye(4), np.zeros(4), np.zeros(4)) == 0


@pytest.mark.parametrize(
    ("changes", "odd"),
    [
        ([0.01, -0.02, 0.0], ""),
        ([1.0, 0.9, 1.1], ""),
        ([0.0, 0.0, 0.0], ""),
        ([0.0, 0.03, 0.04], "a"),
        ([-0.14, 0.0, 0.01], "a"),
        ([-0.2, -0.2, -0.2], "abc"),
        ([0.02, 0.02, 0.15], "c"),
    ],
)
def test_without_limits_a_site_s_rows_are_odd_if_they_fall_or_part_from_the_others(changes, odd):
    manifest = version(2, 1, 0.1, dict(zip("abc", changes, strict=True)))
    assert "".join(words[len("site ")] for words in gate.oddities(manifest)) == odd
    assert not gate.past_limits(manifest)


def test_a_parent_of_an_earlier_release_is_compared_by_its_total():
    manifest = version(2, 1, max_row_change=0.1)
    fields = {"rows": 400, "site_rows": {"a": 400}, "overlap": np.eye(2, dtype="<f4").tobytes()}
    manifest = replace(manifest, solution=replace(manifest.solution, **fields))
    (reason,) = gate.past_limits(gate.measured(manifest, version(1)))
    assert reason == "the number of rows changed by -20.0%, past the limit of 10%"


def test_a_site_that_returns_is_held_to_its_last_number_of_rows():
    def counted(number, absent, **site_rows):
        manifest = version(number, number - 1, max_row_change=0.05)
        fields = {"site_rows": site_rows, "overlap": np.eye(2, dtype="<f4").tobytes()}
        return replace(manifest, absent_sites=absent, solution=replace(manifest.solution, **fields))

    last = counted(2, [], a=100, b=100, c=100)
    last = gate.measured(counted(3, ["c"], a=100, b=100), last)
    last = gate.measured(counted(4, ["c"], a=100, b=100), last)
    assert last.absent_rows == {"c": 100}
    back = gate.measured(counted(5, [], a=100, b=100, c=10), last)
    assert "site c's number of rows changed by -90.0%" in gate.past_limits(back)[0]
    assert not back.absent_rows


def test_a_rollback_reaches_a_version_however_many_refused_jobs_lie_between():
    last, refused = version(1), range(2, 400, 2)
    for number in [*range(3, 401, 2), 403, 404]:
        last = lineage.descended(version(number, last.version), last, refused)
    assert lineage.nearest(last, {1: False, 401: False}) == 1


def test_a_version_past_a_limit_waits_for_every_site_s_promotion():
    state = state_with(version(1), version(2, 1, 0.3, max_drift=0.2), version(3, 2))
    assert state.models["m"].latest == 1
    with pytest.raises(Conflict, match="every site"):
        apply(state, RollBack("m", 2, 1))
    for _ in range(2):
        apply(state, RollBack("m", 2, 1, "admin@a"))
    assert (state.models["m"].latest, state.models["m"].choice.serial) == (2, 0)


def test_sites_agree_in_whatever_order_they_learn_of_versions_and_choices():
    rng, outcomes = random.Random(0), set()
    for _ in range(300):
        manifests = [
            version(n, rng.randrange(n) or None, rng.random() * (n > 1), max_drift=0.7)
            for n in range(1, 6)
        ]
        choices = []
        for by in rng.sample("abc", rng.randrange(4)):
            to, through = sorted(rng.choices(range(1, 6), k=2))
            choice = Choice(to=to, job="j", through=through, serial=rng.randrange(2), by=by)
            choices.append(HearChoices(by, {"m": choice}))
        latest = set()
        for _ in range(6):
            commands = [
                c for m in manifests for c in (Hold(Held(m, [], [])), Publish("m", m.version))
            ]
            for choice in 2 * choices:
                commands.insert(rng.randint(0, len(commands)), choice)
            state = Versions()
            for command in commands:
                apply(state, command)
            latest.add(state.models["m"].latest)
            assert not state.awaited() and not state.models["m"].held_back(state.models["m"].latest)
        assert len(latest) == 1
        outcomes |= latest
    assert outcomes == {1, 2, 3, 4, 5}

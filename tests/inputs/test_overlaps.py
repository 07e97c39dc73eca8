"""Loads that overlap count in the order of their commits, and a label waits for its load."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from farspan.errors import BadInput, Conflict
from farspan.rows.commands.loads import DropIdleLoads
from tests.inputs.site import LINES, OTHER, TODAY, USERS, YESTERDAY, ago, with_and_without_days


def test_the_later_commit_wins_every_row(site, gate):
    site.declare()
    gate.before(3, lambda: site.load(OTHER))
    site.load(LINES)
    site.check(LINES)


def test_loaders_of_the_same_addition_at_once_add_it_once(site):
    site.declare()
    with ThreadPoolExecutor(3) as pool:
        runs = list(pool.map(lambda _: site.load(LINES, op="add", load_id="x"), range(3)))
    assert [run.rows for run in runs] == [len(USERS)] * 3
    site.check(LINES)


@pytest.mark.parametrize("step", [0, "commit"])
def test_an_older_export_does_not_commit_after_a_later_one(site, gate, step):
    site.declare()
    gate.before(step, lambda: site.load(OTHER, as_of=TODAY))
    with pytest.raises(Conflict, match="would replace newer rows"):
        site.load(LINES, as_of=YESTERDAY)
    site.check(OTHER)


def test_a_late_export_is_refused_before_it_is_sent_unless_any_day(site, gate):
    first, late, newest = ({"load_id": f"n{n}", "as_of": f"2020-01-0{n}"} for n in (1, 2, 3))
    site.declare()
    site.load(typo := [("typo", "a", 1)], as_of="2920-01-01")
    site.load([("u0", "a", 7)], **first), site.load([("u199", "c", 9)], **newest)
    before, gate.sent = site.cut(), []
    for options in late, {"as_of": "2020-01-02"}:
        with pytest.raises(Conflict, match="would replace newer rows"):
            site.load(LINES, **options)
    assert site.load([("u0", "a", 7)], **first).batches_found == 1
    assert not site.differs_from(before) and not gate.sent
    site.load(LINES, any_day=True, **late)
    site.check(LINES + typo)


def test_the_same_lines_count_as_their_latest_export(site):
    site.declare()
    site.load(OTHER, as_of=ago(2)), site.load(OTHER, as_of=TODAY)
    with pytest.raises(Conflict, match="would replace newer rows"):
        site.load(LINES, as_of=YESTERDAY)


@with_and_without_days
def test_a_full_load_drops_only_the_rows_from_before_it_began(site, gate, day):
    site.declare(day)
    site.load([("junk", "a", 1)], day=day)
    gate.die_before(4, site.load, LINES, load_id="night", full=True, day=day)
    site.load(late := [("late", "a", 1)], day=day)
    site.fold_history()
    site.load(LINES, load_id="night", full=True, day=day)
    site.check(LINES + late)


def test_a_full_load_does_not_spoil_one_that_began_later(site, gate):
    site.declare()
    gate.before(2, lambda: site.load(OTHER[:50], full=True))
    with pytest.raises(Conflict):
        site.load(LINES, full=True)
    site.check(OTHER[:50])


def test_a_load_does_not_become_a_full_one_after_others(site):
    site.declare()
    site.load(LINES, load_id="night"), site.load(later := [("later", "a", 1)])
    for correct in False, True:
        with pytest.raises(Conflict):
            site.load(LINES, load_id="night", full=True, correct=correct)
    site.check(LINES + later)


def test_a_full_load_needs_a_row(site):
    site.declare()
    site.load(LINES)
    with pytest.raises(BadInput, match="would remove every row"):
        site.load([], full=True)
    site.check(LINES)


@with_and_without_days
@pytest.mark.parametrize("correction", [False, True])
def test_a_label_counts_only_with_all_of_its_load(site, gate, day, correction):
    night = {"day": day, "load_id": "night", "correct": True, "seal": "night"}
    site.declare(day)
    if correction:
        site.load(OTHER, **night)
    gate.die_before("commit", site.load, LINES, **night)
    with pytest.raises(Conflict):
        site.client.seal_if_whole("d", "night")
    assert not site.sealed("night")
    site.load(LINES, **night)
    site.check(LINES, site.cut(site.sealed("night").time_us))
    assert site.client.seal_if_whole("d", "night") == site.sealed("night")


@pytest.mark.parametrize("way_on", ["rerun", "word"])
def test_another_load_does_not_seal_a_label_whose_load_is_open(site, gate, way_on):
    site.declare()
    gate.die_before(2, site.load, LINES, load_id="web", seal="night")
    for options in 2 * [{"load_id": "app"}] + [{"op": "erase"}]:
        lines = [("gone" if "op" in options else "app", "a", 1)]
        assert site.load(lines, seal="night", **options).seal_held
        assert not site.sealed("night")
    if way_on == "word":
        site.client.seal("d", "night")
    lines = [("late", "a", 1)] if way_on == "word" else LINES
    assert not site.load(lines, load_id="web" if lines is LINES else "late", seal="night").seal_held
    site.check([*lines, ("app", "a", 1)], site.cut(site.sealed("night").time_us))


def test_an_operator_may_seal_without_an_open_load(site, gate):
    site.declare()
    site.load(OTHER)
    gate.die_before(2, site.load, LINES, seal="night")
    site.check(OTHER, site.cut(site.client.seal("d", "night").time_us))
    assert site.sealed("night")


def test_a_rerun_or_a_load_without_rows_seals_its_label(site):
    site.declare()
    site.load(OTHER, load_id="x", seal="one"), site.load(OTHER, load_id="x", seal="two")
    assert not site.load([], seal="three").rows
    assert all(map(site.sealed, ["one", "two", "three"]))


@pytest.mark.parametrize("full", [False, True])
def test_a_load_without_the_label_does_not_free_it(site, gate, full):
    site.declare()
    gate.die_before("commit", site.load, LINES, load_id="web", seal="night")
    site.load([("app", "a", 1)], seal="night"), site.load(LINES, full=full)
    assert not site.sealed("night")
    cut = site.cut(site.client.seal("d", "night").time_us)
    site.check(LINES + [("app", "a", 1)] * (not full), cut)


@pytest.mark.parametrize("end", ["idle", "stopped", "relabelled"])
def test_a_label_waits_for_its_load_however_that_ended(site, gate, end):
    web = {"load_id": "web", "full": True}
    site.declare()
    gate.die_before("commit", site.load, LINES, seal="night", **web)
    site.load([("app", "a", 1)], load_id="app", seal="night")
    if end == "idle":
        site.call(site.service.store.table.propose(DropIdleLoads(0)))
    elif end == "stopped":
        site.load(OTHER[:3], full=True)
    else:
        gate.die_before("commit", site.load, LINES, seal="other", **web)
    for load_id in "app", "shop":
        assert site.load([("app", "a", 1)], load_id=load_id, seal="night").seal_held
    site.load(LINES, **web)
    assert site.sealed("night").time_us == site.client.loads("d", "web")[0].time_us


def test_a_full_load_does_not_stand_in_for_a_late_export_that_may_yet_commit(site, gate):
    night = {"day": TODAY, "seal": "night"}
    site.declare(TODAY)
    site.load([], load_id="app", **night)
    gate.die_before("commit", site.load, LINES, load_id="app", correct=True, **night)
    web = [("web", "a", 1)]
    assert site.load(web, full=True, **night).seal_held
    site.load(LINES, load_id="app", correct=True, **night)
    site.check(LINES + web, site.cut(site.sealed("night").time_us))

"""A load is judged by the committed loads that still count, whatever their op, day or storage."""

from itertools import product

import pytest

from farspan.client.history import ingest_any
from farspan.errors import Conflict
from farspan.rows.batch import Batch
from tests.inputs.site import LINES, OTHER, TODAY, YESTERDAY, ago, with_and_without_days
from tests.inputs.test_history import history

OPS = "add", "replace"
DATED = [(*line, ago(2 + at % 2)) for at, line in enumerate(LINES)]


def load_days(site, lines, **options):
    return ingest_any(site.connection, "d", history(lines), day_column="at", **options)


def repeat():
    return pytest.raises(Conflict, match=r"already added .* as load first; .* --again")


@with_and_without_days
@pytest.mark.parametrize("full", [False, True])
def test_the_lines_of_a_replace_are_not_added_again(site, day, full):
    site.declare(day)
    site.load(LINES, load_id="first", day=day, full=full)
    with repeat():
        site.load(LINES, op="add", load_id="second", day=day)
    site.load(LINES, load_id="third", day=day)
    site.check(LINES)


def test_the_first_night_after_a_history_does_not_double_its_last_day(site):
    site.declare(TODAY)
    load_days(site, DATED, load_id="first")
    with repeat():
        load_days(site, [line for line in DATED if line[3] == ago(2)], op="add", load_id="night")
    site.check(LINES)


@pytest.mark.parametrize(("first", "second"), list(product(OPS, OPS)))
def test_two_days_take_the_same_lines_only_on_the_caller_s_word(site, first, second):
    site.declare(TODAY)
    site.load(LINES, op=first, load_id="first", day=YESTERDAY)
    with repeat():
        site.load(LINES, op=second, load_id="second", day=TODAY)
    with repeat():
        load_days(site, [(*line, TODAY) for line in LINES], op=second, load_id="second")
    site.load(LINES, op=second, load_id="second", day=TODAY, again=True)
    site.check(2 * LINES)


@pytest.mark.parametrize("op", OPS)
def test_a_table_counts_once_with_and_without_its_column_of_days(site, op):
    site.declare(TODAY)
    site.load(LINES, op=op, load_id="first", day=YESTERDAY)
    with repeat():
        load_days(site, DATED, op=op, load_id="second")
    site.load([], load_id="first", day=YESTERDAY, correct=True)
    load_days(site, DATED, op=op, load_id="first")
    with repeat():
        site.load(LINES, op=op, load_id="third", day=TODAY)
    site.check(LINES)


@pytest.mark.parametrize("taken_back", [{"load_id": "first", "correct": True}, {"full": True}])
def test_lines_that_went_into_the_wrong_day_load_once_that_is_mended(site, taken_back):
    site.declare(TODAY)
    site.load(LINES, load_id="first", day=YESTERDAY)
    site.load(OTHER, day=YESTERDAY, **taken_back)
    site.load(LINES, day=TODAY)
    site.check(LINES + OTHER)


def test_an_addition_that_compaction_has_summed_is_not_added_again(site):
    def add(load_id, value):
        site.load([("ann", "a", value)], op="add", load_id=load_id, day=TODAY)

    site.declare(TODAY)
    add("first", 100)
    for hour in range(1, 12):
        add(f"hour-{hour}", hour)
    site.fold_history()
    with repeat():
        add("retry", 100)
    site.check([("ann", "a", 166)])


def test_an_addition_that_a_full_load_of_its_day_overtakes_is_refused(site, gate):
    site.declare(TODAY)
    gate.before("commit", lambda: site.load(LINES, day=TODAY, full=True))
    with pytest.raises(Conflict, match="may count twice"):
        site.load(LINES[:9], op="add", load_id="hour", day=TODAY)
    site.load(LINES[:9], op="add", load_id="other-day", day=YESTERDAY)
    site.check(LINES + LINES[:9])


def test_nights_may_add_late_lines_to_a_full_history_but_not_repeat_it(site):
    late = [("ann", "a", 1, ago(2))]
    site.declare(TODAY)
    load_days(site, DATED, load_id="first", full=True)
    with pytest.raises(Conflict, match="--any-day"):
        load_days(site, late, op="add", load_id="night")
    load_days(site, late, op="add", load_id="night", any_day=True)
    with repeat():
        load_days(site, DATED, op="add", load_id="next", any_day=True)
    site.check([*LINES, ("ann", "a", 1)])


def test_a_correction_to_an_addition_is_compared_with_every_other_export(site):
    def add():
        site.load(LINES[:8], op="add", load_id="delta", as_of=YESTERDAY, correct=True)

    site.declare()
    site.load(LINES, full=True, as_of=YESTERDAY)
    site.load(LINES[:8], load_id="delta", as_of=YESTERDAY)
    with pytest.raises(Conflict, match=f"has the export of {YESTERDAY}"):
        add()
    site.check(LINES)


@pytest.mark.parametrize("lines", [[], OTHER[:9]], ids=["withdrawn", "now an addition"])
def test_a_corrected_export_s_date_goes_with_it(site, lines):
    site.declare()
    site.load(LINES, as_of=ago(4))
    site.load(OTHER[:9], load_id="wrong", as_of=YESTERDAY)
    site.load(lines, op="add", load_id="wrong", as_of=YESTERDAY, correct=True)
    site.load([("ann", "a", 1)], op="add", load_id="late", as_of=ago(3))
    with pytest.raises(Conflict, match="would replace newer rows"):
        site.load([("bo", "a", 1)], as_of=ago(5))
    site.check([*LINES, *lines, ("ann", "a", 1)])


def test_a_withdrawn_export_leaves_newer_batches_protected(site):
    site.declare()
    site.client.put("d", "b", Batch(["ann"], [0, 1], [0], [7]), as_of=ago(2))
    site.load(LINES, load_id="wrong", as_of=YESTERDAY)
    site.load([], load_id="wrong", correct=True)
    with pytest.raises(Conflict, match="which batches with a later as_of have saved"):
        site.load([("ann", "a", 1)], as_of=ago(3))
    site.load([("bo", "a", 1)], as_of=ago(3))
    site.check([("ann", "a", 7), ("bo", "a", 1)])


def test_a_history_that_overtakes_a_load_of_its_table_is_not_added_to(site, gate):
    site.declare(TODAY)
    gate.before("commit", lambda: load_days(site, DATED, op="add", load_id="first"))
    with repeat():
        site.load(LINES, op="add", load_id="night", day=TODAY)
    site.check(LINES)


def test_a_full_history_takes_the_place_of_nights_that_were_a_day_late(site):
    site.declare(TODAY)
    site.load(LINES, day=YESTERDAY)
    lines = [(*line, ago(2)) for line in LINES] + [(*line, YESTERDAY) for line in OTHER]
    load_days(site, lines, full=True)
    site.check(LINES + OTHER)

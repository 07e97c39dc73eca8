"""A history is split by a column of times into one load for each day."""

from datetime import UTC, date, datetime, timedelta, timezone

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from farspan.client.history import ingest_any, ingest_history
from farspan.errors import BadInput, Conflict
from farspan.inputs.days import days_of
from tests.inputs.site import TODAY, Died, ago, table

LINES = [(f"u{n % 40}", "abc"[n % 3], n % 4 + 1, ago(n % 7)) for n in range(420)]
KEPT = [line[:3] for line in LINES if line[3] >= ago(5)]


def history(lines):
    days = pa.array([line[3] for line in lines], pa.date32())
    return table([line[:3] for line in lines]).append_column("at", days)


def load(site, data, **options):
    return ingest_history(site.connection, "d", data, **{"day_column": "at", **options})


@pytest.mark.parametrize(
    "value",
    [
        date(2027, 1, 5),
        datetime(2027, 1, 5, 23, 59, 59),
        datetime(2027, 1, 6, 0, 30, tzinfo=timezone(timedelta(hours=1))),
        "2027-01-05",
        "2027/01/05 23:59",
        "2027-01-05 00:00:00.123 UTC",
        "2027-01-06T05:29:59+05:30",
        "2027-01-04T16:00:00-08",
        "20270105",
        20270105,
        *(int(datetime(2027, 1, 5, tzinfo=UTC).timestamp()) * 1000**n for n in range(4)),
        datetime(2027, 1, 5, 23, 59, 59, 500_000, tzinfo=UTC).timestamp(),
    ],
    ids=str,
)
def test_a_day_is_in_utc(value):
    assert days_of(pa.array([value]), str).tolist() == [date(2027, 1, 5)]


@pytest.mark.parametrize("value", ["01/05/2027", "2027-02-30", "2027-13-01", "20270230", "", "5"])
def test_what_is_no_day_or_may_be_two_is_refused_at_its_line(value):
    with pytest.raises(BadInput, match=r"^1: .* is not a day"):
        days_of(pa.array(["2027-01-05", value]), str)


@pytest.mark.parametrize("form", ["memory", "csv", "bare csv", "partitions"])
def test_each_day_of_the_window_gets_its_lines(site, tmp_path, form):
    site.declare(TODAY)
    data, options = history(LINES), {}
    if form == "partitions":
        pq.write_to_dataset(data, data := tmp_path, partition_cols=["at"])
    elif form != "memory":
        text = "".join(f"{day}T12:00:00Z,{u},{i},{v}\n" for u, i, v, day in LINES)
        (data := tmp_path / "a.csv").write_text("at,user,item,value\n" * (form == "csv") + text)
        options = {} if form == "csv" else {"day_column": "1"}
    loaded = load(site, data, seal="all", **options)
    assert [each.day for each in loaded.loads] == [ago(n) for n in range(5, -1, -1)]
    assert loaded.expired_lines == 60 and site.sealed("all")
    site.check(KEPT)
    site.load([("u0", "a", 9)], day=ago(2), full=True)
    site.check([("u0", "a", 9), *(x[:3] for x in LINES if ago(5) <= x[3] != ago(2))])


def test_a_rerun_adds_nothing_twice_and_seals_only_at_the_end(site, gate):
    site.declare(TODAY)
    options = {"op": "add", "load_id": "h", "seal": "all"}
    gate.before("commit", lambda: gate.before("begun", lambda: setattr(gate, "_dead", True)))
    gate.die_before("never", load, site, history(LINES), **options)
    assert site.client.holdings("d").days == [ago(5)] and not site.sealed("all")
    for _ in range(2):
        load(site, history(LINES), **options)
        site.check(KEPT)


@pytest.mark.parametrize("correction", [False, True])
def test_a_label_does_not_count_while_only_some_days_are_saved(site, correction):
    def die(stage, share):
        if stage == "saving":
            raise Died

    site.declare(TODAY)
    night = {"op": "add", "load_id": "h", "seal": "all", "correct": True}
    if correction:  # its last day stays as it is
        load(
            site, history([("old", "a", 1, ago(5)), *(x for x in LINES if x[3] == TODAY)]), **night
        )
    with pytest.raises(Died):
        load(site, history(LINES), on_progress=die, **night)
    with pytest.raises(Conflict, match="has not committed"):
        site.client.seal_if_whole("d", "all")
    other = [("app", "a", 1, TODAY)]
    assert load(site, history(other), **night | {"load_id": "app"}).seal_held
    assert not site.sealed("all") and not load(site, history(LINES), **night).seal_held
    site.check([*KEPT, ("app", "a", 1)], cut := site.cut((seal := site.sealed("all")).time_us))
    load(site, history(LINES), **night)
    assert site.sealed("all") == seal and not site.differs_from(cut)


@pytest.mark.parametrize("order", [1, -1])
def test_an_id_s_lines_do_not_count_both_as_one_day_and_as_a_history(site, order):
    def add(lines, form):
        ingest_any(site.connection, "d", lines, op="add", load_id="h", correct=True, **form)

    site.declare(TODAY)
    first, second = [{"day": TODAY}, {"day_column": "at"}][::order]
    lines = history([("u", "a", 1, ago(1))])
    add(lines, first)
    with pytest.raises(Conflict, match="would count twice"):
        add(lines, second)
    add(lines[:0], first), add(lines, second)
    site.check([("u", "a", 1)])


def test_a_correction_also_empties_a_day_that_it_lacks(site):
    site.declare(TODAY)
    load(site, history(LINES), load_id="h")
    fewer = [line for line in LINES if line[3] in (ago(1), ago(3))]
    with pytest.raises(Conflict, match="--correct"):
        load(site, history(fewer), load_id="h")
    load(site, history(fewer), load_id="h", correct=True)
    site.check([line[:3] for line in fewer])


def test_new_items_are_added_but_not_those_of_expired_lines(site):
    site.declare(TODAY)
    lines = [("u", "old", 1, ago(9)), ("u", "y", 2, ago(2)), ("v", "x", 3, ago(1))]
    assert load(site, history(lines), unknown_items="add").columns_added == 2
    assert sorted(site.client.catalogue("d")) == ["a", "b", "c", "x", "y"]
    site.check([line[:3] for line in lines[1:]])


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (("u", "a", 1, ago(-2)), "row 421: the day .* is after tomorrow"),
        (("u", "a", 1, None), "row 421: the day is missing"),
        (("u", "z", 1, TODAY), "row 421: the item 'z'"),
        (("", "a", 1, TODAY), "row 421: the user is missing"),
        (("u", "a", 1e31, TODAY), "row 421: the value"),
    ],
)
def test_a_bad_line_stops_every_day(site, line, cause):
    site.declare(TODAY)
    with pytest.raises(BadInput, match=cause):
        load(site, history([*LINES, line]))
    site.check([])


def test_a_history_needs_a_window_and_some_line_in_it(site):
    site.declare(TODAY)
    with pytest.raises(BadInput, match="every line is of a day before"):
        load(site, history([("u", "a", 1, ago(400))]))
    site.client.create_dataset("plain", items=["a", "b", "c"])
    with pytest.raises(BadInput, match="without a window"):
        ingest_history(site.connection, "plain", history(LINES), day_column="at")

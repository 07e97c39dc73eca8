"""A night is empty only if someone says so, and only declared dates order nights."""

import errno
import os
from dataclasses import replace
from datetime import date, time, timedelta

import pyarrow.fs
import pyarrow.parquet as pq
import pytest

from farspan.cli.nightly import _load_night
from farspan.errors import BadInput, Conflict, NotReady, Unavailable
from farspan.inputs import files, nights
from farspan.rows.api import AsOf
from farspan.rows.table import labels
from tests.inputs.site import LINES, TODAY, YESTERDAY, ago, with_and_without_days, write_csv
from tests.inputs.test_history import history


def lay_out(folder, *paths):
    for path in paths:
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).mkdir() if path.endswith("/") else (folder / path).write_text("x")
    return str(folder)


def run_night(site, folder, night, lines=None, **options):
    if lines:
        (folder / night).mkdir()
        write_csv(folder / night / "a.csv", lines)
    usual = {"op": None, "day_column": None, "any_day": False, "replay": False}
    return _load_night(site.connection, "d", str(folder), night, "add", True, **usual | options)


@pytest.fixture(params=["disk", "store"])
def anywhere(request, monkeypatch):
    """A file system that is not the local one is read by the calls that a store gets."""
    if request.param == "store":
        store = pyarrow.fs.SubTreeFileSystem("/", pyarrow.fs.LocalFileSystem())
        monkeypatch.setattr(nights, "locate", lambda at: replace(files.locate(at), system=store))


@pytest.mark.parametrize(
    ("paths", "absent"),
    [
        ([], True),
        (["2027-01-05/"], True),
        (["2027-01-04/a.csv", "items.csv", "archive/2027-01-03/a.csv"], True),
        (["2027-01-04/_delta_log/0.json"], True),
        (["README"], True),
        (["2027-01-04/a.csv", "export-2027-01-05.log"], True),
        (["done/plays-2027-01-04.csv"], True),
        (["2027-01-05/a.csv"], False),
        (["2027-01-05/_SUCCESS"], False),
    ],
)
def test_a_night_is_absent_if_a_listing_shows_it(tmp_path, anywhere, paths, absent):
    assert nights.is_absent(lay_out(tmp_path, *paths), "2027-01-05") == absent


@pytest.mark.parametrize(
    "path",
    [
        "_delta_log/0.json",
        ".hoodie/hoodie.properties",
        "day=2027-01-04/a.parquet",
        "2027-01-05.csv",
    ],
)
def test_a_folder_that_is_not_laid_out_by_night_is_an_error(tmp_path, anywhere, path):
    with pytest.raises(BadInput, match=r"may be elsewhere|Hudi"):
        nights.is_absent(lay_out(tmp_path, path), "2027-01-05")


def test_no_other_layout_seals_a_night(site, tmp_path_factory, anywhere):
    site.declare()
    for path in (
        "2027-01-04/a.csv",
        "2027-01-05/",
        "part-0.parquet",
        "clicks-2027-01-05.log",
        "web/plays-2027-01-05.csv",
        "20270105/a.csv",
        ".2027-01-05.tmp/a.csv",
        "2027/01/05/a.csv",
        "eu/2027-01-05/a.csv",
        "eu/web/2027-01-05/a.csv",
        "web/2027/01/05/a.csv",
        "05-01-2027/a.csv",
        "clicks/year=2027/month=1/day=5/a.csv",
        "clicks/day=2027-01-05/a.csv",
    ):
        lay_out(folder := tmp_path_factory.mktemp("exports"), path)
        with pytest.raises(NotReady, match="--allow-empty"):
            run_night(site, folder, "2027-01-05")
    assert not site.sealed("2027-01-05")


@with_and_without_days
@pytest.mark.parametrize("word", ["allow_empty", "_SUCCESS"])
def test_an_absent_night_is_sealed_only_once_it_is_declared_empty(
    site, tmp_path, anywhere, day, word
):
    site.declare(day)
    with pytest.raises(NotReady, match="has no files"):
        run_night(site, tmp_path, night := str(TODAY))
    assert not (site.sealed(night) or site.client.loads("d"))
    if word == "_SUCCESS":
        lay_out(tmp_path, f"{night}/_SUCCESS")
    run_night(site, tmp_path, night, allow_empty=word == "allow_empty")
    run_night(site, tmp_path, night)
    assert site.sealed(night) and labels.is_empty(site.ledger, night)
    (tmp_path / night).mkdir(exist_ok=True)
    write_csv(tmp_path / night / "late.csv", late := [("ann", "a", 1)])
    run_night(site, tmp_path, night)
    site.check(late, site.cut(site.sealed(night).time_us))
    assert not labels.is_empty(site.ledger, night)


def test_a_missing_folder_is_an_error(tmp_path, anywhere):
    with pytest.raises(BadInput, match="does not exist"):
        nights.is_absent(str(tmp_path / "typo"), "2027-01-05")


def test_a_read_error_seals_nothing(site, tmp_path, monkeypatch):
    def failing(call):
        def at(path, *arguments, **options):
            if str(path) == str(tmp_path / "monday"):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return call(path, *arguments, **options)

        return at

    site.declare()
    lay_out(tmp_path, "monday/a.csv")
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="Input/output error"):
        for name in "stat", "lstat", "listdir":
            patch.setattr(os, name, failing(getattr(os, name)))
        run_night(site, tmp_path, "monday", allow_empty=True)
    assert not site.sealed("monday")


def test_the_settings_of_a_url_stay_at_its_end():
    assert nights.place_of("s3://lake/clicks/?region=x", "n") == "s3://lake/clicks/n?region=x"
    assert nights.place_of("/data/why?", "n") == "/data/why?/n"


@pytest.mark.parametrize(
    ("name", "at"),
    [
        *((name, None) for name in ("2026-01-05", "20260105", "2026_01_05", "2026.1.5")),
        ("2026-01-05T00", time(0)),
        ("2026-01-05T1430", time(14, 30)),
        ("20260105T14-30-09Z", time(14, 30, 9)),
    ],
)
def test_a_name_may_be_a_date_or_a_time(name, at):
    assert nights.date_of(name) == AsOf(date(2026, 1, 5), at)


@with_and_without_days
def test_nothing_is_read_into_other_names(site, tmp_path, day):
    names = "05-01-2026 260105 05Jan26 01-05 2026-W02 2026010502 2026-01-05-2 run-2026-01-05"
    names += " 2026-02-30 2026-01-05T25 day-360 w02-mon full-14 delta-7 nov-30 easter"
    site.declare(day)
    for name in names.split():
        for options in {"lines": [("ann", "a", 1)]}, {"op": "add"}, {"full": True}:
            with pytest.raises(BadInput, match="--as-of"):
                run_night(site, tmp_path, name, **options)
    assert not site.client.loads("d")
    loaded = run_night(site, tmp_path, "easter", as_of=str(YESTERDAY))
    assert (loaded.rows, loaded.day) == (1, day)


def test_a_night_that_has_its_place_or_no_lines_needs_no_date(site, tmp_path):
    site.declare()
    run_night(site, tmp_path, "easter", [("ann", "a", 1)], any_day=True)
    run_night(site, tmp_path, "easter")
    write_csv(tmp_path / "easter/a.csv", corrected := [("ann", "a", 2)])
    run_night(site, tmp_path, "easter")
    run_night(site, lay_out(tmp_path, "quiet/_SUCCESS"), "quiet")
    write_csv(tmp_path / "quiet/late.csv", [("ann", "a", 3)])
    with pytest.raises(BadInput, match="--as-of"):
        run_night(site, tmp_path, "quiet")
    site.check(corrected)


def test_nights_come_in_any_order_on_the_caller_s_word(site, tmp_path):
    site.declare()
    for value, name in enumerate(["fri", "mon", "2026-01-06", "2026-01-05"], 1):
        run_night(site, tmp_path, name, [("ann", "a", value)], any_day=True)
    site.check([("ann", "a", 4)])


def test_a_late_night_does_not_replace_a_later_one(site, tmp_path):
    site.declare()
    run_night(site, tmp_path, "20260106", later := [("ann", "a", 9)])
    with pytest.raises(Conflict, match="would replace newer rows"):
        run_night(site, tmp_path, "20260105", [("ann", "a", 2)])
    site.check(later)


def test_a_window_takes_a_date_without_dashes(site, tmp_path):
    site.declare(TODAY)
    assert run_night(site, tmp_path, f"{TODAY:%Y%m%d}", [("ann", "a", 2)]).day == TODAY


@pytest.mark.parametrize("is_first", [False, True])
def test_a_night_that_was_declared_empty_stays_late(site, tmp_path, is_first):
    site.declare()
    assert not (is_first and run_night(site, tmp_path, "20260105", allow_empty=True))
    run_night(site, tmp_path, "20260106", later := [("ann", "a", 9)])
    assert not run_night(site, tmp_path, "20260105", allow_empty=True)
    with pytest.raises(Conflict, match="would replace newer rows"):
        run_night(site, tmp_path, "20260105", [("ann", "a", 2)])
    site.check(later)


def test_a_rerun_dates_a_night_that_an_earlier_release_left_undated(site, tmp_path):
    site.declare()
    site.load(later := [("ann", "a", 9)], load_id="20260106")
    run_night(site, tmp_path, "20260106", later)
    with pytest.raises(Conflict, match="would replace newer rows"):
        run_night(site, tmp_path, "20260105", [("ann", "a", 2)])


DATINGS = pytest.mark.parametrize(
    ("name", "as_of"),
    [
        ("2026-01-0{}", ""),
        ("2026-01-01T0{}", ""),
        ("jan-{}", "2026-01-0{}"),
        ("n{}", "2026-01-01T10:0{}+01:00"),
    ],
)


@DATINGS
def test_a_late_night_is_refused_whatever_its_name(site, gate, tmp_path, name, as_of):
    def night(day, **options):
        lines = None if (tmp_path / name.format(day)).exists() else [("ann", "a", day)]
        run_night(site, tmp_path, name.format(day), lines, as_of=as_of.format(day), **options)

    site.declare()
    night(4), night(6), night(4)
    with pytest.raises(Conflict, match="replace newer rows"):
        night(5)
    gate.before("commit", lambda: night(8))
    with pytest.raises(Conflict, match="replace newer rows"):
        night(7)
    assert not (site.ledger.open_loads or site.ledger.holds or site.sealed(name.format(7)))
    site.check([("ann", "a", 8)])
    night(7, any_day=True)
    site.check([("ann", "a", 7)])


def test_neither_a_mistyped_year_nor_another_load_s_id_stops_a_night(site, tmp_path):
    site.declare()
    for value, night in enumerate(["2096-01-05", "2026-01-06"], 1):
        site.load([("ann", "b", 1)], load_id=f"until-2026-06-0{value}")
        run_night(site, tmp_path, night, [("ann", "a", value)])
    site.check([("ann", "a", 2)])


@with_and_without_days
def test_the_late_export_of_a_night_that_adds_is_added(site, tmp_path, day):
    site.declare(day)
    assert not run_night(site, tmp_path, str(TODAY), op="add", allow_empty=True)
    site.load([("ann", "a", 1)], day=day and TODAY)
    run_night(site, tmp_path, str(TODAY), [("ann", "b", 1)])
    site.check([("ann", "a", 1), ("ann", "b", 1)])


@pytest.mark.parametrize("ops", [("add", None), (None, "add")])
def test_no_empty_run_makes_a_night_forget_that_it_adds(site, tmp_path, ops):
    site.declare()
    site.load([("ann", "a", 1)])
    for op in ops:
        assert not run_night(site, tmp_path, "2026-01-05", op=op, allow_empty=True)
    run_night(site, tmp_path, "2026-01-05", [("ann", "b", 1)])
    site.check([("ann", "a", 1), ("ann", "b", 1)])


@pytest.mark.parametrize("days", [3, 365, 400])
def test_a_night_that_lies_ahead_is_not_sealed_for_lack_of_files(site, tmp_path, days):
    site.declare(TODAY)
    with pytest.raises((BadInput, NotReady), match="but today is"):
        run_night(site, tmp_path, night := str(TODAY + timedelta(days)), allow_empty=True)
    assert not site.sealed(night)
    for night in (str(TODAY + timedelta(each)) for each in (-30, -5, 0, 1)):
        run_night(site, tmp_path, night, allow_empty=True)
        assert site.sealed(night)


def test_a_night_whose_files_were_moved_keeps_its_rows_and_says_so(site, tmp_path, capsys):
    site.declare()
    run_night(site, tmp_path, "20260105", lines := [("ann", "a", 1)])
    (tmp_path / "20260105/a.csv").unlink()
    for allow_empty in False, True:
        run_night(site, tmp_path, "20260105", allow_empty=allow_empty)
    site.check(lines)
    assert not labels.is_empty(site.ledger, "20260105")
    assert "to take that back, put only a file _SUCCESS" in capsys.readouterr().err
    (tmp_path / "20260105/_SUCCESS").touch()
    run_night(site, tmp_path, "20260105")
    site.check([])


@DATINGS
@pytest.mark.parametrize("full", [False, True])
def test_a_late_addition_does_not_follow_an_export_that_has_it(
    site, gate, tmp_path, name, as_of, full
):
    def night(day, value=0, **options):
        lines = value and [("ann", "a", value)]
        run_night(site, tmp_path, name.format(day), lines, as_of=as_of.format(day), **options)

    site.declare()
    night(1, 10, op="add"), night(2, op="add", allow_empty=True)
    night(3, 15, full=full), night(1, op="add")
    with pytest.raises(Conflict, match="may count twice"):
        night(2, 5)
    night(5, 1, op="add"), night(4, 2, op="add")
    site.check([("ann", "a", 18)])
    gate.before("commit", lambda: night(7, 20, full=full))
    with pytest.raises(Conflict, match=r"may count twice.*--any-day"):
        night(6, 3, op="add")
    night(6, op="add", any_day=True)
    site.check([("ann", "a", 23)])


def run_nights(site, folder, nights):
    """Each is NAME@MONTH-DAY, and ends with + if it adds, or ! if it is full."""
    for word in nights.split():
        (name, day), op = word.strip("+!").split("@"), "add" if "+" in word else None
        lines = [("ann", "a", int(day.replace("-", "")))] + [("ann", "b", 0)] * bool(op)
        run_night(site, folder, name, lines, op=op, full="!" in word, as_of=f"2026-{day}")


@pytest.mark.parametrize(
    "nights",
    [
        "day-002@01-02 day-360@01-01",
        "easter@04-05 carnival@02-16",
        "w01-sun@01-04 w02-wed@01-07 w02-sun@01-11 w02-mon@01-05!",
        "full-7@01-07! delta-7@01-08+ delta-15@01-15+ full-14@01-14!",
        "delta-5@01-05+ full-7@01-07! delta-6@01-06+",
        "delta-5@01-05 full-7@01-07! delta-6@01-06",
        "jan-4@01-04 jan-3@01-03+",
        "export@01-04 clicks@01-04+",
    ],
)
def test_a_late_night_changes_nothing(site, tmp_path, nights):
    earlier, _, late = nights.rpartition(" ")
    site.declare()
    run_nights(site, tmp_path, earlier)
    rows = site.rows()
    with pytest.raises(Conflict, match="--any-day"):
        run_nights(site, tmp_path, late)
    assert site.rows() == rows and not site.sealed(late.partition("@")[0])


@pytest.mark.parametrize(
    ("nights", "total"),
    [
        ("nov-30@01-01+ dec-1@01-02+ jan-5@01-03+ jan-7@01-04!", 104),
        ("day-365@01-01+ full-2@01-02! day-001@01-03+ full-3@01-04! day-009@01-05+", 209),
        ("day-009@01-05+ full-4@01-05! fri@01-07+ thu@01-06+", 318),
    ],
)
def test_nights_load_in_the_order_of_their_dates(site, tmp_path, nights, total):
    site.declare()
    run_nights(site, tmp_path, nights)
    site.check([("ann", "a", total)])


@pytest.mark.parametrize("full", [False, True])
def test_a_late_night_of_other_users_changes_nothing_until_it_is_declared(site, tmp_path, full):
    """Bo must not come back after the full night, and a late full one must not drop Ann."""
    site.declare()
    run_night(site, tmp_path, "2026-01-05", [("bo", "a", 1)])
    run_night(site, tmp_path, "2026-01-07", newer := [("ann", "a", 1)], full=True, allow_drop=True)
    with pytest.raises(Conflict, match="has that of 2026-01-07;"):
        run_night(site, tmp_path, "2026-01-06", late := [("bo", "a", 2)], full=full)
    site.check(newer)
    assert not (site.ledger.open_loads or site.ledger.holds or site.sealed("2026-01-06"))
    run_night(site, tmp_path, "2026-01-06", full=full, any_day=True, allow_drop=True)
    site.check(late if full else newer + late)


def test_feeds_of_one_day_need_no_order(site, tmp_path):
    site.declare()
    for name, day in ("app-107", 1), ("web-6", 1), ("web-7", 2), ("app-108", 2):
        run_night(site, tmp_path, name, [(name[:3], "a", int(name[4:]))], as_of=f"2026-01-0{day}")
    site.check([("app", "a", 108), ("web", "a", 7)])


def test_nights_keep_their_order_with_a_dated_load_of_another_command(site, tmp_path):
    site.declare()
    site.load([("ann", "a", 1)], full=True, as_of="2026-01-04")
    with pytest.raises(Conflict, match="may count twice"):
        run_nights(site, tmp_path, "early@01-03+")
    run_nights(site, tmp_path, "next@01-05+")
    with pytest.raises(Conflict, match="an addition only for the users"):
        run_nights(site, tmp_path, "late@01-02")
    site.check([("ann", "a", 106)])


def test_a_late_night_does_not_follow_a_full_night_of_erased_users(site, tmp_path):
    site.declare()
    site.client.erase("d", ["ann"])
    run_nights(site, tmp_path, "full@01-04!")
    for op in "add", "replace":
        with pytest.raises(Conflict):
            run_night(site, tmp_path, op, [("bo", "a", 1)], op=op, as_of="2026-01-03")


def test_a_night_that_should_have_added_can_be_corrected(site, tmp_path):
    site.declare()
    run_night(site, tmp_path, "2026-01-04", first := [("ann", "a", 1)])
    run_night(site, tmp_path, "2026-01-05", second := [("ann", "b", 1)])
    run_night(site, tmp_path, "2026-01-05", op="add")
    site.check(first + second)


@pytest.mark.parametrize(("day", "op"), [(None, "add"), (TODAY, "add"), (TODAY, "replace")])
def test_a_stale_link_to_yesterday_does_not_count_its_lines_twice(site, tmp_path, day, op):
    site.declare(day)
    run_night(site, tmp_path, str(YESTERDAY), lines := [("ann", "a", 1)], op=op)
    (tmp_path / str(TODAY)).symlink_to(tmp_path / str(YESTERDAY))
    with pytest.raises(Conflict, match=f"as load {YESTERDAY};.* --again"):
        run_night(site, tmp_path, str(TODAY), op=op, any_day=True)
    site.check(lines)
    assert not site.sealed(str(TODAY))
    for again in True, False:
        run_night(site, tmp_path, str(TODAY), op=op, again=again)
    site.check(2 * lines)


def test_nights_across_midnight_are_corrected_whole_beside_an_empty_one(site, tmp_path):
    def night(day, before_midnight):
        days = [day - timedelta(at < before_midnight) for at in range(len(LINES))]
        lines = [(user, item, day.day, at) for (user, item, _), at in zip(LINES, days, strict=True)]
        (tmp_path / str(day)).mkdir(exist_ok=True)
        pq.write_table(history(lines), tmp_path / str(day) / "plays.parquet")
        run_night(site, tmp_path, str(day), op="add", day_column="at")
        return [line[:3] for line in lines]

    site.declare(TODAY)
    lines = night(ago(2), 100) + night(ago(1), 100)
    night(ago(2), 180), night(ago(1), 100)
    run_night(site, tmp_path, str(TODAY), allow_empty=True)
    site.check(lines, site.cut(site.sealed(str(TODAY)).time_us))

"""A night is empty only if that was seen, and a late one replaces no later one."""

import errno
import os
from dataclasses import replace
from datetime import date, timedelta

import pyarrow.fs
import pytest

from farspan.cli.nightly import _load_night
from farspan.errors import BadInput, Conflict, NotReady, Unavailable
from farspan.inputs import files, nights
from farspan.rows.api import Dataset, Load
from farspan.rows.state import Ledger
from farspan.rows.table import guards, night_names
from tests.inputs.site import TODAY, with_and_without_days, write_csv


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
    return _load_night(site.connection, "d", str(folder), night, None, True, **usual | options)


@pytest.fixture(params=["disk", "store"])
def anywhere(request, monkeypatch):
    """A file system that is not the local one is read by the calls that a store gets."""
    if request.param == "store":
        store = pyarrow.fs.SubTreeFileSystem("/", pyarrow.fs.LocalFileSystem())
        monkeypatch.setattr(nights, "locate", lambda at: replace(files.locate(at), system=store))


@pytest.mark.parametrize(
    ("paths", "empty"),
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
def test_a_night_is_empty_if_a_listing_shows_it(tmp_path, anywhere, paths, empty):
    assert nights.is_empty(lay_out(tmp_path, *paths), "2027-01-05") == empty


@pytest.mark.parametrize(
    "path",
    [
        "_delta_log/0.json",
        ".hoodie/hoodie.properties",
        "day=2027-01-04/a.parquet",
        "part-0.parquet",
        "2027-01-05.csv",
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
    ],
)
def test_a_folder_that_is_not_laid_out_by_night_is_an_error(tmp_path, anywhere, path):
    with pytest.raises(BadInput, match=r"may be elsewhere|Hudi"):
        nights.is_empty(lay_out(tmp_path, path), "2027-01-05")


def test_a_missing_folder_is_an_error(tmp_path, anywhere):
    with pytest.raises(BadInput, match="does not exist"):
        nights.is_empty(str(tmp_path / "typo"), "2027-01-05")


def test_a_read_error_seals_nothing(site, tmp_path, monkeypatch):
    def failing(call):
        def at(path, *arguments, **options):
            if str(path) == str(tmp_path / "monday"):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return call(path, *arguments, **options)

        return at

    site.declare()
    lay_out(tmp_path, "monday/a.csv")
    monkeypatch.setattr("farspan.cli.nightly.PAUSES_S", (0, 0))
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="Input/output error"):
        for name in "stat", "lstat", "listdir":
            patch.setattr(os, name, failing(getattr(os, name)))
        run_night(site, tmp_path, "monday")
    assert not site.sealed("monday")


def test_the_settings_of_a_url_stay_at_its_end():
    assert nights.place_of("s3://lake/clicks/?region=x", "n") == "s3://lake/clicks/n?region=x"
    assert nights.place_of("/data/why?", "n") == "/data/why?/n"


@pytest.mark.parametrize(
    "name", ["20260105", "2026_01_05", "2026.1.5", "run-2026-01-05T02", "2026010502", "2026-W02"]
)
def test_a_date_may_be_spelled_in_many_ways(name):
    assert nights.export_day(name) == date(2026, 1, 5)


@pytest.mark.parametrize(
    "name", ["05-01-2026", "05012026", "5.1.26", "260105", "05Jan26", "01-05", "31.1"]
)
def test_a_date_that_cannot_be_ordered_is_refused(name):
    with pytest.raises(BadInput, match="--any-day"):
        nights.export_day(name)


def test_a_late_night_does_not_replace_a_later_one(site, tmp_path):
    site.declare()
    run_night(site, tmp_path, "20260106", later := [("ann", "a", 9)])
    with pytest.raises(Conflict, match="would replace newer rows"):
        run_night(site, tmp_path, "20260105", [("ann", "a", 2)])
    site.check(later)


def test_a_window_takes_a_date_without_dashes(site, tmp_path):
    site.declare(TODAY)
    assert run_night(site, tmp_path, f"{TODAY:%Y%m%d}", [("ann", "a", 2)]).day == TODAY


@pytest.mark.parametrize(("first", "second"), [("monday", "tuesday"), ("2026010502", "2026010503")])
def test_a_night_that_was_empty_is_late_whatever_its_name(site, tmp_path, first, second):
    site.declare()
    assert not (run_night(site, tmp_path, first) or run_night(site, tmp_path, second))
    run_night(site, tmp_path, second, later := [("ann", "a", 9)])
    with pytest.raises(Conflict, match="have followed it"):
        run_night(site, tmp_path, first, [("ann", "a", 2)])
    site.check(later)


def test_a_rerun_dates_a_night_that_an_earlier_release_left_undated(site, tmp_path):
    site.declare()
    site.load(later := [("ann", "a", 9)], load_id="20260106")
    run_night(site, tmp_path, "20260106", later)
    with pytest.raises(Conflict, match="would replace newer rows"):
        run_night(site, tmp_path, "20260105", [("ann", "a", 2)])


@pytest.mark.parametrize(
    "names",
    [
        "jan-9 jan-10",
        "Jan-31 February-1",
        "31st-dec 1st-jan",
        "dec-28-jan-3 jan-4-jan-10",
        "20251201-20260105 20251201-20260106",
        "2026-01-04 20251201-20260105",
        "20260101-05 20260101-06",
        "2026010509 2026010510",
        "night-9 night-10",
        "night-1 night-4",
        "run-12 run-20",
        "wed-6-jan mon-11-jan",
        "mon-4-jan fri-8-jan",
        "2026-01-05-12pm 2026-01-05-1pm",
        "2026-01-05-1130am 2026-01-05-1pm",
        "sunday monday",
        "w1-fri w2-wed",
        "thu-1800 fri-0600",
        "sun-1800 mon-0600",
        "mon-14 tue-02",
        "sun-31 mon-1",
        "mon fri",
        "fri-8 mon-11",
        "fri-29 mon-1",
        "fri-w1 mon-w2",
        "q1-w13 q2-w1",
        "rerun-jan-5 jan-6",
        "mon-11-am mon-1-pm",
        "2026-01-05-12-pm 2026-01-05-1-pm",
        "2026-01-05-9-30am 2026-01-05-1-30pm",
        "night-5-pm night-6-am",
        "night-5-11pm night-6-1am",
        "jan-5-11pm jan-6-1am",
        "11am 1pm",
        "2026-01-05-am 2026-01-05-pm",
        "2026-01-05-11-am 2026-01-05-1-pm",
        "jan-5-pm jan-6-am",
        "mon-morning mon-evening",
        "feb-1 sep-1",
        "night-1 night-7",
        "night-0 night-100",
        "week-01 week-30",
        "week-52 week-01",
        "day-365 day-001",
    ],
)
def test_nights_are_ordered_by_their_names(names):
    first, second = names.split()
    assert night_names.compare(second, first) < 0
    assert night_names.compare(first, second) > 0


@pytest.mark.parametrize("name", ["jan-{}", "20251201-2026010{}", "2026-01-01T0{}", "n{}"])
def test_a_late_night_is_refused_whatever_its_name(site, gate, tmp_path, name):
    def night(day, **options):
        lines = None if (tmp_path / name.format(day)).exists() else [("ann", "a", day)]
        run_night(site, tmp_path, name.format(day), lines, **options)

    site.declare()
    night(4), night(6), night(4)
    with pytest.raises(Conflict, match="replace newer rows"):
        night(5)
    gate.before("commit", lambda: night(8))
    with pytest.raises(Conflict, match="replace newer rows"):
        night(7)
    night(3, op="add")
    site.check([("ann", "a", 11)])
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
    assert not run_night(site, tmp_path, str(TODAY), op="add")
    site.load([("ann", "a", 1)], day=day and TODAY)
    run_night(site, tmp_path, str(TODAY), [("ann", "b", 1)])
    site.check([("ann", "a", 1), ("ann", "b", 1)])


@pytest.mark.parametrize("names", ["mon-14 tue-02", "week-52 week-01", "1231 0101", "sun mon"])
def test_names_that_start_again_are_not_late(names):
    assert night_names.compare(*reversed(names.split())) < 0


def test_a_night_that_is_found_empty_after_a_later_one_stays_late(site, tmp_path):
    site.declare()
    run_night(site, tmp_path, "jan-6", later := [("ann", "a", 6)])
    assert not run_night(site, tmp_path, "jan-5")
    with pytest.raises(Conflict, match="would replace newer rows"):
        run_night(site, tmp_path, "jan-5", [("ann", "a", 5)])
    site.check(later)


@pytest.mark.parametrize("ops", [("add", None), (None, "add")])
def test_no_empty_run_makes_a_night_forget_that_it_adds(site, tmp_path, ops):
    site.declare()
    site.load([("ann", "a", 1)])
    for op in ops:
        assert not run_night(site, tmp_path, "jan-5", op=op)
    run_night(site, tmp_path, "jan-5", [("ann", "b", 1)])
    site.check([("ann", "a", 1), ("ann", "b", 1)])


@pytest.mark.parametrize(
    ("loaded", "late", "following"),
    [
        ("fri", "mon", "sat"),
        ("thu-1800 fri-0600", "thu-2200", "fri-1800"),
        ("mon", "sat", "tue"),
        ("jan-5", "nov-28", "jan-6"),
        ("mon-11", "fri-8", "tue-12"),
        ("jan-4 jan-6", "jan-5-fixed", "jan-6-fixed"),
        ("jan-4 jan-6-v2", "jan-5", "jan-7"),
        ("n1-web n2-app", "n1-app", "n2-web"),
        ("night-7", "night-1", "night-70"),
        ("wed sun mon", "thu", "tue"),
        ("week-49 week-52 week-01", "week-50", "week-02"),
        ("jun-1 dec-1 jan-1", "jul-1", "feb-1"),
        ("n4 n8 +n5", "n6", "n9"),
        ("n4 n8 +n3", "n6", "n9"),
    ],
)
def test_no_late_night_passes_for_the_next_cycle_s(site, tmp_path, loaded, late, following):
    site.declare()
    for name in loaded.split():
        op = "add" if name.startswith("+") else None
        run_night(site, tmp_path, name.lstrip("+"), [("ann", "a", 1)], op=op)
    before = site.rows()
    with pytest.raises(Conflict, match="would replace newer rows"):
        run_night(site, tmp_path, late, [("ann", "b", 1)])
    assert site.rows() == before
    assert not site.sealed(late)
    run_night(site, tmp_path, following, newest := [("ann", "c", 1)])
    site.check(newest)


def test_names_start_again_anywhere_on_the_caller_s_word(site, tmp_path):
    site.declare()
    run_night(site, tmp_path, "thu", [("ann", "a", 1)])
    run_night(site, tmp_path, "fri", [("ann", "a", 2)])
    with pytest.raises(Conflict, match="pass --any-day this once"):
        run_night(site, tmp_path, "mon", [("ann", "a", 3)])
    run_night(site, tmp_path, "mon", any_day=True)
    run_night(site, tmp_path, "tue", newest := [("ann", "a", 4)])
    site.check(newest)


@pytest.mark.parametrize("days", [3, 365, 400])
def test_a_night_that_lies_ahead_is_not_sealed_for_lack_of_files(site, tmp_path, monkeypatch, days):
    monkeypatch.setattr("farspan.cli.nightly.PAUSES_S", ())
    site.declare(TODAY)
    with pytest.raises((BadInput, NotReady), match="but today is"):
        run_night(site, tmp_path, night := str(TODAY + timedelta(days)))
    assert not site.sealed(night)
    for night in (str(TODAY + timedelta(each)) for each in (-30, -5, 0, 1)):
        run_night(site, tmp_path, night)
        assert site.sealed(night)


def test_a_night_whose_files_were_moved_keeps_its_rows_and_says_so(site, tmp_path, capsys):
    site.declare()
    run_night(site, tmp_path, "monday", lines := [("ann", "a", 1)])
    (tmp_path / "monday/a.csv").unlink()
    run_night(site, tmp_path, "monday")
    site.check(lines)
    assert "to take that back, put only a file _SUCCESS" in capsys.readouterr().err
    (tmp_path / "monday/_SUCCESS").touch()
    run_night(site, tmp_path, "monday")
    site.check([])


def ledger_with(names):
    fields = {"ticket": "", "op": "replace", "content": "", "index": 0, "columns": 1, "rows": 1}
    loads = {name: Load(id=name, seal=name, **fields) for name in names}
    return Ledger(Dataset("d", "a", 1), committed=loads)


@pytest.mark.parametrize(
    "form", ["%a-%d", "%d-%a", "%a-w%V", "w%V-%a", "w%U-%a", "%b-%d", "%a-%d-%b", "%m%d", "day-%j"]
)
@pytest.mark.parametrize("days_a_week", [5, 7])
@pytest.mark.parametrize("start", [date(2027, 1, 4), date(2027, 1, 20), date(2027, 2, 14)])
def test_four_weeks_load_in_order_and_no_night_does_a_day_or_two_late(form, days_a_week, start):
    days = (start + timedelta(number) for number in range(28))
    names = [f"{day:{form}}" for day in days if day.weekday() < days_a_week]
    for at, name in enumerate(names):
        guards.check_night(ledger_with(names[:at]), name)
        for later in filter(None, [names[at + 1 : at + 2], names[at + 1 : at + 3]]):
            with pytest.raises(Conflict, match="would replace newer rows"):
                guards.check_night(ledger_with(names[:at] + later), name)


@pytest.mark.parametrize(
    "names",
    ["2026-01-05-9f3c2ab 2026-01-05-4be71d0", "jan-4 jun-7 dec-27 jan-3 jan-10", "app-107 web-6"],
)
def test_names_that_say_nothing_against_their_order_load(names):
    *earlier, last = names.split()
    guards.check_night(ledger_with(earlier), last)
    assert (night_names.compare(last, earlier[-1]) or 0) <= 0


@pytest.mark.parametrize("names", ["week-02 week-50", "full-7 delta-6", "2026-01-05-2 2026-01-05"])
def test_a_late_night_is_refused_even_if_its_name_does_not_show_it(site, tmp_path, names):
    newer, late = names.split()
    site.declare()
    run_night(site, tmp_path, newer, [("ann", "a", 1)])
    with pytest.raises(Conflict):
        run_night(site, tmp_path, late, [("ann", "b", 1)])


@pytest.mark.parametrize("full", [False, True])
@pytest.mark.parametrize(
    "names", ["delta-5 full-7 delta-6", "full-1 delta-2 delta-8 full-7", "jan-4 jan-5-v2 jan-5"]
)
def test_a_night_that_may_be_late_changes_nothing_until_it_is_declared(site, tmp_path, names, full):
    *earlier, late = names.split()
    site.declare()
    for name in earlier:
        run_night(site, tmp_path, name, newer := [("ann", "a", 1)])
    with pytest.raises(Conflict, match=f"those of {earlier[-1]};"):
        run_night(site, tmp_path, late, lines := [("bo" if full else "ann", "b", 1)], full=full)
    site.check(newer)
    assert not (site.ledger.open_loads or site.ledger.holder_of(late) or site.sealed(late))
    run_night(site, tmp_path, late, full=full, any_day=True)
    site.check(lines)


@pytest.mark.parametrize(
    "names",
    [
        "delta-5 delta-6 full-7 delta-8 full-9",
        "full-1 delta-1 delta-2 delta-3 full-2 delta-4 full-3",
        "app-107 !web-6 app-108 web-7",
        "2026-01-05-2 !2026-01-05 2026-01-06-1 2026-01-06",
        "2026-01-05-noon 2026-01-05",
        "2026-01-05T14 2026-01-05",
        "2026-01-05 2026-01-05-2 2026-01-06",
        "delta-tue full-wed delta-thu",
        "delta-dec-30 full-dec-31 delta-jan-1",
        "full-sun delta-mon",
        "full-dec-31 delta-jan-1",
        "week-60 week-100",
    ],
)
def test_series_of_nights_load_beside_each_other(site, tmp_path, names):
    site.declare()
    for value, name in enumerate(names.split(), 1):
        run_night(site, tmp_path, name.lstrip("!"), [("ann", "a", value)], any_day="!" in name)
    site.check([("ann", "a", value)])


def test_feeds_of_other_users_need_no_order(site, tmp_path):
    site.declare()
    for name in "app-107", "web-6", "app-108", "web-7":
        run_night(site, tmp_path, name, [(name[:3], "a", int(name[4:]))])
    site.check([("app", "a", 108), ("web", "a", 7)])


@pytest.mark.parametrize("name", ["2026-01-0{}", "jan-{}", "n{}"])
def test_a_late_addition_does_not_follow_the_full_night_that_has_it(site, gate, tmp_path, name):
    def night(day, value=0, **options):
        run_night(site, tmp_path, name.format(day), value and [("ann", "a", value)], **options)

    site.declare()
    night(1, 10, op="add"), night(2, op="add"), night(3, 15, full=True), night(1, op="add")
    with pytest.raises(Conflict, match="may count twice"):
        night(2, 5)
    night(5, 1, op="add"), night(4, 1, op="add")
    site.check([("ann", "a", 17)])
    gate.before("commit", lambda: night(7, 20, full=True))
    with pytest.raises(Conflict, match="may count twice"):
        night(6, 3, op="add")
    night(6, op="add", any_day=True)
    site.check([("ann", "a", 23)])


def run_nights(site, folder, names):
    """A name ends with + if it adds, ! if it is full, and ? without files. ~ means any day."""
    for word in names.split():
        name, op, full = word.strip("+!?~"), "add" if "+" in word else None, "!" in word
        lines = None if "?" in word else [("ann", "a", 1)]
        run_night(site, folder, name, lines, op=op, full=full, any_day="~" in word)


@pytest.mark.parametrize(
    "names",
    [
        "01-02-2026+ ~28-02-2026! 01-03-2026+ 02-03-2026+",
        "~12-31-2026! 01-01-2027+",
        "week-51+ week-52! week-01+? week-02+ week-03+",
        "sat+ sun! mon+? tue+",
        "thu+ fri! mon+",
        "week-02+ week-20+ week-39+ week-40!",
        "delta-1+ full-30! delta-2+",
        "delta-42+ full-week-46! delta-43+ delta-49+ full-week-47!",
        "delta-2024-10-13-0200+ full-41!",
        "delta-sat+ delta-sun+ delta-mon+ full-tue!",
        "delta-day-364+ delta-day-365+ delta-day-001+ full-day-002!",
        "app-107 ~x-1 ~web-6 web-7 app-108 x-2 web-8!",
        "full-1! delta-1+ delta-2+ delta-3+ full-2! delta-4+",
        "full-5! delta-6+ delta-8+? full-7! delta-8+",
        "2026-01-05-1+ 2026-01-05-2+ 2026-01-05! 2026-01-06-1+ 2026-01-06!",
    ],
)
def test_additions_and_full_nights_load_in_their_order(site, tmp_path, names):
    site.declare()
    run_nights(site, tmp_path, names)
    since = names.rpartition("!")[2]
    site.check([("ann", "a", 1 + since.count("+") - since.count("?"))])


@pytest.mark.parametrize(
    "names",
    [
        "full-5! delta-6+ delta-8+ full-7!",
        "full-5 delta-6+ delta-8+ full-7",
        "delta-5+ delta-6+? full-7! delta-6+",
        "delta-4 full-7 delta-5+ delta-6",
        "week-02+ week-20+ week-39+ week-38!",
        "fri+ sun! sat+",
        "delta-6+ full-7! delta-7+ delta-15+ full-14!",
        "full-7! events-1+ delta-15 full-14!",
        "full-7! delta-6+ delta-15 full-14!",
        "events-900+ ~delta-5 ~full-7! delta-6",
        "day-364 day-003+ day-365+ day-001",
        "day-001+ day-364+ day-365",
        "sat wed+ sun+ mon",
        "week-51 week-03+ week-52+ week-01",
        "delta-nov-30 delta-dec-1 delta-jan-5 full-jan-7! delta-jan-6",
    ],
)
def test_a_late_night_among_additions_changes_nothing(site, tmp_path, names):
    earlier, _, late = names.rpartition(" ")
    site.declare()
    run_nights(site, tmp_path, earlier)
    rows = site.rows()
    with pytest.raises(Conflict, match="--any-day"):
        run_nights(site, tmp_path, late)
    assert site.rows() == rows


def test_a_late_night_brings_back_no_user_that_a_full_one_dropped(site, tmp_path):
    site.declare()
    run_night(site, tmp_path, "delta-5", [("bo", "a", 1)])
    run_nights(site, tmp_path, "full-7!")
    with pytest.raises(Conflict, match="those of full-7"):
        run_night(site, tmp_path, "delta-6", [("bo", "a", 2)])


def test_a_late_addition_does_not_follow_a_full_load_of_a_later_date(site, tmp_path):
    site.declare()
    site.load([("ann", "a", 1)], full=True, as_of="2026-01-04")
    with pytest.raises(Conflict, match="may count twice"):
        run_nights(site, tmp_path, "2026-01-03+")
    run_nights(site, tmp_path, "2026-01-04+ 2026-01-05+")
    with pytest.raises(Conflict, match="an addition only for the users"):
        run_nights(site, tmp_path, "2026-01-02")

"""Files drop users only if something shows that none is missing, or their caller says so."""

import json

import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from farspan.cli.ingest import describe
from farspan.client import drops, loading
from farspan.client.history import ingest_any
from farspan.errors import BadInput, Conflict
from farspan.inputs.options import ReadOptions
from tests.campaign.patience import insist
from tests.inputs.site import TODAY, USERS, YESTERDAY, ago, table, with_and_without_days, write_csv
from tests.inputs.test_history import history
from tests.inputs.test_truncation import checksums
from tests.rows.support import destroy

ALL = [(user, "a", 1) for user in USERS]
WHOLE = ReadOptions(assume_whole=True)


@pytest.fixture
def export(tmp_path_factory, monkeypatch):
    def export(lines, name="part-{:05}.parquet", parts=2):
        folder = tmp_path_factory.mktemp("export")
        for number in range(parts):
            (path := folder / name.format(number)).parent.mkdir(exist_ok=True)
            own = lines[number::parts]
            write_csv(path, own) if path.suffix == ".csv" else pq.write_table(table(own), path)
        (folder / "_SUCCESS").touch()
        return folder

    monkeypatch.setattr(drops, "PAGE_KEYS", 30)
    return export


def load(site, data, **options):
    return ingest_any(site.connection, "d", data, **options)


def refused(count, remedy="--allow-drop"):
    return pytest.raises(BadInput, match=f"lacks {count} of the 200 users.* {remedy}$")


def add_checksums(folder):
    for file in list(folder.rglob("*.csv")):
        file.with_name(f".{file.name}.crc").write_bytes(checksums(file.read_text()))


def add_manifest(folder):
    entries = [{"url": f"s3://lake/{file.name}"} for file in folder.glob("*.csv")]
    (folder / "manifest").write_text(json.dumps({"entries": entries}))


@with_and_without_days
@pytest.mark.parametrize("name", ["part-{:05}.parquet", "part-{:05}.csv"])
def test_a_full_load_does_not_drop_a_missing_part_s_users(site, export, day, name):
    site.declare(day)
    site.load([(f"x{n}", "a", 1) for n in range(2000 if day else 0)], day=day and TODAY)
    folder = export(ALL, name, 4)
    assert load(site, folder, full=True, day=day).dropped_rows == 0
    rows = site.rows()
    (folder / name.format(2)).unlink()
    with refused(50):
        load(site, folder, full=True, day=day, seal="night")
    assert site.rows() == rows and not (site.ledger.open_loads or site.ledger.holds)
    assert load(site, folder, full=True, day=day, allow_drop=True).dropped_rows == 50
    assert len(site.rows()) == len(rows) - 50


def test_a_tenth_goes_on_the_caller_s_word_and_is_stated(site, export):
    site.declare()
    site.load(ALL)
    new = [(f"x{n}", "a", 1) for n in range(500)]
    with refused(21):
        load(site, export(ALL[21:] + new), full=True, options=WHOLE)
    with refused(20, "--assume-whole"):
        load(site, folder := export(ALL[20:]), full=True, load_id="night")
    loaded = load(site, folder, full=True, load_id="night", options=WHOLE)
    assert "dropped the rows of 20 users" in describe(loaded, full=True)
    site.load(new)
    assert load(site, folder, full=True, load_id="night").dropped_rows is None
    site.check(ALL[20:] + new)


def test_erased_users_are_not_counted_and_a_program_s_table_is_whole(site, export):
    site.declare()
    site.load(ALL), site.client.erase("d", USERS[:100])
    assert load(site, export(ALL[100:]), full=True).dropped_rows == 0
    site.load(ALL[-1:], full=True)
    site.check(ALL[-1:])


@pytest.mark.parametrize(
    ("name", "add_list"),
    [
        ("plays_{:04}_part_00.csv", add_manifest),
        ("plays-{:05}-of-00002.csv", lambda folder: None),
    ],
)
def test_an_export_that_lists_its_files_may_drop_any_number(site, export, name, add_list):
    site.declare()
    site.load(ALL)
    add_list(folder := export(ALL[:100], name))
    with pytest.raises(BadInput, match="--allow-drop"):
        load(site, folder / name.format(0), full=True)
    assert load(site, folder, full=True).dropped_rows == 100
    site.check(ALL[:100])


@pytest.mark.parametrize("counted", [True, False])
def test_a_delta_log_lists_its_files_only_if_a_cut_would_show(site, tmp_path, counted):
    site.declare()
    site.load(ALL)
    write_deltalake(tmp_path, table(ALL[:100]))
    if not counted:
        (commit,) = tmp_path.glob("_delta_log/*.json")
        commit.write_text(commit.read_text().replace("operationMetrics", "other"))
        with refused(100):
            load(site, tmp_path, full=True)
    assert load(site, tmp_path, full=True, allow_drop=not counted).dropped_rows == 100


@pytest.mark.parametrize("lost", [0, 2, 3])
def test_checksums_do_not_show_that_no_part_is_missing(site, export, lost):
    site.declare()
    add_checksums(folder := export(ALL, "part-{:05}.csv", 4))
    load(site, folder, full=True)
    for file in list(folder.glob(f"*part-{lost:05}*")):
        file.unlink()
    with refused(50):
        load(site, folder, full=True)
    site.check(ALL)


@pytest.mark.parametrize("options", [{"full": True}, {}, {"op": "add", "load_id": "night"}])
@pytest.mark.parametrize("parts", [2, 20])
def test_a_declared_number_of_parts_shows_a_loss_that_leaves_no_trace(site, export, options, parts):
    site.declare()
    add_checksums(folder := export(ALL, "part-{:05}.csv", parts))
    for file in list(folder.glob(f"*part-{parts - 1:05}*")):
        file.unlink()
    options = options | {"options": ReadOptions(parts=parts)}
    with pytest.raises(BadInput, match=f"has {parts} data files, but it has {parts - 1};"):
        load(site, folder, **options)
    with pytest.raises(BadInput, match=f"but it has {parts + 1};"):
        load(site, export(ALL, parts=parts + 1), **options)
    assert not site.rows()
    load(site, export(ALL, parts=parts), **options)
    site.check(ALL)


def test_a_part_without_rows_counts_and_a_lone_marker_does_not(site, export):
    site.declare()
    (folder := export(ALL, "part-{:05}.csv")).joinpath("part-00002.csv").write_text(
        "user,item,value\n"
    )
    load(site, folder, options=ReadOptions(parts=3))
    with pytest.raises(BadInput, match="but it has 0;"):
        load(site, export([], parts=0), options=ReadOptions(parts=3), load_id="night")
    site.check(ALL)


def test_checksums_do_not_show_a_missing_folder(site, export):
    site.declare()
    site.load(ALL)
    add_checksums(folder := export(ALL[:100], "region={}/part-00000.csv"))
    for data in folder, sorted(folder.glob("region=*")):
        with refused(100):
            load(site, data, full=True)


@with_and_without_days
@pytest.mark.parametrize("full", [False, True])
def test_a_rerun_takes_back_no_missing_part(site, export, day, full):
    night = {"load_id": "night", "correct": True, "day": day, "full": full}
    site.declare(day)
    load(site, folder := export(ALL, parts=4), **night)
    (folder / "part-00003.parquet").unlink()
    with refused(50):
        load(site, folder, **night)
    site.check(ALL)
    renamed = [(f"x{user}", "a", 1) for user in USERS]
    if full:
        with refused(200, "--assume-whole"):
            load(site, export(renamed), **night)
        night["options"] = WHOLE
    assert load(site, export(renamed), **night).dropped_rows == 200
    site.check(renamed)


def test_a_full_history_drops_no_missing_part_of_a_day(site, tmp_path):
    def load_days(today):
        lines = [(*line, YESTERDAY) for line in ALL] + [(*line, TODAY) for line in today]
        pq.write_table(history(lines), tmp_path / "log.parquet")
        return load(site, tmp_path / "log.parquet", day_column="at", full=True)

    site.declare(TODAY)
    load_days(ALL)
    with pytest.raises(BadInput, match=r"lacks 100 of the 400 users .* in these 2 days"):
        load_days(ALL[100:])
    assert [each.dropped_rows for each in load_days(ALL[5:]).loads] == [0, 5]


@with_and_without_days
def test_allow_drop_lets_no_correction_drop_a_load_that_overlapped(site, export, gate, day):
    monday = {"load_id": "monday", "full": True, "allow_drop": True, "day": day}
    site.declare(day)
    site.load([("old", "a", 1)], day=day)
    gate.before("commit", lambda: site.load([("new", "a", 1)], load_id="signups", day=day))
    load(site, export(ALL), **monday)
    with pytest.raises(Conflict, match="cannot be corrected"):
        load(site, export(ALL[1:]), correct=True, **monday)
    site.check([*ALL, ("new", "a", 1)])


def test_a_label_waits_for_a_full_load_that_a_correction_overlaps(site, export, gate):
    def meanwhile():
        assert site.load([("today", "a", 1)], day=TODAY, seal="night").seal_held
        load(site, export([("fixed", "a", 1)], parts=1), correct=True, **yesterday)
        assert not site.sealed("night")

    yesterday = {"load_id": "yesterday", "day": YESTERDAY}
    site.declare(TODAY)
    site.load([("wrong", "a", 1)], **yesterday)
    gate.before("commit", meanwhile)
    load(site, export(ALL), day=YESTERDAY, full=True, allow_drop=True, seal="night")
    site.check([*ALL, ("fixed", "a", 1), ("today", "a", 1)], site.cut(site.sealed("night").time_us))


@with_and_without_days
@pytest.mark.parametrize("name", ["part-{:05}.parquet", "part-{:05}.csv"])
def test_bare_files_drop_nobody_and_need_no_option_for_that(site, export, day, name):
    site.declare(day)
    site.load(ALL[5:], day=day)
    folder = export(ALL, name, 20)
    assert load(site, folder, full=True, day=day).dropped_rows == 0
    (folder / name.format(19)).unlink()
    with refused(10, "--assume-whole"):
        load(site, folder, full=True, day=day)
    site.check(ALL)
    assert load(site, folder, full=True, day=day, options=ReadOptions(parts=19)).dropped_rows == 10


@pytest.mark.parametrize(("name", "any_number"), [("{}.parquet", True), ("{}.csv", False)])
def test_a_number_of_parts_lists_only_files_that_would_show_a_cut(site, export, name, any_number):
    site.declare()
    site.load(ALL)
    options = {"full": True, "options": ReadOptions(parts=2)}
    if not any_number:
        with refused(100):
            load(site, export(ALL[:100], name), **options)
    load(site, export(ALL[:100], name), allow_drop=not any_number, **options)
    site.check(ALL[:100])


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize(
    ("name", "is_whole"),
    [
        ("plays.parquet", True),
        ("plays-2027-01-05.parquet", True),
        ("plays.csv", False),
        ("part-00000.parquet", False),
        ("data_0.parquet", False),
        ("plays_0.parquet", False),
    ],
)
def test_one_file_is_whole_if_it_would_show_a_cut_and_is_no_part(
    site, export, named, name, is_whole
):
    site.declare()
    site.load(ALL)
    data = export(ALL[1:], name, 1) / (name if named else "")
    if not is_whole:
        with refused(1, "--assume-whole"):
            load(site, data, full=True)
    load(site, data, full=True, options=ReadOptions(assume_whole=not is_whole))
    site.check(ALL[1:])


def test_a_summary_file_speaks_for_a_part_without_rows_too(site, tmp_path):
    site.declare()
    site.load(ALL)
    lines, footers = table(ALL[:100]), []
    for name, part in ("0.parquet", lines), ("1.parquet", lines[:0]):
        with pq.ParquetWriter(tmp_path / name, lines.schema, metadata_collector=footers) as writer:
            for batch in filter(len, part.to_batches()):
                writer.write_batch(batch)
        footers[-1].set_file_path(name)
    pq.write_metadata(lines.schema, tmp_path / "_metadata", metadata_collector=footers)
    assert load(site, tmp_path, full=True).dropped_rows == 100


@pytest.mark.parametrize("name", ["part-{:05}.csv", "plays.csv"])
def test_a_rerun_of_bare_parts_takes_nobody_back_but_an_edited_file_may(site, export, name):
    night, parts = {"load_id": "night", "correct": True}, 2 if "{" in name else 1
    site.declare()
    load(site, export(ALL, name, parts), **night)
    if parts > 1:
        with refused(1, "--assume-whole"):
            load(site, export(ALL[1:], name, parts), **night)
        night["options"] = WHOLE
    assert load(site, export(ALL[1:], name, parts), **night).dropped_rows == 1


def test_a_corrected_history_does_not_lose_a_day_with_its_partition(site, tmp_path):
    def load_days():
        return load(site, tmp_path, day_column="at", op="add", load_id="night", correct=True)

    site.declare(TODAY)
    for number, day in enumerate([YESTERDAY, TODAY]):
        lines = history([(*line, day) for line in ALL[number::2]])
        pq.write_table(lines, tmp_path / f"{number}.parquet")
    load_days()
    (tmp_path / "0.parquet").unlink()
    with pytest.raises(BadInput, match="lacks 100 of the 100 users"):
        load_days()
    site.check(ALL)


@pytest.mark.parametrize("lacks", [0, 3])
def test_a_resumed_full_load_counts_only_the_users_that_it_drops(site, export, gate, lacks):
    options = {"full": True, "load_id": "night", "options": WHOLE if lacks else ReadOptions()}
    site.declare()
    site.load(ALL)
    gate.die_before(1, load, site, folder := export(ALL[lacks:]), **options)
    site.load(meanwhile := [(f"x{n}", "a", 1) for n in range(60)])
    assert load(site, folder, **options).dropped_rows == lacks
    site.check(ALL[lacks:] + meanwhile)


@with_and_without_days
@pytest.mark.parametrize("asked", [{"full": True}, {"load_id": "monday", "correct": True}])
def test_the_site_lets_no_earlier_loader_drop_a_user(site, export, monkeypatch, day, asked):
    site.declare(day)
    site.load(ALL, load_id="monday", day=day, seal="night")
    monkeypatch.setattr(loading, "try_out", lambda *_: drops.Drops(allowed=False))
    with pytest.raises(Conflict, match=r"would drop their rows.* --assume-whole"):
        load(site, export(ALL[:-1]), day=day, seal="night", **asked)
    site.check(ALL)
    assert bool(site.sealed("night")) == ("correct" in asked), "the label waits for a full load"
    load(site, export(other := [(user, "b", 2) for user in USERS]), day=day, seal="night", **asked)
    site.check(other, site.cut(site.sealed("night").time_us))


def test_bare_files_drop_no_user_who_came_just_after_the_loader_s_count(site, export, monkeypatch):
    def check_drops(*arguments):
        found = drops.check_drops(*arguments)
        site.load([("new", "a", 1)])
        return found

    site.declare()
    monkeypatch.setattr(loading, "check_drops", check_drops)
    with pytest.raises(Conflict, match="would drop their rows"):
        load(site, export(ALL), full=True)
    site.check([("new", "a", 1)])


def test_a_full_load_of_files_repairs_a_lost_file(site, export):
    site.declare()
    site.load(ALL)
    destroy(site.nodes, site.service.store.state.files[next(iter(site.ledger.segments))])
    insist("a full load", lambda: load(site, export(ALL), full=True))
    site.check(ALL)


def test_a_table_s_summary_does_not_speak_for_a_partition_that_it_lacks(site, tmp_path):
    def write(name, lines):
        (tmp_path / name).parent.mkdir()
        pq.write_table(table(lines), tmp_path / name, metadata_collector=footers)
        footers[-1].set_file_path(name)

    footers = []
    site.declare()
    write("run=a/part.0.parquet", ALL)
    pq.write_metadata(table(ALL).schema, tmp_path / "_metadata", metadata_collector=footers)
    load(site, tmp_path / "run=a", full=True)
    write("run=b/part.0.parquet", ALL[:100])
    with refused(100):
        load(site, tmp_path / "run=b", full=True)


def test_a_new_day_does_not_make_up_for_a_lost_one(site, tmp_path):
    def load_with(*days):
        for day in days:
            pq.write_table(history([(*line, day) for line in ALL]), tmp_path / f"{day}.parquet")
        load(site, tmp_path, day_column="at", load_id="log", correct=True)

    site.declare(TODAY)
    load_with(ago(2), YESTERDAY)
    (tmp_path / f"{YESTERDAY}.parquet").unlink()
    with refused(200):
        load_with(TODAY)
    site.check(2 * ALL)


@pytest.mark.parametrize("asked", [{"full": True}, {"load_id": "night", "correct": True}])
def test_half_an_export_does_not_pass_for_the_repair_of_lost_files(site, export, asked):
    site.declare()
    site.load(ALL, load_id="night")
    for file in list(site.ledger.segments):
        destroy(site.nodes, site.service.store.state.files[file])
    site.until(
        lambda: (
            site.service.holdings("d").unreadable
            == len(site.service.store.state.ledger("d").segments)
        )
    )
    with refused(100):
        load(site, export(ALL[:100]), **asked)

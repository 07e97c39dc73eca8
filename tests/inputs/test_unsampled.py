"""A file that was written anew is compared with the rows, if their addition left no sample."""

import numpy as np
import pytest

from farspan.client import unsampled
from farspan.client.loading import Run, ingest, save
from farspan.errors import BadInput, Conflict, Unavailable
from farspan.inputs import staging
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from farspan.rows import holding
from farspan.rows.batch import Batch
from tests.inputs import test_reruns
from tests.inputs.test_added_among_many import backfill
from tests.inputs.test_added_before import add_as_0_2_0
from tests.inputs.test_grown import NEW, OLD, add, crash, table, write_csv
from tests.inputs.test_reruns import TODAY, YESTERDAY

at_a_site = test_reruns.at_a_site


@pytest.mark.parametrize(("entries", "part_bytes"), [(2**19, 2**20), (60, 2**20), (2**19, 2000)])
@pytest.mark.parametrize("loads", [1, 3])
def test_lines_that_0_2_0_added_are_found_in_a_rewritten_file(
    at_a_site, tmp_path, monkeypatch, entries, part_bytes, loads
):
    @at_a_site
    def story(site):
        monkeypatch.setattr(unsampled, "SENT_ENTRIES", entries)
        monkeypatch.setattr(holding, "PART_BYTES", part_bytes)
        for at in range(loads):
            add_as_0_2_0(site, write_csv(tmp_path / "log.csv", OLD[at::loads]))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, write_csv(tmp_path / "log.csv", sorted(OLD + NEW, reverse=True)))
        half = write_csv(tmp_path / "log.csv", NEW + OLD[::2])
        if loads > 1:  # those might be all lines of one load
            with pytest.raises(Conflict, match="give the load an --id"):
                add(site, half)
        add(site, half, load_id="half" if loads > 1 else None)
        site.check(OLD + NEW + OLD[::2])


def test_so_are_those_of_0_1_0(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        then = Staged(open_sources(table(OLD), ReadOptions()), Columns(4), "add")
        for number in range(len(then)):
            site.client.put("d", f"{then.digest[:32]}.0:{number}", then.batch(number))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, table(NEW + OLD))
        assert add(site, table(OLD)).batches_found == len(then)
        site.check(OLD)


def test_the_same_items_fewer_times_are_new_lines(at_a_site):
    @at_a_site
    def story(site):
        add_as_0_2_0(site, table(OLD + OLD))
        add(site, table(NEW + OLD))
        site.check(3 * OLD + NEW)


def test_each_day_is_compared_on_its_own(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4, window_days=5)
        for day, lines in (YESTERDAY, OLD[:100]), (TODAY, OLD[100:]):
            staged = Staged(open_sources(table(lines), ReadOptions()), Columns(4), "add")
            staged.sample = []
            save(site.client, "d", staged, Run(day=day))
        add(site, table(NEW + OLD[:100]), day=TODAY)
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, table(NEW + OLD[:100]), day=YESTERDAY)


def test_a_small_addition_in_between_does_not_end_the_comparison(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        add_as_0_2_0(site, write_csv(tmp_path / "log.csv", OLD))
        add(site, write_csv(tmp_path / "small.csv", small := [("small", 1, 1)]))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, write_csv(tmp_path / "log.csv", sorted(OLD + NEW, reverse=True)))
        site.check(OLD + small)


@pytest.mark.parametrize(("entries", "small_parts"), [(2**19, False), (2**19, True), (60, True)])
def test_one_of_several_additions_of_0_2_0_is_found_in_a_rewritten_file(
    at_a_site, tmp_path, monkeypatch, entries, small_parts
):
    @at_a_site
    def story(site):
        monkeypatch.setattr(unsampled, "SENT_ENTRIES", entries)
        if small_parts:
            monkeypatch.setattr(holding, "PART_BYTES", 200)
            monkeypatch.setattr(holding, "PARTS", 3)
        add_as_0_2_0(site, write_csv(tmp_path / "other.csv", OLD[100:]))
        add_as_0_2_0(site, write_csv(tmp_path / "log.csv", OLD[:100]))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, write_csv(tmp_path / "log.csv", sorted(NEW + OLD[1:100])))
        site.check(OLD)


def test_so_are_entries_that_waited_for_their_items(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 1)
        columns = Columns(1, None, 0, "skip")
        staged = Staged(open_sources(table(OLD), ReadOptions()), columns, "add")
        staged.sample = []
        save(site.client, "d", staged)
        site.client.widen("d", 4)
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, table(NEW + OLD))


def test_a_part_of_a_large_load_stands_for_all_of_it(at_a_site, monkeypatch):
    @at_a_site
    def story(site):
        monkeypatch.setattr(staging, "BATCH_BYTES", 2**24)
        monkeypatch.setattr(unsampled, "SENT_ENTRIES", 2000)
        old, new = ([(f"u{n}", item, 1) for n in range(10_000)] for item in (0, 1))
        add_as_0_2_0(site, table(old))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, table(new + old))
        add(site, table(new + old[::4]))
        site.check(old + new + old[::4])


def test_an_interrupted_addition_is_not_taken_for_an_earlier_release_s(at_a_site):
    @at_a_site
    def story(site):
        add_as_0_2_0(site, table(NEW))
        with pytest.raises(Unavailable):
            add(site, table(OLD), on_progress=crash)
        add(site, table(OLD)), add(site, table(OLD))
        site.check(OLD + NEW)


def test_a_full_load_ends_the_comparison(at_a_site):
    @at_a_site
    def story(site):
        add_as_0_2_0(site, table(NEW))
        ingest(site.connection, "d", table(OLD), full=True)
        add(site, table(OLD[::2]))
        site.check(OLD + OLD[::2])
        with pytest.raises(BadInput, match="no addition that only its rows could show"):
            site.client.held("d", None, Batch(["u000"], [0, 1], [0], [1], "add"))


def add_as_0_3_0(site, paths):
    site.client.create_dataset("d", 4)
    staged = Staged(open_sources(paths, ReadOptions()), Columns(4), "add")
    staged.files = staged.places = []
    save(site.client, "d", staged)


@pytest.mark.parametrize("how", ["alone", "grown", "beside a new one"])
def test_each_file_that_0_3_0_added_among_many_is_known(at_a_site, tmp_path_factory, how):
    @at_a_site
    def story(site):
        add_as_0_3_0(site, paths := backfill(folder := tmp_path_factory.mktemp("input"), 5))
        new = write_csv(folder / "new.csv", NEW)
        for path in paths:
            path.write_text(path.read_text() + "new,3,1\n" * 50 * (how == "grown"))
            with pytest.raises(Conflict, match="name only what is new"):
                add(site, [new, path] if how == "beside a new one" else path)
        site.check(OLD)


def test_new_files_in_which_some_users_repeat_themselves_are_added(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        add_as_0_3_0(site, backfill(folder := tmp_path_factory.mktemp("input"), 5))
        rng, later = np.random.default_rng(0), tmp_path_factory.mktemp("later")
        lines = [(OLD[at][0], item, 1) for at, item in rng.integers((200, 4), size=(600, 2))]
        for at in range(10):
            write_csv(later / f"{at}.csv", lines[at::10])
        add(site, later)
        add(site, write_csv(folder / "new.csv", again := [("new", 3, 1)]))
        site.check(OLD + lines + again)

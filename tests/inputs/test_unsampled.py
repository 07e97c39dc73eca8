"""A file that was written anew is compared with the rows, if their addition left no sample."""

import pytest

from farspan.client import unsampled
from farspan.client.loading import Run, save
from farspan.errors import Conflict
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from farspan.rows import holding
from tests.inputs import test_reruns
from tests.inputs.test_added_before import add_as_0_2_0
from tests.inputs.test_grown import NEW, OLD, add, table, write_csv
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
        add(site, write_csv(tmp_path / "log.csv", NEW + OLD[::2]))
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

"""Once an erasure's day is mended, a rerun brings the rows that the wrong day kept out."""

from datetime import timedelta

import pytest

from farspan.errors import Conflict
from farspan.rows.api import BUCKETS, Load, LoadRequest
from farspan.rows.batch import Batch
from farspan.rows.commands.loads import Begin
from tests.inputs.test_reruns import TODAY, at_a_site  # noqa: F401
from tests.support.site import eventually

# ruff: noqa: F811

FIRST = [("ann", 0, 1), ("bo", 0, 2)]
SECOND = [("ann", 1, 4), ("cy", 1, 8)]


def ago(days):
    return TODAY - timedelta(days)


def erase(site, days, users=("ann",), name="e", within_s=86_400):
    site.client.erase("d", list(users), within_s, name, ago(days))


def to_repeat(site):
    return site.client.holdings("d").batches_to_repeat


@pytest.mark.parametrize("op", ["replace", "add"])
@pytest.mark.parametrize("dated", ["day", "as_of"])
def test_a_rerun_saves_just_the_rows_that_were_left_out(at_a_site, dated, op):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2, window_days=9 if dated == "day" else None)
        options = {"op": op, "load_id": "first", dated: ago(3)}
        erase(site, 0)
        assert site.load(FIRST, **options).erased_rows == 1
        erase(site, 2)
        assert not to_repeat(site)
        erase(site, 4)
        assert to_repeat(site) == ["first:0"]
        for days in 4, 4, 5:
            erase(site, days)
            loaded = site.load(FIRST, **options)
            assert (loaded.rows, loaded.entries, loaded.erased_rows) == (2, 2, 0)
            assert not to_repeat(site)
            site.check(FIRST)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)], ids=["in order", "backwards"])
@pytest.mark.parametrize("first_op", ["replace", "add"])
@pytest.mark.parametrize("second_op", ["replace", "add"])
def test_they_count_in_the_order_of_their_loads(at_a_site, first_op, second_op, order):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        runs = [
            lambda: site.load(FIRST, op=first_op, load_id="first", as_of=ago(3)),
            lambda: site.load(SECOND, op=second_op, load_id="second", as_of=ago(2)),
        ]
        erase(site, 0)
        assert [run().erased_rows for run in runs] == [1, 1]
        erase(site, 4)
        runs[order[0]]()
        if (first_op, second_op, order[0]) == ("replace", "add", 1):
            with pytest.raises(Conflict, match="1 of them have later lines"):
                runs[0]()
            site.load([FIRST[0], SECOND[0]], load_id="ann")
        runs[order[1]]()
        assert not to_repeat(site)
        site.check(FIRST[second_op == "replace" :] + SECOND)


@pytest.mark.parametrize("end", ["erasure", "full load", "day mended again"])
def test_none_comes_back_that_was_ended_since(at_a_site, end):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        erase(site, 0)
        site.load(FIRST, load_id="first", as_of=ago(3))
        erase(site, 4)
        if end == "full load":
            site.load(FIRST[1:], full=True)
        else:
            erase(site, 5 if end == "erasure" else 1, name="other" if end == "erasure" else "e")
        site.load(FIRST, load_id="first", as_of=ago(3))
        assert not to_repeat(site)
        site.check(FIRST[1:])


def test_a_sum_that_may_hide_a_replacement_is_not_added_to(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        erase(site, 2)
        site.load(FIRST, op="add", load_id="first", as_of=ago(3))
        site.load(SECOND, load_id="second", as_of=ago(1))
        site.load([("ann", 1, 1)], op="add", load_id="third", as_of=ago(0))
        erase(site, 0, ["nobody"], "folds", 0)
        site.call(eventually(lambda: site.service.holdings("d").segments == 1))
        erase(site, 4)
        with pytest.raises(Conflict, match="have later lines"):
            site.load(FIRST, op="add", load_id="first", as_of=ago(3))


@pytest.mark.parametrize("lacks", ["erased rows", "a file"])
def test_a_load_without_an_id_is_mended_without_undoing_later_ones(at_a_site, lacks):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        if lacks == "erased rows":
            erase(site, 0)
        first = site.load(FIRST, as_of=ago(3))
        folders = [site.site.data_dir(node) / "rows" for node in site.site.nodes]
        files = [path for folder in folders for path in folder.glob("*-*")]
        site.load([("bo", 1, 16)], op="add")
        if lacks == "erased rows":
            erase(site, 4)
        else:
            for path in files:
                path.unlink()
            site.call(eventually(lambda: site.service.holdings("d").unreadable, 30))
        assert site.load(FIRST, as_of=ago(3)).load_id == first.load_id
        site.check([*FIRST, ("bo", 1, 16)])
        site.load(FIRST, as_of=ago(3))  # now it is a new load
        site.check(FIRST)


def test_rows_that_were_let_in_are_erased_when_the_day_is_mended_forward(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        for days in 0, 4:
            erase(site, days)
            site.load(FIRST, load_id="first", as_of=ago(3))
        erase(site, 2)
        site.check(FIRST[1:])


def test_a_batch_may_come_again_without_the_old_lines_of_those_users(at_a_site):
    """A loader leaves those out once it can tell them from the new ones."""

    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2, window_days=9)
        erase(site, 0)
        site.client.put("d", "b", Batch(["ann", "bo"], [0, 2, 3], [0, 1, 0], [7, 4, 2]), day=ago(3))
        erase(site, 4)
        with pytest.raises(Conflict, match="other content"):
            site.client.put("d", "b", Batch(["ann", "bo"], [0, 1, 2], [1, 0], [4, 3]), day=ago(3))
        site.client.put("d", "b", Batch(["ann", "bo"], [0, 1, 2], [1, 0], [4, 2]), day=ago(3))
        site.check([SECOND[0], FIRST[1]])


def row_files(site):
    folders = [site.site.data_dir(node) / "rows" for node in site.site.nodes]
    return {path for folder in folders for path in folder.glob("*-*")}


def destroy(site, files, count):
    for path in files:
        path.unlink()
    for service in site.site.services.values():
        site.call(eventually(lambda: service.holdings("d").unreadable == count, 30))  # noqa: B023


def test_each_of_two_lost_loads_of_the_same_lines_can_be_sent_again(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        site.load(FIRST)
        files = row_files(site)
        site.load([("cy", 1, 8)], op="add")
        before = row_files(site)
        site.load(FIRST)
        files |= row_files(site) - before
        site.load([("bo", 1, 16)], op="add")
        destroy(site, files, 2)
        for _ in range(2):
            assert site.load(FIRST).batches_found
        site.check([*FIRST, ("cy", 1, 8), ("bo", 1, 16)])


def test_a_load_of_0_2_0_is_newer_than_an_erasure_of_an_earlier_day(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        request = LoadRequest(
            op="replace", content="0" * 17, bounds=[0, BUCKETS], columns=2, name="old", as_of=ago(3)
        )
        site.cut()  # the dataset is older than the load
        site.call(site.service.store.table.propose(Begin("d", request), Load))
        erase(site, 0)
        batch = Batch(["ann", "bo"], [0, 1, 2], [0, 0], [1, 2])
        assert site.client.put("d", "old:0", batch).erased_rows == 1
        erase(site, 5)
        site.client.put("d", "old:0", batch)
        site.check(FIRST)


def test_a_rerun_that_repairs_the_awaited_items_undoes_no_later_load(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        before = row_files(site)
        site.client.await_items("d", ["new"])
        files, lines = row_files(site) - before, [("ann", "a", 1), ("ann", "new", 2)]
        site.load(lines, unknown_items="skip")
        site.load([("ann", "a", 4)], op="add")
        destroy(site, files, 1)
        site.load(lines, unknown_items="skip")
        site.client.add_items("d", ["new"])
        site.check([*lines, ("ann", "a", 4)])


def test_the_earlier_of_two_lost_loads_is_repaired_if_the_later_is_the_last(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        site.load(FIRST)
        files = row_files(site)
        site.load([("cy", 1, 8)], op="add")
        before = row_files(site)
        site.load(FIRST)
        destroy(site, files | (row_files(site) - before), 2)
        for _ in range(2):
            assert site.load(FIRST).batches_found
        assert not site.client.holdings("d").batches_to_send
        site.check([*FIRST, ("cy", 1, 8)])


@pytest.mark.parametrize("more", [{"as_of": ago(1)}, {"full": True}], ids=["later", "full"])
def test_a_newer_export_that_repairs_the_awaited_items_is_a_new_load(at_a_site, more):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        before = row_files(site)
        site.client.await_items("d", ["new"])
        files, lines = row_files(site) - before, [("ann", "a", 1), ("ann", "new", 2)]
        site.load(lines, unknown_items="skip", as_of=ago(3))
        site.load([("ann", "a", 4)], op="add")
        destroy(site, files, 1)
        site.load(lines, unknown_items="skip", **more)
        site.client.add_items("d", ["new"])
        site.check(lines)

"""The same lines are known for the same in any order, and other lines never are."""

from contextlib import contextmanager
from datetime import date
from fractions import Fraction
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from farspan.client.history import ingest_any
from farspan.errors import BadInput, Conflict, NotReady
from farspan.inputs.staging import Staged
from farspan.rows.batch import Batch
from farspan.rows.commands.upkeep import Drop, Revive
from farspan.rows.segments import segment, summing
from farspan.rows.writing import comparing
from tests.inputs.site import LINES, OTHER, TODAY, YESTERDAY, ago, table, with_and_without_days
from tests.inputs.test_history import history
from tests.rows.support import destroy

AMOUNTS = [19.99, 0.07, 84.31, 3.3, 0.1]


def amounts(values, op="replace"):
    return Batch(["ann"], [0, len(values)], [0] * len(values), values, op)


@contextmanager
def earlier_release(monkeypatch, sort=comparing.in_old_order):
    """It has no checksums, and its sums keep the terms that its CPU's `sort` gives."""

    def build(batch, *given, from_batch=segment.from_batch):
        return from_batch(sort(batch), *given[:3], settles=False)

    with monkeypatch.context() as patch:
        patch.setattr(Staged, "checksum", "")
        patch.setattr(segment, "from_batch", build)
        yield


def test_the_terms_of_a_sum_are_exact_and_depend_only_on_it():
    def terms_of(columns, values):
        sums = summing.entries_for(len(values))
        count = summing.add_up((columns, values), sums, False, summing.scratch_for(len(values)))
        count = summing.settle(sums, count)
        return list(zip(sums[0][:count].tolist(), sums[1][:count].tolist(), strict=True))

    rng = np.random.default_rng(0)
    for _ in range(2000):
        columns, order = rng.integers(2, size=12, dtype=np.uint32), rng.permutation(12)
        values = rng.choice([1, -1, 0.1, 19.99], 12) * 2.0 ** rng.choice([0, 1, -53, -54, -120], 12)
        terms = terms_of(columns, values)
        assert terms == terms_of(columns[order], values[order])
        assert sum(Fraction(x) for at, x in terms if at) == sum(map(Fraction, values[columns > 0]))


def test_the_same_entries_in_another_order_repeat_and_repair_a_batch(site):
    site.declare()
    receipt = site.client.put("d", "b", amounts(AMOUNTS))
    rows, (file,) = site.rows(), site.ledger.segments
    destroy(site.nodes, site.service.store.state.files[file])
    assert site.client.put("d", "b", amounts(sorted(AMOUNTS))) == receipt
    assert site.rows() == rows


def test_an_earlier_release_s_batch_is_still_known_at_any_age(site, monkeypatch):
    monkeypatch.setattr("farspan.rows.commands.batches.KEPT_RECEIPTS", 1)
    site.declare()
    batches = {"first": amounts(AMOUNTS), "second": amounts(sorted(AMOUNTS))}
    for _ in range(2):
        batches = {f"{name}+": batch for name, batch in reversed(batches.items())}
        with earlier_release(monkeypatch):
            receipts = [site.client.put("d", *each) for each in batches.items()]
        assert [site.client.put("d", *each) for each in batches.items()] == receipts


@pytest.mark.parametrize("dating", [{}, {"day_column": "at"}])
def test_an_earlier_release_s_load_is_told_from_one_that_swaps_users_and_items(
    site, monkeypatch, dating
):
    def load(lines, **options):
        data = history([(*line, TODAY) for line in lines]) if dating else table(lines)
        ingest_any(site.connection, "d", data, op="add", load_id="night", **dating, **options)

    site.declare((dating and TODAY) or None)
    rest = [*LINES, *(("ann", "a", value) for value in AMOUNTS)]
    with earlier_release(monkeypatch):
        load([("a", "b", 1), *rest])
    cut = site.cut()
    for correct in False, True:
        load(sorted([("a", "b", 1), *rest]), correct=correct)
    assert not site.differs_from(cut)
    with pytest.raises(Conflict, match="had other lines"):
        load([("b", "a", 1), *rest])
    load([("b", "a", 1), *rest], correct=True)
    site.check([("b", "a", 1), *LINES, ("ann", "a", float(sum(map(Fraction, AMOUNTS))))])


def test_an_export_that_is_added_again_under_a_new_id_counts_once(site, gate):
    def add(load_id, **options):
        site.load([("ann", "a", 1)], op="add", load_id=load_id, **{"as_of": TODAY} | options)

    site.declare()
    gate.before("commit", lambda: add("monday"))
    for _ in range(2):
        with pytest.raises(Conflict, match="already added to dataset d as load monday;"):
            add("monday-again")
    add("monday")
    site.check([("ann", "a", 1)])
    for options in {"as_of": YESTERDAY}, {"as_of": None}, {"any_day": True}:
        with pytest.raises(Conflict, match="--again"):
            add("sunday", **options)
    add("sunday", as_of=YESTERDAY, again=True), add("monday-again", again=True), add("monday-again")
    site.check([("ann", "a", 3)])


def test_a_run_that_goes_back_to_the_saved_lines_does_not_lose_unnoticed(site, gate):
    def overtake(stage, share):
        if not site.ledger.open_loads:
            gate.die_before("commit", site.load, OTHER, **night)

    site.declare()
    site.load(LINES, **(night := {"load_id": "night", "correct": True}))
    with pytest.raises(NotReady, match="another run"):
        site.load(LINES, on_progress=overtake, **night)
    site.load(LINES, **night)
    assert not site.ledger.open_loads


@pytest.mark.parametrize("dating", [{"day": TODAY}, {"day_column": "at"}])
def test_a_stream_that_is_retried_without_an_id_is_refused(site, dating):
    def load(stream, **options):
        return ingest_any(site.connection, "d", stream, **dating, **options)

    site.declare(TODAY)
    lines = history([("ann", "new", 1, TODAY), ("bo", "new", 1, TODAY)])
    parts = iter(lines.to_batches())
    stream, wrapped_again = (pa.RecordBatchReader.from_batches(lines.schema, parts) for _ in "12")
    with pytest.raises(BadInput, match="the item 'new'"):
        load(stream)
    for each in stream, wrapped_again:
        with pytest.raises(BadInput, match="read before"):
            load(each, unknown_items="add")
    load(lines.to_reader(), unknown_items="add")
    site.check([("ann", "new", 1), ("bo", "new", 1)])


@pytest.mark.parametrize("nested", [False, True])
def test_the_rest_of_a_stream_that_broke_off_does_not_pass_for_all(site, nested):
    def part(number):
        if number == 1:
            raise ConnectionError
        return table(LINES).to_batches()[0]

    site.declare()
    stream = pa.RecordBatchReader.from_batches(table(LINES).schema, map(part, range(3)))
    stream = [[stream]] if nested else stream
    with pytest.raises(BadInput, match="cannot be read"):
        ingest_any(site.connection, "d", stream)
    with pytest.raises(BadInput, match="read before"):
        ingest_any(site.connection, "d", stream)
    site.check([])


@pytest.mark.parametrize("load_id", [None, "export"])
@pytest.mark.parametrize("day", [None, TODAY])
def test_a_replayed_full_load_keeps_what_came_while_its_first_run_was_open(
    site, gate, load_id, day
):
    export = {"load_id": load_id, "day": day, "full": True}
    site.declare(day)
    site.load([("ann", "a", 1)], day=day)
    gate.die_before("commit", site.load, LINES, **export)
    site.load([("ann", "b", 1)], op="add", load_id="signups", day=day)
    for _ in range(2):
        site.call(site.service.set_replaying(True))
    site.fold_history()
    site.load(LINES, replay=True, **export)
    site.check([*LINES, ("ann", "b", 1)])


def test_a_replay_with_a_later_date_keeps_what_overlapped_its_original(site, gate):
    site.declare()
    gate.die_before("commit", site.load, LINES, full=True, load_id="export", as_of=YESTERDAY)
    site.load([("ann", "b", 1)], op="add", load_id="signups")
    site.call(site.service.set_replaying(True))
    site.load(LINES, full=True, load_id="export", as_of=TODAY, replay=True)
    site.check([*LINES, ("ann", "b", 1)])


def test_an_addition_that_a_late_export_has_replaced_can_be_added_again(site):
    site.declare()
    site.load([("ann", "a", 1)], op="add", load_id="monday", as_of=TODAY)
    site.load([("ann", "b", 1)], as_of=YESTERDAY, any_day=True)
    site.load([("ann", "a", 1)], op="add", load_id="monday-again", as_of=TODAY, again=True)
    site.check([("ann", "a", 1), ("ann", "b", 1)])


def test_a_correction_s_rerun_ends_no_job_whose_file_is_only_out_of_reach(site, monkeypatch):
    site.declare()
    site.load(OTHER, load_id="night")
    cut = site.cut()
    site.load(LINES, load_id="night", correct=True)
    (load,) = site.ledger.committed.values()
    with monkeypatch.context() as patch:
        loads, log = site.service.loading, site.service.host.log
        patch.setattr(loads, "_host", Mock(log=Mock(live=list, members=log.members)))
        site.call(loads._with_lost("d", [load], trial=False))
    site.sync()
    site.check(OTHER, cut)


@pytest.mark.parametrize("op", ["replace", "add"])
def test_an_earlier_release_s_batch_is_known_in_another_order(site, monkeypatch, op):
    site.declare()
    for name, first, again in ("b", AMOUNTS, sorted(AMOUNTS)), ("c", sorted(AMOUNTS), AMOUNTS):
        with earlier_release(monkeypatch):
            receipt = site.client.put("d", name, amounts(first, op))
        if op == "replace":
            site.fold_history()
        site.client.put("d", f"after-{name}", amounts([1]))
        assert site.client.put("d", name, amounts(again, op)) == receipt
        other_user = Batch(["bo"], [0, 5], [0] * 5, again, op)
        more = Batch(["ann", "bo"], [0, 5, 6], [0] * 6, [*again, 1], op)
        other_op = amounts(again, "add" if op == "replace" else "replace")
        for other in amounts([*again, 0.01], op), other_user, more, other_op:
            with pytest.raises(Conflict, match="taken by other content"):
                site.client.put("d", name, other)
    site.check([("ann", "a", 1)])


def repeated_keys(op):
    n = np.arange(2000)
    return Batch(n % 400, np.arange(2001), n % 2, np.resize([*AMOUNTS, 1e-9, 7e5], 2000), op)


def on_another_cpu(batch):
    return comparing.in_old_order(batch).take(np.arange(batch.rows)[::-1])


def test_a_digest_does_not_depend_on_the_order_of_a_key_s_rows():
    def digests(settles):
        orders = batch, comparing.in_old_order(batch), on_another_cpu(batch)
        return {segment.digest_of(segment.from_batch(b, settles=settles).content) for b in orders}

    batch = repeated_keys("add")
    assert len(digests(settles=True)) == 1 < len(digests(settles=False))


@pytest.mark.parametrize("op", ["replace", "add"])
def test_an_earlier_release_s_batch_is_known_on_another_cpu(site, monkeypatch, op):
    site.declare()
    with earlier_release(monkeypatch, on_another_cpu):
        receipt = site.client.put("d", "b", repeated_keys(op))
    assert site.client.put("d", "b", repeated_keys(op)) == receipt


def test_an_earlier_release_s_batch_is_known_on_its_cpu_once_folded(site, monkeypatch):
    site.declare()
    with earlier_release(monkeypatch):
        receipt = site.client.put("d", "b", repeated_keys("add"))
    site.client.put("d", "c", repeated_keys("add"))
    site.fold_history()
    assert site.client.put("d", "b", repeated_keys("add")) == receipt


def test_a_sum_of_additions_does_not_pass_for_the_last_of_them(site):
    site.declare()
    for name, value in ("b", 0.1), ("c", 0.7):
        site.client.put("d", name, amounts([value], "add"))
    site.fold_history()
    with pytest.raises(Conflict, match="taken by other content"):
        site.client.put("d", "c", amounts([0.1, 0.7], "add"))


@with_and_without_days
@pytest.mark.parametrize("op", ["replace", "add"])
def test_a_swap_is_noticed_in_an_earlier_release_s_load_that_sums_fractions(
    site, monkeypatch, day, op
):
    sums, night = [("ann", "a", x) for x in AMOUNTS], {"load_id": "night", "op": op, "day": day}
    site.declare(day)
    site.load(older := [("bo", "c", 1)], day=day and TODAY)
    with earlier_release(monkeypatch):
        site.load([("a", "b", 1), ("cy", "a", 1), *sums], **night)
    site.erase_now("cy"), site.fold_history()
    same = sorted([("a", "b", 1), ("cy", "a", 1), *sums])
    assert not site.load(same, correct=True, **night).corrected
    with pytest.raises(Conflict, match="had other lines"):
        site.load(swapped := [("b", "a", 1), ("cy", "a", 1), *sums], **night)
    site.load(swapped, correct=True, **night)
    site.check([*older, ("b", "a", 1), ("ann", "a", float(sum(map(Fraction, AMOUNTS))))])


@pytest.mark.parametrize("dating", [{"day": TODAY}, {"day_column": "at"}])
def test_a_day_takes_equal_lines_twice_only_on_the_caller_s_word(site, tmp_path, dating):
    def add(name, load_id, **options):
        path = tmp_path / f"{name}.parquet"
        ingest_any(site.connection, "d", path, op="add", load_id=load_id, **dating, **options)

    site.declare(TODAY)
    for name in "hour-1", "hour-2":
        pq.write_table(history([("ann", "a", 1, TODAY)]), tmp_path / f"{name}.parquet")
    (tmp_path / "latest.parquet").symlink_to(tmp_path / "hour-1.parquet")
    add("hour-1", "first"), add("hour-1", "first")
    for name in "hour-1", "hour-2", "latest":
        with pytest.raises(Conflict, match="already added to dataset d as load first;"):
            add(name, "again", seal="night")
    site.check([("ann", "a", 1)])
    add("hour-2", "meant", again=True), add("hour-1", "others", key_prefix="x")
    site.check([("ann", "a", 2), ("xann", "a", 1)])
    for step in (
        Drop("d", TODAY, notes_days=True),
        Revive("d", date.min),
    ):  # as after a leap of the clocks
        site.call(site.service.store.table.propose(step))
    add("hour-1", "reloaded")
    site.check([("ann", "a", 1)])


def test_equal_lines_that_state_other_days_are_other_lines(site):
    def add(load_id, *days):
        lines = history([("ann", "a", 1, day) for day in days])
        ingest_any(site.connection, "d", lines, op="add", load_id=load_id, day_column="at")

    site.declare(TODAY)
    add("first", ago(3), ago(2)), add("second", ago(1))
    with pytest.raises(Conflict, match=f"the lines of {ago(1)} were already added"):
        add("third", ago(1), TODAY)
    site.check([("ann", "a", 3)])


@with_and_without_days
def test_no_export_lets_an_earlier_addition_in_again(site, day):
    site.declare(day)
    site.load(LINES, op="add", load_id="monday", day=day)
    site.load(LINES, full=True, day=day), site.fold_history()
    with pytest.raises(Conflict, match="--again"):
        site.load(LINES, op="add", load_id="tuesday", day=day)
    site.check(LINES)

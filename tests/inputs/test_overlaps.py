"""Loads that overlap, die and are corrected destroy nothing that was acknowledged."""

import copy
from datetime import timedelta

import pytest

from farspan.client import loading
from farspan.client.loading import ingest
from farspan.client.rows import RowsClient
from farspan.errors import Conflict, Unavailable
from farspan.rows import expiry, state, takeover
from farspan.rows.batch import Batch
from farspan.rows.commands import batches, loads
from farspan.rows.intake import Intake
from tests.inputs.test_reruns import LINES, TODAY, YESTERDAY, at_a_site  # noqa: F401

# ruff: noqa: F811
USERS = sorted({user for user, _, _ in LINES})
OTHER = [(user, "c", 9) for user in USERS]
with_and_without_days = pytest.mark.parametrize("day", [None, YESTERDAY], ids=["plain", "window"])


@pytest.fixture(autouse=True)
def one_sender(monkeypatch):
    monkeypatch.setattr(loading, "SENDERS", 1)


@pytest.fixture
def before_batch(monkeypatch):
    """Runs something once, just before a loader sends the batch whose id ends so."""
    put, waiting = RowsClient.put, {}

    def gated(self, dataset, batch_id, *arguments, **options):
        for end in [end for end in waiting if batch_id.endswith(end)]:
            waiting.pop(end)()
        if waiting.get("dead"):
            raise Unavailable("the loader died")
        return put(self, dataset, batch_id, *arguments, **options)

    monkeypatch.setattr(RowsClient, "put", gated)
    return waiting


@pytest.fixture
def die_at(before_batch):
    def die(end, load, *arguments, **options):
        before_batch[end] = lambda: before_batch.update(dead=True)
        with pytest.raises(Unavailable):
            load(*arguments, **options)
        before_batch.clear()

    return die


@pytest.fixture
def few_receipts(monkeypatch):
    for module in state, batches, takeover:
        monkeypatch.setattr(module, "KEPT_RECEIPTS", 4)
    monkeypatch.setattr(loads, "KEPT_BOUNDS", 8)


def declare(site, day=None):
    site.client.create_dataset("d", items=["a", "b", "c"], window_days=day and 5)


def sealed(site, label):
    site.call(site.service.host.log.sync())
    return site.service.sealed("d", label)


def stream(site, day=None):
    for number in range(6):
        site.client.put("d", f"event-{number}", Batch(["s"], [0, 1], [0], [1]), day=day)
    return [("s", "a", 1)]


@with_and_without_days
def test_a_correction_that_is_run_again_undoes_no_load_that_came_between(at_a_site, die_at, day):
    @at_a_site
    def story(site):
        declare(site, day)
        night = {"day": day, "load_id": "night", "correct": True}
        site.load(first := [("u0", "a", 99)], **night)
        die_at(":0", site.load, LINES, **night)
        site.load(OTHER, op="add", day=day)
        with pytest.raises(Conflict, match="would undo batch"):
            site.load(LINES, **night)
        site.check(first + OTHER)


def test_a_correction_stops_at_a_load_that_overlaps_it(at_a_site, before_batch):
    @at_a_site
    def story(site):
        declare(site, YESTERDAY)
        night = {"day": YESTERDAY, "load_id": "night", "correct": True}
        site.load(first := [("u0", "a", 99)], **night)
        before_batch[":0"] = lambda: site.load(OTHER, op="add", day=YESTERDAY)
        with pytest.raises(Conflict, match="with --full and a new --id"):
            site.load(LINES, **night)
        site.check(first + OTHER)


def test_an_undoing_overwrites_no_batch_that_came_after_its_reading(at_a_site, monkeypatch):
    put = Intake.put

    async def overtaken(self, dataset, batch_id, *arguments, **options):
        if "undo-" in batch_id:
            await put(self, dataset, "event", Batch(["late"], [0, 1], [2], [7]), 0)
        return await put(self, dataset, batch_id, *arguments, **options)

    monkeypatch.setattr(Intake, "put", overtaken)

    @at_a_site
    def story(site):
        declare(site)
        site.load([("u", "a", 1), ("late", "a", 1)], load_id="night")
        with pytest.raises(Conflict, match="would undo batch event"):
            site.load([("u", "b", 1)], load_id="night", correct=True)
        site.check([("u", "b", 1), ("late", "c", 7)])


@with_and_without_days
def test_a_slow_export_does_not_overwrite_or_correct_its_correction(at_a_site, before_batch, day):
    @at_a_site
    def story(site):
        declare(site, day)
        night = {"day": day, "load_id": "night", "correct": True}
        before_batch["night:2"] = lambda: site.load(OTHER[:50], **night)
        with pytest.raises(Conflict, match="a correction has taken its place"):
            site.load(LINES, **night)
        site.check(OTHER[:50])


def test_a_finished_correction_may_be_run_again_after_other_loads(at_a_site):
    @at_a_site
    def story(site):
        declare(site)
        night = {"load_id": "night", "correct": True, "seal": "night"}
        site.load(LINES, **night), site.load(OTHER, **night), site.load(LINES[:3])
        cut, seal = site.cut(), sealed(site, "night")
        assert site.load(OTHER, **night).rows == len(USERS)
        assert not site.differs_from(cut) and sealed(site, "night") == seal


@pytest.mark.parametrize("end", [":0", ":2"])
def test_an_older_export_stops_once_a_later_one_has_a_batch(at_a_site, before_batch, end):
    @at_a_site
    def story(site):
        declare(site)
        before_batch[end] = lambda: site.load(OTHER, as_of=TODAY)
        with pytest.raises(Conflict, match="would replace newer rows"):
            site.load(LINES, as_of=YESTERDAY)
        site.check(OTHER)


def test_the_same_lines_count_as_their_latest_export(at_a_site):
    @at_a_site
    def story(site):
        declare(site)
        site.load(OTHER, as_of=TODAY - timedelta(2)), site.load(OTHER, as_of=TODAY)
        with pytest.raises(Conflict, match="would replace newer rows"):
            site.load(LINES, as_of=YESTERDAY)


def test_overlapping_additions_of_a_folder_count_its_files_once(at_a_site, before_batch, tmp_path):
    @at_a_site
    def story(site):
        def add(*names):
            ingest(site.connection, "d", [tmp_path / name for name in names], op="add")

        declare(site)
        (tmp_path / "0.csv").write_text("user,item\nearly,a\n")
        (tmp_path / "1.csv").write_text("user,item\nlate,a\n")
        before_batch[":0"] = lambda: add("0.csv", "1.csv")
        for message in "adds some of the same files", "has added some of these files":
            with pytest.raises(Conflict, match=message):
                add("0.csv")
        site.check([("early", "a", 1), ("late", "a", 1)])


@pytest.mark.parametrize("full", [False, True])
def test_a_load_does_not_spoil_a_full_one_that_began_later(at_a_site, before_batch, full):
    @at_a_site
    def story(site):
        declare(site)
        before_batch[":2"] = lambda: site.load(OTHER[:50], full=True)
        with pytest.raises(Conflict, match="a full load of dataset d began after"):
            site.load(LINES, full=full)
        site.check(OTHER[:50])


def test_only_a_full_load_corrects_a_full_one(at_a_site):
    @at_a_site
    def story(site):
        declare(site)
        site.load(LINES), site.load(OTHER[:9], load_id="night", full=True)
        for lines in OTHER[:5], OTHER[:9]:
            with pytest.raises(Conflict, match="correct it with --full"):
                site.load(lines, load_id="night", correct=True)
        site.check(OTHER[:9])
        site.load(LINES, load_id="night", correct=True, full=True)
        site.check(LINES)


def test_a_load_does_not_become_a_full_one_after_others(at_a_site):
    @at_a_site
    def story(site):
        declare(site)
        site.load(LINES, load_id="night"), site.load([("junk", "a", 1)])
        with pytest.raises(Conflict, match="give this one a new --id"):
            site.load(LINES, load_id="night", full=True)


@with_and_without_days
@pytest.mark.parametrize("seal", ["night", None])
def test_a_seal_does_not_count_during_a_correction(at_a_site, die_at, day, seal):
    @at_a_site
    def story(site):
        declare(site, day)
        night = {"day": day, "load_id": "night", "correct": True, "seal": seal}
        first = site.load(OTHER, **night)
        site.client.seal("d", "night")
        die_at(":2", site.load, LINES, **night)
        site.client.seal("d", "night", first.load_id)
        assert not sealed(site, "night") and not site.client.holdings("d").seals
        site.load(LINES, **night)
        cutoff_us = sealed(site, "night").time_us
        site.check(LINES, site.call(site.service.cut("d", cutoff_us, "job")))


def test_the_operator_may_seal_a_half_done_load(at_a_site, die_at):
    @at_a_site
    def story(site):
        declare(site)
        die_at(":2", site.load, LINES, seal="night")
        assert site.client.seal("d", "night") == sealed(site, "night")


@pytest.mark.parametrize("unknown_items", ["add", "skip"])
def test_a_refused_load_leaves_no_items(at_a_site, unknown_items):
    @at_a_site
    def story(site):
        declare(site)
        site.load(LINES, load_id="night")
        with pytest.raises(Conflict):
            site.load([("u", "private", 1)], load_id="night", unknown_items=unknown_items)
        assert site.client.catalogue("d") + site.client.awaited_items("d") == ["a", "b", "c"]


def test_a_full_load_of_more_batches_than_receipts_ends(at_a_site, die_at, few_receipts):
    @at_a_site
    def story(site):
        declare(site)
        site.load([("junk", "a", 1)])
        die_at(":7", site.load, LINES, load_id="night", full=True)
        site.load([("late", "a", 1)])
        for found in 7, None:
            loaded = site.load(LINES, load_id="night", full=True)
            assert (loaded.rows, loaded.batches_found) == (len(USERS), found or loaded.batches)
        site.check([*LINES, ("late", "a", 1)])


def test_guards_outlast_the_receipts(at_a_site, few_receipts, tmp_path):
    @at_a_site
    def story(site):
        declare(site)
        (tmp_path / "log.csv").write_text("user,item\n" + "log,a\n" * 3)
        ingest(site.connection, "d", tmp_path / "log.csv", op="add")
        site.load(OTHER, as_of=TODAY), site.load(LINES, op="add")
        events = stream(site)
        (tmp_path / "log.csv").write_text("user,item\n" + "log,a\n" * 4)
        with pytest.raises(Conflict, match="has added some of these files"):
            ingest(site.connection, "d", tmp_path / "log.csv", op="add")
        with pytest.raises(Conflict, match="would replace newer rows"):
            site.load(LINES, as_of=YESTERDAY)
        assert site.load(LINES, op="add").rows == len(USERS)
        site.check([*OTHER, *LINES, *events, ("log", "a", 3)])


def test_a_correction_takes_back_rows_whose_receipts_are_forgotten(at_a_site, few_receipts):
    @at_a_site
    def story(site):
        declare(site)
        site.load(LINES, load_id="night"), site.load(OTHER[:50], load_id="night", correct=True)
        site.check(OTHER[:50])


def test_a_correction_knows_a_days_loads_whose_receipts_are_forgotten(at_a_site, few_receipts):
    @at_a_site
    def story(site):
        declare(site, YESTERDAY)
        site.load([("app", "a", 1)], day=YESTERDAY)
        site.load([("web", "a", 1)], day=YESTERDAY, load_id="web")
        stream(site, TODAY)
        with pytest.raises(Conflict, match="would undo batch"):
            site.load([("web", "b", 1)], day=YESTERDAY, load_id="web", correct=True)


def test_a_batch_whose_receipt_is_forgotten_loads_once(at_a_site, few_receipts):
    @at_a_site
    def story(site):
        declare(site)
        site.load([("junk", "a", 1)])
        receipt = site.client.put("d", "first", batch := Batch(["u"], [0, 1], [0], [1], "add"))
        events = stream(site)
        assert site.client.put("d", "first", batch) == receipt
        with pytest.raises(Conflict, match="other content"):
            site.client.put("d", "first", Batch(["v"], [0, 1], [0], [1]))
        site.client.put("d", "end", Batch([], [0], [], []), full_from="first")
        site.check([("u", "a", 1), *events])


def test_the_same_lines_of_a_day_after_an_erasure_bring_the_user_back(at_a_site):
    @at_a_site
    def story(site):
        declare(site)
        site.load(OTHER, as_of=YESTERDAY), site.client.erase("d", ["u0"], as_of=TODAY)
        assert site.load(OTHER, as_of=TODAY).erased_rows == 1
        site.load(OTHER, as_of=TODAY + timedelta(1))
        site.check(OTHER)


def test_a_correction_unseals_the_label_that_first_followed_its_load(at_a_site, die_at):
    @at_a_site
    def story(site):
        declare(site, YESTERDAY)
        site.load(OTHER, day=YESTERDAY, load_id="a"), site.client.seal("d", "first")
        site.load(OTHER, day=TODAY, load_id="b"), site.client.seal("d", "second")
        site.load(LINES, day=YESTERDAY, load_id="a", correct=True)
        die_at(":2", site.load, LINES, day=TODAY, load_id="b", correct=True)
        assert sealed(site, "first") and not sealed(site, "second")


def test_an_undoing_puts_back_no_row_that_is_erased_meanwhile(at_a_site, monkeypatch):
    put = Intake.put

    async def overtaken(self, dataset, batch_id, *arguments, **options):
        if "undo-" in batch_id:
            await put(self, dataset, "erasure", Batch.erasing(["ann"]), 9999, as_of=YESTERDAY)
        return await put(self, dataset, batch_id, *arguments, **options)

    monkeypatch.setattr(Intake, "put", overtaken)

    @at_a_site
    def story(site):
        declare(site)
        night = {"load_id": "night", "as_of": TODAY, "correct": True}
        site.load([("ann", "a", 1)]), site.load([("ann", "b", 1)], **night)
        site.load([("bo", "b", 1)], **night)
        site.check([("bo", "b", 1)])


def test_a_load_that_becomes_a_full_one_stops_an_earlier_load(at_a_site, die_at):
    @at_a_site
    def story(site):
        declare(site)
        die_at(":2", site.load, LINES, load_id="earlier")
        die_at(":1", site.load, OTHER, load_id="later")
        die_at(":1", site.load, OTHER, load_id="later", full=True)
        with pytest.raises(Conflict, match="a full load of dataset d began after"):
            site.load(LINES, load_id="earlier")


def test_a_day_that_had_rows_is_remembered_longer_than_their_receipts(at_a_site, few_receipts):
    @at_a_site
    def story(site):
        declare(site, TODAY)
        site.load([("u", "a", 1)], day=YESTERDAY)
        stream(site, TODAY)
        site.call(site.service.host.log.sync())
        ledger = copy.deepcopy(site.service.store.state.ledger("d"))
        ledger.segments = {name: s for name, s in ledger.segments.items() if s.day != YESTERDAY}
        assert expiry.not_reloaded(ledger, YESTERDAY) == [YESTERDAY]


@pytest.mark.parametrize("correct", [True, False])
def test_a_correction_that_becomes_a_full_one_drops_what_it_had_put_back(at_a_site, correct):
    @at_a_site
    def story(site):
        declare(site)
        fixed = [line for line in LINES if line[0] != USERS[0]]
        site.load(OTHER), site.load(LINES, load_id="night")
        site.load(fixed, load_id="night", correct=True)
        site.check([OTHER[0], *fixed])
        for _ in range(2):
            site.load(fixed, load_id="night", correct=correct, full=True)
            site.check(fixed)


@pytest.mark.parametrize("full", [False, True])
def test_a_load_that_another_overlapped_wins_when_it_is_run_again(at_a_site, before_batch, full):
    @at_a_site
    def story(site):
        declare(site)
        before_batch[":3"] = lambda: site.load(OTHER)
        site.load(LINES)
        assert not site.load(LINES, full=full).batches_found
        site.check(LINES)
        assert site.load(LINES, full=full).batches_found


@with_and_without_days
@pytest.mark.parametrize("had_run", [False, True])
def test_a_run_that_read_first_does_not_correct_one_that_read_later(at_a_site, day, had_run):
    @at_a_site
    def story(site):
        declare(site, day)
        night, later = {"load_id": "night", "correct": True, "day": day}, [OTHER]
        if had_run:
            site.load(OTHER, **night)

        def overtaken(stage, share):
            while later:
                site.load(later.pop(), **night)

        with pytest.raises(Unavailable, match="another run of load night"):
            site.load(LINES, on_progress=overtaken, **night)
        site.check(OTHER)
        site.load(LINES, **night)
        site.check(LINES)

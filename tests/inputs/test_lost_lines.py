"""Files that a failed copy and a sound export have in common load, unless a row would be lost."""

import pytest

from farspan.client import drops
from farspan.client.history import ingest_any
from farspan.errors import BadInput
from farspan.inputs.options import ReadOptions
from tests.inputs.site import LINES, TODAY, YESTERDAY, with_and_without_days, without
from tests.inputs.test_truncation import SPARK, export


def text(lines):
    return "".join(",".join(map(str, line)) + "\n" for line in lines)


SHAPES = {
    "spark": lambda lines: {SPARK(0): "", SPARK(1): text(lines)},
    "mapreduce": lambda lines: {"part-r-00000": text(lines), "part-r-00001": ""},
    "unended": lambda lines: {"plays.csv": text(lines)[:-1]},
}


@pytest.fixture
def load(site, tmp_path_factory, monkeypatch):
    def load(lines, shape="spark", reading={}, **options):  # noqa: B006
        folder = export(tmp_path_factory.mktemp("export"), SHAPES[shape](lines))
        options["options"] = ReadOptions(format="csv", **reading)
        return ingest_any(site.connection, "d", folder, **options)

    monkeypatch.setattr(drops, "PAGE_KEYS", 10)
    return load


def refused():
    return pytest.raises(BadInput, match=r"would drop stored rows, and .* pass --trust-files")


@with_and_without_days
def test_a_full_load_drops_nobody_unless_its_files_are_trusted(site, load, day):
    site.declare(day)
    for shape in SHAPES:
        load(LINES, shape, full=True, day=day)
        for user in "u0", "u77", "u199":
            lines = [*without(LINES, user), ("u1", "new", 1), ("u2", "new", 1)]
            with refused():
                load(lines, shape, full=True, day=day, unknown_items="add")
    site.check(LINES)
    assert not site.ledger.open_loads and site.client.catalogue("d") == ["a", "b", "c"]
    with pytest.raises(BadInput, match="--assume-whole"):
        load(without(LINES, "u0"), reading={"trust_files": True}, full=True, day=day)
    trusted = {"trust_files": True, "assume_whole": True}
    load(without(LINES, "u0"), reading=trusted, full=True, day=day)
    site.check(without(LINES, "u0"))


@with_and_without_days
def test_a_correction_takes_back_nobody_s_row(site, load, day):
    site.declare(day)
    site.load(others := [("ann", "a", 1)], day=day and TODAY)
    site.load(LINES, load_id="night", day=day)
    site.fold_history()
    for lines in without(LINES, "u5"), []:
        with refused():
            load(lines, "mapreduce", load_id="night", correct=True, day=day)
    load(more := [*LINES, ("bo", "a", 2)], load_id="night", correct=True, day=day)
    site.check(others + more)


def test_erased_users_and_reruns_cost_no_row(site, load):
    site.declare()
    site.load(LINES)
    site.client.erase("d", ["u0"])
    load(without(LINES, "u0"), full=True, load_id="night")
    site.load(later := [("ann", "a", 1)])
    load(without(LINES, "u0"), full=True, load_id="night")
    site.check(without(LINES, "u0") + later)


@pytest.mark.parametrize("kept", [[0, 1], [0, 2]], ids=["a day", "a user"])
def test_a_corrected_history_loses_nothing(site, load, kept):
    site.declare(TODAY)
    lines = [("u1", "a", 1, YESTERDAY), ("u2", "a", 2, YESTERDAY), ("u2", "b", 3, TODAY)]
    options = {"day_column": "4", "load_id": "history", "correct": True}
    load(lines, **options)
    with refused():
        load([lines[at] for at in kept], **options)
    load(more := [*lines, ("u3", "a", 1, TODAY)], **options)
    site.check([line[:3] for line in more])

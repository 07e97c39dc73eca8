"""`farspan ingest` against a real site."""

import json

import pytest

from farspan.cli import main
from farspan.client.loading import ingest
from farspan.client.rows import RowsClient
from farspan.errors import Conflict, Unavailable
from farspan.inputs import staging
from farspan.sim.federation import Federation
from tests.inputs.support import write

LINES = "user,item\n" + "".join(f"u{n},{item}\n" for item in "ab" for n in range(500))


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("sim"), sites=["a"], wan=None) as federation:
        yield federation


@pytest.fixture
def dataset(federation, request, monkeypatch):
    monkeypatch.setattr(staging, "BATCH_BYTES", 4000)
    monkeypatch.setenv("FARSPAN_PROFILE", str(federation.profile("a", "loader")))
    name = request.node.name[:60]
    RowsClient(federation.connect("a")).create_dataset(name, items=["a", "b"])
    return name


def holdings(federation, dataset):
    return RowsClient(federation.connect("a")).holdings(dataset)


def run(capsys, *arguments):
    with pytest.raises(SystemExit) as ending:
        main(["ingest", "--json", *map(str, arguments)])
    return ending.value.code, json.loads(capsys.readouterr().out)


def test_a_rerun_after_a_crash_loads_nothing_twice(federation, dataset, tmp_path, capsys):
    def crash(stage, share):
        if stage == "saving" and share > 0.3:
            raise Unavailable("the loader died")

    path = write(tmp_path, "a.csv", LINES)
    with pytest.raises(Unavailable):
        ingest(federation.connect("a"), dataset, path, op="add", on_progress=crash)
    saved = holdings(federation, dataset).batches
    code, loaded = run(capsys, dataset, path, "--op", "add", "--seal", "monday")
    assert (code, loaded["rows"], loaded["entries"]) == (0, 500, 1000)
    assert 0 < saved == loaded["batches_found"] < loaded["batches"]
    after = holdings(federation, dataset)
    assert (after.batches, [seal.label for seal in after.seals]) == (loaded["batches"], ["monday"])


def test_a_bad_last_line_saves_and_seals_nothing(federation, dataset, tmp_path, capsys):
    path = write(tmp_path, "a.csv", LINES + "u1,c\n")
    code, failure = run(capsys, dataset, path, "--seal", "monday")
    assert code == 2
    assert "a.csv, line 1002: the item 'c' is not in" in failure["message"]
    after = holdings(federation, dataset)
    assert (after.batches, after.seals) == (0, [])


def test_rows_are_replaced_again_only_after_another_load(federation, dataset, tmp_path):
    def found(text):
        return ingest(
            federation.connect("a"), dataset, write(tmp_path, "a.csv", text)
        ).batches_found

    old, new = "user,item\nu,a\n", "user,item\nu,b\n"
    assert [found(text) for text in (old, old, new, old, old)] == [0, 1, 0, 0, 1]


def test_a_chosen_id_names_one_content(federation, dataset, tmp_path):
    def add(text, load_id):
        path = write(tmp_path, "a.csv", f"user,item\n{text}\n")
        return ingest(federation.connect("a"), dataset, path, op="add", load_id=load_id)

    assert [add("u,a", night).batches_found for night in ("mon", "mon", "tue")] == [0, 1, 0]
    with pytest.raises(Conflict):
        add("u,b", "tue")


def test_an_interrupted_replacement_starts_over_after_another_load(federation, dataset, tmp_path):
    def crash(stage, share):
        if stage == "saving" and share > 0.3:
            raise Unavailable("the loader died")

    def load(text, **options):
        return ingest(federation.connect("a"), dataset, write(tmp_path, "a.csv", text), **options)

    for other, resumed in ((None, True), (LINES.replace(",b", ",a"), False)):
        load("user,item\nsomeone,a\n", load_id=f"before-{resumed}")
        with pytest.raises(Unavailable):
            load(LINES, on_progress=crash)
        if other:
            load(other)
        assert (load(LINES).batches_found > 0) == resumed


def test_the_reading_is_printed_and_returned(dataset, tmp_path, capsys):
    with pytest.raises(SystemExit):
        main(["ingest", dataset, str(write(tmp_path, "a.csv", "sku;user;qty\na;u;2\n"))])
    assert "user from column 'user', item from column 'sku', value from" in capsys.readouterr().err
    assert "split at semicolon" in run(capsys, dataset, tmp_path / "a.csv")[1]["readings"][0]


def test_unknown_items_can_be_left_out_and_loaded_later(federation, dataset, tmp_path, capsys):
    path = write(tmp_path, "a.csv", LINES + "u1,c\nu2,c\nnew,d\n")
    _, loaded = run(capsys, dataset, path, "--unknown-items", "skip")
    assert (loaded["rows"], loaded["entries"], loaded["left_out"]) == (501, 1000, {"c": 2, "d": 1})
    RowsClient(federation.connect("a")).add_items(dataset, ["c"])
    _, loaded = run(capsys, dataset, path, "--unknown-items", "skip")
    assert (loaded["entries"], loaded["left_out"]) == (1002, {"d": 1})


def test_a_bad_load_adds_no_items(federation, dataset, tmp_path, capsys):
    path = write(tmp_path, "a.csv", "user,item,value\nu,c,1\nu,a,nan\n")
    assert run(capsys, dataset, path, "--unknown-items", "add")[0] == 2
    assert RowsClient(federation.connect("a")).catalogue(dataset) == ["a", "b"]

"""Given a deadline, `nightly` loads only an export that is at rest."""

import os

import pytest

from farspan.cli import nightly
from farspan.errors import Unfinished


def write_parts(folder, monkeypatch, count):
    """One now, and one more in each pause."""
    parts = (folder / f"part-{number}.csv" for number in range(count))

    def write(_seconds=0):
        if part := next(parts, None):
            part.write_text("x")

    folder.mkdir()
    write()
    monkeypatch.setattr(nightly.time, "sleep", write)


def test_an_export_that_is_under_way_at_the_start_is_loaded_once_and_whole(tmp_path, monkeypatch):
    loads = []
    write_parts(tmp_path / "mon", monkeypatch, 5)
    nightly._once_exported(
        lambda: loads.append(len(os.listdir(tmp_path / "mon"))), str(tmp_path), "mon", 3600
    )
    assert loads == [5]


def test_an_export_that_grows_during_its_load_is_loaded_again(tmp_path, monkeypatch):
    def load():
        names = os.listdir(tmp_path / "mon")
        if "late.csv" not in names:
            (tmp_path / "mon" / "late.csv").write_text("x")
        return len(names)

    write_parts(tmp_path / "mon", monkeypatch, 1)
    assert nightly._once_exported(load, str(tmp_path), "mon", 3600) == 2


def test_an_export_that_never_rests_is_not_loaded(tmp_path, monkeypatch):
    write_parts(tmp_path / "mon", monkeypatch, 10**6)
    with pytest.raises(Unfinished, match="still changing"):
        nightly._once_exported(pytest.fail, str(tmp_path), "mon", 0.05)


def test_a_night_that_is_one_file_is_loaded(tmp_path):
    (tmp_path / "mon").write_text("x")
    assert nightly._once_exported(lambda: "loaded", str(tmp_path), "mon", 1) == "loaded"

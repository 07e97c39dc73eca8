"""A node's claim on its data folder."""

from types import SimpleNamespace

import pytest

from farspan.errors import BadInput, Unavailable
from farspan.node import folder
from farspan.node.folder import LABEL_FILE, SPARE_LABEL_FILE, claimed
from tests.support.sectors import bad_sectors


def test_a_later_release_s_folder_is_left_alone_whatever_its_label_holds(tmp_path):
    label = '{"version": 11, "owner": "a/n0"}'
    (tmp_path / LABEL_FILE).write_text(label)
    config = SimpleNamespace(data_dir=tmp_path, site="a", node="n0")
    with (
        pytest.raises(BadInput, match="has version 11; this release reads up to 10"),
        claimed(config),
    ):
        pass
    assert (tmp_path / LABEL_FILE).read_text() == label


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5, 6, 7, 8, 9])
def test_an_older_folder_is_taken_over(tmp_path, version):
    (tmp_path / LABEL_FILE).write_text(f'{{"version":{version},"site":"a","node":"n0"}}')
    with claimed(SimpleNamespace(data_dir=tmp_path, site="a", node="n0")):
        assert (tmp_path / LABEL_FILE).read_text() == '{"version":10,"site":"a","node":"n0"}'


def test_a_full_disk_leaves_no_older_spare_that_would_let_its_release_in(tmp_path, monkeypatch):
    """The labels of versions 8 and 9 differ in one bit, which passes for damage."""

    def write_only_the_label(path, text):
        if path.name != LABEL_FILE:
            raise Unavailable("the disk is full")
        path.write_bytes(text)

    for name in LABEL_FILE, SPARE_LABEL_FILE:
        (tmp_path / name).write_text('{"version":8,"site":"a","node":"n0"}')
    config = SimpleNamespace(data_dir=tmp_path, site="a", node="n0")
    monkeypatch.setattr(folder, "write_durably", write_only_the_label)
    with claimed(config):
        pass
    monkeypatch.setattr(folder, "FORMAT_VERSION", 8)
    with pytest.raises(BadInput, match="has version 10"), claimed(config):
        pass


@pytest.mark.parametrize("name", [LABEL_FILE, SPARE_LABEL_FILE])
def test_a_label_on_a_bad_sector_is_written_again(tmp_path, name):
    config = SimpleNamespace(data_dir=tmp_path, site="a", node="n0")
    with claimed(config):
        (tmp_path / "rows").mkdir()
    text = (tmp_path / name).read_text()
    with bad_sectors(tmp_path / name), claimed(config):
        assert (tmp_path / name).read_text() == text

"""A node's claim on its data folder."""

from types import SimpleNamespace

import pytest

from farspan.errors import BadInput
from farspan.node.folder import LABEL_FILE, claimed


def test_a_later_release_s_folder_is_left_alone_whatever_its_label_holds(tmp_path):
    label = '{"version": 9, "owner": "a/n0"}'
    (tmp_path / LABEL_FILE).write_text(label)
    config = SimpleNamespace(data_dir=tmp_path, site="a", node="n0")
    with (
        pytest.raises(BadInput, match="has version 9; this release reads up to 8"),
        claimed(config),
    ):
        pass
    assert (tmp_path / LABEL_FILE).read_text() == label


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5, 6, 7])
def test_an_older_folder_is_taken_over(tmp_path, version):
    (tmp_path / LABEL_FILE).write_text(f'{{"version":{version},"site":"a","node":"n0"}}')
    with claimed(SimpleNamespace(data_dir=tmp_path, site="a", node="n0")):
        assert (tmp_path / LABEL_FILE).read_text() == '{"version":8,"site":"a","node":"n0"}'

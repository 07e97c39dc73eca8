"""A node's claim on its data folder."""

from types import SimpleNamespace

import pytest

from farspan.errors import BadInput
from farspan.node.folder import LABEL_FILE, claimed


def test_a_later_release_s_folder_is_left_alone_whatever_its_label_holds(tmp_path):
    label = '{"version": 2, "owner": "a/n0"}'
    (tmp_path / LABEL_FILE).write_text(label)
    config = SimpleNamespace(data_dir=tmp_path, site="a", node="n0")
    with pytest.raises(BadInput, match="has version 2; this release reads 1"), claimed(config):
        pass
    assert (tmp_path / LABEL_FILE).read_text() == label

"""A damaged label neither keeps a node down nor lets it take another's folder."""

from types import SimpleNamespace

import pytest

from farspan.errors import BadInput
from farspan.node.folder import LABEL_FILE, SPARE_LABEL_FILE, claimed
from farspan.sim.federation import Federation
from tests.support.waiting import until


def start(folder, node):
    with claimed(SimpleNamespace(data_dir=folder, site="a", node=node)):
        (folder / "rows").mkdir(exist_ok=True)


def test_the_spare_label_stands_in_for_a_damaged_one(tmp_path):
    start(tmp_path, "n0")
    label = (tmp_path / LABEL_FILE).read_bytes()
    (tmp_path / LABEL_FILE).write_bytes(b"")
    with pytest.raises(BadInput, match="holds the data of node n0"):
        start(tmp_path, "n1")
    start(tmp_path, "n0")
    assert (tmp_path / LABEL_FILE).read_bytes() == label


def test_data_without_a_label_is_left_alone(tmp_path):
    start(tmp_path, "n0")
    (tmp_path / LABEL_FILE).write_bytes(b"\xff"), (tmp_path / SPARE_LABEL_FILE).unlink()
    with pytest.raises(BadInput, match="to say whose it is"):
        start(tmp_path, "n0")


@pytest.mark.parametrize("name", [LABEL_FILE, SPARE_LABEL_FILE])
def test_no_flipped_bit_keeps_a_node_down(tmp_path, name):
    start(tmp_path, "n0")
    label = (tmp_path / name).read_bytes()
    for at in range(len(label)):
        (tmp_path / name).write_bytes(label[:at] + bytes([label[at] ^ 2]) + label[at + 1 :])
        start(tmp_path, "n0")
        assert (tmp_path / name).read_bytes() == label


def test_a_node_labels_its_folder_again_while_it_runs(tmp_path):
    with Federation(tmp_path, ["a"], wan=None, threads=1) as federation:
        labels = [federation.data_dir("a", "n0") / name for name in (LABEL_FILE, SPARE_LABEL_FILE)]
        for path in labels:
            path.unlink()
        until(lambda: all(path.exists() for path in labels), 30)
        federation.restart("a", "n0")
        federation.wait_ready()

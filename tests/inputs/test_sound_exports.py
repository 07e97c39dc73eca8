"""The checks for unfinished and ambiguous exports pass sound ones, and only those."""

import pytest

from farspan.client.loading import ingest
from farspan.errors import BadInput
from tests.inputs.site import TODAY
from tests.inputs.support import read, write

TEXT = "user,item\nu,a\n"


def test_shards_may_each_have_a_hash(tmp_path):
    write(tmp_path, "train-00000-of-00002-2a1df75c.csv", TEXT)
    with pytest.raises(BadInput, match="only 1 of the files"):
        read(tmp_path)
    write(tmp_path, "train-00001-of-00002-77c0e1b2.csv", TEXT)
    assert read(tmp_path) == {"u": {"a": 2}}


def test_a_year_is_no_count_of_shards(tmp_path):
    write(tmp_path, "week-1-of-2027.csv", TEXT)
    assert read(tmp_path) == {"u": {"a": 1}}


def test_a_finished_partition_loads_while_its_table_is_written(tmp_path):
    (folder := tmp_path / "region=eu/day=1").mkdir(parents=True)
    (tmp_path / "_temporary").mkdir()
    write(folder, "_SUCCESS", "")
    for data in write(folder, "part-0.csv", TEXT), folder:
        assert read(data) == {"u": {"a": 1}}
    (folder / "_temporary").mkdir()
    with pytest.raises(BadInput, match="unfinished"):
        read(folder)


def test_headers_may_differ_in_case(tmp_path):
    write(tmp_path, "a.csv", "who,what\nu,a\n")
    write(tmp_path, "b.csv", "Who,What\nu,a\n")
    assert read(tmp_path, header=True, user_column="1", item_column="2") == {"u": {"a": 2}}


def test_a_folder_with_only_hidden_data_is_not_empty(tmp_path):
    for marker in "_SUCCESS", "._SUCCESS.crc":
        write(tmp_path, marker, "")
    assert read(tmp_path) == {}
    write(tmp_path, "_plays.csv", TEXT)
    with pytest.raises(BadInput, match="only hidden files"):
        read(tmp_path)


@pytest.mark.parametrize("whole", ["12", "-12"])
@pytest.mark.parametrize("name", ["0.tsv", "2.tsv"])
def test_a_point_may_group_thousands_if_another_part_has_whole_numbers(tmp_path, name, whole):
    write(tmp_path, "1.tsv", "user\titem\tvalue\nu\ta\t1.500\n")
    write(tmp_path, name, text := f"user\titem\tvalue\nv\ta\t{whole}\n")
    with pytest.raises(BadInput, match="has a whole number"):
        read(tmp_path)
    assert read(tmp_path, decimal=",")["u"] == {"a": 1500}
    write(tmp_path, name, text + "v\ta\t0.5\n")
    assert read(tmp_path)["u"] == {"a": 1.5}


def test_a_late_export_follows_an_empty_one_and_another_feed(site, tmp_path_factory):
    def night():
        options = {"day": TODAY, "load_id": "night", "correct": True, "seal": "night"}
        ingest(site.connection, "d", folder, **options)

    site.client.create_dataset("d", items=["a"], window_days=30)
    write(folder := tmp_path_factory.mktemp("input"), "_SUCCESS", "")
    night()
    site.load([("app", "a", 1)], day=TODAY)
    write(folder, "part-0.csv", TEXT)
    for _ in range(2):
        night()
        site.check([("app", "a", 1), ("u", "a", 1)])

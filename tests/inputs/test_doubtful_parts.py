"""Parts of an input that a crash, a link or a type could have misread."""

import os
from datetime import UTC, datetime
from urllib.parse import quote

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput
from farspan.inputs.agreement import stage_sites
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from tests.inputs.support import read
from tests.inputs.test_folders import put


def test_a_correction_takes_no_rows_back_for_an_empty_partition(site, tmp_path_factory):
    site.client.create_dataset("d", items=["a"])
    folder, night = tmp_path_factory.mktemp("input"), {"load_id": "night", "correct": True}
    put(folder / "region=eu/0.csv", "user,item\nu,a\n")
    put(folder / "region=us/0.csv", "user,item\nv,a\n")
    (folder / "region=asia").mkdir()
    for _ in range(2):
        assert ingest(site.connection, "d", folder, **night).rows == 2
    (folder / "region=us/0.csv").unlink()
    with pytest.raises(BadInput, match="region=us has no files"):
        ingest(site.connection, "d", folder, **night)
    site.check([("u", "a", 1), ("v", "a", 1)])


@pytest.mark.parametrize("value", [datetime(2027, 1, 1, tzinfo=UTC), True, 1.5, "a b"], ids=str)
def test_a_named_delta_partition_has_its_lines_and_its_files(tmp_path, value):
    write_deltalake(
        tmp_path, pa.table({"user": ["u"], "item": ["a"], "part": [value]}), partition_by=["part"]
    )
    (partition,) = tmp_path.glob("part=*")
    (source,) = open_sources(partition, ReadOptions(value_column="none"))
    assert sum(len(entries.items) for entries in source.read()) == 1


def test_a_delta_table_whose_last_commit_is_empty_is_refused(tmp_path):
    for user in "uv":
        write_deltalake(tmp_path, pa.table({"user": [user], "item": ["a"]}), mode="append")
    os.truncate(tmp_path / "_delta_log" / f"{1:020}.json", 0)
    with pytest.raises(BadInput, match=r"1\.json is empty"):
        read(tmp_path)


def test_svmlight_files_with_and_without_a_size_line_need_a_base(tmp_path):
    rows = "0 1:1 2:1\n0 2:3\n"
    put(tmp_path / "a.svm", f"2 3 1\n{rows}"), put(tmp_path / "b.svm", rows)
    sites = [open_sources(tmp_path / name, ReadOptions()) for name in ("a.svm", "b.svm")]
    with pytest.raises(BadInput, match="--index-base"):
        stage_sites(sites, None, None)
    assert stage_sites(sites, None, 0)[0].count == 3


def test_a_delta_partition_s_time_may_lack_its_zone(tmp_path):
    times = pa.array([datetime(2027, 1, 1, tzinfo=UTC)])
    write_deltalake(
        tmp_path, pa.table({"user": ["u"], "item": ["a"], "at": times}), partition_by=["at"]
    )
    (partition,), (log,) = tmp_path.glob("at=*"), tmp_path.glob("_delta_log/*.json")
    spelt = partition.rename(tmp_path / "at=2027-01-01 00%3A00%3A00")
    text = log.read_text().replace("2027-01-01T00:00:00.000000Z", "2027-01-01 00:00:00")
    log.write_text(text.replace(quote(partition.name, "="), quote(spelt.name, "=")))
    (source,) = open_sources(spelt, ReadOptions(value_column="none"))
    assert sum(len(entries.items) for entries in source.read()) == 1

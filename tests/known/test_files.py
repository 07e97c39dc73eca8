"""Open bugs of reading files. Each is described in the README's known issues."""

import pandas as pd
import pytest

from farspan.errors import BadInput
from tests.inputs.support import read, write


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=pytest.fail.Exception)


@known("a sound file has the same bytes")
def test_a_lone_text_file_that_is_cut_within_a_value_is_refused(tmp_path):
    with pytest.raises(BadInput):
        read(write(tmp_path, "plays.csv", "user,item,plays\nann,jazz,123\n"[:-2]))


@known("a sound export has the same files")
def test_an_emptied_first_part_without_checksums_is_refused(tmp_path):
    for name, text in {"part-00000.csv": "", "part-00001.csv": "u1,7,1\n", "_SUCCESS": ""}.items():
        write(tmp_path, name, text)
    with pytest.raises(BadInput):
        read(tmp_path)


@known("an intended append has the same files")
def test_an_export_that_pandas_has_written_again_is_refused(tmp_path):
    for plays in 30, 3:
        frame = pd.DataFrame({"user": ["ann"], "item": "jazz", "plays": plays, "region": "eu"})
        frame.to_parquet(tmp_path, partition_cols=["region"])
    with pytest.raises(BadInput):
        read(tmp_path)


@known("nothing shows that its pieces are items")
def test_a_list_of_items_that_occur_nowhere_else_is_refused(tmp_path):
    with pytest.raises(BadInput):
        read(write(tmp_path, "plays.csv", "user,item\nann,jazz|soul\n"))

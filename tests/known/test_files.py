"""Open bugs of reading files. Each is described in docs/known-issues.md."""

import pytest

from farspan.errors import BadInput
from tests.inputs.support import read, write
from tests.inputs.test_delta_logs import append, as_spark_writes


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=pytest.fail.Exception)


@known("a sound file has the same bytes")
def test_a_lone_text_file_that_is_cut_within_a_value_is_refused(tmp_path):
    with pytest.raises(BadInput):
        read(write(tmp_path, "plays.csv", "user,item,plays\nann,jazz,123\n"[:-2]))


@known("a sound export has the same files, and this load would drop no row")
def test_an_emptied_first_part_without_checksums_is_refused(tmp_path):
    for name, text in {"part-00000.csv": "", "part-00001.csv": "u1,7,1\n", "_SUCCESS": ""}.items():
        write(tmp_path, name, text)
    with pytest.raises(BadInput):
        read(tmp_path)


@known("a finished export has the same bytes, and may be open too")
def test_a_text_file_whose_writer_pauses_after_a_line_is_refused(tmp_path):
    with (tmp_path / "plays.csv").open("wb", buffering=0) as writer:
        writer.write(b"user,item,plays\nann,jazz,1\n")
        with pytest.raises(BadInput):
            read(tmp_path)


@known("a sound commit without metrics has the same lines")
def test_a_delta_commit_that_counts_nothing_and_is_cut_at_a_line_s_end_is_refused(tmp_path):
    append(tmp_path, "ann", partition_by=["user"])
    append(tmp_path, "bo", "cy")
    commit, lines = as_spark_writes(tmp_path)
    commit.write_text("".join(lines[:-1]))
    with pytest.raises(BadInput):
        read(tmp_path)

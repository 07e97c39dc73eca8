"""A Delta table is what its commits say, and they must be whole."""

import json
import random
import re

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.errors import BadInput
from tests.inputs.support import read


def append(folder, *users, **options):
    lines = pa.table({"user": users, "item": ["jazz"] * len(users), "plays": [5] * len(users)})
    write_deltalake(folder, lines, **{"mode": "append"} | options)


def rows(*users):
    return {user: {"jazz": 5} for user in users}


def last_commit(folder):
    return folder / "_delta_log" / f"{DeltaTable(folder).version():020}.json"


def delete_long_ago(folder, user):
    """A compaction keeps a removal only for a week."""
    DeltaTable(folder).delete(f"user = '{user}'")
    commit = last_commit(folder)
    commit.write_text(re.sub(r'("deletionTimestamp":)\d+', r"\g<1>1", commit.read_text()))


def test_a_compacted_log_brings_no_deleted_user_back(tmp_path):
    append(tmp_path, "ann", "bo", "cy")
    delete_long_ago(tmp_path, "ann")
    append(tmp_path, "di")
    DeltaTable(tmp_path).compact_logs(1, 2)
    assert read(tmp_path) == rows("bo", "cy", "di")


@pytest.mark.parametrize("seed", range(4))
def test_any_compactions_and_checkpoints_give_the_rows_of_the_commits(tmp_path, seed):
    rng, users = random.Random(seed), {"first"}
    append(tmp_path, "first")
    for step in range(12):
        if step % 2:
            users.remove(gone := rng.choice(sorted(users)))
            delete_long_ago(tmp_path, gone)
        else:
            users.update(new := [f"u{step}-{n}" for n in range(3)])
            append(tmp_path, *new)
        if step == 2 * seed - 1:
            DeltaTable(tmp_path).create_checkpoint()
    for _ in range(4):
        DeltaTable(tmp_path).compact_logs(*sorted(rng.sample(range(2 * seed, 13), 2)))
        assert read(tmp_path) == rows(*users)


def as_spark_writes(folder, **metrics):
    """Rewrites the last commit's first line, and returns the commit and its lines."""
    commit = last_commit(folder)
    info = {
        "operation": "WRITE",
        "engineInfo": "Apache-Spark/3.5.1 Delta-Lake/3.1.0",
        "operationMetrics": {name: str(count) for name, count in metrics.items()},
    }
    actions = sorted(commit.read_text().splitlines()[1:])  # additions, and then removals
    lines = [f"{line}\n" for line in [json.dumps({"commitInfo": info}), *actions]]
    commit.write_text("".join(lines))
    return commit, lines


def check_every_cut_is_refused(folder, commit, lines):
    for kept in range(1, len(lines)):
        commit.write_text("".join(lines[:kept]))
        with pytest.raises(BadInput, match=r"cut short.*--trust-files"):
            read(folder)
    assert read(folder, trust_files=True)


@pytest.mark.parametrize("empty_files", [0, 1])
def test_a_cut_append_of_spark_is_refused(tmp_path, empty_files):
    append(tmp_path, "ann", partition_by=["user"])
    append(tmp_path, "bo", "cy")
    written = as_spark_writes(tmp_path, numFiles=2 + empty_files, numOutputRows=2)
    assert read(tmp_path) == rows("ann", "bo", "cy")
    check_every_cut_is_refused(tmp_path, *written)


@pytest.mark.parametrize(
    "metrics",
    [
        {"numRemovedFiles": 1, "numAddedFiles": 1},
        {"numDeletionVectorsAdded": 1},
        {"numDeletionVectorsAdded": 0, "numDeletionVectorsUpdated": 1},
        {f"numDeletionVectors{kind}": 1 for kind in ("Added", "Updated", "Removed")},
    ],
)
def test_a_cut_deletion_of_spark_is_refused(tmp_path, metrics):
    append(tmp_path, "ann", "bo")
    delete_long_ago(tmp_path, "ann")
    written = as_spark_writes(tmp_path, **metrics)
    assert read(tmp_path) == rows("bo")
    check_every_cut_is_refused(tmp_path, *written)


def test_the_version_s_checksum_shows_lost_removals_that_no_metric_counts(tmp_path):
    append(tmp_path, "ann", "bo", partition_by=["user"])
    append(tmp_path, "bo", mode="overwrite")
    commit, lines = as_spark_writes(tmp_path, numFiles=1, numOutputRows=1)
    for text in "", json.dumps({"numFiles": 1, "numMetadata": 1, "numProtocol": 1}):
        commit.with_suffix(".crc").write_text(text)
        assert read(tmp_path) == rows("bo")
    check_every_cut_is_refused(tmp_path, commit, lines)

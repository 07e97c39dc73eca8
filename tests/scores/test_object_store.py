"""Scores in S3. These need SeaweedFS's `weed` on the path, and run it on loopback."""

import json
import subprocess
import sys

import pyarrow as pa
import pytest
from pyarrow.fs import FileSelector, FileType, S3FileSystem

from tests.inputs import test_object_store as store
from tests.scores.support import check, read, sites_in, users
from tests.scores.test_faults import KILLED_AT

X = users(30_000, length=4)
port, pytestmark = store.port, store.needs_weed


@pytest.fixture(scope="module")
def s3(port):
    keys = {"access_key": store.KEY, "secret_key": store.SECRET}
    return S3FileSystem(endpoint_override=f"http://127.0.0.1:{port}", region="us-east-1", **keys)


@pytest.fixture(scope="module")
def site(tmp_path_factory, port):
    """The command, which is killed at a fail point, and a check of its table."""
    with sites_in(tmp_path_factory.mktemp("sim")) as sites:
        row_keys, model = sites.fill("m", X), sites.fit("m")
        profile = sites.federation.profile(sites.site, "scorer")

        def score(url, *words, killed_at="nowhere", **changes):
            line = [sys.executable, "-c", KILLED_AT, killed_at, "score", "m", "--out", url, *words]
            env = store.environment(port, **changes)
            done = subprocess.run(
                [*line, "--profile", profile, "--json"], env=env, capture_output=True
            )
            return done.returncode, json.loads(done.stdout or "null")

        yield score, lambda lines: check(lines, model, row_keys, X)


def objects(s3, folder):
    found = s3.get_file_info(FileSelector(folder, recursive=True, allow_not_found=True))
    return sorted(info.path for info in found if info.type == FileType.File)


def test_a_folder_in_a_store_is_whole_absent_or_refused_by_readers(site, s3):
    score, check_table = site
    assert score("s3://night/a/out", killed_at="scores.before_commit")[0]
    assert not objects(s3, "night/a/out")
    code, said = score("s3://night/a/out")
    assert code == 0 and said["resumed_parts"] == said["parts"] > 1
    check_table(read("night/a/out", filesystem=s3))

    assert score("s3://night/a/out/", "--top", "2", killed_at="scores.in_commit")[0]
    assert "night/a/out/_SUCCESS" not in objects(s3, "night/a/out")
    with pytest.raises(pa.ArrowInvalid, match="INCOMPLETE"):
        read("night/a/out", filesystem=s3)
    assert score("s3://night/a/out", "--top", "2")[0] == 0
    check_table(lines := read("night/a/out", filesystem=s3))
    assert len(lines["u0"]["picks"]) == 2
    assert objects(s3, "night/a") == objects(s3, "night/a/out")
    assert len(objects(s3, "night/a")) == said["parts"] + 2


@pytest.mark.parametrize(
    ("url", "changes", "words"),
    [
        ("s3://night/parts", {}, "did not write"),
        ("s3://night/a.npy", {}, "is a file"),
        ("s3://night", {}, "name a folder inside it"),
        ("s3://no-bucket/out", {}, "no-bucket"),
        ("s3://night/out", {"AWS_SECRET_ACCESS_KEY": "wrong"}, "cannot look into"),
    ],
)
def test_a_wrong_place_is_named_and_nothing_is_written(site, s3, url, changes, words):
    before = objects(s3, "night")
    code, said = site[0](url, **changes)
    assert code == 2 and words in said["message"], said
    assert objects(s3, "night") == before

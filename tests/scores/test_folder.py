"""A folder of scores is whole or plainly not, whatever other runs do to it."""

import os
import stat
import struct
from itertools import chain, count
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

from farspan.client import score_folder, scores
from farspan.client.score_folder import About, ScoreFolder
from farspan.errors import BadInput, Unavailable
from farspan.inputs.files import File
from farspan.rows.texts import Texts
from farspan.scores.api import Norm, Part, Plan, Scope
from tests.inputs import test_outages

store = test_outages.store
PARTS = 2


class Killed(BaseException):
    pass


class Objects:
    """A disk without locks or renames of folders. It calls `before` ahead of each request."""

    def __init__(self, before):
        self._before = before

    def __getattr__(self, name):
        def call(*arguments, **options):
            self._before()
            if name in ("open_output_stream", "copy_file"):
                os.makedirs(os.path.dirname(arguments[-1]), exist_ok=True)
            return getattr(pyarrow.fs.LocalFileSystem(), name)(*arguments, **options)

        return call


def write(out, version):
    times = {"cutoff_us": 0, "first_day": None, "erased_us": 0}
    scope = Scope(site="a", version=version, job="j", current=False, **times)
    norms = (Norm(log_lengths=[0.0], medians=[0.0], spreads=[1.0]),) * 4
    plan, folder = Plan(scope=scope, parts=PARTS, norms=norms), ScoreFolder(out)
    with folder.drafting(About(model="m", top=0, alignment=None, plan=plan)) as about:
        for part in folder.missing(about):
            folder.add(about, part, iter([pa.table({"version": [version]})]))
        folder.commit(about)


def is_whole(out):
    """Fails if a reader of `*.parquet`, or one that trusts `_SUCCESS`, would be misled."""
    found, is_refused = [], False
    for path in out.glob("*.parquet"):
        try:
            found.append(pq.ParquetFile(path).read()[0][0])
        except pa.ArrowInvalid:
            is_refused = True
    if (found and not is_refused) or (out / "_SUCCESS").exists():
        assert len(found) == PARTS and len(set(found)) == 1
    return (out / "_SUCCESS").exists()


@pytest.mark.parametrize("other", [1, 2, 3], ids=["earlier scores", "the same", "new ones"])
def test_a_run_may_overtake_another_at_any_request(tmp_path, monkeypatch, other):
    def run(out, version, before=lambda: None):
        system = Objects(lambda: (is_whole(out), before()))
        monkeypatch.setattr(score_folder, "locate", lambda path: File(system, path, str(path)))
        try:
            write(out, version)
        except (Killed, Unavailable):
            is_whole(out)
            return False
        return is_whole(out)

    def is_overtaken(at, dies):
        out, requests = tmp_path / f"{at}-{dies}/out", count()

        def die_half_way():
            if dies and len([*out.glob("part-*")]) == 1:
                raise Killed

        assert run(out, 1)
        run(out, 2, lambda: next(requests) == at and run(out, other, die_half_way))
        assert run(out, 2)
        return next(requests) > at

    last = next(at for at in count() if not (is_overtaken(at, False) and is_overtaken(at, True)))
    assert last > 30


def test_new_scores_keep_the_folder_s_permissions(tmp_path):
    (out := tmp_path / "out").mkdir()
    out.chmod(0o2710)
    write(out, 1)
    assert is_whole(out) and stat.S_IMODE(out.stat().st_mode) == 0o2710


@pytest.mark.parametrize("removed", [False, True])
def test_new_scores_have_the_folder_s_acls_and_not_its_parent_s(tmp_path, removed):
    def acls(path):
        return {name: os.getxattr(path, name) for name in os.listxattr(path) if "acl" in name}

    owner, user, group, mask, others = 1, 2, 4, 16, 32
    rules = (owner, 7, -1), (user, 5, os.getuid()), (group, 5, -1), (mask, 5, -1), (others, 0, -1)
    default = struct.pack("<I" + "HHi" * len(rules), 2, *chain(*rules))
    try:
        os.setxattr(tmp_path, "system.posix_acl_default", default)
    except OSError as error:
        pytest.skip(f"this file system takes no ACLs: {error}")
    (out := tmp_path / "out").mkdir()
    for name in acls(out) if removed else ():
        os.removexattr(out, name)
    before = acls(out)
    write(out, 1)
    assert is_whole(out) and acls(out) == before
    assert all(bool(acls(path)) != removed for path in out.iterdir())


@pytest.mark.parametrize(("status", "error"), [(503, Unavailable), (403, BadInput)])
def test_only_an_outage_asks_for_a_retry(store, status, error):
    store.fault = lambda *_: status
    with pytest.raises(error):
        ScoreFolder("s3://b/out")


def test_long_picks_are_named_a_few_rows_at_a_time(monkeypatch):
    monkeypatch.setattr(scores, "_GROUP_BYTES", 5000)
    items = [letter * 1000 for letter in "abc"]
    names = SimpleNamespace(has_catalogue=True, of=lambda columns: [items[at] for at in columns])
    picks = np.int32([[2, 0], [0, -1], [2, 1]] * 3)
    part = Part(Texts.of(range(9)), np.ones((9, 1), np.float32), np.ones(9, np.float32), picks)
    tables = list(scores._tables(part, SimpleNamespace(names=names), None))
    assert max(table["picks"].nbytes for table in tables) < 5000
    expected = [[items[at] for at in row if at >= 0] for row in picks]
    assert pa.concat_tables(tables)["picks"].to_pylist() == expected


@pytest.mark.parametrize("dropped", ["part-00001", "_farspan.json", "_SUCCESS"])
def test_a_copy_that_the_store_silently_drops_leaves_no_folder_that_looks_whole(
    tmp_path, monkeypatch, dropped
):
    class Dropping(Objects):
        def copy_file(self, source, target):
            if dropped not in target:
                Objects(lambda: None).copy_file(source, target)

    def use(system):
        monkeypatch.setattr(score_folder, "locate", lambda path: File(system, path, str(path)))

    use(Objects(lambda: None))
    write(out := tmp_path / "out", 0)
    use(Dropping(lambda: None))
    with pytest.raises(Unavailable, match=f"has not copied {dropped}"):
        write(out, 1)
    assert not is_whole(out)
    use(Objects(lambda: None))
    write(out, 1)
    assert is_whole(out)

import os
import signal
import subprocess
import sys

import numpy as np
import pytest

from farspan import failpoints
from farspan.disk import remove_leftovers, write_durably
from farspan.errors import Unavailable
from farspan.failpoints import Faults, Trap, failpoint

CRASH = """
import pathlib, sys
from farspan import disk, failpoints
failpoints.arm(failpoints.Faults({sys.argv[2]: failpoints.Trap("crash")}))
disk.write_durably(pathlib.Path(sys.argv[1]), b"new")
"""


@pytest.fixture(autouse=True)
def no_faults_afterwards():
    yield
    failpoints.reset()


def test_the_file_and_each_new_folder_are_synced(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    path = tmp_path / "a" / "b" / "file"
    array = np.arange(4).reshape(2, 2)
    write_durably(path, b"head", array)
    assert path.read_bytes() == b"head" + array.tobytes()
    assert synced == [each.stat().st_ino for each in (tmp_path, tmp_path / "a", path, path.parent)]


@pytest.mark.parametrize(
    "faults", [Faults({"disk.before_rename": Trap("enospc")}), Faults(levels={"disk.full": 1})]
)
def test_a_full_disk_keeps_the_old_content(tmp_path, faults):
    path = tmp_path / "file"
    write_durably(path, b"old")
    failpoints.arm(faults)
    with pytest.raises(Unavailable, match="No space left"):
        write_durably(path, b"new")
    assert [each.read_bytes() for each in tmp_path.iterdir()] == [b"old"]


@pytest.mark.parametrize(
    ("step", "content"),
    [("before_write", b"old"), ("before_rename", b"old"), ("after_rename", b"new")],
)
def test_a_crash_leaves_one_whole_content(tmp_path, step, content):
    path = tmp_path / "file"
    write_durably(path, b"old")
    ended = subprocess.run([sys.executable, "-c", CRASH, path, f"disk.{step}"])
    assert ended.returncode == -signal.SIGKILL
    remove_leftovers(tmp_path)
    assert [each.read_bytes() for each in tmp_path.iterdir()] == [content]


def test_a_trap_counts_from_its_arming():
    failpoints.arm(Faults())
    failpoint("area.step")
    failpoints.arm(Faults({"area.step": Trap("raise", at_hit=2, times=2)}))
    failpoint("area.step")
    for _ in range(2):
        with pytest.raises(Unavailable):
            failpoint("area.step")
    failpoint("area.step")
    assert failpoints.report() == failpoints.FaultReport({"area.step": 5}, {"area.step": 2})

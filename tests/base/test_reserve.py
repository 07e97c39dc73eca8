"""A job's files leave the space of a reserve that was given up to erasures and revocations."""

import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from farspan import failpoints
from farspan.border.store import listing_of, write_pack
from farspan.disk import LEAST_RESERVE_BYTES, Reserve, reserve_of
from farspan.errors import Unavailable
from farspan.runtime.scratch import Key, Scratch
from farspan.versions.store import BlockStore

BYTES = np.zeros(2**17, np.uint8)
WRITES = {
    "message": lambda data: write_pack(data / "messages" / "job", listing_of([]), []),
    "block": lambda data: BlockStore(data / "versions").write("job/0", BYTES),
    "scratch": lambda data: Scratch(data / "scratch").spill(Key("job", "tiles", 0), [BYTES]),
}


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_a_job_writes_only_once_the_reserve_is_back(tmp_path, write):
    reserve = Reserve(tmp_path)
    reserve.keep(LEAST_RESERVE_BYTES, LEAST_RESERVE_BYTES)
    try:
        failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
        reserve.release_if_full()
        with pytest.raises(Unavailable, match="No space left"):
            write(tmp_path)
    finally:
        failpoints.reset()
    write(tmp_path)
    assert (tmp_path / "reserve").stat().st_size == LEAST_RESERVE_BYTES


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_all_of_a_large_reserve_is_left_alone(tmp_path, monkeypatch, write):
    def usage(_):
        free_bytes = room_bytes - (tmp_path / "reserve").stat().st_size
        return SimpleNamespace(total=room_bytes, free=free_bytes)

    reserve = reserve_of(tmp_path)
    room_bytes = reserve.wanted_bytes = 8 * LEAST_RESERVE_BYTES
    reserve.keep(LEAST_RESERVE_BYTES, room_bytes)
    monkeypatch.setattr(shutil, "disk_usage", usage)
    reserve.release_if_full()
    with pytest.raises(Unavailable, match="No space left"):
        write(tmp_path)
    room_bytes += LEAST_RESERVE_BYTES
    write(tmp_path)

import os
import resource

import numpy as np
import pytest

from farspan.errors import Unavailable
from farspan.runtime.memory import divide
from farspan.runtime.scratch import Key, Scratch
from farspan.runtime.spill import Spill

GIB, STRIP = 2**30, 8 * 2**20


@pytest.mark.parametrize("budget", [2**20, GIB, 2 * GIB, 64 * GIB])
def test_the_parts_fit_the_budget(budget):
    memory = divide(budget, 4, 8_000_000, STRIP)
    assert min(memory) > 0
    assert memory.kept_bytes + 2 * memory.work_bytes <= budget


def test_a_large_budget_goes_mostly_to_state():
    assert divide(32 * GIB, 4, 1_000_000, STRIP).kept_bytes > 24 * GIB


def test_scratch_holds_values_up_to_a_limit_and_spills_them_unchanged(tmp_path):
    scratch, value = Scratch(tmp_path / "scratch"), [np.arange(2**15), np.ones((3, 5), "f4")]
    first, second = (Key("job", "scores", unit) for unit in range(2))
    assert scratch.hold(first, value, 400_000) is value
    assert scratch.hold(second, value, 400_000) is None
    assert all(map(np.array_equal, scratch.spill(second, value), value))
    assert not scratch.get(second)[0].flags.writeable
    scratch.drop(first, second)
    assert scratch.hold(second, value, 400_000) is value


def test_an_allocated_array_counts_against_the_limit_while_it_lives(tmp_path):
    scratch, shape, dtype = Scratch(tmp_path / "scratch"), (1000, 300), np.dtype("i1")
    first, second = (scratch.allocate(shape, dtype, 400_000) for _ in range(2))
    second[:] = 7
    assert first.flags.owndata and not second.flags.owndata and (second == 7).all()
    del first
    assert scratch.allocate(shape, dtype, 400_000).flags.owndata


def test_a_spill_file_is_used_again_only_when_no_view_of_it_is_left(tmp_path):
    spill = Spill(tmp_path / "scratch")
    first = spill.write(np.full((500, 100), 1.0))
    address, view = first.ctypes.data, memoryview(first[100:].T[3])
    del first
    second = spill.write(np.full((500, 100), 2.0))
    assert second.ctypes.data != address and set(view.tolist()) == {1.0}
    del view
    third = spill.write(np.full((505, 200), 3, np.int32))
    assert third.ctypes.data == address and (third == 3).all() and (second == 2).all()


def test_spare_spill_files_make_room_for_new_ones(tmp_path):
    spill, before = Spill(tmp_path), len(os.listdir("/dev/fd"))
    for power in range(10, 22):
        assert spill.write(np.ones(2**power, np.uint8)).sum() == 2**power
        assert len(os.listdir("/dev/fd")) <= before + 2
    spill.release()
    assert len(os.listdir("/dev/fd")) <= before


@pytest.mark.parametrize("room_bytes", [2**19, 2**20], ids=["for half", "for no headroom"])
def test_a_spill_that_fills_the_disk_gives_its_space_back_at_once(tmp_path, room_bytes):
    """Its error lives on in the failed tasks, and the site log shares that disk."""
    scratch, key = Scratch(tmp_path / "scratch"), Key("job", "scores", 0)
    before, limits = len(os.listdir("/dev/fd")), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (room_bytes, limits[1]))
    try:
        with pytest.raises(Unavailable, match="cannot write job scratch") as kept:
            scratch.spill(key, [np.ones(2**17, np.uint8), np.ones(2**20, np.uint8)])
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert len(os.listdir("/dev/fd")) <= before, kept.value
    assert scratch.get(key) is None
    with pytest.raises(Unavailable):
        scratch.check()


def test_release_frees_the_file_of_an_array_that_only_garbage_holds(tmp_path):
    spill, before = Spill(tmp_path), len(os.listdir("/dev/fd"))
    garbage = [spill.write(np.ones(1000))]
    garbage.append(garbage)
    del garbage
    spill.release()
    assert len(os.listdir("/dev/fd")) <= before

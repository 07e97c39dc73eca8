"""The kernels' cache never serves other code than was asked for, and never stops a process."""

import os
import shutil
import subprocess
import sys

import pytest

IMPORT = "from farspan.kernels.jit import kernel\n"


def test_a_change_to_a_called_kernel_in_another_file_is_noticed(tmp_path):
    def result(number):
        (tmp_path / "callee.py").write_text(f"{IMPORT}@kernel\ndef callee(): return {number}\n")
        command = [sys.executable, "-B", "-c", "import caller; print(caller.caller())"]
        return int(subprocess.check_output(command, cwd=tmp_path))

    caller = f"{IMPORT}from callee import callee\n@kernel\ndef caller(): return callee()\n"
    (tmp_path / "caller.py").write_text(caller)
    assert [result(1), result(2)] == [1, 2]


TWICE = f"{IMPORT}@kernel\ndef twice(x): return 2 * x\n"


def run_twice(folder, *numbers, before="", first=""):
    """The results, and how many signatures came from the cache."""
    (folder / "twice.py").write_text(TWICE)
    results = f"*map(twice, {numbers}), sum(twice.stats.cache_hits.values())"
    script = f"{first}\nfrom twice import twice\n{before}\nprint({results})"
    return subprocess.check_output([sys.executable, "-B", "-c", script], cwd=folder).split()


def test_a_kernel_from_the_cache_can_be_compiled_into_another(tmp_path):
    run_twice(tmp_path, 2)
    caller = f"{IMPORT}print(kernel(lambda x: twice(x) + 1)(3))"
    assert run_twice(tmp_path, 2, before=caller) == [b"7", b"4", b"1"]


@pytest.mark.parametrize("kept", [0, 0.5])
def test_files_that_a_power_cut_tore_are_compiled_again(tmp_path, kept):
    run_twice(tmp_path, 2)
    for path in (tmp_path / "__pycache__").iterdir():
        os.truncate(path, int(kept * path.stat().st_size))
    assert run_twice(tmp_path, 2) == [b"4", b"0"]
    assert run_twice(tmp_path, 2) == [b"4", b"1"]


def test_a_full_disk_does_not_stop_a_compilation(tmp_path):
    no_room = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))"
    assert run_twice(tmp_path, 2, before=no_room) == [b"4", b"0"]
    assert not list((tmp_path / "__pycache__").iterdir())


def test_an_image_s_kernels_are_used_whether_or_not_another_folder_can_be_written(tmp_path):
    run_twice(tmp_path, 2)
    read_only = "import os\ndef refuse(*_, **__): raise PermissionError\nos.makedirs = refuse"
    assert run_twice(tmp_path, 2, first=read_only) == [b"4", b"1"]
    volume = f"import os; os.environ['NUMBA_CACHE_DIR'] = {str(tmp_path / 'volume')!r}"
    assert run_twice(tmp_path, 2, 1.25, first=volume) == [b"4", b"2.5", b"1"]
    assert run_twice(tmp_path, 2, 1.25, first=volume) == [b"4", b"2.5", b"2"]
    assert len(list((tmp_path / "__pycache__").iterdir())) == 1


def test_processes_that_compile_at_once_never_swap_their_code(tmp_path):
    """Both find an empty cache. Of the files that they both write, the other's code lands last."""
    cache = tmp_path / "__pycache__"
    run_twice(tmp_path, 1.25)
    other = {path: path.read_bytes() for path in cache.glob("*.nbc")}
    shutil.rmtree(cache)
    run_twice(tmp_path, 2)
    for path, content in other.items():
        path.write_bytes(content)
    assert run_twice(tmp_path, 2, 1.25) == [b"4", b"2.5", b"2"]

"""numba's cache never serves code that was compiled from other sources."""

import subprocess
import sys

IMPORT = "from farspan.kernels.jit import kernel\n"


def test_a_change_to_a_called_kernel_in_another_file_is_noticed(tmp_path):
    def result(number):
        (tmp_path / "callee.py").write_text(f"{IMPORT}@kernel\ndef callee(): return {number}\n")
        command = [sys.executable, "-B", "-c", "import caller; print(caller.caller())"]
        return int(subprocess.check_output(command, cwd=tmp_path))

    caller = f"{IMPORT}from callee import callee\n@kernel\ndef caller(): return callee()\n"
    (tmp_path / "caller.py").write_text(caller)
    assert [result(1), result(2)] == [1, 2]

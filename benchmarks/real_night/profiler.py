"""CPU seconds by function over all node processes, from py-spy's samples of running threads.

Each thread's samples are scaled to the CPU time that it used. A compiled kernel, or a call of
BLAS, counts for the Python line that called it.
"""

import re
import shutil
import signal
import subprocess
import sys
from collections import Counter, defaultdict

from .meter import cpu_s_by_thread

SAMPLES_PER_S = 50
SHOWN = 60  # lines of each table
STOP_S = 60
SAMPLE = re.compile(r"thread \((\d+)\)[^;]*;(.+) (\d+)")  # its thread, stack and count
# A thread that has been woken, and waits for a core, shows as running in these.
WAKING = "_worker (concurrent/futures/thread.py", "Condition.wait (threading.py"


def py_spy():
    return shutil.which("py-spy") or sys.exit("--profile needs py-spy on the PATH")


class Profiler:
    """Samples until its `with` block ends. `write` then makes STEM.txt and STEM.folded."""

    def __init__(self, pids, stem):
        self._stem, self._spies = stem, []
        self._files = {pid: stem.with_suffix(f".{pid}") for pid in pids}
        stem.parent.mkdir(parents=True, exist_ok=True)

    def __enter__(self):
        for pid, file in self._files.items():
            command = [py_spy(), "record", "--nonblocking", "--format", "raw", "--output", file]
            command += ["--threads", "--rate", str(SAMPLES_PER_S), "--pid", str(pid)]
            self._spies.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        for spy in self._spies:
            if not any("Sampling" in line for line in spy.stdout):
                sys.exit("py-spy could not sample a node")
        self._before = cpu_s_by_thread(self._files)
        return self

    def __exit__(self, *_):
        self._spent = cpu_s_by_thread(self._files) - self._before
        for spy in self._spies:
            spy.send_signal(signal.SIGINT)
        for spy in self._spies:
            spy.communicate(timeout=STOP_S)

    def write(self, cpu_s):
        threads, stacks = defaultdict(Counter), Counter()
        for file in self._files.values():
            for sample in filter(None, map(SAMPLE.fullmatch, file.read_text().splitlines())):
                thread, stack, count = sample.groups()
                if not stack.rpartition(";")[2].startswith(WAKING):
                    threads[int(thread)][stack] += int(count)
            file.unlink()
        for thread, counts in threads.items():
            each_s = self._spent[thread] / counts.total()
            stacks.update({stack: count * each_s for stack, count in counts.items()})
        stacks["threads that ended, or were never sampled"] = max(cpu_s - stacks.total(), 0)
        folded = (f"{stack} {round(1000 * seconds)}\n" for stack, seconds in stacks.items())
        self._stem.with_suffix(".folded").write_text("".join(folded))  # ms, for flame graphs
        self._stem.with_suffix(".txt").write_text("\n".join(_tables(stacks)))


def _tables(stacks):
    own, lines, inclusive = Counter(), Counter(), Counter()
    for stack, seconds in stacks.items():
        functions = re.sub(r":\d+\)", ")", stack).split(";")
        own[functions[-1]] += seconds
        lines[" < ".join(stack.split(";")[:-3:-1])] += seconds
        inclusive.update(dict.fromkeys(functions, seconds))
    tables = {"function": own, "function, with its calls": inclusive, "line < caller": lines}
    for title, table in tables.items():
        yield f"{stacks.total():.1f} CPU s by {title}"
        for name, seconds in table.most_common(SHOWN):
            yield f"{seconds:8.2f} {seconds / stacks.total():6.1%}  {name}"
        yield ""

"""How a node divides its memory budget within a job. No choice here can change the job's bits."""

from typing import NamedTuple

_LIBRARY_BYTES, _COLUMN_BYTES = 200 * 2**20, 32
_STRIP_TASK_ARRAYS = 3  # strip-sized arrays that a task holds, on average
_TASKS_PER_THREAD = 2  # since half of them wait for other nodes
_WORK_SHARES = 4  # tasks of two kinds at once, their transfers, and gaps in the heap


class Memory(NamedTuple):
    """Work in progress comes first. State that finds no room in what is left goes to disk."""

    tasks: int  # on strips, at a time
    work_bytes: int  # for running tasks of one kind
    kept_bytes: int  # for state


def divide(budget_bytes: int, threads: int, columns: int, strip_bytes: int) -> Memory:
    """`strip_bytes` is the size of one strip of the components."""
    usable = max(budget_bytes * 3 // 4, budget_bytes - _LIBRARY_BYTES - _COLUMN_BYTES * columns)
    task_bytes, tasks = _STRIP_TASK_ARRAYS * strip_bytes, _TASKS_PER_THREAD * threads + 1
    share = min(usable // 5, max(tasks * task_bytes, usable // 20))
    tasks = max(1, min(tasks, share // task_bytes))
    return Memory(tasks, 2 * share, usable - _WORK_SHARES * share)

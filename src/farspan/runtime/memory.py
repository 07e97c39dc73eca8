"""How a node divides its memory budget among jobs. No choice here can change a job's bits."""

from collections.abc import Sequence
from typing import NamedTuple

from farspan.algorithm.layout import Layout

CODE_BYTES = 96 * 2**20  # of the libraries' mapped files
_LIBRARY_BYTES = CODE_BYTES + 224 * 2**20  # with the interpreter's objects and the compiled kernels
_OPEN_COLUMN_BYTES = 32
_PRIVATE_COLUMN_BYTES = 160
_LEAST_USABLE_BYTES = 192 * 2**20  # or three quarters of the budget, even beside the libraries
_STRIP_TASK_ARRAYS = 3  # strip-sized arrays that a task holds, on average
_TASKS_PER_THREAD = 2  # since half of them wait for other nodes
_WORK_SHARES = 4  # tasks of two kinds at once, their transfers, and gaps in the heap
_USUAL_BLOCKS, _FEWEST_BLOCKS = 5, 2  # of the basis: the start, and one for each round
_ROOM_SHARE = 1 / (_WORK_SHARES + 1)  # of the usable memory, at most, for one of those


class Memory(NamedTuple):
    """Work in progress comes first. State that finds no room in what is left goes to disk."""

    tasks: int  # on strips, at a time
    work_bytes: int  # for running tasks of one kind
    kept_bytes: int  # for the state of all jobs


class Shape(NamedTuple):
    """What a job's use of memory depends on."""

    columns: int
    strip_bytes: int  # of one strip of the components
    column_bytes: int = _OPEN_COLUMN_BYTES  # of the vectors over all items, which each node has
    solver_bytes: int = 0  # of the matrices that grow with k squared, which cannot go to disk

    @staticmethod
    def of(layout: Layout, private: bool = False) -> "Shape":
        strip_bytes = layout.strip_width * layout.width * (8 if layout.textbook else 4)
        column_bytes = _PRIVATE_COLUMN_BYTES if private else _OPEN_COLUMN_BYTES
        return Shape(
            layout.columns, strip_bytes, column_bytes, _solver_bytes(layout, _USUAL_BLOCKS)
        )


def _solver_bytes(layout: Layout, blocks: int) -> int:
    """At the node that decides, which may be any.

    It has two Gram matrices of the basis, the span's mix, an eigenproblem with LAPACK's work, and
    mixes, sums and messages that each round adds.
    """
    width = min(layout.width, layout.columns)
    basis = min(blocks * width, layout.columns)
    span = min(basis, layout.most_span + width, layout.most_last_span)
    return 8 * (2 * basis**2 + basis * span + 5 * span**2 + 12 * basis * width)


def least_budget_bytes(layout: Layout) -> int:
    """What even a job of one round needs. It is 0 if any node would find room for that."""
    solver_bytes = _solver_bytes(layout, _FEWEST_BLOCKS)
    return _LIBRARY_BYTES + solver_bytes if solver_bytes > _LEAST_USABLE_BYTES else 0


class Room(NamedTuple):
    """What a node has for a job, once other jobs have ended."""

    threads: int
    budget_bytes: int  # of memory
    machine_bytes: int  # the memory at which it would be killed
    disk_bytes: int  # free, or taken by scratch files


def least_bytes(job: Shape, shard_bytes: int) -> int:
    """A node's memory with one task at a time and nothing cached, whatever its budget."""
    task_bytes = max(_WORK_SHARES * _STRIP_TASK_ARRAYS * job.strip_bytes, shard_bytes)
    return _LIBRARY_BYTES + job.column_bytes * job.columns + task_bytes


def least_share(budget_bytes: int, job: Shape, shard_bytes: int) -> float:
    """Of the room for work, to run one task: on a strip, or to lay out a shard.

    Shards are laid out while no other kind of task runs, and so have two kinds' room.
    """
    room_bytes = _ROOM_SHARE * _spare(budget_bytes, [job])
    return max(_STRIP_TASK_ARRAYS * job.strip_bytes, shard_bytes / 2) / max(room_bytes, 1)


def _spare(budget_bytes: int, jobs: Sequence[Shape]) -> int:
    return (
        budget_bytes
        - _LIBRARY_BYTES
        - sum(job.column_bytes * job.columns + job.solver_bytes for job in jobs)
    )


def divide(budget_bytes: int, threads: int, job: Shape) -> Memory:
    """For a job that runs alone."""
    return divide_among(budget_bytes, threads, [job])[0]


def divide_among(budget_bytes: int, threads: int, jobs: Sequence[Shape]) -> list[Memory]:
    """Jobs share the room for work that one would have, and one limit covers the state of all.

    Each may run at least one task of a kind. If those do not all fit, the jobs take `Turns`.
    Only a job that runs alone may keep state in what a small budget owes to the libraries.
    """
    widest = max(jobs, key=lambda job: job.columns)
    usable = max(min(budget_bytes * 3 // 4, _LEAST_USABLE_BYTES), _spare(budget_bytes, [widest]))
    most_tasks, work = _TASKS_PER_THREAD * threads + 1, []
    for job in jobs:
        task_bytes = _STRIP_TASK_ARRAYS * job.strip_bytes
        alone = min(int(_ROOM_SHARE * usable), max(most_tasks * task_bytes, usable // 20))
        share = max(alone // len(jobs), min(alone, task_bytes))
        work.append((max(1, min(most_tasks, share // task_bytes)), share))
    if len(jobs) > 1:
        usable = _spare(budget_bytes, jobs)
    kept_bytes = max(0, usable - _WORK_SHARES * sum(share for _, share in work))
    return [Memory(tasks, 2 * share, kept_bytes) for tasks, share in work]

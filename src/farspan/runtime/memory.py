"""How a node divides its memory budget among jobs. No choice here can change a job's bits."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

from farspan.algorithm.layout import Layout

CODE_BYTES = 96 * 2**20  # of the libraries' mapped files
_LIBRARY_BYTES = CODE_BYTES + 224 * 2**20  # with the interpreter's objects and the compiled kernels
_IDLE_BYTES = 160 * 2**20  # of those, unless the node has had to compile kernels
_LEAST_BUDGET_BYTES = 200 * 10**6  # a smaller one only says to keep nothing in memory
_OPEN_COLUMN_BYTES = 32
_PRIVATE_COLUMN_BYTES = 160
_GAP_BYTES = 8  # for each column, in a heap that has had their messages
_LEAST_USABLE_BYTES = 32 * 2**20  # or three quarters of the budget, even beside the libraries
_STRIP_TASK_ARRAYS = 3  # strip-sized arrays that a task holds, on average
_TASKS_PER_THREAD = 2  # since half of them wait for other nodes
_WORK_SHARES = 4  # tasks of two kinds at once, their transfers, and gaps in the heap
_PRIVATE_BLOCKS = 5  # a private job's matrices take as much as a basis of so many
_SHARD_BLOCKS = 4, 3  # of a shard's scores, in the largest task of an open and of a private job
_SPARED_SHARE, _MOST_SPARED_BYTES = 1 / 8, 2**30
_SOLVER_MARGIN = 1.15
_ROOM_SHARE = 1 / (_WORK_SHARES + 1)  # of the usable memory, at most, for one of those


class Memory(NamedTuple):
    """Work in progress comes first. State that finds no room in what is left goes to disk."""

    tasks: int  # on strips, at a time
    work_bytes: int  # for running tasks of one kind
    kept_bytes: int  # for the state of all jobs


class Shape(NamedTuple):
    """What a job's use of memory depends on."""

    columns: int
    strip_bytes: int  # of one strip of the components, or of one piece of the scores
    column_bytes: int = _OPEN_COLUMN_BYTES  # of the vectors over all items, which each node has
    solver_bytes: int = 0  # of the matrices that grow with k squared, which cannot go to disk
    scores_bytes: int = 0  # that one task on a whole shard's scores holds

    @staticmethod
    def of(layout: Layout, private: bool = False, rows: int = 0) -> "Shape":
        """For shards of so many rows. A budget that fits a cold job must fit its nights too."""
        layout = replace(layout, inherited=layout.k)
        line_bytes = min(layout.width, layout.columns) * (8 if layout.textbook else 4)
        strip_bytes = layout.strip_width * layout.width * (8 if layout.textbook else 4)
        if private:
            strip_bytes = max(strip_bytes, min(rows, layout.piece_rows) * line_bytes)
        column_bytes = _PRIVATE_COLUMN_BYTES if private else _OPEN_COLUMN_BYTES
        solver_bytes = _solver_bytes(layout, private)
        scores_bytes = _SHARD_BLOCKS[private] * rows * line_bytes
        return Shape(layout.columns, strip_bytes, column_bytes, solver_bytes, scores_bytes)


def _solver_bytes(layout: Layout, private: bool) -> int:
    """At the node that decides, which may be any, once the basis is as deep as it gets.

    It has two Gram matrices of the basis, the span's mix, an eigenproblem with LAPACK's work, and
    mixes, sums and messages that each round adds.
    """
    width, rounds = min(layout.width, layout.columns), layout.settings.rounds
    basis = min(_PRIVATE_BLOCKS * width if private else layout.most_basis + width, layout.columns)
    if rounds is not None and not private:
        basis = min(basis, (rounds + 2) * width)
    span = min(basis, layout.most_span + width, layout.most_last_span)
    values = 2 * basis**2 + basis * span + 5 * span**2 + 12 * basis * width
    return int(_SOLVER_MARGIN * 8 * values)


def for_jobs(budget_bytes: int, leads: bool) -> int:
    """The leader keeps some for the messages that it relays."""
    return budget_bytes - budget_bytes // 16 * leads


def least_budget_bytes(job: Shape, shard_bytes: int, budget_bytes: int) -> int:
    """With what cannot go to disk. It is 0 for a modest job if no node could keep the budget."""
    if budget_bytes < _LEAST_BUDGET_BYTES and job.solver_bytes < _LIBRARY_BYTES:
        return 0
    unused_bytes = _LIBRARY_BYTES - _IDLE_BYTES - _GAP_BYTES * job.columns
    return least_bytes(job, shard_bytes) - max(unused_bytes, 0)


class Room(NamedTuple):
    """What a node has for a job, once other jobs have ended."""

    threads: int
    budget_bytes: int  # of memory
    machine_bytes: int  # the memory at which it would be killed
    disk_bytes: int  # free, or taken by scratch files


def spared_bytes(files_bytes: int) -> int:
    """What so much of scratch files leaves free on their disk, for loads and erasures."""
    return min(int(_SPARED_SHARE * files_bytes), _MOST_SPARED_BYTES)


def least_bytes(job: Shape, shard_bytes: int) -> int:
    """A node's memory with one task at a time and nothing cached, whatever its budget.

    A job of few rounds has only small matrices while its tasks on scores run.
    """
    task_bytes = max(_WORK_SHARES * _STRIP_TASK_ARRAYS * job.strip_bytes, shard_bytes)
    peak_bytes = max(job.solver_bytes + task_bytes, job.scores_bytes)
    return _LIBRARY_BYTES + job.column_bytes * job.columns + peak_bytes


def least_share(budget_bytes: int, job: Shape, shard_bytes: int) -> float:
    """Of the room for work, to run one task: on a strip, or to lay out a shard.

    Shards are laid out while no other kind of task runs, and so have two kinds' room.
    """
    room_bytes = _ROOM_SHARE * _spare(budget_bytes, [job])
    task_bytes = max(_STRIP_TASK_ARRAYS * job.strip_bytes, shard_bytes / 2, job.scores_bytes / 2)
    return task_bytes / max(room_bytes, 1)


def _spare(budget_bytes: int, jobs: Sequence[Shape]) -> int:
    return (
        budget_bytes
        - _LIBRARY_BYTES
        - sum(job.column_bytes * job.columns + job.solver_bytes for job in jobs)
    )


def has_room_for_gaps(budget_bytes: int, jobs: Sequence[Shape]) -> bool:
    """Matrices that grow each round fit none of the heap's gaps, which can double their memory."""
    return 2 * _spare(budget_bytes, jobs) > budget_bytes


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
    work_bytes = _WORK_SHARES * sum(share for _, share in work)
    largest_bytes = max(job.scores_bytes for job in jobs) + work_bytes // 2  # beside another kind
    kept_bytes = max(0, usable - max(work_bytes, largest_bytes))
    return [Memory(tasks, 2 * share, kept_bytes) for tasks, share in work]

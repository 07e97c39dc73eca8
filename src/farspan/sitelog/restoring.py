"""Replaces the tables with those of a backup, in one entry.

From `Freeze` until `Replace` or `Thaw`, the restorable tables take no command and the leader
performs no duty. So nothing that was decided from the old state reaches the new one, and the
services begin again as they would under a new leader.
"""

from collections.abc import Mapping
from typing import Any

from msgspec import Struct

from farspan.errors import Unavailable
from farspan.sitelog.table import Entry, Table

RESTORING = "restoring"
PIECE_BYTES = 4 * 2**20
FROZEN = "the site is being restored; if that was interrupted, run `farspan site restore` again"
REPLACED = "replaced"  # in place of an attempt: other machines have become the site
REPLACED_CAUSE = "the other sites reach this site on other machines, so these change nothing"
REPLACED_ADVICE = (
    "Stop them, and give clients a new profile. If these are the right ones, stop the others, "
    "correct every site's configuration, and run `farspan site restore` here, with --in-place "
    "unless that command filled them."
)


class Restoring(Struct):
    attempt: str = ""  # that has frozen the tables
    staged: dict[str, bytearray] = {}  # by table
    skipped: int = 0  # added to the index of each entry that tables and services see
    past_us: int = 0  # every new entry is later
    replaced: tuple[str, int] = ("", 0)  # the last attempt that replaced the tables, and when

    @property
    def refusal(self) -> str:
        return f"{REPLACED_CAUSE}. {REPLACED_ADVICE}" if self.attempt == REPLACED else FROZEN


class _Step(Struct, tag=True):
    attempt: str


class Freeze(_Step):
    """It takes over from any earlier attempt."""


class Skip(_Step):
    """Put later entries after the backup's last, since tables hold indices and times."""

    index: int
    time_us: int


class Stage(_Step):
    table: str
    offset: int
    piece: bytes


class Replace(_Step):
    """A restorable table that was not staged starts empty, as if a checkpoint lacked it."""


class Thaw(_Step):
    """Give up, and leave the tables as they were."""


Step = Freeze | Skip | Stage | Replace | Thaw


def apply(
    tables: Mapping[str, Table[Any, Any]], state: Restoring, step: Step, entry: Entry
) -> Entry:
    if step.attempt == state.replaced[0]:
        return entry
    if isinstance(step, Freeze):
        state.attempt, state.staged = step.attempt, {}
    elif step.attempt != state.attempt:
        raise Unavailable("another restore has taken over")
    match step:
        case Skip(_, index, time_us):
            state.skipped += max(0, index - entry.index)
            state.past_us = max(state.past_us, time_us)
        case Stage(_, name, offset, piece):
            staged = state.staged.setdefault(name, bytearray())
            assert offset <= len(staged)
            staged[offset : offset + len(piece)] = piece
        case Replace():
            for name, table in tables.items():
                if table.restorable:
                    table.restore(bytes(state.staged[name]) if name in state.staged else None)
            state.attempt, state.staged, state.replaced = "", {}, (step.attempt, entry.time_us)
        case Thaw():
            state.attempt, state.staged = "", {}
    return entry


async def skip_past(table: Table[Restoring, Step], attempt: str, last: Entry) -> Entry:
    """Returns an entry that is after `last`."""
    await table.propose(Skip(attempt, *last))
    entry = await table.propose(Skip(attempt, *last), Entry)
    assert entry.index > last.index and entry.time_us > last.time_us
    return entry


async def stage(table: Table[Restoring, Step], attempt: str, dumps: Mapping[str, bytes]) -> None:
    for name, dump in dumps.items():
        for offset in range(0, len(dump), PIECE_BYTES):
            await table.propose(Stage(attempt, name, offset, dump[offset : offset + PIECE_BYTES]))

"""The changes to the row service's table. Each is deterministic, and safe to apply twice."""

from typing import Any

from farspan.rows.commands.batches import EndMend, Record, Remember, Resent, SetSeal
from farspan.rows.commands.cuts import (
    Keep,
    NoteBlocking,
    Pin,
    Release,
    SetQuarantine,
    Summarise,
    Widen,
)
from farspan.rows.commands.datasets import (
    Declare,
    Delete,
    Merge,
    Recut,
    SetApart,
    Transfer,
    Unlearn,
    Yield,
)
from farspan.rows.commands.loads import Await, Begin, EndUndo
from farspan.rows.commands.upkeep import (
    Archive,
    Drop,
    EndEpoch,
    Forget,
    Mark,
    Recopied,
    Retrace,
    Revive,
    Swap,
    Swept,
)
from farspan.rows.state import State
from farspan.sitelog.table import Entry

Command = (
    Declare
    | Yield
    | Merge
    | Recut
    | Delete
    | Unlearn
    | SetApart
    | Transfer
    | Begin
    | EndUndo
    | Await
    | Record
    | Remember
    | EndMend
    | Resent
    | SetSeal
    | Pin
    | Widen
    | Keep
    | Release
    | Summarise
    | NoteBlocking
    | SetQuarantine
    | Forget
    | Drop
    | Revive
    | Swap
    | Archive
    | Retrace
    | Mark
    | Recopied
    | EndEpoch
    | Swept
)


def apply(state: State, command: Command, entry: Entry) -> Any:
    return command.apply(state, entry)

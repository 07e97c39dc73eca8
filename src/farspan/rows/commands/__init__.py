"""The changes to the row service's table. Each is deterministic, and safe to apply twice."""

import os
from typing import Any

from farspan.errors import Unavailable
from farspan.rows.commands.batches import DropCorrected, PutBatch, Resent, SealLabel
from farspan.rows.commands.beginning import BeginHistory, BeginHistoryAnew, BeginLoad, BeginLoadAnew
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
    Await,
    Declare,
    Delete,
    Merge,
    NoteHolders,
    NoteMerged,
    Offer,
    Recut,
    SetApart,
    SetHolders,
    Transfer,
    Unlearn,
    Yield,
)
from farspan.rows.commands.erasing import Erase, Readmit
from farspan.rows.commands.large_erasures import CommitErasure
from farspan.rows.commands.loads import (
    CommitHistory,
    CommitLoad,
    DropIdleLoads,
    RefuseCorrection,
    SetReplaying,
    StageBatch,
)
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
from farspan.rows.legacy.batches import EndMend, Record, Remember, SetSeal
from farspan.rows.legacy.loads import Begin, EndUndo
from farspan.rows.legacy.upgrade import Returned, Upgrade
from farspan.rows.state import State
from farspan.rows.table import invariants
from farspan.sitelog.table import Entry

VALIDATE = os.environ.get("FARSPAN_VALIDATE") == "1"  # see `invariants`

BeforeUpgrade = Begin | EndUndo | Record | Remember | EndMend | SetSeal
Beginning = BeginLoad | BeginHistory | BeginLoadAnew | BeginHistoryAnew
Loading = Beginning | StageBatch | CommitLoad | CommitHistory | RefuseCorrection
AfterUpgrade = Returned | Loading | PutBatch | Erase | CommitErasure | Readmit | SealLabel
Command = (
    BeforeUpgrade
    | Upgrade
    | AfterUpgrade
    | DropIdleLoads
    | SetReplaying
    | Declare
    | Yield
    | Merge
    | NoteMerged
    | Recut
    | Delete
    | Unlearn
    | SetApart
    | Transfer
    | Await
    | NoteHolders
    | SetHolders
    | Offer
    | Resent
    | DropCorrected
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
    if isinstance(command, BeforeUpgrade if state.upgraded else AfterUpgrade):
        raise Unavailable("the site is being upgraded; try again once `farspan site restart` ends")
    try:
        return command.apply(state, entry)
    finally:
        if VALIDATE:
            invariants.check(state)

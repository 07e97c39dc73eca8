"""The log entries by which releases up to 0.4.0 deleted datasets. Nothing proposes them any more.

They still decide which of those releases' `Create` entries were refused.
"""

from msgspec import Struct

from farspan.errors import Conflict
from farspan.jobs.api import Model
from farspan.jobs.state import Jobs


class Claim(Struct, tag=True):
    """At a dataset's owner: another site has created a model on it."""

    model: Model
    dataset: str  # its `dataset_key`


class DropDataset(Struct, tag=True):
    """At the owner: let no model use a dataset from now on, unless one does."""

    name: str
    dataset: str  # its `dataset_key`
    void: tuple[str, ...] = ()  # the ids of claims whose models their homes have given up


class KeepDrop(Struct, tag=True):
    """Ignored."""


class NoteRepeat(Struct, tag=True):
    """Ignored."""


def apply(state: Jobs, command: Claim | DropDataset | KeepDrop | NoteRepeat) -> None:
    match command:
        case Claim(model, dataset) if state.dropped.get(model.spec.dataset) != dataset:
            if not state.shares(model.spec.name, model.id):
                state.claims[model.id] = model
        case DropDataset(name, dataset, void):
            retired = state.membership.retired()
            claimed = (m for m in state.claims.values() if m.id not in void)
            users = [m for m in claimed if m.home not in retired and not state.is_deleted(m)]
            users += [m for other, m in state.models.items() if other not in state.apart]
            if any(model.spec.dataset == name for model in users):
                raise Conflict(f"a model uses dataset {name}")
            state.claims = {i: m for i, m in state.claims.items() if m.spec.dataset != name}
            state.dropped[name] = dataset

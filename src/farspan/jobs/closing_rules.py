"""What closing, reopening and deleting datasets does to the jobs table. No I/O and no clock."""

from farspan.errors import Conflict, NotReady, Unavailable
from farspan.jobs.api import Model
from farspan.jobs.commands import CloseDataset, DecideDeletion, NoteClosed, ReopenDataset
from farspan.jobs.state import Closing, Jobs, drop_key
from farspan.rows.api import Dataset

KEPT_CLOSINGS = 1000


def close(state: Jobs, command: CloseDataset, time_us: int) -> None:
    dataset, key = command.dataset, drop_key(command.dataset)
    state.check_caught_up()
    if command.id is None:
        if state.closing(dataset):
            return
        users = _users(state, dataset)
    else:
        view = state.membership.heard.get(dataset.owner)
        if not view or view.closings.get(key) != command.id:  # nothing else would reopen it
            raise Unavailable(f"site {dataset.owner} does not show dataset {dataset.name} closed")
        own = (model for model in _users(state, dataset) if model.home == command.site)
        users = [] if command.spares_models else list(own)
    if users:
        raise Conflict(_in_use(users[0]))
    state.closings.pop(key, None)
    state.closings[key] = Closing(dataset, command.id or time_us, own=command.id is None)
    if len(state.closings) > KEPT_CLOSINGS:
        del state.closings[next(iter(state.closings))]
    if command.id is None:
        state.membership.revised_us = time_us


def note_closed(state: Jobs, command: NoteClosed) -> None:
    closing = state.closing(command.dataset)
    if closing and closing.id == command.id and command.site not in closing.closed:
        closing.closed.append(command.site)


def reopen(state: Jobs, command: ReopenDataset, time_us: int) -> None:
    closing = state.closing(command.dataset)
    if closing and command.id in (None, closing.id):
        if closing.decided:
            name = command.dataset.name
            raise Conflict(f"every site had agreed, so dataset {name} is already deleted")
        closing.refusal = command.reason
    state.membership.revised_us = time_us


def decide(state: Jobs, command: DecideDeletion, time_us: int) -> None:
    closing = state.closing(command.dataset)
    if not closing or closing.id != command.id or closing.decided:
        return
    state.check_caught_up()  # which is not so after a change of sites either
    if not set(command.peers) <= set(closing.closed):
        raise NotReady(f"not every site has closed dataset {command.dataset.name}")
    if users := _users(state, command.dataset):
        reopen(state, ReopenDataset(command.dataset, _in_use(users[0])), time_us)
    else:
        closing.decided = True


def follow_owners(state: Jobs) -> None:
    """Reopen what other sites no longer show as closed, unless some site has deleted it."""
    views, retired = state.membership.heard, state.membership.retired()
    for key, closing in list(state.closings.items()):
        dataset, owner = closing.dataset, closing.dataset.owner
        if closing.own or any(v.deletion(dataset.name).covers(dataset) for v in views.values()):
            continue
        if owner in retired or owner not in views or views[owner].closings.get(key) != closing.id:
            del state.closings[key]


def follow_loss(state: Jobs, time_us: int) -> None:
    """The admin may have withdrawn a deletion in the part of the log that is lost."""
    for closing in list(state.closings.values()):
        if closing.own and not (closing.decided or closing.refusal):
            reason = (
                f"the deletion of dataset {closing.dataset.name} ended with a loss at this site"
            )
            reopen(state, ReopenDataset(closing.dataset, reason), time_us)


def _users(state: Jobs, dataset: Dataset) -> list[Model]:
    shared = (model for name, model in state.models.items() if name not in state.apart)
    return [model for model in shared if model.spec.dataset == dataset.name]


def _in_use(model: Model) -> str:
    return (
        f"model {model.spec.name} uses dataset {model.spec.dataset}; delete that first, at site "
        f"{model.home}"
    )

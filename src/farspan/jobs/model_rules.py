"""What declaring and deleting models does to the jobs table. No I/O and no clock.

A deletion names a model's id. Models of earlier releases have none, and go by their first version.
"""

import contextlib

from msgspec.structs import replace

from farspan.errors import Conflict, NotReady, TooLarge, Unavailable
from farspan.jobs import votes
from farspan.jobs.api import Model
from farspan.jobs.commands import Create
from farspan.jobs.protocol import Inventory
from farspan.jobs.state import Jobs, topic
from farspan.specs import ModelSpec

MAX_MODELS = 1000
MAX_DELETED = 10_000  # names


def apart_words(model: str) -> str:
    return (
        f"its model {model} is from before it joined. At that site, run `farspan model delete`, "
        "which drops only its own versions"
    )


def declare(state: Jobs, model: Model) -> None:
    name, model = model.spec.name, replace(model, home=state.membership.successor(model.home))
    if state.is_deleted(model):
        raise Conflict(f"model {name} was deleted; create it again")
    if name not in state.models and len(state.models) >= MAX_MODELS:
        raise TooLarge(f"model {name} would pass the limit of {MAX_MODELS} models")
    if not (state.wary or model.id):
        forget_before(state, name, model.first_version)
    _check_deletion_heard(state, model)
    known = state.models.setdefault(name, model)
    if name in state.apart:
        if not (known.id and known.id == model.id):
            raise Conflict(apart_words(name))
        state.apart.remove(name)  # it was the federation's all along
    if not known.is_revision_of(model):
        raise Conflict(
            f"model {name} exists with home {known.home}, dataset {known.spec.dataset}, "
            f"k = {known.spec.k} and weighting {known.spec.weighting}; choose another name"
        )
    if model.first_version > 1:
        state.count(name, model.first_version - 1)
    if (model.term, model.revision) >= (known.term, known.revision):
        state.models[name] = model
    if model.term > known.term:
        votes.depose(state)
    state.claims.pop(model.id, None)


def hear_home(state: Jobs, model: Model, number: int) -> None:
    """Numbers go by the name, so they count even if this site has deleted the model."""
    if (name := model.spec.name) not in state.apart:
        state.count(name, number)
    if state.shares(name, model.id):
        with contextlib.suppress(Conflict):  # its home's declaration reports this
            declare(state, model)


def _check_deletion_heard(state: Jobs, model: Model) -> None:
    known = state.models.get(name := model.spec.name)
    if not known or known.id not in model.follows or name in state.apart:
        return
    if known.id or known.first_version < model.first_version:
        raise Unavailable(f"this site has yet to hear that model {name} was deleted")


def create(state: Jobs, command: Create) -> None:
    model, spec = command.model, command.model.spec
    closing = state.closings.get(command.drop_key)
    if (closing and not closing.refusal) or state.dropped.get(spec.dataset) == command.dataset:
        raise Conflict(
            f"dataset {spec.dataset} is being deleted; see `farspan status` at its owner"
        )
    if spec.name in state.apart:
        raise Conflict(f"this site cannot declare model {spec.name}: {apart_words(spec.name)}")
    known = state.models.get(spec.name)
    declare(state, known if known and known.spec == spec and known.is_like(model) else model)


def revise(state: Jobs, model: Model, spec: ModelSpec) -> None:
    known = state.model(spec.name)
    if known.spec != spec:
        state.check_caught_up()
        if known != model:
            raise NotReady(f"model {spec.name} was changed meanwhile")
        state.models[spec.name] = replace(model, spec=spec, revision=model.revision + 1)


def delete(state: Jobs, model: Model, passes: bool) -> None:
    name = model.spec.name
    if name not in state.models or not state.models[name].is_revision_of(model):
        return
    state.check_caught_up()
    check_idle(state, name, passes)
    deleted = state.first_versions.keys() | state.deleted_ids.keys()
    if name not in deleted and len(deleted) >= MAX_DELETED:
        raise TooLarge(f"models of {MAX_DELETED} names have been deleted, which is the limit")
    highest = max(model.first_version, state.highest_number(name))
    if model.id:
        state.count(name, highest)
        forget(state, name, (model.id,))
    else:
        forget_before(state, name, highest + 1)


def check_idle(state: Jobs, name: str, passes: bool = False) -> None:
    """`passes` is as in `Delete`. A version that is being published still holds its model."""
    for job in state.open.values():
        is_over = job.outcome and (job.account or not job.committed)
        if job.definition.model_name == name and not (passes and is_over):
            kind, what = (NotReady, "reach every site") if job.outcome else (Conflict, "end")
            raise kind(f"job {job.definition.job} of model {name} has yet to {what}")


def forget(state: Jobs, name: str, ids: tuple[str, ...]) -> None:
    """Take note that these models are deleted."""
    state.deleted_ids[name] = tuple(sorted({*state.deleted_ids.get(name, ()), *ids}))
    _drop_if_deleted(state, name)


def forget_before(state: Jobs, name: str, first_version: int) -> None:
    """Take note that the models of this name with earlier versions and no id are deleted."""
    if first_version > state.first_versions.get(name, 1) and name not in state.apart:
        state.first_versions[name] = first_version
        state.count(name, first_version - 1)
        _drop_if_deleted(state, name)


def _drop_if_deleted(state: Jobs, name: str) -> None:
    if name in state.models and name not in state.apart and state.is_deleted(state.models[name]):
        state.count(name, max(state.models[name].first_version, state.highest_number(name)))
        _drop(state, name)


def _drop(state: Jobs, name: str) -> None:
    state.models.pop(name, None)
    state.wanted.pop(name, None)
    state.offered.pop(name, None)
    state.deliveries.pop(topic("model", name), None)


def disown(state: Jobs, name: str) -> None:
    """Forget all about a model that no other site has, so that theirs can have the name."""
    _drop(state, name)
    state.numbers.pop(name, None)
    state.votes.pop(name, None)
    state.apart = [other for other in state.apart if other != name]
    state.closed = {j: job for j, job in state.closed.items() if job.definition.model_name != name}


def unlearn(state: Jobs) -> None:
    """What a site deleted on its own is nobody else's."""
    state.closed = {name: job for name, job in state.closed.items() if not state.deleted(job)}
    state.first_versions, state.deleted_ids, state.dropped, state.closings = {}, {}, {}, {}


def set_apart(state: Jobs, homes: tuple[str, ...]) -> None:
    """Keep the models of sites that join out of the federation, and free their jobs' ids."""
    theirs = (name for name, model in state.models.items() if model.home in homes)
    state.apart = sorted({*state.apart, *theirs})
    state.numbers = {name: n for name, n in state.numbers.items() if name in state.models}
    state.closed = {}


def catch_up(state: Jobs, inventory: Inventory, site: str, follows: bool) -> None:
    for model in inventory.models:
        _check_deletion_heard(state, model)
    for name, number in inventory.numbers.items():
        state.count(name, number)
    for model in inventory.models:
        name = model.spec.name
        if follows and name in state.models and model.id in state.models[name].follows:
            continue  # that site has yet to obey the deletion
        if _was_declared_again(state, model):
            if (known := state.models[name]).home == site:  # other sites may have taken it
                forget(state, name, (known.id,))
            _drop(state, name)
        with contextlib.suppress(Conflict, TooLarge):  # the home's next declaration reports this
            declare(state, model)
            if (latest := inventory.latest.get(name)) and latest.number >= model.first_version:
                state.wanted[name] = max(latest, state.wanted.get(name, latest))


def _was_declared_again(state: Jobs, model: Model) -> bool:
    """Whether this site has the model only as its home declared it once more, after a loss."""
    known = state.models.get(model.spec.name)
    if not known or known.id <= model.id or not known.is_like(model) or state.is_deleted(model):
        return False
    jobs = (state.open | state.closed).values()
    used = any(job.committed and job.definition.model.id == known.id for job in jobs)
    return not used and model.spec.name not in state.apart

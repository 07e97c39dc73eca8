"""The site log's table of versions: which exist, where their blocks are, and which is latest."""

from msgspec import Struct, field
from msgspec.structs import replace

from farspan.errors import Conflict, NotFound, NotReady, Unavailable
from farspan.versions.api import Choice, LocalChoice, Manifest
from farspan.versions.history import Held, History


class Versions(Struct):
    """The table's state."""

    models: dict[str, History] = field(default_factory=dict)

    def find(self, model: str, number: int) -> Held | None:
        """A version, published or not."""
        history = self.models.get(model)
        return history.versions.get(number) if history else None

    def held(self, model: str, number: int) -> Held:
        """As `find`, with the reason as an error when there is none."""
        if held := self.find(model, number):
            return held
        if model in self.models and number <= self.models[model].highest:
            kept = sorted(n for n, v in self.models[model].versions.items() if v.published)
            raise NotFound(f"this site has no version {number} of model {model}; it keeps {kept}")
        raise _not_ready(model, number)

    def published(self, model: str, number: int) -> Held:
        """A version that readers may see."""
        held = self.held(model, number)
        if not held.published:
            raise _not_ready(model, number)
        return held

    def history_of(self, model: str, model_id: str) -> History | None:
        """Begun if need be. None while the name has the versions of another model."""
        history = self.models.get(model)
        if history is None or history.model_id is None:
            history = self.models[model] = History(model_id=model_id)
        return history if history.model_id == model_id else None

    def every(self) -> list[Held]:
        """All versions of all models."""
        return [held for history in self.models.values() for held in history.versions.values()]

    def awaited(self) -> dict[str, Choice]:
        """By model: the choices of versions that this site has yet to publish."""
        return {model: h.followed for model, h in self.models.items() if h.followed and h.awaited}

    def surplus(self, keep: int) -> list[Held]:
        """The published versions that are neither latest nor among a model's newest `keep`."""
        return [
            history.versions[number]
            for history in self.models.values()
            for number in sorted(n for n, v in history.versions.items() if v.published)[:-keep]
            if number != history.latest
        ]


class Hold(Struct, tag=True):
    """Record a version whose blocks are all on enough nodes."""

    held: Held


class Amend(Struct, tag=True):
    """Replace a version's account of its job."""

    manifest: Manifest


class Discard(Struct, tag=True):
    """Forget the unpublished version of a job that did not commit."""

    job: str


class DropBefore(Struct, tag=True):
    """Forget the versions of a model that was deleted."""

    model: str
    number: int


class DropModel(Struct, tag=True):
    """Forget all about a model that was deleted or given up, if the name is still that one's."""

    model: str
    model_id: str


class _OnVersion(Struct, tag=True):
    model: str
    number: int


class Publish(_OnVersion):
    """Show a version to readers."""


class RollBack(_OnVersion):
    """Make a version the latest, if `current` still is."""

    current: int
    by: str | None = None  # whose choice it is for every site; None: for this site only
    restates: bool = False  # the choice is new in any case, and repeats all earlier ones
    time_us: int = 0  # of one for this site only, which the other sites are to keep


class HearChoices(Struct, tag=True):
    """Take in the choices that another site has, by model."""

    peer: str
    choices: dict[str, Choice]
    awaited: list[str] = []  # the models whose chosen version it has yet to copy


class HearLocalChoices(Struct, tag=True):
    """Keep another site's local choices, and take back those that it has kept for this one."""

    peer: str
    theirs: dict[str, LocalChoice]
    ours: dict[str, LocalChoice]


class Abandon(Struct, tag=True):
    """Stop waiting for a chosen version that no site has."""

    model: str
    choice: Choice


class Place(_OnVersion):
    """Record who has some blocks now."""

    holders: dict[int, list[str]]


class Renew(_OnVersion):
    """Note that a version is still being read."""


class Retire(_OnVersion):
    """Drop a version, unless it was renewed since the leader counted `renewals`."""

    renewals: int


Command = (
    Hold
    | Amend
    | Discard
    | DropBefore
    | DropModel
    | Publish
    | RollBack
    | HearChoices
    | HearLocalChoices
    | Abandon
    | Place
    | Renew
    | Retire
)


def apply(state: Versions, command: Command, _entry: object = None) -> None:
    """Apply one command. Each can be repeated, and none looks at a clock."""
    match command:
        case Hold(new):
            manifest = new.manifest
            if (history := state.history_of(manifest.model.name, manifest.model_id)) is None:
                raise Unavailable(f"this site still has an earlier model {manifest.model.name}")
            if held := state.find(manifest.model.name, manifest.version):
                _check_same(held.manifest, manifest)
                held.holders = new.holders
            else:
                history.versions[manifest.version] = new
        case Amend(manifest):
            held = state.held(manifest.model.name, manifest.version)
            _check_same(held.manifest, manifest)
            held.manifest = manifest
        case Discard(job):
            for held in state.every():
                if held.manifest.job == job and not held.published:
                    del state.models[held.manifest.model.name].versions[held.manifest.version]
        case DropModel(model, model_id):
            if (history := state.models.get(model)) and history.model_id == model_id:
                state.models[model] = History(highest=history.highest, model_id=None)
        case DropBefore(model, number) if model in state.models:
            history = state.models[model]
            history.versions = {n: held for n, held in history.versions.items() if n >= number}
            history.latest = history.latest if history.latest in history.versions else None
            if history.choice and history.choice.to < number:
                history.choice, history.awaited = None, False
            if history.local and history.local.choice.to < number:
                history.local, history.awaited = None, False
        case Publish(model, number):
            state.held(model, number)
            state.models[model].publish(number)
        case RollBack():
            _roll_back(state, command)
        case HearChoices(peer, choices, awaited):
            for model, choice in choices.items():
                if (history := state.history_of(model, choice.model_id)) is None:
                    continue
                history.hear(choice)
                if history.choice == choice:
                    others = {*history.aware} - {peer}
                    history.aware = sorted(others if model in awaited else {*others, peer})
        case HearLocalChoices():
            _hear_local_choices(state, command)
        case Abandon(model, choice):
            if (history := state.models.get(model)) and history.followed == choice:
                history.awaited = False
        case Place(model, number, changes):
            if held := state.find(model, number):
                held.holders = [changes.get(i, nodes) for i, nodes in enumerate(held.holders)]
        case Renew(model, number):
            state.published(model, number).renewals += 1
        case Retire(model, number, renewals):
            held = state.find(model, number)
            if held and held.renewals == renewals and number != state.models[model].latest:
                del state.models[model].versions[number]


def _hear_local_choices(state: Versions, command: HearLocalChoices) -> None:
    for model, local in command.theirs.items():
        if history := state.history_of(model, local.choice.model_id):
            old = history.locals_of.get(command.peer, local)
            history.locals_of[command.peer] = max(old, local, key=lambda each: each.choice.serial)
    for model, local in command.ours.items():
        if history := state.history_of(model, local.choice.model_id):
            history.choose_here(local)


def _roll_back(state: Versions, command: RollBack) -> None:
    model, number = command.model, command.number
    job, history = state.published(model, number).manifest.job, state.models[model]
    if (history.latest or 0) not in (command.current, number):
        raise Conflict(f"the latest version of {model} is {history.latest}, not {command.current}")
    old, through = history.choice, max(history.highest, history.through)
    if command.by is None:
        if reasons := history.held_back(number):
            raise Conflict(
                f"version {number} of {model} can only be promoted at every site: {reasons[0]}"
            )
        if command.restates:
            history.declined = history.highest
        if command.time_us:
            serial = max(command.time_us, history.local.choice.serial + 1 if history.local else 0)
            model_id = history.model_id or ""
            own = Choice(
                to=number, job=job, through=through, serial=serial, by="", model_id=model_id
            )
            history.choose_here(LocalChoice(own, old.weight if old else None))
    elif command.restates or not old or (old.to, old.through) != (number, through):
        serial = old.serial + 1 if old else 0
        choice = Choice(to=number, job=job, through=through, serial=serial, by=command.by)
        if command.restates:
            earlier = sorted((n, word) for n, word in history.words().items() if n < number)
            accepted = tuple(n for n, word in earlier if word)
            rejected = tuple(n for n, word in earlier if not word)
            choice = replace(choice, accepted=accepted, rejected=rejected)
        history.hear(replace(choice, model_id=history.model_id or ""))
    history.serve(number)


def _check_same(old: Manifest, new: Manifest) -> None:
    if (old.job, old.digests) != (new.job, new.digests):
        raise Conflict(
            f"version {old.version} of model {old.model.name} came from job {old.job}, "
            f"and job {new.job} offers other blocks under that number"
        )


def _not_ready(model: str, number: int) -> NotReady:
    return NotReady(f"version {number} of model {model} is not ready at this site")

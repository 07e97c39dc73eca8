"""What the campaign of scheduled nights records, and the promises that it is checked against."""

from msgspec import Struct, field


class Seen(Struct, frozen=True):
    """A version, as a reader at one site got it."""

    number: int
    job: str
    night: str
    absent: tuple[str, ...]
    rows: int
    total: float  # of all its entries


class Night(Struct, kw_only=True):
    """One night, once every command has ended."""

    name: str
    story: str
    absent: list[str]  # the sites that its versions should lack
    rows: int  # that the other sites have exported so far
    total: float
    commands: list[tuple[str, int, int, str]] = []  # site, exit code, the right one, its output
    latest: dict[str, dict[str, Seen]] = field(default_factory=dict)  # by model and connected site
    most_versions: int = 1  # of each model


class Record(Struct):
    sites: list[str]
    nights: list[Night] = []
    versions: dict[str, list[Seen]] = field(
        default_factory=dict
    )  # by model: all that any site kept
    unfinished: list[str] = []  # jobs, after the last night


def findings(record):
    found = [f"job {job} never ended" for job in record.unfinished]
    for night in record.nights:
        found += (f"{night.name} ({night.story}): {each}" for each in _of_night(record, night))
    for model, versions in record.versions.items():
        found += (f"{model}: {each}" for each in _of_model(versions))
    return found


def _of_night(record, night):
    for site, code, right, said in night.commands:
        if code != right:
            yield f"a command at {site} exited with {code}, and not {right}: {said}"
    for model, latest in night.latest.items():
        if len({seen.number for seen in latest.values()}) > 1:
            yield f"the sites have different latest versions of {model}"
        for site in set(record.sites) - {*latest, *night.absent}:
            yield f"{site} has no version of {model}"
        for site, seen in latest.items():
            if seen.night != night.name:
                yield f"{site} serves {model} of the night {seen.night}"
            if list(seen.absent) != night.absent:
                yield f"{site} serves {model} without {list(seen.absent)}, and not {night.absent}"
            if seen.rows != night.rows or abs(seen.total / night.total - 1) > 1e-4:
                yield f"{site} serves {model} with other rows than were exported"
        made = {seen.number for seen in record.versions[model] if seen.night == night.name}
        if len(made) > night.most_versions:
            yield f"{model} was computed {len(made)} times"


def _of_model(versions):
    for first in versions:
        for second in versions:
            if first.number == second.number and first != second:
                yield f"number {first.number} has two versions"
            follows = first.night == second.night and first.number < second.number
            if follows and not set(second.absent) <= set(first.absent):
                yield f"version {second.number} follows {first.number}, and lacks one of its sites"

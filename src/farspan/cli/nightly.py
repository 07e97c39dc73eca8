"""`farspan nightly`: load one night's files, and compute the next version from them."""

import time
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from typing import TYPE_CHECKING, Annotated, Any, Literal, TypeVar

import typer
from typer import Argument, Option

from farspan.cli.common import JsonOption, ProfileOption, connect, note, print_json
from farspan.cli.ingest import (
    UNKNOWN_HELP,
    Again,
    AllowDrop,
    AnyDay,
    AsOfOption,
    DayColumn,
    Full,
    KeyPrefix,
    Replay,
    SameUsers,
    describe,
    load,
)
from farspan.cli.jobs import (
    NIGHT_DEADLINE,
    Cap,
    check_not_held_back,
    headline,
    narrator,
    night_request,
)
from farspan.cli.options import ReadingOptions, SolverOptions, grouped
from farspan.client.connection import Connection
from farspan.client.jobs import JobsClient
from farspan.client.nights import NightRun, persist
from farspan.errors import BadInput, FarspanError, NotReady, Unfinished
from farspan.inputs.options import UnknownItems
from farspan.units import parse_seconds

if TYPE_CHECKING:
    from farspan.client.history import History
    from farspan.client.loading import Loaded
    from farspan.client.rows import RowsClient

LOOK_S = 30.0  # between looks at a late export, unless the deadline is so near
FEWEST_LOOKS = 20
DEADLINE_HELP = (
    "How long to wait for this site and its export, and then for the other sites. Default: not "
    f"for the export, and {NIGHT_DEADLINE} for the others."
)

T = TypeVar("T")
app = typer.Typer()


@app.command()
@grouped
def nightly(
    *,
    dataset: Annotated[str, Argument()],
    folder: Annotated[str, Argument(help="A folder or URL. The files are in FOLDER/NIGHT.")],
    night: Annotated[str, Argument(help="A date such as 2027-01-05. Others need --as-of.")],
    model: Annotated[str, Argument(help="Also compute this model's next version.")] = "",
    op: Annotated[
        Literal["replace", "add"] | None,
        Option(
            help="What to do to each row. Default: add with --day-column, and otherwise what this "
            "night's earlier load did, or replace."
        ),
    ] = None,
    day_column: DayColumn = None,
    as_of: AsOfOption = None,
    any_day: AnyDay = False,
    allow_empty: Annotated[
        bool, Option("--allow-empty", help="If the night has no files, declare it empty.")
    ] = False,
    again: Again = False,
    allow_drop: AllowDrop = False,
    full: Full = False,
    key_prefix: KeyPrefix = "",
    same_users: SameUsers = False,
    replay: Replay = False,
    unknown_items: Annotated[UnknownItems, Option(help=UNKNOWN_HELP)] = "add",
    reading: ReadingOptions,
    settings: SolverOptions,
    cap: Cap = None,
    deadline: Annotated[str | None, Option(help=DEADLINE_HELP)] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Load and seal one night's files at this site. Given a model, also run the night's job.

    It is safe to run again. If the night's files have changed, they take the place of the first.
    Exit code 3: the job was refused. 4: its version is held back, so readers keep the last one.
    75: the night's files are not there yet, or something is unavailable.
    """
    request = model and night_request(model, night, settings, cap, deadline or NIGHT_DEADLINE)
    wait_s = parse_seconds(deadline) if deadline else None
    with connect(profile) as connection:
        loading = partial(
            _load_night,
            connection,
            dataset,
            folder,
            night,
            unknown_items,
            quiet=as_json,
            op=op or ("add" if day_column else None),  # two nights may share a day
            day_column=day_column,
            as_of=as_of,
            any_day=any_day,
            allow_empty=allow_empty,
            again=again,
            allow_drop=allow_drop,
            full=full,
            key_prefix=key_prefix,
            same_users=same_users,
            replay=replay,
            options=reading,
        )
        loaded = _once_exported(loading, folder, night, wait_s)
        if not as_json:
            print(describe(loaded, full) if loaded else f"sealed {night} of {dataset}", flush=True)
        jobs = JobsClient(connection)
        status = NightRun(jobs, request, note, narrator()).run() if request else None
    if as_json:
        print_json({"loaded": loaded, "job": status})
    elif status:
        print(headline(status))
    if status:
        check_not_held_back(status)


class _NoFiles(NotReady):
    """The night's export has yet to begin."""


def _once_exported(loading: Callable[[], T], folder: str, night: str, wait_s: float | None) -> T:
    """Given time to wait, it loads only files that are at rest, both before the load and after."""
    from farspan.inputs.nights import listing

    if wait_s is None:
        late = persist(partial(_unless_late, loading), note)
        if isinstance(late, FarspanError):
            raise late
        return late
    due_s, tried = time.monotonic() + wait_s, None

    def look() -> dict[str, object]:
        return persist(partial(listing, folder, night), note, due_s)

    error: FarspanError | None = None
    before, seen = dict[str, object](), look()
    while True:
        if before == seen != tried:
            result = persist(partial(_unless_late, loading), note, due_s)
            if isinstance(result, FarspanError):
                note(f"{result}; waiting for that until the deadline")
                error = result
            elif look() == seen:
                return result
            tried = seen
        if time.monotonic() >= due_s and (tried is not None or before):
            changing = Unfinished(f"the files of the night {night} are still changing")
            raise error if error and tried == seen else changing
        time.sleep(min(LOOK_S, wait_s / FEWEST_LOOKS))
        before, seen = seen, look()


def _unless_late(loading: Callable[[], T]) -> T | FarspanError:
    try:
        return loading()
    except (_NoFiles, Unfinished) as error:
        return error


def _load_night(
    connection: Connection,
    dataset: str,
    folder: str,
    night: str,
    unknown_items: UnknownItems,
    quiet: bool,
    allow_empty: bool = False,
    **options: object,
) -> "Loaded | History | None":
    """None if the night has no files, and is only sealed."""
    from farspan.client.rows import RowsClient, as_day
    from farspan.inputs import nights
    from farspan.inputs.files import shown
    from farspan.rows.api import NO_LINES, id_of_empty_night

    rows, files = RowsClient(connection), nights.place_of(folder, night)
    has_window = bool(rows.dataset(dataset).window_days)
    earlier = [] if options["op"] else rows.loads(dataset, night)
    undecided = not (options["op"] or any(each.content != NO_LINES for each in earlier))
    if undecided and rows.loads(dataset, id_of_empty_night(night, adds=True)):
        options["op"] = "add"
    if not options["day_column"]:
        named = options.pop("as_of", None) or nights.date_of(night)
        day = as_day(str(named), "the night's day") if named and has_window else None
        options |= {"day": day, "as_of": None if has_window else named, "night": True}
    if nights.is_absent(folder, night):
        if allow_empty:
            _declare_empty(rows, dataset, night, has_window, options)
        elif not rows.sealed(dataset, night):
            raise _NoFiles(
                f"{shown(files)} has no files, so jobs still wait for this site's night {night}; "
                "run this again once its export is there, or if it has no lines, pass --allow-empty"
            )
        note(f"{shown(files)} has no files, so this site takes part with the rows that it has")
        if any(each.rows for each in rows.loads(dataset, night)):
            note(
                f"those include what was loaded as {night} before; to take that back, put only a "
                f"file _SUCCESS into {shown(files)}, and run this again"
            )
        return None
    if has_window and not (options["day_column"] or options["day"]):
        raise BadInput(
            f"the night {night} is not named by a date such as 2027-01-31, but dataset {dataset} "
            "has a window; give its day with --as-of, or each line's with --day-column"
        )
    if not (options["op"] or earlier):
        options["op"] = "replace"  # even if an erasure is named after the night too
    options |= {"load_id": night, "correct": True, "seal": night}
    options |= {"unknown_items": unknown_items}
    return load(connection, dataset, [files], quiet, **options)


def _declare_empty(
    rows: "RowsClient", dataset: str, night: str, has_window: bool, options: dict[str, Any]
) -> None:
    """Seal the night with a load that has no lines, so that versions name this site."""
    from farspan.client.loading import Run, check_not_ahead, save_nothing
    from farspan.rows.api import id_of_empty_night

    if day := options.get("day"):  # its job would not wait for the files
        check_not_ahead(rows, dataset, day)
    load_id = id_of_empty_night(night, adds=options["op"] == "add")
    today = datetime.now(UTC).date() if has_window else None
    nothing = Run(op="add", load_id=load_id, day=today, seal=night, replay=options["replay"])
    save_nothing(rows, dataset, nothing)
    rows.seal_if_whole(dataset, night)

"""`farspan ingest`: load files into a dataset at your site."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer
from typer import Argument, Option

from farspan.cli.common import JsonOption, ProfileOption, connect, note, show
from farspan.cli.options import ReadingOptions, grouped
from farspan.cli.progress import Steps
from farspan.client.connection import Connection
from farspan.inputs.options import UnknownItems
from farspan.units import describe_count

if TYPE_CHECKING:
    from farspan.client.history import History
    from farspan.client.loading import Loaded

app = typer.Typer()

AnyDay = Annotated[
    bool,
    Option("--any-day", help="Accept an export out of order, or folders that name another day."),
]
AsOfOption = Annotated[
    str | None,
    Option(
        "--as-of",
        metavar="YYYY-MM-DD[THH:MM]",
        help="The export's date, or its date and time in UTC, which orders it among others.",
    ),
]
Again = Annotated[bool, Option("--again", help="Count lines that another load has too.")]
AllowDrop = Annotated[
    bool, Option("--allow-drop", help="Let a full load or a correction drop any number of users.")
]
DayColumn = Annotated[
    str | None, Option(help="Split the lines into days by this column of dates or times, in UTC.")
]
Full = Annotated[
    bool, Option("--full", help="Drop all rows that the load lacks (with --day, only that day's).")
]
KeyPrefix = Annotated[str, Option(help="Put this text before every row's key.")]
SameUsers = Annotated[
    bool,
    Option("--same-users", help="Let a matrix replace the stored rows that have its row numbers."),
]
Replay = Annotated[bool, Option("--replay", help="Repeat a load that a restore has lost.")]
UNKNOWN_HELP = (
    "What to do with items outside the catalogue: refuse the load, skip their entries until "
    "someone adds the items, or add the items at every site."
)


@app.command("ingest")
@grouped
def ingest_files(
    *,
    dataset: Annotated[str, Argument()],
    files: Annotated[list[str], Argument(help="Files, folders or URLs, which form one load.")],
    op: Annotated[
        Literal["replace", "add", "erase"] | None,
        Option(help="What to do to each row. Default: replace, or with --correct, as before."),
    ] = None,
    day: Annotated[
        str | None,
        Option(metavar="YYYY-MM-DD", help="The day of the lines, if the dataset has a window."),
    ] = None,
    day_column: DayColumn = None,
    as_of: AsOfOption = None,
    any_day: AnyDay = False,
    again: Again = False,
    allow_drop: AllowDrop = False,
    full: Full = False,
    load_id: Annotated[
        str | None,
        Option("--id", help="Name the load, so that it is applied only once. --op add needs it."),
    ] = None,
    correct: Annotated[
        bool,
        Option("--correct", help="Replace the earlier load of this --id."),
    ] = False,
    key_prefix: KeyPrefix = "",
    same_users: SameUsers = False,
    seal: Annotated[
        str | None,
        Option(metavar="LABEL", help="Tell jobs waiting for LABEL that rows are complete."),
    ] = None,
    replay: Replay = False,
    unknown_items: Annotated[UnknownItems, Option(help=UNKNOWN_HELP)] = "refuse",
    reading: ReadingOptions,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Load files into a dataset at your site.

    They may be Parquet, Arrow, CSV, TSV, svmlight, Matrix Market, npz or npy files, or Delta
    tables. Every line is checked first, and then all are saved at once. After a crash, run the
    same command again.
    """
    with connect(profile) as connection:
        loaded = load(
            connection,
            dataset,
            files,
            quiet=as_json,
            op=op,
            day=day,
            day_column=day_column,
            as_of=as_of,
            any_day=any_day,
            again=again,
            allow_drop=allow_drop,
            full=full,
            load_id=load_id,
            correct=correct,
            seal=seal,
            replay=replay,
            key_prefix=key_prefix,
            same_users=same_users or None,
            options=reading,
            unknown_items=unknown_items,
        )
    show(loaded, as_json, describe(loaded, full))


def load(
    connection: Connection, dataset: str, files: list[str], quiet: bool, **options: Any
) -> "Loaded | History":
    """`Client.ingest`, with its readings and progress on standard error."""
    from farspan.cli.erasures import check_still_erased
    from farspan.client.history import History, ingest_any
    from farspan.client.rows import RowsClient

    with Steps(quiet) as steps:
        loaded = ingest_any(
            connection,
            dataset,
            files,
            on_reading=note,
            on_progress=lambda stage, share: steps.show(stage, share, f"{int(share * 10)}0%"),
            **options,
        )
    if not isinstance(loaded, History):
        check_still_erased(RowsClient(connection), dataset, loaded.readmitted)
    if loaded.seal_held:
        note(
            f"jobs still wait for {options['seal']}, since another load for it has not committed; "
            f"`farspan rows seal {dataset} {options['seal']}` seals without that load, and with "
            "--if-whole, only names it"
        )
    return loaded


def describe(loaded: "Loaded | History", full: bool) -> str:
    from farspan.client.history import History

    if not isinstance(loaded, History):
        return _describe_load(loaded, loaded.dataset, full)
    lines = [_describe_load(each, f"{each.dataset}, {each.day}", full) for each in loaded.loads]
    lines += _new_items(loaded)
    if loaded.expired_lines:
        lines.append(f"left out {loaded.expired_lines:,} lines of days before the window")
    return "\n".join(lines) or f"{loaded.dataset}: there were no lines"


def _describe_load(loaded: "Loaded", name: str, full: bool) -> str:
    lines = [f"{name}: {_outcome(loaded)}"]
    if loaded.corrected:
        lines.append(f"this takes the place of what was loaded as {loaded.load_id} before")
    if loaded.erased_rows:
        lines.append(
            f"left out {describe_count(loaded.erased_rows, 'row')} of erased users; "
            "`farspan rows readmit` lets in a user who has come back, and may need --purged"
        )
    if full:
        rows = f"all rows{f' of {loaded.day}' if loaded.day else ''} from before this load"
        lines.append(f"{rows} are gone from later snapshots")
    if loaded.dropped_rows is not None:
        users = describe_count(loaded.dropped_rows, "user")
        lines.append(f"{'dropped' if full else 'took back'} the rows of {users} that it lacks")
    lines += _new_items(loaded)
    if left_out := loaded.left_out:
        lines.append(
            f"left out {sum(left_out.values()):,} entries of {len(left_out):,} unknown items, "
            f"most of all {next(iter(left_out))!r}; they count once the dataset has those items "
            "(a site that is not open adds an item only once two of its users have had it)"
        )
    if loaded.batches_found:
        lines.append(
            f"{loaded.batches_found} of {loaded.batches} batches were there from an earlier run, "
            "and were not loaded twice"
            + ("; to add them twice, pass --again and a new --id" if loaded.op == "add" else "")
        )
    return "\n".join(lines)


def _new_items(loaded: "Loaded | History") -> Iterator[str]:
    if loaded.columns_added:
        yield f"added {describe_count(loaded.columns_added, 'item')} to the dataset"
    if loaded.waits_for_owner:
        yield (
            f"the dataset's owner, site {loaded.waits_for_owner}, cannot add new items now; this "
            "site has it add them once it can"
        )


def _outcome(loaded: "Loaded") -> str:
    if loaded.readmitted:
        return f"repeated an erasure of {loaded.rows:,} keys, {loaded.readmitted:,} now readmitted"
    if loaded.op == "erase":
        found = "" if loaded.found is None else f", of which {loaded.found:,} had rows"
        return f"erased {loaded.rows:,} keys{found}"
    verb = "added to" if loaded.op == "add" else "saved"
    entries = "1 entry" if loaded.entries == 1 else f"{loaded.entries:,} entries"
    return f"{verb} {describe_count(loaded.rows, 'row')} with {entries}"

"""`farspan ingest`: load files into a dataset at your site."""

from typing import Annotated, Literal

import typer
from typer import Argument, Option

from farspan.cli.common import JsonOption, ProfileOption, connect, note, show
from farspan.cli.options import ReadingOptions, grouped
from farspan.cli.progress import Steps
from farspan.inputs.options import UnknownItems

app = typer.Typer()


@app.command("ingest")
@grouped
def ingest_files(
    *,
    dataset: Annotated[str, Argument()],
    files: Annotated[list[str], Argument(help="Files, folders or URLs, which form one load.")],
    op: Annotated[
        Literal["replace", "add", "erase"], Option(help="What to do to each row in the files.")
    ] = "replace",
    day: Annotated[
        str | None,
        Option(metavar="YYYY-MM-DD", help="The day that it is of, if the dataset has a window."),
    ] = None,
    as_of: Annotated[
        str | None,
        Option(
            metavar="YYYY-MM-DD",
            help="Without a window, the day of the export. It then undoes no later one or erasure.",
        ),
    ] = None,
    any_day: Annotated[
        bool,
        Option("--any-day", help="Accept folders that name another day, or an --as-of gone by."),
    ] = False,
    full: Annotated[
        bool, Option("--full", help="Then drop the rows that it lacks (from that day, if given).")
    ] = False,
    load_id: Annotated[
        str | None, Option("--id", help="Names this load. Default: a digest of its content.")
    ] = None,
    correct: Annotated[
        bool, Option("--correct", help="If other content has that id, take its place.")
    ] = False,
    key_prefix: Annotated[str, Option(help="Goes before every row key or row number.")] = "",
    seal: Annotated[
        str | None, Option(metavar="LABEL", help="Then tell jobs that this load is complete.")
    ] = None,
    unknown_items: Annotated[
        UnknownItems,
        Option(
            help="Let entries wait here for items that the dataset lacks, or add those for all."
        ),
    ] = "refuse",
    reading: ReadingOptions,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Load Parquet, Arrow, CSV, TSV, svmlight, Matrix Market, npz or npy files, or Delta tables.

    Everything is checked before anything is saved. After a crash, run the same command again.
    """
    from farspan.client.loading import ingest
    from farspan.client.rows import half_done

    with connect(profile) as connection, Steps(quiet=as_json) as steps:
        loaded = ingest(
            connection,
            dataset,
            files,
            op=op,
            day=day,
            as_of=as_of,
            any_day=any_day,
            full=full,
            load_id=load_id,
            correct=correct,
            seal=seal,
            key_prefix=key_prefix,
            options=reading,
            unknown_items=unknown_items,
            on_reading=note,
            on_progress=lambda stage, share: steps.show(stage, share, f"{int(share * 10)}0%"),
        )
    done = {"replace": "saved", "add": "added to", "erase": "erased"}[op]
    lines = [f"{dataset}: {done} {loaded.rows:,} rows with {loaded.entries:,} entries"]
    if loaded.corrected:
        lines.append(f"this takes the place of what was loaded as {load_id} before")
    if loaded.erased_rows:
        lines.append(f"left out {loaded.erased_rows:,} rows that have been erased since")
    if full:
        rows = f"all rows{f' of {day}' if day else ''} from before this load"
        lines.append(f"{rows} are gone from later snapshots")
    if loaded.columns_added:
        lines.append(f"added {loaded.columns_added:,} items to the dataset")
    if left_out := loaded.left_out:
        lines.append(
            f"left out {sum(left_out.values()):,} entries of {len(left_out):,} unknown items, "
            f"most of all {next(iter(left_out))!r}; they count once the dataset has those items"
        )
    if loaded.batches_found:
        lines.append(
            f"{loaded.batches_found} of {loaded.batches} batches were there from an earlier run, "
            "and were not loaded twice"
            + ("; to add the same content again, give it a new --id" if op == "add" else "")
        )
    show(loaded, as_json, "\n".join(lines))
    if seal and loaded.seal_held:
        note(f"jobs still wait for {seal}: {half_done(dataset, seal)}")

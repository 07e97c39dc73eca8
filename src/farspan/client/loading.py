"""Loads files, matrices and tables into a dataset, so that a rerun loads nothing twice."""

import re
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from datetime import date
from functools import partial
from typing import Any, Literal, TypeAlias, get_args

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from farspan.client import old_lines
from farspan.client.connection import Connection
from farspan.client.rows import RowsClient
from farspan.errors import BadInput, Conflict, Unavailable
from farspan.inputs.columns import Columns
from farspan.inputs.earlier import earlier_states, former_readings, older_versions
from farspan.inputs.entries import Source
from farspan.inputs.folders import may_have_failed
from farspan.inputs.options import ReadOptions, UnknownItems
from farspan.inputs.partitions import check_day
from farspan.inputs.pool import Pool
from farspan.inputs.sources import check_row_order, open_sources, readings
from farspan.inputs.staging import Staged
from farspan.rows.api import (
    FULL,
    KEPT_PARTS,
    LOAD_NAME,
    MAX_PARTS,
    Additions,
    Holdings,
    Intent,
    Load,
    LoadRequest,
    Progress,
    Receipt,
    Sampled,
    origin_id,
)
from farspan.rows.batch import WAITING, Batch, Op
from farspan.rows.samples import KEPT_LINES, LEAST_LINES, Sample, lines_in

SENDERS = 6
NO_ROWS = (
    "this correction has an empty list, or a stream without rows, as one is that has been read "
    "before; open its input again, or to take the rows back, pass an empty table"
)

OnProgress: TypeAlias = Callable[[Literal["reading", "saving"], float], None]
"""Is told the stage, and the share of it that is done."""


class Loaded(Struct, frozen=True):
    """What the site now holds of a load. Entries are counted after summing duplicates."""

    dataset: str
    load_id: str
    op: Op
    rows: int
    entries: int
    batches: int
    batches_found: int  # saved by an earlier run, and so not sent again
    readings: list[str] = []  # how the sources were read, in words
    left_out: dict[str, int] = {}  # by unknown item, its entries that wait for it
    columns_added: int = 0
    erased_rows: int = 0  # left out, since they are older than their erasure
    corrected: bool = False  # it took the place of other content of its id
    seal_held: bool = False  # its label does not count yet, since another load for it is half done


class Run(Struct, frozen=True):
    """How some content is to be loaded."""

    name: str | None = None
    day: date | None = None
    as_of: date | None = None
    any_day: bool = False
    correct: bool = False
    intent: Intent = Intent()
    smallest: Sequence[Sampled] = ()  # earlier additions, whose lines were sought in it


def _silent(stage: str, share: float) -> None:
    pass


def ingest(
    connection: Connection,
    dataset: str,
    data: Any,
    *,
    op: Op = "replace",
    day: date | str | None = None,
    as_of: date | str | None = None,
    any_day: bool = False,
    full: bool = False,
    load_id: str | None = None,
    correct: bool = False,
    seal: str | None = None,
    key_prefix: str = "",
    options: ReadOptions = ReadOptions(),  # noqa: B008
    unknown_items: UnknownItems = "refuse",
    on_reading: Callable[[str], None] = lambda reading: None,
    on_progress: OnProgress = _silent,
) -> Loaded:
    """Load `data`: a path or URL, a matrix, an Arrow table or data frame, or a list of these.

    All of it is checked before any is sent. Calling again with the same content, and the same
    `load_id` if there is one, sends only the batches that the site lacks. Other content under that
    id is an error, unless `correct` puts it in the place of the first. Jobs that wait for the label
    `seal` see all of the load or none.

    A dataset with a window needs the `day` that the load is of. Folders such as `day=2027-01-05`
    must agree with it, unless `any_day`. After a `full` load, the rows that it lacks are gone: from
    that day, if it has one.

    Without a window, `as_of` is the day of the export. Users who were erased on or after it are
    left out, and the load is refused if a later export has been loaded, unless `any_day`.

    Items that the dataset lacks stop the load, unless `unknown_items` says to add them to the
    dataset, which shows their names to every site, or to skip them. Their entries then wait at this
    site, and count once the dataset has the items.
    """
    if unknown_items not in (choices := get_args(UnknownItems)):
        raise BadInput(f"unknown_items is {unknown_items!r}; it must be one of {choices}")
    if load_id is not None and not re.fullmatch(LOAD_NAME, load_id):
        raise BadInput(f"the load's id is {load_id!r}; it must match {LOAD_NAME}")
    if correct and load_id is None:
        raise BadInput("a correction needs the id of the load that it corrects")
    if full and op != "replace":
        raise BadInput(f"a full load replaces the rows, so its op cannot be {op}")
    day, as_of, declared = _day(day), _day(as_of), RowsClient(connection).dataset(dataset)
    client = RowsClient(connection, declared.meant)
    declared.check_day(day, op)
    run_index = _run_index(client, dataset, load_id) if correct else None
    sources = open_sources(data, options, full=full)
    earlier = client.additions(dataset, day) if op == "add" else Additions([], [])
    unsampled = {content for _, its_day, content in earlier.unsampled if its_day == day}
    own = {content for *named, content in earlier.unsampled if named == [load_id, day]}
    if not own:
        check_row_order(sources)
    if day and not any_day:
        for source in sources:
            for values in source.partitions:
                check_day(source.name, values, day)
    for reading in (chosen := readings(sources)):
        on_reading(reading)
    by_name = declared.catalogue_digest and any(source.kind == "table" for source in sources)
    items = client.catalogue(dataset) if by_name and op != "erase" else None
    if items and len(items) != declared.columns:  # it grew meanwhile
        client = RowsClient(connection, client.dataset(dataset).meant)
    if declared.catalogue_digest and items is None:  # a new column would have no name
        unknown_items = "refuse"
    count = len(items) if items else declared.columns

    def stage(sources: Sequence[Source]) -> Staged:
        columns = Columns(count, items, options.index_base, unknown_items)
        sought = (line for each in earlier.smallest for line in each.sample)
        reading = partial(on_progress, "reading")
        return Staged(
            sources, columns, op, key_prefix, reading, sought=sought, probing=earlier.unmarked
        )

    staged = stage(sources)
    undated = not (day or as_of or op == "erase")
    written_us = old_lines.written_us(staged) if undated else None
    intent = Intent(full=full, seal=seal, written_us=written_us, run_index=run_index)
    run = Run(load_id, day, as_of, any_day, correct, intent, earlier.smallest)
    if earlier.unrecorded and staged.is_chunked and not (load_id or day):
        former = stage(open_sources(data, options, as_in_0_1=True))
        staged = former if _former_id(former, None) in earlier.unrecorded else staged
    ways = [(sources, staged.lines)]
    if unsampled and staged.content not in own:
        with suppress(BadInput):  # then 0.2.0 did not read it so either
            for other in former_readings(sources):
                ways.append((other, (former := stage(other)).lines))
                if former.content in own:
                    staged = former
                    break
                staged.heads = sorted({*staged.heads, *former.parts, *former.heads})
    if staged.content not in own:
        check_row_order(sources)

    def leave_out_erased(staged: Staged) -> None:
        if undated:
            trial = partial(_try, client, dataset, staged, run)
            old_lines.leave_out_erased(client, dataset, staged, trial)

    columns = staged.columns
    unfinished = [each for each in earlier.unfinished if (each.name, each.day) == (load_id, day)]
    if unsampled and load_id is None and staged.content not in own:
        _add_older_versions(sources, staged, unsampled, stage)
    empty = next((each.beside_empty for each in sources), "")
    if correct and (empty or not sources or any(each.maybe_spent for each in sources)):
        trial = _try(client, dataset, staged, run)
        if trial.corrects and not trial.finished:  # it would take the missing rows back
            raise may_have_failed(empty) if empty else BadInput(NO_ROWS)
    # Unknown items would stay for good, though the load were refused.
    if unfinished or (staged.width > columns.count and unknown_items != "refuse"):
        try:
            _try(client, dataset, staged, run)
        except Conflict as refusal:
            for load in unfinished:
                wanted = lines_in(load.content)
                states = (state for way in ways for state in earlier_states(*way, wanted))
                if as_then := _with_content(load.content, map(stage, states)):
                    leave_out_erased(as_then)
                    save(client, dataset, as_then, replace(run, intent=Intent()), on_progress)
                    raise Conflict(
                        f"finished the interrupted load {load.id} with its {as_then.entries:,} "
                        "lines; the input has changed since, so add what is new on its own"
                    ) from refusal
            raise
    if (earlier.least_unsampled or earlier.unmarked) and not load_id:
        from farspan.client.unsampled import check_new  # only this needs the nodes' kernels

        if not _try(client, dataset, staged, run).progress.first_us:
            check_new(client, dataset, day, staged, earlier)
    leave_out_erased(staged)
    added = _add_unknown(client, dataset, staged) if unknown_items == "add" else 0
    loaded = save(client, dataset, staged, run, on_progress)
    names = dict(enumerate(columns.new.texts.to_pylist(), columns.count))
    skipped = staged.unknown.most_common()
    entries = max(0, loaded.entries - staged.count_unknown()) if skipped else loaded.entries
    left_out = {names.get(number, str(number)): lines for number, lines in skipped}
    return replace(loaded, entries=entries, readings=chosen, left_out=left_out, columns_added=added)


def _add_older_versions(
    sources: Sequence[Source],
    staged: Staged,
    contents: Collection[str],
    stage: Callable[[Sequence[Source]], Staged],
) -> None:
    """Let the site know a Delta version that was added without a sample, if its lines remain."""
    versions = older_versions(sources, staged.lines, set(map(lines_in, contents)))
    with suppress(BadInput):  # an old version's files or log may be gone
        for then in map(stage, versions):
            if then.content in contents and Sample(staged.sample).holds(then.sample[:KEPT_LINES]):
                staged.heads = sorted({*staged.heads, *then.parts, *then.heads})
                return


def _with_content(content: str, candidates: Iterable[Staged]) -> Staged | None:
    with suppress(BadInput):  # an old version's files or log may be gone
        return next((each for each in candidates if each.content == content), None)
    return None


def _former_id(staged: Staged, day: date | None) -> str | None:
    """What releases before 0.2.0 called an addition."""
    return staged.digest and f"{staged.digest[:32]}{f'.{day}' if day else ''}.0"


def _day(day: date | str | None) -> date | None:
    """A datetime is a date too, but which day it is on depends on a time zone."""
    try:
        return None if day is None else msgspec.convert(str(day), date)
    except msgspec.ValidationError:
        raise BadInput(f"the load's day is {day!r}; it must be a date, as in 2027-01-31") from None


def _add_unknown(client: RowsClient, dataset: str, staged: Staged) -> int:
    """Columns can never be removed, so the whole load is checked first."""
    if (added := staged.width - staged.columns.count) <= 0:
        return 0
    if staged.columns.items is None:
        client.widen(dataset, staged.width)
    else:
        client.add_items(dataset, sorted(staged.columns.new.texts.to_pylist()))
    return added


def save(
    client: RowsClient,
    dataset: str,
    staged: Staged,
    run: Run = Run(),  # noqa: B008
    on_progress: OnProgress = _silent,
) -> Loaded:
    """Send the batches that the site lacks, and end the load."""
    full = run.intent.full
    if full and not len(staged):
        raise BadInput("a full load without a single row would remove every row")
    # Before the load begins, so that every run finds the same numbers.
    if new := staged.columns.new.texts.to_pylist():
        lost = 0 if run.name else client.holdings(dataset).lost_awaited
        client.await_items(dataset, new)
        if lost and client.holdings(dataset).lost_awaited < lost:
            run = _as_repeat(client, dataset, staged, run)
    load = _begin(client, dataset, staged, run)
    try:
        receipts = _send(client, dataset, staged, load, run, on_progress)
    except Conflict:  # a site without a record of the load can only tell by its batches
        if not (load.unchecked and run.correct):
            raise
        load = _begin(client, dataset, staged, run, differs=True)
        receipts = _send(client, dataset, staged, load, run, on_progress)
    before = load.progress
    if before.dropped and run.correct and not (full or run.day):
        raise Conflict(
            f"load {run.name} of dataset {dataset} has these lines, and as a full load it has "
            "dropped all earlier rows; correct it with --full and every row that should be there"
        )
    if not before.dropped and (full or (load.corrects and run.day)):
        end = f"{load.id}:{FULL}"
        sent = [each.batch_id for each in sorted(receipts.values(), key=lambda each: each.index)]
        first = origin_id(sent[0]) if sent else f"{load.id}:0" if len(staged) else end
        client.put(dataset, end, Batch([], [0], [], []), day=run.day, full_from=first)
    elif load.corrects and not load.finished:
        client.undo_corrected(dataset, load.id)
    if (label := run.intent.seal) is not None:
        client.seal(dataset, label, load.id)
    let_in = [each for each in receipts.values() if origin_id(each.batch_id) != each.batch_id]
    counts: list[Progress | Receipt] = [
        before,
        *(replace(each, erased_rows=-each.rows) for each in let_in),
        *(each for number, each in receipts.items() if not before.has(number)),
    ]
    return Loaded(
        dataset,
        load.id,
        staged.op,
        rows=sum(each.rows for each in counts),
        entries=sum(each.entries for each in counts),
        batches=len(staged),
        batches_found=sum(map(before.has, range(len(staged)))),
        erased_rows=sum(each.erased_rows for each in counts),
        corrected=load.corrects,
        seal_held=label is not None and not client.sealed(dataset, label),
    )


def _as_repeat(client: RowsClient, dataset: str, staged: Staged, run: Run) -> Run:
    """It has repaired what an earlier load of its lines saved, so it must not undo later loads."""
    for seen in client.loads(dataset, None):
        later = (run.as_of or date.min) > (seen.as_of or date.min)
        says_more = later or (run.intent.full and not seen.full)
        if (seen.name, seen.content) == (None, staged.content) and not says_more:
            with suppress(Conflict):  # that is of another day or kind
                _try(client, dataset, staged, repeat := replace(run, name=seen.id))
                return repeat
    return run


def _held(staged: Staged, earlier: Iterable[Sampled]) -> list[int]:
    """The additions whose lines it has. At the same path, even one line is no chance."""
    found, places = Sample(staged.found, sought=True), set(staged.places)
    return [
        each.index
        for each in earlier
        if found.holds(each.sample, LEAST_LINES if places.isdisjoint(each.places) else 1)
    ]


def _try(client: RowsClient, dataset: str, staged: Staged, run: Run) -> Load:
    """The load that `_begin` would give, which the site does not record."""
    return _begin(client, dataset, staged, replace(run, intent=replace(run.intent, trial=True)))


def _begin(
    client: RowsClient, dataset: str, staged: Staged, run: Run, differs: bool = False
) -> Load:
    """It asks for a correction only once the id is known to have other content."""
    request = LoadRequest(
        op=staged.op,
        content=staged.content,
        bounds=staged.bounds,
        columns=client.dataset(dataset).columns,
        day=run.day,
        as_of=run.as_of,
        any_day=run.any_day,
        name=run.name,
        parts=staged.parts[:MAX_PARTS],
        heads=staged.heads[:MAX_PARTS],
        sample=staged.sample,
        files=staged.files[:MAX_PARTS],
        places=staged.places[:KEPT_PARTS],
        holds=_held(staged, run.smallest),
        index_base=staged.index_base,
        erased_rows=len(staged.left_out),
        returning=staged.returning,
        former_id=_former_id(staged, run.day),
    )
    if run.correct and not differs:
        with suppress(Conflict):
            return client.begin_load(dataset, request, run.intent)
    try:
        return client.begin_load(dataset, replace(request, correct=run.correct), run.intent)
    except Conflict:
        if (
            run.intent.run_index is None
            or _run_index(client, dataset, run.name) == run.intent.run_index
        ):
            raise
    raise Unavailable(
        f"another run of load {run.name} began while this one read its files, and may have newer "
        "ones; run this again"
    )


def _run_index(client: RowsClient, dataset: str, name: str | None) -> int:
    return max((each.run_index for each in client.loads(dataset, name)), default=0)


def _send(
    client: RowsClient, dataset: str, staged: Staged, load: Load, run: Run, on_progress: OnProgress
) -> dict[int, Receipt]:
    """The receipts of the batches that it sends, by number.

    One that a node may have no room for goes first, and the last of the others goes last.
    """
    if load.bounds != staged.bounds:
        staged.split_at(load.bounds)
    erased_on = (run.as_of if run.name else load.as_of) if load.op == "erase" else None

    def send(number: int) -> Receipt:
        batch = _as_stored(client, dataset, load, staged.columns, staged.batch(number))
        batch_id, waiting = f"{load.id}:{number}", batch.width > WAITING
        return client.put(dataset, batch_id, batch, day=load.day, waiting=waiting, as_of=erased_on)

    found = [number for number in range(len(staged)) if load.progress.has(number)]
    missing = [number for number in range(len(staged)) if not load.progress.has(number)]
    receipts: dict[int, Receipt] = {}
    with Pool(SENDERS) as pool:
        # The site checks an id against the content, mends a day, and takes what it lacks.
        if found and (load.unchecked or erased_on or _lacks_rows(client.holdings(dataset))):
            receipts.update(zip(found, pool.map(send, found), strict=True))
        done = len(found)
        first = [number for number in staged.hardest if number in missing]
        rest = [number for number in missing if number not in first]
        for numbers in (first, rest[:-1], rest[-1:]):
            for number, receipt in zip(numbers, pool.map(send, numbers), strict=True):
                receipts[number], done = receipt, done + 1
                on_progress("saving", done / len(staged))
    return receipts


def _lacks_rows(held: Holdings) -> bool:
    return bool(held.unreadable or held.batches_to_repeat)


def _as_stored(
    client: RowsClient, dataset: str, load: Load, columns: Columns, batch: Batch
) -> Batch:
    """Give the items that the loader did not know their columns, or let their entries wait.

    They wait if the dataset lacked them when the load began, so every run sends the same batch.
    """
    first = min(load.columns, columns.count)
    if batch.width <= first:
        return batch
    late = np.flatnonzero(batch.indices >= first)
    numbers, positions = np.unique(batch.indices[late], return_inverse=True)
    if columns.items is None:
        stored = np.where(numbers < load.columns, numbers, WAITING + numbers).tolist()
    else:
        known, new = columns.items, columns.new.texts
        names = [
            known[n] if n < len(known) else new[n - len(known)].as_py() for n in numbers.tolist()
        ]
        found = client.columns_of(dataset, names), client.await_items(dataset, names)
        stored = [
            column
            if awaited is None or (column is not None and column < load.columns)
            else WAITING + awaited
            for column, awaited in zip(*found, strict=True)
        ]
    batch.indices[late] = np.array(stored)[positions]
    return Batch(batch.keys, batch.indptr, batch.indices, batch.values, batch.op)

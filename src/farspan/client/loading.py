"""Loads files, matrices and tables into a dataset. A job sees all of a load, or none of it."""

import re
from collections.abc import Callable, Iterable, Sequence
from datetime import date, time
from functools import partial
from itertools import chain
from typing import Any, Literal, NamedTuple, TypeAlias, get_args

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from farspan.client import streams
from farspan.client.connection import Connection
from farspan.client.drops import Drops, check_drops, has_files
from farspan.client.new_items import add_unknown_items
from farspan.client.rows import RowsClient, as_day, as_export_date, random_id
from farspan.errors import BadInput, Conflict, Unavailable
from farspan.inputs.columns import Columns
from farspan.inputs.entries import Source
from farspan.inputs.folders import may_have_failed
from farspan.inputs.options import ReadOptions, UnknownItems
from farspan.inputs.partitions import check_day
from farspan.inputs.pool import Pool
from farspan.inputs.sources import check_row_order, open_sources, readings
from farspan.inputs.staging import Staged
from farspan.rows.api import (
    LOAD_NAME,
    NO_LINES,
    OTHER_ORDER,
    OTHER_ROWS,
    AsOf,
    Dataset,
    Load,
    LoadRequest,
    RowNumbers,
    id_of_erased,
    id_of_erasing,
)
from farspan.rows.batch import WAITING, Batch, Op
from farspan.specs import Name, plain_words

SENDERS = 6
QUEUED_BATCHES = 1024
COMMIT_ATTEMPTS = 8  # each fails only if the site has dropped a staged batch since the last
NO_ROWS = "this correction has an empty list; to remove the load's rows, pass an empty table"

OnProgress: TypeAlias = Callable[[Literal["reading", "saving"], float], None]
"""Is told the stage, and the share of it that is done."""


class Loaded(Struct, frozen=True):
    """What a load saved when it committed. Entries are counted after summing duplicates."""

    dataset: str
    load_id: str
    op: Op
    rows: int
    entries: int
    batches: int
    batches_found: int  # staged or saved by an earlier run, and so not sent again
    readings: list[str] = []  # how the sources were read, in words
    left_out: dict[str, int] = {}  # by unknown item, its entries that wait for it
    columns_added: int = 0
    erased_rows: int = 0  # left out, since their keys are erased
    corrected: bool = False  # it took the place of other lines of its id
    seal_held: bool = False  # its label does not count yet, since another load holds it
    day: date | None = None
    found: int | None = None  # of an erasure's keys, those that had rows; None if not counted
    readmitted: int = 0  # of a repeated erasure's keys, those that are no longer erased
    dropped_rows: int | None = None  # that a full load or a correction of files lacked
    waits_for_owner: str | None = None  # the dataset's owner, if it has yet to add some new items


class Run(Struct, frozen=True, kw_only=True):
    """What the caller declares about a load. `ingest` describes the fields."""

    op: Op = "replace"
    load_id: str | None = None
    day: date | None = None
    as_of: date | None = None
    as_of_time: time | None = None
    any_day: bool = False
    again: bool = False
    allow_drop: bool = False
    full: bool = False
    correct: bool = False
    seal: str | None = None
    replay: bool = False
    unknown_items: UnknownItems = "refuse"
    same_users: bool | None = None
    night: bool = False
    seen_index: int | None = None  # all three as in `LoadRequest`
    unlike: tuple[str, ...] = ()
    may_drop: bool = False

    def __post_init__(self) -> None:
        for name, choices in ("op", get_args(Op)), ("unknown_items", get_args(UnknownItems)):
            if (value := getattr(self, name)) not in choices:
                raise BadInput(f"{name} is {value!r}; it must be one of {', '.join(choices)}")
        if self.load_id is not None and not re.fullmatch(LOAD_NAME, self.load_id):
            raise BadInput(f"the load's id is {self.load_id!r}; it must match {LOAD_NAME}")
        try:
            msgspec.convert(self.seal, Name | None)
        except msgspec.ValidationError as error:
            raise BadInput(f"the label to seal is {self.seal!r}: {plain_words(error)}") from None
        if self.op == "add" and not self.load_id:
            raise BadInput(
                "an addition needs an --id, so that a rerun does not add its lines twice; "
                "use the same id for the same lines, such as the day or the name of their export"
            )
        if self.correct and not self.load_id:
            raise BadInput("a correction needs the --id of the load that it corrects")
        if self.full and self.op != "replace":
            raise BadInput(f"a full load replaces the rows, so its op cannot be {self.op}")
        if self.as_of and self.op == "erase":
            raise BadInput(
                "an erasure has no date, so leave out --as-of; "
                "its keys stay out of every load until `farspan rows readmit`"
            )

    def replaced(self, days: Iterable[date | None]) -> tuple[str | None, tuple[date | None, ...]]:
        """The load that it takes the place of, and those of its days whose rows it drops."""
        return self.load_id if self.correct else None, tuple(days) if self.full else ()

    @property
    def lasts(self) -> bool:
        """Whether it would stand for an export even without rows."""
        return bool(self.load_id or self.seal or self.full or self.op == "erase")


def silent(stage: str, share: float) -> None:
    """Shows no progress."""


def ingest(
    connection: Connection,
    dataset: str,
    data: Any,
    *,
    op: Op | None = None,
    day: date | str | None = None,
    as_of: AsOf | date | str | None = None,
    any_day: bool = False,
    again: bool = False,
    allow_drop: bool = False,
    full: bool = False,
    load_id: str | None = None,
    correct: bool = False,
    seal: str | None = None,
    replay: bool = False,
    key_prefix: str = "",
    same_users: bool | None = None,
    night: bool = False,
    options: ReadOptions = ReadOptions(),  # noqa: B008
    unknown_items: UnknownItems = "refuse",
    on_reading: Callable[[str], None] = lambda reading: None,
    on_progress: OnProgress = silent,
) -> Loaded:
    """Load `data`: a path or URL, a matrix, an Arrow table or data frame, or a list of these.

    All of it is checked before any is sent, and all of it is committed at once, which also seals
    the label `seal`. After an error, the same call sends only the batches that the site lacks.

    By default `op` is "replace", but a correction has that of the load which it corrects.

    The same lines under the same `load_id` are loaded once. Other lines are an error, unless
    `correct` puts them in the place of the first. An addition must have an id. Without one, every
    call that ends is a new load. Lines that would count twice need `again`.
    `replay` says that it repeats a load which a restore has lost.

    A dataset with a window needs the `day` that the load is of. Folders such as `day=2027-01-05`
    must agree with it, unless `any_day`. Without a window, `as_of` is the date of the export, or
    its date and time. Unless `any_day`, it then replaces no rows of a later export, and an addition
    must be later than every export that has replaced rows. A `night` must have a date.

    After a `full` load, the rows that it lacks are gone: from that day, if it has one. Files drop
    users only if they show that they are whole, as by a manifest. Otherwise `assume_whole` among
    the `options` lets them drop a tenth, and `allow_drop` any number.

    A matrix's keys are `key_prefix` and its row numbers. It replaces stored rows with those keys
    only if `same_users` says that they are of the same users. By default, they are if they come
    from a matrix with another `as_of`.

    Erased keys are left out, unless they were readmitted from `day` or `as_of`, or from before it.

    Items that the dataset lacks stop the load, unless `unknown_items` says to add them to the
    dataset, which shows their names to every site, or to skip them. Their entries then wait at this
    site, and count once the dataset has the items. Unless the site is open, an item is added only
    once two of its users have had it, and its entries wait until then. They also wait while the
    dataset's owner is down, and this site has it add the items when it is back.
    """
    exported = as_export_date(as_of)
    run = Run(
        op="replace" if op is None else op,
        load_id=load_id,
        day=as_day(day, "the load's day"),
        as_of=exported.day if exported else None,
        as_of_time=exported.at if exported else None,
        any_day=any_day,
        again=again,
        allow_drop=allow_drop,
        full=full,
        correct=correct,
        seal=seal,
        replay=replay,
        unknown_items=unknown_items,
        same_users=same_users,
        night=night,
    )
    if options.day_column is not None:
        raise BadInput("to date each line, pass day_column to `ingest`, and not in ReadOptions")
    declared = RowsClient(connection).dataset(dataset)
    declared.check_day(run.day, run.op)
    if correct:
        # Note the id's newest load before reading, so that this cannot undo one of newer files.
        earlier = RowsClient(connection, declared.meant).loads(dataset, load_id)
        run = replace(run, seen_index=max((load.index for load in earlier), default=0))
        if not (op or earlier):
            check_no_erasure(RowsClient(connection, declared.meant), dataset, run)
        run = run if op else keep_op(run, earlier)

    with streams.watching(declared, data):
        sources = open_checked(data, options, run)
        streams.check_not_spent(RowsClient(connection), declared, sources, run.lasts)
        for reading in (chosen := readings(sources)):
            on_reading(reading)
        client, columns = columns_for(connection, declared, sources, options, run)
        staged = Staged(sources, columns, run.op, key_prefix, partial(on_progress, "reading"))

        if op == "erase":
            return replace(_erase(client, dataset, staged, run, on_progress), readings=chosen)
        trial = partial(begin, client, dataset, staged, run, trial=True)
        unlike = false_repeats(client, dataset, run, lambda: [trial()], lambda load: staged)
        run = replace(run, unlike=unlike)
        drops = try_out(client, dataset, staged, run)
        run = replace(run, may_drop=drops.allowed)
        parts = [(run.day or run.as_of, staged)]
        replaced = run.replaced([run.day])
        added = add_unknown_items(client, dataset, columns, staged.width, parts, *replaced)
        loaded = save(client, dataset, staged, run, on_progress)
        loaded = replace(loaded, columns_added=added.columns, waits_for_owner=added.waits_for_owner)
        return replace(loaded, readings=chosen, dropped_rows=drops.by_day.get(run.day))


def keep_op(correction: Run, earlier: Sequence[Load]) -> Run:
    """The correction with the op of its id's last committed load, or else of its open one."""
    original = max(earlier, key=lambda e: (e.committed, e.index, e.time_us), default=None)
    if original is None or original.op != "add":
        return correction
    if correction.full:
        raise Conflict(
            f"load {correction.load_id} was an addition, which cannot be --full; "
            "to put a full load in its place, pass --op replace"
        )
    return replace(correction, op="add")


def check_no_erasure(client: RowsClient, dataset: str, correction: Run) -> None:
    """An erasure is no load, so its correction would save the rows that it means to erase."""
    name = correction.load_id or ""
    receipts = [client.receipt(dataset, each) for each in (name, id_of_erased(name, 0))]
    unfinished = client.loads(dataset, id_of_erasing(name))
    if unfinished or any(each and each.op == "erase" for each in receipts):
        raise Conflict(
            f"{correction.load_id} is the id of an erasure, which cannot be corrected; erase "
            "further users with --op erase and a new id, or let some back with `rows readmit`; "
            "to load rows under this id, pass --op replace or --op add"
        )


def open_checked(data: Any, options: ReadOptions, run: Run) -> list[Source]:
    """The sources, if their names fit the load."""
    sources = open_sources(data, options, full=run.full, users_only=run.op == "erase")
    check_row_order(sources)
    if run.day and not run.any_day:
        for source in sources:
            for values in source.partitions:
                check_day(source.name, values, run.day)
    return sources


def columns_for(
    connection: Connection,
    declared: Dataset,
    sources: Sequence[Source],
    options: ReadOptions,
    run: Run,
) -> tuple[RowsClient, Columns]:
    """The dataset's columns, and a client that fails once its name stands for other columns."""
    client, base = RowsClient(connection, declared.meant), options.index_base
    if declared.catalogue_digest is None:
        return client, Columns(declared.columns, None, base, run.unknown_items)
    if run.op == "erase":
        return client, Columns(max(1, declared.columns), None, base)  # for its made-up items
    if declared.columns and all(source.kind != "table" for source in sources):
        return client, Columns(declared.columns, None, base)  # a new column would have no name
    items = client.packed_catalogue(declared.name)
    if len(items) != declared.columns:  # it grew meanwhile
        client = RowsClient(connection, client.dataset(declared.name).meant)
    return client, Columns(len(items), items, base, run.unknown_items, options.verbatim_ids)


def false_repeats(
    client: RowsClient,
    dataset: str,
    run: Run,
    trial: Callable[[], list[Load]],
    lines_of: Callable[[Load], Staged],
) -> tuple[str, ...]:
    """The ids of the loads that the site would take this one to repeat, but that had other lines.

    A load from before 0.8.0 has no checksum, so the site compares its batches.
    """

    def differs(load: Load) -> bool:
        (staged := lines_of(load)).split_at(load.bounds)
        for number in range(load.batches):
            batch = _as_stored(client, dataset, load, staged.columns, staged.batch(number))
            try:
                client.stage_batch(dataset, load, number, batch)
            except Conflict as error:
                if OTHER_ROWS in str(error):
                    return True
                if OTHER_ORDER not in str(error):
                    raise
        return False

    earlier = client.loads(dataset, run.load_id) if run.load_id else []
    filled = (load for load in earlier if load.committed and load.content != NO_LINES)
    if not (weak := {load.id for load in filled if not load.checksum}):
        return ()
    repeated = (load for load in trial() if load.committed and load.id in weak and load.bounds)
    return tuple(load.id for load in repeated if differs(load))


def try_out(client: RowsClient, dataset: str, staged: Staged, run: Run) -> Drops:
    """Raise what the site would, before anything is changed. Even new items stay for good."""
    if run.full and not len(staged):
        raise BadInput("a full load without a single row would remove every row")
    missing = missing_rows(staged.sources) if run.correct else None
    counts = (run.full or run.correct) and has_files(staged.sources)
    if missing or counts or staged.width > staged.columns.count:
        load = begin(client, dataset, staged, run, trial=True)
        if missing and load.corrects and not load.committed:
            raise missing
        if counts:
            return check_drops(
                client, dataset, [load], lambda load: staged, staged.sources, run.allow_drop
            )
    return Drops(allowed=run.full or run.correct)


def missing_rows(sources: Sequence[Source]) -> BadInput | None:
    """Why the input may lack rows by mistake, which a correction would take back."""
    if empty := next((each.beside_empty for each in sources), ""):
        return may_have_failed(empty)
    return BadInput(NO_ROWS) if not sources else None


def save(
    client: RowsClient,
    dataset: str,
    staged: Staged,
    run: Run = Run(),  # noqa: B008
    on_progress: OnProgress = silent,
) -> Loaded:
    """Begin the load, or find it again. Stage the batches that the site lacks, and commit."""
    begun = begin(client, dataset, staged, run)
    (load,) = finish(client, dataset, [begun], lambda load: staged, on_progress)
    loaded = summary(dataset, begun, load, Skipped.of(staged))
    return replace(loaded, seal_held=is_held(client, dataset, run.seal))


def finish(
    client: RowsClient,
    dataset: str,
    begun: list[Load],
    lines_of: Callable[[Load], Staged],
    on_progress: OnProgress,
) -> list[Load]:
    """Stage what the site lacks of a load, or of each day of a history, and commit all at once."""
    loads = {load.id: load for load in begun}

    def report(done: int, stage: Literal["reading", "saving"], share: float) -> None:
        on_progress(stage, (done + share) / len(loads))

    for _ in range(COMMIT_ATTEMPTS):
        for done, load in enumerate(loads.values()):
            if load.missing:
                _stage(client, dataset, lines_of(load), load, partial(report, done))
            else:
                report(done, "saving", 1.0)
        first = next((load for load in loads.values() if not load.committed), None)
        if first and first.history:
            loads |= {load.id: load for load in client.commit_history(dataset, first)}
        elif first:
            loads[first.id] = client.commit_load(dataset, first)
        if all(load.committed for load in loads.values()):
            return list(loads.values())
    raise Unavailable(
        f"site {client.site} has dropped staged batches of load {begun[0].name} {COMMIT_ATTEMPTS} "
        "times, for erasures, readmissions or lost disks; run it again, which sends only those"
    )


def is_held(client: RowsClient, dataset: str, label: str | None) -> bool:
    return label is not None and not client.sealed(dataset, label)


def save_nothing(client: RowsClient, dataset: str, run: Run) -> None:
    """Give an id with no committed load an empty one, which its later lines must correct."""
    earlier = client.loads(dataset, run.load_id)
    if not any(load.committed for load in earlier):
        run = replace(run, seen_index=max((load.index for load in earlier), default=0))
        save(client, dataset, Staged([], Columns(0), run.op), run)


def check_not_ahead(client: RowsClient, dataset: str, day: date) -> None:
    """Raise as a load of that day would, if it is after tomorrow by the site's clocks."""
    if day > client.first_day(dataset):
        nothing = Staged([], Columns(0), "replace")
        begin(client, dataset, nothing, Run(day=day, replay=True), trial=True)


def begin(client: RowsClient, dataset: str, staged: Staged, run: Run, trial: bool = False) -> Load:
    """Open the load, or find it again. A `trial` changes nothing."""
    rows, prefix = (0 if staged.op == "erase" else staged.numbered_rows), staged.key_prefix
    request = LoadRequest(
        op=staged.op,
        content=staged.content,
        checksum=staged.checksum,
        numbered=RowNumbers(rows=rows, prefix=prefix, same_users=run.same_users) if rows else None,
        bounds=staged.bounds,
        columns=client.dataset(dataset).columns,
        id=run.load_id,
        day=run.day,
        as_of=run.as_of,
        as_of_time=run.as_of_time,
        any_day=run.any_day,
        again=run.again,
        may_drop=run.may_drop,
        correct=run.correct,
        full=run.full,
        seal=run.seal,
        replay=run.replay,
        index_base=staged.index_base,
        seen_index=run.seen_index,
        unlike=run.unlike,
        night=run.night and staged.op != "erase",
    )
    return client.begin_load(dataset, request, trial=trial)


def _stage(
    client: RowsClient, dataset: str, staged: Staged, load: Load, on_progress: OnProgress
) -> None:
    """Send the missing batches, split where the load's first run split them."""

    def send(number: int) -> None:
        batch = _as_stored(client, dataset, load, staged.columns, staged.batch(number))
        client.stage_batch(dataset, load, number, batch)

    if load.bounds != staged.bounds:
        staged.split_at(load.bounds)
    with Pool(SENDERS) as pool:
        starts = range(0, len(load.missing), QUEUED_BATCHES)
        queues = (pool.map(send, load.missing[at : at + QUEUED_BATCHES]) for at in starts)
        for sent, _ in enumerate(chain.from_iterable(queues), 1):
            on_progress("saving", (load.batches - len(load.missing) + sent) / load.batches)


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
        names = [_item_name(columns, number) for number in numbers.tolist()]
        exact = client.columns_of(dataset, names, verbatim_ids=True)
        found = exact, client.await_items(dataset, names, verbatim_ids=columns.verbatim)
        stored = [
            column
            if awaited is None or (column is not None and column < load.columns)
            else WAITING + awaited
            for column, awaited in zip(*found, strict=True)
        ]
    batch.indices[late] = np.array(stored)[positions]
    return Batch(batch.keys, batch.indptr, batch.indices, batch.values, batch.op)


def _item_name(columns: Columns, number: int) -> str:
    if columns.items is None:
        return str(number)
    if number < columns.count:
        return columns.items[number]
    return str(columns.new.texts[number - columns.count].as_py())


class Skipped(NamedTuple):
    """What a load has of unknown items."""

    lines: dict[str, int]  # by item, the most first
    entries: int

    @classmethod
    def of(cls, staged: Staged) -> "Skipped":
        lines, entries = staged.waiting()
        return cls({_item_name(staged.columns, at): n for at, n in lines.most_common()}, entries)


def summary(dataset: str, begun: Load, load: Load, skipped: Skipped) -> Loaded:
    return Loaded(
        dataset,
        load.id,
        load.op,
        load.rows,
        max(0, load.entries - skipped.entries),
        load.batches,
        begun.batches - len(begun.missing),
        left_out=skipped.lines,
        erased_rows=load.erased_rows,
        corrected=load.corrects,
        day=load.day,
    )


def seal_unless_held(client: RowsClient, dataset: str, label: str) -> bool:
    """False if an open load is for that label. Its commit then seals it."""
    try:
        client.seal_if_whole(dataset, label)
    except Conflict:
        return False
    return True


def _erase(
    client: RowsClient, dataset: str, staged: Staged, run: Run, on_progress: OnProgress
) -> Loaded:
    """One batch commits by itself, and several commit together."""
    name, numbers = run.load_id or random_id("erase"), range(len(staged))
    earlier = sum(bool(client.receipt(dataset, id_of_erased(name, n))) for n in numbers)
    if len(staged) > 1 and not earlier:
        begun = begin(client, dataset, staged, replace(run, correct=False, seen_index=None))
        (load,) = finish(client, dataset, [begun], lambda load: staged, on_progress)
        name, rows, earlier = run.load_id or load.id, load.rows, load.batches - len(begun.missing)
        receipts = [client.receipt(dataset, id_of_erased(name, n)) for n in range(load.batches)]
    else:  # this also finishes an erasure of which an earlier release saved some batches
        receipts = []
        for number in numbers:
            receipts.append(client.put(dataset, id_of_erased(name, number), staged.batch(number)))
            on_progress("saving", len(receipts) / len(staged))
        rows = sum(each.rows for each in receipts if each)
    # The batches that a deleted dataset of this name took have no entry in this one.
    earlier = max(earlier, sum(not (each and each.index) for each in receipts))
    held = run.seal is not None and not seal_unless_held(client, dataset, run.seal)
    counts = [each.found for each in receipts if each and each.found is not None]
    loaded = Loaded(dataset, name, "erase", rows, 0, len(receipts), earlier, seal_held=held)
    for keys in ([*set(staged.batch(number).keys)] for number in range(len(staged)) if run.load_id):
        erased = client.erased(dataset, keys, date.max) or ()
        loaded = replace(loaded, readmitted=loaded.readmitted + len(keys) - len(erased))
    return replace(loaded, found=sum(counts) if len(counts) == len(receipts) else None)

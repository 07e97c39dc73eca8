"""An open load stages its batches, and commits them all under one stamp. So does a history."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from farspan.errors import BadInput, Conflict
from farspan.rows.api import Load, LoadRequest, Receipt, RowNumbers
from farspan.rows.commands.base import Change, add_file, check_fresh, keep_newest
from farspan.rows.commands.batches import Saved, When, enter, note_rows, stop_full_loads
from farspan.rows.legacy import declared
from farspan.rows.state import Ledger, OpenLoad, Retirement, Staged, State
from farspan.rows.table import corrections, exports, labels, losses
from farspan.sitelog.table import Entry

KEPT_LOADS = 100_000


class StageBatch(Change):
    dataset: str
    load_id: str
    ticket: str
    number: int
    saved: Saved
    bars_seen: int  # that were searched for its keys
    new_at_us: int = 0  # as in `Staged`

    def apply(self, state: State, entry: Entry) -> bool:
        """False if an erasure or a readmission has come between."""
        ledger, saved = state.ledger(self.dataset), self.saved
        load = find(ledger, self.load_id, self.ticket)
        if isinstance(load, Load):
            return True
        if first := load.staged.get(self.number):
            if not self._repeats(state, first):
                raise Conflict(
                    f"load {self.load_id} of dataset {self.dataset} has other rows in that batch"
                )
            return True
        if self.bars_seen != len(ledger.bars):
            return False
        check_fresh(state, saved.file)
        counts = saved.rows, saved.entries, saved.erased_rows, saved.waiting_width
        file = add_file(state, saved.file)
        load.staged[self.number] = Staged(file, *counts, entry.index, self.new_at_us)
        load.touched_us = entry.time_us
        return True

    def _repeats(self, state: State, first: Staged) -> bool:
        saved = self.saved
        if saved.erased_rows != first.erased_rows:  # then the same rows give another file
            return saved.rows + saved.erased_rows == first.rows + first.erased_rows
        return saved.file.digest == state.files[first.file].digest


class _Commit(Change):
    dataset: str
    load_id: str
    ticket: str
    when: When
    members: list[str]

    def _commit(
        self,
        state: State,
        entry: Entry,
        days: list[OpenLoad],
        short: Mapping[str, Sequence[int]],
        revised: bool = True,
    ) -> list[Load]:
        """They all stay open if one lacks batches."""
        ledger = state.ledger(self.dataset)
        for running in days:
            check_may_commit(ledger, running, revised)
        for running in days:
            numbers = {part.file: number for number, part in running.staged.items()}
            lost = (numbers[file] for file in losses.unreadable(state, numbers, self.members))
            state.unstage(running, running.staged.keys() & {*lost, *short.get(running.load.id, ())})
            if revised and corrections.needs_new_keys(ledger, running):
                last_us, parts = ledger.writers_of(running.load.day).last_us, running.staged.items()
                state.unstage(running, [n for n, part in parts if part.new_at_us < last_us])
            running.touched_us = entry.time_us
        if any(running.missing() for running in days):
            return [replace(running.load, missing=running.missing()) for running in days]
        if revised:
            declared.convert_holds(ledger)
        time_us = self.when.stamp(ledger, entry)
        loads = [_counted(ledger.open_loads.pop(each.load.id), time_us) for each in days]
        for running, load in zip(days, loads, strict=True):
            self._enter(state, entry, running, load, revised)
            self._note(ledger, running, load)
            if not revised:
                declared.end_holds(ledger, running)
        labels.release(ledger, loads[0].name, loads, time_us)
        if label := loads[0].seal:
            labels.seal(ledger, label, time_us)
        return loads

    def _enter(
        self, state: State, entry: Entry, running: OpenLoad, load: Load, revised: bool
    ) -> None:
        """A correction takes the place of its whole day, or else of the newest load's stamp."""
        ledger, since_us = state.ledger(self.dataset), running.since_us if load.full else None
        if corrections.takes_back(ledger.committed.pop(load.id, None)):
            if load.day:
                since_us = load.time_us
            elif not load.full:
                assert ledger.newest, "`check_alone` has passed"
                ledger.retired.append(replace(ledger.newest, from_us=load.time_us))
                ledger.newest = None
        ledger.committed[load.id] = load
        batches = [self._entered(state, entry, running, load, n) for n in range(load.batches)]
        file, last = batches.pop()
        last = replace(last, full_since_us=since_us)
        enter(ledger, [*batches, (file, last)])
        if load.full or (since_us and not revised):
            stop_full_loads(state, ledger, load.day)
        note_rows(state, ledger, entry, last, load.rows, self.members)
        if revised and since_us == load.time_us and not load.rows:  # its day has no writer left
            ledger.writers_of(load.day).full_since_us += 1

    def _entered(
        self, state: State, entry: Entry, running: OpenLoad, load: Load, number: int
    ) -> tuple[str, Receipt]:
        part = running.staged[number]
        return part.file, Receipt(
            self.dataset,
            batch_id_of(load, number),
            load.op,
            entry.index,
            load.time_us,
            part.rows,
            part.entries,
            state.files[part.file].digest,
            day=load.day,
            erased_rows=part.erased_rows,
            load=load.id,
            buckets=running.buckets_of(number),
        )

    def _note(self, ledger: Ledger, running: OpenLoad, load: Load) -> None:
        keep_newest(ledger.committed, KEPT_LOADS)
        widths = (part.waiting_width for part in running.staged.values())
        ledger.waiting_width = max(ledger.waiting_width, max(widths))
        if running.named and load.rows and not (load.day or load.full):
            ledger.newest = Retirement(load.id, load.time_us, load.time_us)
        if load.as_of and running.dated and load.rows:
            exports.note(ledger, load.as_of)
        if running.index_base is not None:
            ledger.index_bases = sorted({*ledger.index_bases, running.index_base})
        for other in ledger.open_loads.values():
            other.collides |= _takes_keys_of(load, other)


class CommitLoad(_Commit):
    short: tuple[int, ...] = ()  # the batches that have lost a copy since they were staged
    revised: bool = False  # false in the entries of earlier releases; see `legacy.declared`

    def apply(self, state: State, entry: Entry) -> Load:
        running = find(state.ledger(self.dataset), self.load_id, self.ticket)
        if isinstance(running, Load):
            return running
        if history := running.load.history:
            raise BadInput(f"load {self.load_id} is a day of history {history}; commit that")
        return self._commit(state, entry, [running], {self.load_id: self.short}, self.revised)[0]


class CommitHistory(_Commit):
    short: dict[str, tuple[int, ...]]  # as in `CommitLoad`, by the id of each day

    def apply(self, state: State, entry: Entry) -> list[Load]:
        ledger, own = state.ledger(self.dataset), (self.load_id, self.ticket)
        if days := [e for e in ledger.open_as(self.load_id) if e.load.ticket == self.ticket]:
            return self._commit(state, entry, days, self.short)
        if loads := [e for e in ledger.committed.values() if (e.name, e.ticket) == own]:
            return loads
        raise _no_longer_open(ledger, self.load_id)


class RefuseCorrection(Change):
    """Its batches have shown that it should not have begun. Its label is as it was before."""

    dataset: str
    load_id: str
    ticket: str

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        running = ledger.open_loads.get(self.load_id)
        if running and running.load.ticket == self.ticket:
            state.abort(ledger, self.load_id)
            if not running.held_before:
                labels.release(ledger, running.load.name, [], ledger.stamp(entry.time_us))


class DropIdleLoads(Change):
    idle_us: int

    def apply(self, state: State, entry: Entry) -> None:
        for ledger in state.ledgers.values():
            for each in ledger.last_touched():
                if each.touched_us + self.idle_us <= entry.time_us:
                    state.abandon(ledger, each.load.id)


class SetReplaying(Change):
    replaying: bool

    def apply(self, state: State, entry: Entry) -> None:
        if self.replaying:
            for_restore(state, revised=False)
        state.replaying = self.replaying


def for_restore(state: State, revised: bool = True) -> None:
    """Stop the loaders that outlive a restore, and take only loads that repeat lost ones."""
    for ledger in state.ledgers.values():
        if revised:
            declared.convert_holds(ledger)
        for each in ledger.last_touched():
            state.abandon(ledger, each.load.id)
    state.replaying = True


def batch_id_of(load: Load, number: int) -> str:
    """No program's id has a tilde."""
    return f"{load.id}:{number}~{load.ticket}"


def find(ledger: Ledger, load_id: str, ticket: str) -> OpenLoad | Load:
    """The load that began with this ticket. It is a `Load` once it has committed."""
    if (running := ledger.open_loads.get(load_id)) and running.load.ticket == ticket:
        return running
    if (load := ledger.committed.get(load_id)) and load.ticket == ticket:
        return load
    raise _no_longer_open(ledger, load_id)


def _no_longer_open(ledger: Ledger, load_id: str) -> Conflict:
    return Conflict(
        f"load {load_id} of dataset {ledger.dataset.name} is no longer open: another run of its id "
        "or another full load has taken its place, it was idle for a day, or the site was "
        "restored; if its lines are still the newest, run it again"
    )


def _counted(running: OpenLoad, time_us: int) -> Load:
    parts = running.staged.values()
    return replace(
        running.load,
        time_us=time_us,
        rows=sum(part.rows for part in parts),
        entries=sum(part.entries for part in parts),
        erased_rows=sum(part.erased_rows for part in parts),
    )


def _takes_keys_of(done: Load, other: OpenLoad) -> bool:
    """Whether both are matrices, and the other would now replace rows without having said so."""
    its, numbered = other.load, other.numbered
    if not numbered or (done.row_prefix, done.day) != (numbered.prefix, its.day):
        return False
    return not may_replace(its, numbered, done)


def may_replace(matrix: Load | LoadRequest, numbered: RowNumbers, last: Load | None) -> bool:
    """Whether its caller has said what happens to the rows that the `last` matrix gave its keys."""
    if numbered.same_users or matrix.full or matrix.op == "add":
        return True
    if not last:
        return False
    is_next_export = len({last.as_of, matrix.as_of} - {None}) == 2 and numbered.same_users is None
    return is_next_export or last.id == matrix.id or last.has_lines_of(matrix)


def keys_collide(dataset: str) -> Conflict:
    return Conflict(
        f"a matrix's keys are its row numbers, and dataset {dataset} already has rows with those "
        "keys; to replace them, pass --same-users, or if these are other users, give them a "
        "--key-prefix of their own"
    )


def check_may_commit(ledger: Ledger, running: OpenLoad, revised: bool) -> None:
    """It is asked at the beginning too, so that nobody sends a load in vain."""
    (corrections.check_alone if revised else declared.check_alone)(ledger, running)
    if running.collides:
        raise keys_collide(ledger.dataset.name)
    if not running.any_day:
        exports.check_not_late(ledger, running.load.op, running.load.as_of, "pass --any-day")

"""An open load stages its batches, and commits them all under one stamp. So does a history."""

from collections.abc import Mapping, Sequence
from datetime import date

from msgspec.structs import replace

from farspan.errors import BadInput, Conflict
from farspan.rows.api import Load, Receipt
from farspan.rows.commands.base import Change, add_file, check_fresh, keep_newest
from farspan.rows.commands.batches import Saved, When, enter, note_rows, stop_full_loads
from farspan.rows.legacy import declared
from farspan.rows.legacy import repeats as former_repeats
from farspan.rows.state import Bar, Ledger, OpenLoad, Retirement, Staged, State
from farspan.rows.table import (
    corrections,
    exports,
    guards,
    labels,
    lone_items,
    losses,
    old_loads,
    overlaps,
    repeats,
)
from farspan.sitelog.table import Entry

KEPT_LOADS = 100_000


class StageBatch(Change):
    dataset: str
    load_id: str
    ticket: str
    number: int
    saved: Saved
    bars_seen: int  # that were searched for its keys
    new_at_us: int = 0  # this and the rest as in `Staged`
    checked_us: int = 0
    bar: Bar | None = None
    found: int | None = None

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
        later = ledger.bars[self.bars_seen :]
        if any(each.from_day for each in later) if self.bar else self.bars_seen != len(ledger.bars):
            return False
        check_fresh(state, saved.file)
        counts = saved.rows, saved.entries, saved.erased_rows, saved.waiting_width
        file = add_file(state, saved.file)
        load.staged[self.number] = Staged(
            file, *counts, entry.index, self.new_at_us, self.checked_us, self.bar, self.found
        )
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
        shares_days: bool,
        revised: bool = True,
        checked_us: int | None = None,
        today: date | None = None,
        remembers: bool = False,
    ) -> list[Load]:
        """They all stay open if one lacks batches, or must be checked again."""
        ledger = state.ledger(self.dataset)
        check_may_commit(ledger, days, revised, shares_days)
        for running in days:
            send_back_unsafe(state, running, self.members, short.get(running.load.id, ()))
            if revised and corrections.needs_new_keys(ledger, running):
                last_us, parts = ledger.writers_of(running.load.day).last_us, running.staged.items()
                state.unstage(running, [n for n, part in parts if part.new_at_us < last_us])
            running.touched_us = entry.time_us
        overtaken = checked_us is not None and _is_overtaken(ledger, days[0], checked_us, entry)
        if overtaken or any(running.missing() for running in days):
            return [replace(running.load, missing=running.missing()) for running in days]
        if revised:
            declared.convert_holds(ledger)
        if shares_days:
            overlaps.note(state, ledger, days)
        time_us = self.when.stamp(ledger, entry)
        loads = [_counted(ledger.open_loads.pop(each.load.id), time_us) for each in days]
        replaces_days = sum(load.full or load.corrects for load in loads) > 1
        is_whole = replaces_days and not losses.any_lost(state, ledger, self.members)
        for running, load in zip(days, loads, strict=True):
            self._enter(state, entry, running, load, revised, is_whole)
            if shares_days:
                corrections.keep_apart(ledger, load)
            self._note(ledger, running, load, remembers)
            if not revised:
                declared.end_holds(ledger, running)
        if days[0].by_loads and any(load.corrects or load.full for load in loads):
            lone_items.withdraw_offers(ledger)
        labels.release(ledger, loads[0].name, loads, time_us, today and ledger.first_day(today))
        if label := loads[0].seal:
            labels.seal(ledger, label, time_us)
        return loads

    def _enter(
        self,
        state: State,
        entry: Entry,
        running: OpenLoad,
        load: Load,
        revised: bool,
        is_whole: bool,
    ) -> None:
        """A correction takes the place of its whole day, or else of the newest load's stamp."""
        ledger, since_us = state.ledger(self.dataset), running.since_us if load.full else None
        retires = corrections.retires_addition(ledger, load)
        if corrections.takes_back(before := ledger.committed.pop(load.id, None)):
            if before and retires:
                corrections.retire(ledger, before, load.time_us)
            elif load.day:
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
        note_rows(state, ledger, entry, last, load.rows, self.members, is_whole)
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

    def _note(self, ledger: Ledger, running: OpenLoad, load: Load, remembers: bool) -> None:
        for old in keep_newest(ledger.committed, KEPT_LOADS):
            if remembers:
                old_loads.keep(ledger, old, any_op=running.by_loads)
        widths = (part.waiting_width for part in running.staged.values())
        ledger.waiting_width = max(ledger.waiting_width, max(widths))
        if running.named and load.rows and not (load.day or load.full):
            ledger.newest = Retirement(load.id, load.time_us, load.time_us)
        if running.by_loads and load.corrects:
            exports.take_back(ledger, load)
        if load.exported and running.dated and (load.rows or (remembers and load.full)):
            if running.by_loads:
                exports.remember(ledger, load.id)
            exports.note(ledger, load.exported, remembers and load.op == "replace")
        if running.index_base is not None:
            ledger.index_bases = sorted({*ledger.index_bases, running.index_base})
        for other in ledger.open_loads.values():
            other.collides |= _takes_keys_of(load, other)


class CommitLoad(_Commit):
    short: tuple[int, ...] = ()  # the batches that have lost a copy since they were staged
    revised: bool = False  # false in the entries of earlier releases; see `legacy.declared`
    shares_days: bool = False  # up to 0.8.0, no load with rows in a shared day could be corrected
    checked_us: int | None = None  # as in `Staged`, for all batches; None up to 0.8.0
    remembers: bool = False  # up to 0.10.0, neither old loads nor `Ledger.replaced` were kept

    def apply(self, state: State, entry: Entry) -> Load:
        running = find(state.ledger(self.dataset), self.load_id, self.ticket)
        if isinstance(running, Load):
            return running
        if history := running.load.history:
            raise BadInput(f"load {self.load_id} is a day of history {history}; commit that")
        rules = self.shares_days, self.revised, self.checked_us, None, self.remembers
        return self._commit(state, entry, [running], {self.load_id: self.short}, *rules)[0]


class CommitHistory(_Commit):
    short: dict[str, tuple[int, ...]]  # as in `CommitLoad`, by the id of each day
    shares_days: bool = False  # as in `CommitLoad`
    today: date | None = None  # the earliest that it can be by the site's clocks
    remembers: bool = False  # as in `CommitLoad`

    def apply(self, state: State, entry: Entry) -> list[Load]:
        ledger, own = state.ledger(self.dataset), (self.load_id, self.ticket)
        if days := [e for e in ledger.open_as(self.load_id) if e.load.ticket == self.ticket]:
            rules = self.shares_days, True, None, self.today, self.remembers
            return self._commit(state, entry, days, self.short, *rules)
        if loads := [e for e in ledger.committed.values() if (e.name, e.ticket) == own]:
            return loads
        raise _no_longer_open(ledger, self.load_id)


class RefuseCorrection(Change):
    """It has turned out that it cannot commit. Its label is as it was before."""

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
    again, state.replaying = state.replaying, True
    for ledger in state.ledgers.values():
        if revised:
            declared.convert_holds(ledger)
        full = [(e.load, e.since_us) for e in ledger.open_loads.values() if e.load.full]
        ledger.interrupted = ledger.interrupted + full if again else full
        for each in ledger.last_touched():
            state.abandon(ledger, each.load.id)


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


def send_back_unsafe(
    state: State, running: OpenLoad, members: list[str], short: Sequence[int]
) -> None:
    """Unstage the batches that are lost, or `short` of a copy."""
    numbers = {part.file: number for number, part in running.staged.items()}
    lost = (numbers[file] for file in losses.unreadable(state, numbers, members))
    state.unstage(running, running.staged.keys() & {*lost, *short})


def _is_overtaken(ledger: Ledger, running: OpenLoad, checked_us: int, entry: Entry) -> bool:
    """Whether a change has followed its check. If so, the next check begins there."""
    if overtaken := guards.last_change_us(ledger, running) > checked_us:
        running.staged, running.overtaken_us = running.checked_until(checked_us), entry.time_us
    return overtaken


def _counted(running: OpenLoad, time_us: int) -> Load:
    parts = running.staged.values()
    return replace(
        running.load,
        time_us=time_us,
        rows=sum(part.rows for part in parts),
        entries=sum(part.entries for part in parts),
        erased_rows=sum(part.erased_rows for part in parts),
        again=running.by_loads and running.again,
        any_day=running.by_loads and running.any_day,
    )


def _takes_keys_of(done: Load, other: OpenLoad) -> bool:
    """Whether both are matrices, and the other would now replace rows without having said so."""
    its, numbered = other.load, other.numbered
    if not numbered or (done.row_prefix, done.day) != (numbered.prefix, its.day):
        return False
    return not guards.may_replace(its, numbered, done)


def check_may_commit(
    ledger: Ledger, days: Sequence[OpenLoad], revised: bool, shares_days: bool
) -> None:
    """It is asked at the beginning too, so that nobody sends a load in vain."""
    for running in days:
        _check_undoes_nothing(ledger, running, revised, shares_days)
        if not running.by_loads:
            former_repeats.check(ledger, running)
    repeats.check(ledger, days)
    repeats.check_across_forms(ledger, days)
    for running in (each for each in days if each.declared and not each.any_day):
        if running.night:
            exports.check_has_date(ledger, running.load)
        (exports if running.by_loads else former_repeats).check_addition(ledger, running.load)


def _check_undoes_nothing(
    ledger: Ledger, running: OpenLoad, revised: bool, shares_days: bool
) -> None:
    load = running.load
    if not (shares_days and corrections.retires_addition(ledger, load)):
        (corrections.check_alone if revised else declared.check_alone)(ledger, running)
    if running.collides:
        raise guards.keys_collide(ledger.dataset.name)
    if not running.any_day:
        drops_before_us = running.since_us if load.full else 0
        exports.check_not_late(ledger, load.op, load.exported, exports.FOR_LOAD, drops_before_us)

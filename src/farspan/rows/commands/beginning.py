"""The beginning of a load. A history's days begin together, or are refused together."""

from datetime import date
from itertools import pairwise

from msgspec.structs import replace

from farspan.errors import BadInput, Conflict, NotReady, Unavailable
from farspan.rows.api import (
    BUCKETS,
    NO_LINES,
    DayLines,
    HistoryRequest,
    Load,
    LoadRequest,
    LoadSettings,
    id_of_day,
)
from farspan.rows.commands.base import Change
from farspan.rows.commands.loads import check_may_commit
from farspan.rows.legacy import declared
from farspan.rows.legacy.upgrade import as_correction_of_half_done, note_rerun
from farspan.rows.state import Ledger, OpenLoad, State
from farspan.rows.table import corrections, exports, labels, old_loads, repeats
from farspan.rows.table.overlaps import Overlap
from farspan.sitelog.table import Entry

MAX_OPEN_LOADS = 1000  # a dataset; one more drops the one that has been idle for longest
MAX_HISTORY_ID = 139  # characters, so that its days' ids are valid


class _Begin(Change):
    """Its lists of loads have one member, or one for each day of a history."""

    dataset: str
    generation: int | None
    request: LoadSettings
    ticket: str
    today: tuple[date, date]  # the earliest and the latest that it can be by the site's clocks
    trial: bool = False  # only find out what would happen
    revised: bool = False  # false in the entries of earlier releases; see `legacy.declared`
    shares_days: bool = False  # as in `CommitLoad`
    strict_ids: bool = False  # up to 0.8.0, fewer rules told which earlier load a request repeats
    outlasting: tuple[Overlap, ...] = ()  # of a replayed full load: each day's first
    declared: bool = False  # up to 0.10.0, `exports` and `repeats` refused fewer additions
    archives_seen: int = 0  # that were searched for `old_loads`
    by_loads: bool = False  # up to 0.11.0, ops and stored files decided what counts twice

    def _is_other_run(self, load: Load) -> bool:
        """Whether a replay does not repeat that load, though it has the same lines."""
        return False

    def _ledger(self, state: State) -> Ledger:
        ledger, request = state.ledger(self.dataset), self.request
        ledger.check_generation(self.generation)
        if self.declared and self.archives_seen != len(ledger.archives):
            raise Unavailable(f"dataset {self.dataset} has just archived old loads; try again")
        if request.op == "add" and not request.id:
            raise BadInput("an addition needs an --id, so that running it again adds nothing twice")
        if request.correct and not request.id:
            raise BadInput("a correction needs the id of the load that it corrects")
        if request.full and request.op != "replace":
            raise BadInput(f"a full load replaces the rows, so its op cannot be {request.op}")
        return ledger

    def _new(self, ledger: Ledger, entry: Entry, lines: LoadRequest | DayLines) -> OpenLoad:
        request = self.request
        ledger.dataset.check_day(lines.day, request.op)
        if lines.bounds[-1] != BUCKETS or lines.bounds != sorted(set(lines.bounds)):
            raise BadInput(f"the load's bounds must ascend, and end with {BUCKETS}")
        bounds = [0, *lines.bounds[1:-1], BUCKETS]
        load = Load(
            id=request.id or f"load-{self.ticket}",
            ticket=self.ticket,
            op=request.op,
            content=lines.content,
            checksum=lines.checksum,
            index=entry.index,
            columns=min(request.columns, ledger.dataset.columns),
            day=lines.day,
            full=request.full,
            origin=request.origin,
            bounds=bounds,
            batches=len(bounds) - 1,
        )
        times = ledger.clock_us + 1, entry.time_us
        new = OpenLoad(load, *times, request.id is not None, index_base=request.index_base)
        return replace(new, declared=self.declared, again=request.again, by_loads=self.by_loads)

    def _begin(
        self,
        state: State,
        entry: Entry,
        request: LoadSettings,
        wanted: list[OpenLoad],
        earlier: list[Load],
    ) -> list[Load]:
        """`earlier` has what is committed under the request's id. Only what differs is opened."""
        ledger = state.ledger(self.dataset)
        old = (old_loads.repeated_by(ledger, each.load) for each in wanted)
        earlier = [*filter(None, old), *earlier]
        answers = {load.id: load for load in earlier}
        unlike = {load.id for load in earlier if load.id in request.unlike and not load.checksum}
        unlike |= {load.id for load in earlier if self._is_other_run(load)}
        new = [
            each
            for each in wanted
            if not _repeats(answers.get(each.load.id), each.load) or each.load.id in unlike
        ]
        running = _running(ledger, request.id, wanted)
        indexes = (load.index for load in [*earlier, *(each.load for each in running)])
        overtaken = request.seen_index is not None and request.seen_index < max(indexes, default=0)
        if not new:
            if self.strict_ids and overtaken and running:  # whose other lines would win unnoticed
                raise _overtaken(request)
            if self.strict_ids and request.correct:  # a lost correction's replay would undo it
                state.check_takes(request.replay)
            return earlier if self.trial else self._rerun(state, entry, earlier, running, overtaken)
        has_lines = any(each.load.content != NO_LINES for each in wanted)
        for each in new:
            if before := answers.get(each.load.id) or _lacked_day(ledger, earlier, request):
                if request.op == "erase":
                    raise Conflict("that id is taken by an erasure with other content")
                corrections.check_declared(ledger, before, each.load, request.correct)
                if self.strict_ids and has_lines and not request.full:
                    corrections.check_stays_full(ledger, before, each.load)
                each.load = replace(each.load, corrects=True)
                each.corrects_us = before.time_us if each.load.history else 0
        if _resumes(running, new):
            new = list(map(_resumed, running, new))
        elif overtaken:
            raise _overtaken(request)
        state.check_takes(request.replay)
        # It stands for the label of the load whose place it takes, unless it names one.
        replaced = [each.load for each in running] or sorted(earlier, key=lambda e: e.time_us)
        label = request.seal or (replaced[-1].seal if replaced else None)
        for each in new:
            each.load, each.holds_seal = replace(each.load, seal=label), not self.revised
            each.keeps_users = self.by_loads and _keeps_users(request, wanted, each.load)
            if self.strict_ids and state.replaying:
                each.since_us = self._first_beginning_us(ledger, each)
            ledger.check_in_window(each.load.day, self.today[0])
            since_us = each.since_us if self.trial and each.load.full else 0
            answers[each.load.id] = replace(each.load, missing=each.missing(), since_us=since_us)
        check_may_commit(ledger, new, self.revised, self.shares_days)
        if len(wanted) > len(new):  # with the days that a correction leaves as they are
            repeats.check_across_forms(ledger, wanted)
        if not self.trial:
            self._open(state, new, running)
        return sorted(answers.values(), key=lambda load: load.id)

    def _first_beginning_us(self, ledger: Ledger, replay: OpenLoad) -> int:
        """A replayed full load keeps the rows that were saved while its first run was open."""
        own = (
            since_us
            for load, since_us in ledger.interrupted
            if load.has_lines_of(replay.load)
            and (load.id == replay.load.id or not replay.named)
            and not self._is_other_run(load)
        )
        replayed = (each.time_us for each in self.outlasting if each.day == replay.load.day)
        return min([replay.since_us, *own, *replayed])

    def _rerun(
        self,
        state: State,
        entry: Entry,
        loads: list[Load],
        running: list[OpenLoad],
        overtaken: bool,
    ) -> list[Load]:
        """The committed lines are the id's latest word, unless a later run has said otherwise."""
        ledger, request = state.ledger(self.dataset), self.request
        if self.revised:
            declared.convert_holds(ledger)
        if not overtaken:
            loads = [replace(load, index=entry.index) for load in loads]
            ledger.committed |= {load.id: load for load in loads if load.id in ledger.committed}
        if request.id and request.correct and not overtaken:
            for each in running:
                state.abort(ledger, each.load.id)
            if labels.held_by(ledger, request.id):
                labels.release(ledger, request.id, [], ledger.stamp(entry.time_us))
        saved_us = max(load.time_us for load in loads) if self.revised else 0
        if request.seal and ledger.seals.get(request.seal, -1) < saved_us:
            labels.seal(ledger, request.seal, ledger.stamp(entry.time_us))
        return loads

    def _open(self, state: State, new: list[OpenLoad], running: list[OpenLoad]) -> None:
        ledger = state.ledger(self.dataset)
        if self.revised:
            declared.convert_holds(ledger)
            tickets = {each.load.ticket for each in running}  # its own, if it is applied twice
            if tickets != {self.ticket} and (tickets or labels.held_by(ledger, new[0].load.name)):
                new = [replace(each, held_before=True) for each in new]
            if not self.by_loads or any(map(_changes_rows, new)):
                labels.hold(ledger, [each.load for each in new])
        if new[0].load.ticket == self.ticket and not any(each.staged for each in new):
            for each in running:
                state.abort(ledger, each.load.id, reopens=self.ticket)
        ledger.open_loads |= {each.load.id: each for each in new}
        if len(loads := ledger.last_touched()) > MAX_OPEN_LOADS:
            state.abandon(ledger, min(loads, key=lambda each: each.touched_us).load.id)


class BeginLoad(_Begin):
    """Open a load, or find the one that the request repeats."""

    request: LoadRequest
    erasure: str = ""  # as in `OpenLoad`

    def apply(self, state: State, entry: Entry) -> Load:
        ledger = self._ledger(state)
        new = self._new(ledger, entry, self.request)
        request = as_correction_of_half_done(ledger, self.request)
        if request.as_of and ledger.dataset.window_days:
            raise BadInput(f"dataset {self.dataset} has a window, so pass --day and not --as-of")
        if self.revised and request.id:
            days = corrections.days_of(ledger, request.id, self.today)
            days = [
                each for each in days if not (self.strict_ids and corrections.is_separate(each))
            ]
            corrections.check_one_form(days, request.id, "with --day-column")
        new.load = replace(new.load, id=request.id or new.load.id, as_of=request.as_of)
        new.load = replace(new.load, as_of_time=request.as_of_time)
        new.dated = exports.is_dated(request.as_of, self.today[1])
        if request.numbered:
            new.load = replace(new.load, row_prefix=request.numbered.prefix)
        new.any_day, new.numbered, new.night = request.any_day, request.numbered, request.night
        new.once, new.erasure = self.strict_ids, self.erasure
        (load,) = self._begin(state, entry, request, [new], _committed(ledger, request.id))
        if not (load.committed or self.trial):
            note_rerun(ledger, self.request.id, load.id)
        dates_it = self.revised and load.rows and not load.as_of and not self.trial
        if dates_it and new.load.exported and new.dated:  # its first run gave no date
            if self.by_loads:
                exports.remember(ledger, load.id)
            exports.note(ledger, new.load.exported, self.declared and load.op == "replace")
        return load


class BeginHistory(_Begin):
    """Open a load for each day whose lines differ from those that the history has committed."""

    request: HistoryRequest

    def apply(self, state: State, entry: Entry) -> list[Load]:
        ledger, request = self._ledger(state), self.request
        name, days = request.id or f"load-{self.ticket}", {each.day: each for each in request.days}
        if len(name) > MAX_HISTORY_ID:
            raise BadInput(f"with --day-column, an id has at most {MAX_HISTORY_ID} characters")
        ascend = all(a.day < b.day for a, b in pairwise(request.days))
        if not ascend or min(days, default=date.max) < request.first_day:
            raise BadInput(f"the history's days must ascend from its first, {request.first_day}")
        corrections.check_one_form(_committed(ledger, name), name, "with one --day")
        saved = {load.day: load for load in corrections.days_of(ledger, name, self.today)}
        earlier = {day: load for day, load in saved.items() if day and day >= request.first_day}
        if self.strict_ids:
            earlier = {day: e for day, e in earlier.items() if _is_own(e, request, days.get(day))}
        filled = [day for day, load in earlier.items() if load.content != NO_LINES]
        if ledger.forgotten and request.id:
            possible = old_loads.days_of(request, self.today[1])
            filled += [day for day in possible if old_loads.has(ledger, id_of_day(name, day))]
        if not (days or earlier or filled):  # an empty day records its id, and seals its label
            filled = [self.today[0]]
        wanted = []
        for day in sorted({*days, *filled}):
            lines = days.get(day) or DayLines(day=day, content=NO_LINES, bounds=[BUCKETS])
            wanted.append(new := self._new(ledger, entry, lines))
            full, new.any_day = request.full and day in days, request.any_day
            new.load = replace(new.load, id=id_of_day(name, day), history=name, full=full)
        loads = self._begin(state, entry, request, wanted, list(earlier.values()))
        if not self.trial:
            declared.drop_stand_ins(state, ledger, request, entry.time_us)
        return loads


class BeginLoadAnew(BeginLoad):
    """A command of its own, since a node of 0.9.0 would ignore a new field and get other rows."""

    other_runs: tuple[tuple[str, str], ...] = ()  # ids and tickets

    def _is_other_run(self, load: Load) -> bool:
        return (load.id, load.ticket) in self.other_runs


class BeginHistoryAnew(BeginHistory):
    other_runs: tuple[tuple[str, str], ...] = ()  # as in `BeginLoadAnew`

    def _is_other_run(self, load: Load) -> bool:
        return (load.id, load.ticket) in self.other_runs


def _overtaken(request: LoadSettings) -> NotReady:
    return NotReady(
        f"another run of load {request.id} began while this one read its files, and may have newer "
        "ones; run this again"
    )


def _changes_rows(running: OpenLoad) -> bool:
    """No job need wait for a load that does not."""
    return running.load.content != NO_LINES or running.load.corrects or running.load.full


def _keeps_users(request: LoadSettings, wanted: list[OpenLoad], load: Load) -> bool:
    """Whether it could drop users for a part that its files lack.

    Only farspan's loaders, which read files, send checksums. A load without lines has no parts.
    """
    from_files = any(each.load.checksum and each.load.content != NO_LINES for each in wanted)
    return from_files and (load.full or load.corrects) and not request.may_drop


def _is_own(load: Load, history: HistoryRequest, lines: DayLines | None) -> bool:
    """Whether a load with the id of a history's day is that day, for which it has these lines."""
    if not corrections.is_separate(load):
        return True
    if lines and (lines.checksum, history.op) != (load.checksum, load.op):
        raise Conflict(f"{load.id} is the id of a separate load; give this history another --id")
    return lines is not None


def _committed(ledger: Ledger, load_id: str | None) -> list[Load]:
    return [ledger.committed[load_id]] if load_id in ledger.committed else []


def _repeats(before: Load | None, load: Load) -> bool:
    return before is not None and before.has_lines_of(load) and before.full >= load.full


def _lacked_day(ledger: Ledger, earlier: list[Load], request: LoadSettings) -> Load | None:
    """What a day corrects that its history did not have: the first day that was saved.

    Earlier releases committed day by day. A history of theirs may be only half saved, and then a
    rerun finishes it. That is assumed without `correct`, or if its label was never sealed.
    """
    finishes = not request.correct or (request.seal and request.seal not in ledger.seals)
    whole = (load for load in earlier if load.history or not finishes)
    return min(whole, key=lambda load: load.time_us, default=None)


def _running(ledger: Ledger, name: str | None, wanted: list[OpenLoad]) -> list[OpenLoad]:
    """The open loads of the request's ids, or without one, of its lines."""
    ids, groups = {each.load.id for each in wanted}, dict[str, list[OpenLoad]]()
    if name:
        return [e for e in ledger.open_loads.values() if e.load.id in ids or e.load.name == name]
    for each in ledger.open_loads.values():
        if not each.named:
            groups.setdefault(each.load.name, []).append(each)
    return next((group for group in groups.values() if _resumes(group, wanted)), [])


def _resumes(running: list[OpenLoad], new: list[OpenLoad]) -> bool:
    def same(a: Load, b: Load) -> bool:
        forms = {(each.exported, each.full, bool(each.history)) for each in (a, b)}
        return a.has_lines_of(b) and len(forms) == 1

    return len(running) == len(new) and all(
        same(a.load, b.load) for a, b in zip(running, new, strict=True)
    )


def _resumed(running: OpenLoad, new: OpenLoad) -> OpenLoad:
    """A run that may replace fewer rows than the last must check the staged batches again."""
    alike = (running.any_day, running.numbered) == (new.any_day, new.numbered)
    return replace(
        running,
        staged=running.staged if alike else running.checked_until(0),
        night=new.night,
        declared=new.declared,
        again=new.again,
        by_loads=new.by_loads,
        load=replace(running.load, index=new.load.index, origin=new.load.origin),
        touched_us=new.touched_us,
        any_day=new.any_day,
        numbered=new.numbered,
        collides=False,
    )

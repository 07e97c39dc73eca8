"""Which stored rows a load or a batch must not replace. `writing.collisions` looks for them."""

from collections.abc import Callable, Iterable, Iterator
from datetime import date
from functools import partial
from itertools import islice
from typing import NamedTuple

from farspan.errors import Conflict
from farspan.rows.api import Load, LoadRequest, RowNumbers, id_of_empty_addition
from farspan.rows.batch import Op
from farspan.rows.state import FOREVER_US, Ledger, OpenLoad
from farspan.rows.table import exports, night_names
from farspan.rows.table.retention import Period

RECENT_LOADS = 1000  # whose names are read for each batch of a night


class Guard(NamedTuple):
    """Protects the records with a stamp in some periods, unless it is exempt.

    Both change as history is folded, so ask for them once the records have been read.
    """

    refusal: Conflict
    periods: Callable[[], list[Period]] = lambda: [(0, FOREVER_US)]
    exempt: Callable[[int], Iterable[int]] = lambda since_us: ()
    has_key: Callable[[str], bool] | None = None  # if it protects only some keys


def of_load(ledger: Ledger, running: OpenLoad) -> list[Guard]:
    load = running.load
    dated = [] if running.any_day else of_export(ledger, load.op, load.as_of, exports.FOR_LOAD)
    named = of_night(ledger, load) if running.night else []
    return [*dated, *named, *of_matrix(ledger, load, running.numbered)]


def last_change_us(ledger: Ledger, running: OpenLoad) -> int:
    """The stamp up to which the load must have been checked if it is to commit now."""
    load, numbered = running.load, running.numbered
    stamps = [0 if running.any_day else exports.last_newer_us(ledger, load.op, load.as_of)]
    if numbered and not may_replace(load, numbered, None):
        stamps.append(ledger.writers_of(load.day).last_us)
    if running.night and ledger.committed:
        stamps.append(next(reversed(ledger.committed.values())).time_us)
    return max(stamps)


def of_export(ledger: Ledger, op: Op, as_of: date | None, remedy: str) -> list[Guard]:
    if not (as_of and exports.newer_batches(ledger, op, as_of)):
        return []
    periods = partial(exports.newer_records, ledger, op, as_of)
    exempt = partial(exports.older_stamps, ledger, as_of)
    return [Guard(exports.undoes_batches(ledger, as_of, remedy), periods, exempt)]


def of_matrix(
    ledger: Ledger, matrix: Load | LoadRequest, numbered: RowNumbers | None
) -> list[Guard]:
    if not numbered or (known := _known_rows(ledger, matrix, numbered)) >= numbered.rows:
        return []

    def is_unknown(key: str) -> bool:
        number = key.removeprefix(numbered.prefix)
        return not number.isdecimal() or int(number) >= known

    def periods() -> list[Period]:
        """A matrix that it follows may have committed while the records were read."""
        nonlocal known
        known = _known_rows(ledger, matrix, numbered)
        return [(0, FOREVER_US)] if known < numbered.rows else []

    return [Guard(keys_collide(ledger.dataset.name), periods, has_key=is_unknown)]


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


def check_order(ledger: Ledger, load: Load | LoadRequest) -> None:
    """Raise Conflict if a night comes too late, whatever its keys."""
    if not (night := load.id) or _is_correction(ledger, night):
        return
    if load.op == "replace":
        check_night(ledger, night)
        if (later := _doubtful_night(ledger, night)) and (load.full or later.full):
            raise _undoes_night(ledger, night, later, is_sure=False)
    elif later := _later_full_night(ledger, night, load.as_of):
        raise Conflict(
            f"night {night} may count twice in dataset {ledger.dataset.name}, which has the later "
            f"full export {later.id}; if that lacks its lines, pass --any-day"
        )


def check_night(ledger: Ledger, night: str) -> None:
    """Raise Conflict unless a new night's name follows those that it can be compared with."""
    if later := _later_night(ledger, night):
        raise _undoes_night(ledger, night, later, is_sure=bool(night_names.days_in(night)))


def of_night(ledger: Ledger, load: Load) -> list[Guard]:
    """Where names leave the order open, it matters only for the users that both nights have."""
    if load.op != "replace" or _is_correction(ledger, load.id):
        return []
    if not (later := _doubtful_night(ledger, load.id)):
        return []
    refusal = _undoes_night(ledger, load.id, later, is_sure=False)
    return [Guard(refusal, lambda: [(later.time_us, FOREVER_US)])]


def _is_correction(ledger: Ledger, night: str) -> bool:
    """If so, the rules for corrections decide."""
    own = ledger.committed.get(night)
    return bool(own and (own.rows or ledger.writers_of(None).last_us > own.time_us))


def _undoes_night(ledger: Ledger, night: str, later: Load, is_sure: bool) -> Conflict:
    return Conflict(
        f"night {night} would replace newer rows of dataset {ledger.dataset.name}, which has "
        f"those of {later.id}; to load it, pass --any-day, and {exports.RELOAD}"
        + ("" if is_sure else "; if it is in fact the newest, pass --any-day this once")
    )


def _later_full_night(ledger: Ledger, night: str, as_of: date | None) -> Load | None:
    """The last full load, if it would have dropped this addition had that come in time."""
    loads = reversed(ledger.committed.values())
    since: list[Load] = []
    while (full := next(loads, None)) and not full.full:
        since.append(full)
    if not (full and full.rows) or _is_mistyped(ledger, full):
        return None
    if as_of and full.as_of and as_of < full.as_of:
        return full
    ahead = night_names.compare(night, full.id, _is_night(full))
    if night_names.days_in(night):
        return full if (ahead or 0) > 0 else None
    # Other names may have gone round, or be numbered apart. So the site must have passed its place.
    before = list(islice(loads, RECENT_LOADS))
    if any(each.id == id_of_empty_addition(night) for each in before):
        is_later = night_names.may_follow(full.id, night) if ahead is None else ahead > 0
        return full if is_later else None
    is_next = next((own < 0 for _, own in _comparable(night, since)), False)
    is_passed = any(own < 0 for _, own in _comparable(night, before))
    return full if (ahead or 0) > 0 and is_passed and not is_next else None


def _doubtful_night(ledger: Ledger, night: str) -> Load | None:
    """Of the nights of other series that may be later, a full one or else the first.

    Its own series' additions come in any order, and an export may follow its own parts.
    """
    latest = islice(reversed(ledger.committed.values()), RECENT_LOADS)
    nights = [each for each in latest if each.rows and _is_night(each)]
    own, last = night_names.spelling(night), None
    series: dict[tuple[str, ...], list[Load]] = {}  # all that replace rows count as one
    for each in nights:
        if (spelling := night_names.spelling(each.id)) == own:
            last = last or (each if each.op == "replace" else None)
        elif each.op == "replace":
            series.setdefault((), []).append(each)
        elif not each.id.startswith(night):
            series.setdefault(("add", *spelling), []).append(each)
    later = (each for others in series.values() for each in _later_of(others, night, last))
    return min(later, key=lambda each: (not each.full, each.time_us), default=None)


def _later_of(others: list[Load], night: str, last: Load | None) -> list[Load]:
    """Those that may be later, since the `last` of the night's series. The newest come first.

    There is none once the loads have shown that the two series are numbered apart.
    """
    since = [each for each in others if not last or each.time_us > last.time_us]
    later: list[Load] = []
    passed: list[Load] = []
    for each in since:
        is_later = night_names.may_follow(each.id, night) and not _is_followed(each, passed)
        (later if is_later else passed).append(each)
    if not (later and last):
        return later
    before = {tuple(night_names.spelling(e.id)): e.id for e in reversed(others[len(since) :])}
    if any(night_names.may_follow(each, last.id) for each in before.values()):
        return []
    if before and since[-1].op == "add":  # an addition may be late, or share the last one's number
        return later
    # In one numbering, the other series would have gone on from above the last night's number.
    has_own_numbers = night_names.compare(last.id, since[-1].id) is None
    return [] if has_own_numbers and not night_names.may_follow(since[-1].id, last.id) else later


def _is_mistyped(ledger: Ledger, load: Load) -> bool:
    return bool(load.as_of and load.as_of > (ledger.newest_export or date.min))


def _is_night(load: Load) -> bool:
    return load.seal == load.id or load.as_of in night_names.days_in(load.id)


def _later_night(ledger: Ledger, night: str) -> Load | None:
    """Additions come in any order, so it looks back as far as the last night that replaced rows."""
    passed: list[Load] = []
    for load, ahead in _comparable(night, reversed(ledger.committed.values())):
        if _is_mistyped(ledger, load):
            continue
        if ahead <= 0:
            passed.append(load)
        elif not (night_names.is_higher_week(night, load.id) and _is_followed(load, passed)):
            return load
        if load.op == "replace":
            if night_names.days_in(night):
                return None
            replacing = (each for each in ledger.committed.values() if each.op == "replace")
            first, _ = next(_comparable(night, replacing))
            return load if night_names.is_between(night, first.id, load.id) else None
    return None


def _is_followed(night: Load, newer: list[Load]) -> bool:
    """A name of a cycle only seems to be ahead, if one that is behind has come after it."""
    return any((night_names.compare(each.id, night.id) or 0) < 0 for each in reversed(newer))


def _comparable(night: str, loads: Iterable[Load]) -> Iterator[tuple[Load, int]]:
    """Those with rows and with a name like the night's, each with how far it is ahead of that."""
    for load in loads:
        is_night = _is_night(load)
        if load.rows and (ahead := night_names.compare(night, load.id, is_night)) is not None:
            yield load, ahead


def _known_rows(ledger: Ledger, matrix: Load | LoadRequest, numbered: RowNumbers) -> int:
    """How many of its first keys may have rows, since the matrices that it follows had them."""
    if may_replace(matrix, numbered, None):
        return numbered.rows
    own, follows, most = ledger.committed.get(matrix.id or ""), False, 0
    if own and own.row_prefix not in (None, numbered.prefix):
        return 0
    for load in reversed(ledger.committed.values()):
        if load.rows and load.day == matrix.day:
            has_keys = load.row_prefix == numbered.prefix
            # Earlier releases recorded neither a checksum nor a prefix.
            if has_keys or not load.checksum:
                follows = follows or may_replace(matrix, numbered, load)
                most = max(most, load.rows + load.erased_rows) if follows else 0
            if (has_keys and not follows) or load.full or most >= numbered.rows:
                break
    return most

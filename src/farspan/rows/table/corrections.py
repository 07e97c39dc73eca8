"""When a load may take the place of an earlier one of its id. It must change no other load."""

from datetime import date, timedelta
from itertools import takewhile

from farspan.errors import Conflict
from farspan.rows.api import Load, id_of_day
from farspan.rows.state import Ledger, OpenLoad, Retirement

KEPT_APART = 8  # additions to a day; each costs a record for every user that it has


def days_of(ledger: Ledger, history: str, today: tuple[date, date]) -> list[Load]:
    """Its committed days that can be in the window, given the earliest and latest today."""
    first = ledger.first_day(today[0]) or date.max
    days = (first + timedelta(number) for number in range((today[1] - first).days + 2))
    found = ((day, ledger.committed.get(id_of_day(history, day))) for day in days)
    return [load for day, load in found if load and load.day == day]


def is_separate(load: Load) -> bool:
    """Whether it only has an id like those of a history's days.

    Releases before 0.8.0 recorded neither the history nor a checksum.
    """
    return bool(load.checksum) and not load.history


def takes_back(before: Load | None) -> bool:
    """Whether there is anything that a correction of this load must undo."""
    return bool(before and (before.rows or before.full))


def check_one_form(others: list[Load], name: str, form: str) -> None:
    """A load does not take the place of a history of its id, nor the other way round."""
    if any(load.rows for load in others):
        raise Conflict(
            f"load {name} was saved {form}, and its lines would count twice; first take it "
            f"back, by loading a table without lines {form}, --id {name} and --correct"
        )


def check_declared(ledger: Ledger, before: Load, load: Load, correct: bool) -> None:
    """Raise Conflict unless the load is meant to correct the one before, and has its form."""
    subject = f"load {load.name} of dataset {ledger.dataset.name}"
    if before.day != load.day and not load.history:
        raise Conflict(f"{subject} is of {before.day}; give the load of {load.day} another --id")
    if not correct:
        same = before.has_lines_of(load)
        had = "other lines" if before.content else "lines that an earlier release did not record"
        had = "these lines, but not --full" if load.full > before.full and same else had
        raise Conflict(f"{subject} had {had}; to put this one in its place, pass --correct")
    if not load.day:
        check_stays_full(ledger, before, load)


def check_stays_full(ledger: Ledger, before: Load, load: Load) -> None:
    """No correction brings back what a full load has dropped."""
    if before.id == load.id and before.full and not load.full:
        raise Conflict(
            f"load {load.name} of dataset {ledger.dataset.name} was a full one, and has dropped "
            "all earlier rows; correct it with --full and every row that should be there"
        )


def check_alone(ledger: Ledger, running: OpenLoad) -> None:
    """Raise Conflict if the load is a correction that would change what another has saved."""
    load, before = running.load, ledger.committed.get(running.load.id)
    if load.day and (load.full or takes_back(before)) and _shares_day(ledger, load):
        raise refusal(ledger, load, f"other loads or batches have rows in {load.day} too")
    if before and not load.day and (why := _why_not(ledger, before, load)):
        raise refusal(ledger, load, why)


def retires_addition(ledger: Ledger, load: Load) -> bool:
    """Whether it corrects an addition to a shared day, whose rows can still be told from others.

    A sum has no order, so it then makes no difference that its own rows come last.
    """
    before = ledger.committed.get(load.id)
    if not (load.day and before and before.rows and before.op == load.op == "add"):
        return False
    # A load without a checksum may be of an early release, with a stamp for each batch.
    since_us = max(ledger.last_summed_us + 1, ledger.writers_of(load.day).full_since_us)
    unfolded = before.checksum and before.time_us >= since_us
    return _shares_day(ledger, load) and bool(
        before.time_us in ledger.writers_of(load.day).apart
        or (unfolded and _only_added_to(ledger, load.day, before.time_us))
    )


def retire(ledger: Ledger, addition: Load, time_us: int) -> None:
    writers, stamp_us = ledger.writers_of(addition.day), addition.time_us
    ledger.retired.append(Retirement(addition.id, stamp_us, stamp_us, time_us, addition.day))
    writers.apart = [each for each in writers.apart if each != stamp_us]
    writers.note(addition.id, time_us)  # the day has changed, even if no row comes in its place


def keep_apart(ledger: Ledger, load: Load) -> None:
    if load.day and load.rows and load.op == "add":
        writers = ledger.writers_of(load.day)
        writers.apart = [*writers.apart, load.time_us][-KEPT_APART:]


def needs_new_keys(ledger: Ledger, running: OpenLoad) -> bool:
    """Whether a correction brings its first rows to a shared day, so that it may change none.

    Additions may meet, since a sum has no order.
    """
    load, before = running.load, ledger.committed.get(running.load.id)
    if not load.day or load.full or takes_back(before) or not _shares_day(ledger, load):
        return False
    since_us = before.time_us if before else running.corrects_us
    return not (load.op == "add" and _only_added_to(ledger, load.day, since_us))


def refusal(ledger: Ledger, load: Load, why: str) -> Conflict:
    advice = (
        f"load all files of {load.day} with --full and a new --id instead"
        if load.day
        else "load the rows as they should now be under a new --id, with --op replace, and if "
        "some rows must go, with --full"
    )
    subject = f"load {load.name} of dataset {ledger.dataset.name}"
    return Conflict(f"{subject} cannot be corrected, since {why}; {advice}")


def _shares_day(ledger: Ledger, load: Load) -> bool:
    """Whether it is a correction, and rows of others count in its day."""
    writers = ledger.writers_of(load.day)
    has_rows = writers.last_us >= max(1, writers.full_since_us)
    return load.corrects and has_rows and not writers.is_only(load.id)


def _why_not(ledger: Ledger, before: Load, load: Load) -> str | None:
    """In a dataset without a window."""
    writers = ledger.writers_of(None)
    if writers.last_us > before.time_us:
        return "later loads or batches have followed it"
    if before.full and not writers.is_only(load.id):
        return "other loads or batches were saved while it was open"
    can_retire = ledger.newest and ledger.newest.load == load.id
    if takes_back(before) and not (load.full or can_retire):
        return "the rows that it changed are not kept"
    return None


def _only_added_to(ledger: Ledger, day: date, since_us: int) -> bool:
    """Whether the receipts reach back to that stamp, and have only additions to the day since."""
    receipts = ledger.receipts.values()
    later = list(takewhile(lambda each: each.time_us > since_us, reversed(receipts)))
    own = (each for each in later if each.day == day and (each.rows or each.full_since_us))
    return len(later) < len(receipts) and all(each.op == "add" for each in own)

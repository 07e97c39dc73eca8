"""How much of what is left a job may spend, so that the nights last. No I/O and no clock."""

import math
from collections.abc import Iterable, Iterator
from datetime import timedelta

from farspan.exposure.api import Standing
from farspan.exposure.books import SLACK, Books, Purpose, Window, used_up
from farspan.specs import Allowance

YEAR_NIGHTS = 365
NIGHTS_SHARE = 0.55  # of the limit; the rest is for first jobs, trends and refusals
COLD_SHARE = 0.3  # of the limit, at most
COLD_MARGIN = 1.5  # for its further passes
SPARE_SHARE = 0.35  # of what the nights can spare, for one job
THINNEST_NIGHT = 1 / 4  # of the full pace, however much other jobs take; it doubles sigma
THINNEST_COLD = 1 / 16  # of a night at the full pace


def repeated(books: Books, purpose: Purpose, asked: Allowance | None = None) -> Allowance | None:
    """What the same job has had. With that, its repeat has the same bits, and is free.

    A renewal or another limit may allow more, so a job then gets that only if it has `asked`.
    """
    same = [bill for bill in reversed(books.bills) if bill.purpose.identity == purpose.identity]
    if any(bill.allowance == asked for bill in same):
        return asked
    return next((bill.allowance for bill in same if bill.purpose.terms == purpose.terms), None)


def offer(
    books: Books, limit: float, purpose: Purpose, window: Window | None = None, ahead: int = 0
) -> Allowance:
    """What this site lets a new job spend. Raises `Refused` if that is too little to be of use.

    `ahead` counts the unfinished cold jobs, which take their shares first.
    """
    full, left = _full_pace(limit, window), limit - books.spent(window)
    share = SPARE_SHARE * (1 - COLD_MARGIN * SPARE_SHARE) ** ahead
    if purpose.warm:
        pace = _pace(books, limit, window)
        usual = pace / (1 + books.models_beside(purpose.model)) / (1 + books.nightly_twins)
        if usual <= left * SLACK:
            spare = max(0.0, _spare(books, limit, window, pace))
            return Allowance(usual, usual + share * spare)
    else:
        affordable = share * _spare(books, limit, window, THINNEST_NIGHT * full)
        if affordable >= THINNEST_COLD * full:
            usual = _stepped(COLD_SHARE * limit, affordable)
            return Allowance(usual, COLD_MARGIN * usual)
    raise used_up(purpose.warm, limit - left, limit, window)


def least(offers: Iterable[Allowance]) -> Allowance:
    """What every site allows."""
    pairs = [(each.usual, each.most) for each in offers] or [(0.0, 0.0)]
    return Allowance(*map(min, zip(*pairs, strict=True)))


def kept_for_nights(books: Books, limit: float, window: Window | None) -> float:
    """The part of what is left that no cold job may take, whatever its allowance."""
    spare = _spare(books, limit, window, THINNEST_NIGHT * _full_pace(limit, window))
    return limit - books.spent(window) - spare


def standing(books: Books, dataset: str, limit: float, window: Window | None) -> Standing:
    """As status shows it."""
    pace, spent = _pace(books, limit, window), books.spent(window)
    nights_left: int | None = int(max(0.0, limit - spent) * SLACK / pace)
    if window:
        short = (n for n, room in _rooms(books, limit, window) if n * pace > room * SLACK)
        nights_left = next((max(0, n - 1) for n in short), None)
    last = next((b.purpose.model for b in reversed(books.bills) if b.purpose.warm), None)
    before = Books(bills=books.bills[:-1])
    return Standing(
        dataset=dataset,
        limit=limit,
        spent=spent,
        nightly=pace
        / (1 + (before.models_beside(last) if last else 0))
        / (1 + books.nightly_twins),
        nights_left=nights_left,
        renewal=books.renewal,
    )


def _full_pace(limit: float, window: Window | None) -> float:
    return NIGHTS_SHARE * limit / (window.days + 1 if window else YEAR_NIGHTS)


def _rooms(books: Books, limit: float, window: Window | None) -> Iterator[tuple[int, float]]:
    """Numbers of nights from now, each with the room that there is for them all."""
    spent = books.spent(window)
    if window is None:
        yield max(1, round(YEAR_NIGHTS - books.nights)), limit - spent
        return
    owed, first = books.owed(), books.first_day(window)
    for night in range(window.days + 1):
        yield night + 1, limit - spent
        spent -= owed.get(first + timedelta(night), 0.0)


def _pace(books: Books, limit: float, window: Window | None) -> float:
    """A night's exposure, for all models together."""
    full = _full_pace(limit, window)
    lasting = min(room / nights for nights, room in _rooms(books, limit, window))
    return _stepped(full, max(lasting, THINNEST_NIGHT * full))


def _spare(books: Books, limit: float, window: Window | None, pace: float) -> float:
    """What can be spent now, and still leave room for the nights at this pace."""
    return min(room - nights * pace for nights, room in _rooms(books, limit, window))


def _stepped(top: float, most: float) -> float:
    """Down from `top` by quarter octaves, so that small differences seldom change a job's bits."""
    return top / 2 ** (max(0, math.ceil(4 * math.log2(top / most) - 1e-6)) / 4)

"""What the name of a night says about its day, and about its place among other nights."""

import re
from contextlib import suppress
from datetime import date
from typing import NamedTuple

YEAR = r"(?<!\d)(20\d\d)"
YEAR_FIRST = YEAR + r"(?:(\d\d)(\d\d)|[-_.](\d\d?)[-_.](\d\d?))"
MONTHS = "january february march april may june july august september october november december"
WEEKDAYS = "monday tuesday wednesday thursday friday saturday sunday"


class _Parts(NamedTuple):
    shape: list[str]  # its words, with a sign in the place of each of the following
    months: list[int]
    numbers: list[int]
    weekdays: list[int]


def days_in(night: str) -> list[date]:
    """Those that parts of the name spell with the year first, or the first of its ISO week."""
    days = []
    for found in re.findall(YEAR_FIRST, night):
        with suppress(ValueError):
            days.append(date(*map(int, filter(None, found))))
    with suppress(ValueError):
        days += [date.fromisoformat(night)] if "W" in night else []
    return days


def compare(night: str, other: str, is_night: bool = True) -> int | None:
    """Positive if the other name is a later night's. None if the names have nothing in common.

    Unless it is known that the other `is_night`, it must be spelled in the same way.
    """
    days, its_days, own, its = days_in(night), days_in(other), _parts(night), _parts(other)
    alike = own.shape == its.shape
    if (is_night or alike) and days and its_days and (apart := max(its_days) - max(days)):
        return apart.days
    if not alike:
        return None
    steps = [
        *(_ahead(a, b, 12) for a, b in zip(own.months, its.months, strict=True)),
        *(b - a for a, b in zip(own.numbers, its.numbers, strict=True)),
        *(_ahead(a, b, 7) for a, b in zip(own.weekdays, its.weekdays, strict=True)),
    ]
    return next(filter(None, steps), 0)


def _ahead(place: int, other: int, cycle: int) -> int:
    """Nights move on far more often than they are late, so late means up to a third of a cycle."""
    steps = (other - place) % cycle
    return steps if steps <= cycle // 3 else steps - cycle


def _parts(night: str) -> _Parts:
    parts = _Parts([], [], [], [])
    for number, word in re.findall(r"(\d+)(?:st|nd|rd|th)?|([a-z]+)", night.lower()):
        if number:
            parts.numbers.append(int(number))
        elif months := _places(word, MONTHS):
            word = "M"
            parts.months.extend(months)
        elif weekdays := _places(word, WEEKDAYS):
            word = "W"
            parts.weekdays.extend(weekdays)
        parts.shape.append(word)
    return parts


def _places(word: str, names: str) -> list[int]:
    """Of the name that the word spells or abbreviates."""
    return [at for at, name in enumerate(names.split()) if len(word) > 2 and name.startswith(word)]

"""What the name of a night says about its day, and about its place among other nights."""

import re
from contextlib import suppress
from datetime import date
from typing import NamedTuple

YEAR = r"(?<!\d)(20\d\d)"
YEAR_FIRST = YEAR + r"(?:(\d\d)(\d\d)|[-_.](\d\d?)[-_.](\d\d?))"
MONTHS = "january february march april may june july august september october november december"
WEEKDAYS = "monday tuesday wednesday thursday friday saturday sunday"
MONTH, WEEKDAY, NUMBER = "M", "W", "N"
_RANKS = {MONTH: 0, NUMBER: 1, WEEKDAY: 2}  # the order in which they decide


class _Part(NamedTuple):
    kind: str  # MONTH, WEEKDAY, NUMBER, or else the word itself
    place: int = 0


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
    alike = [part.kind for part in own] == [part.kind for part in its]
    if (is_night or alike) and days and its_days and (apart := max(its_days) - max(days)):
        return apart.days
    if not alike:
        return None
    wraps = not days and all(part.kind != MONTH for part in own)
    pairs = sorted(zip(own, its, strict=True), key=lambda pair: _RANKS.get(pair[0].kind, 1))
    for (kind, place), (_, its_place) in pairs:
        if place == its_place:
            continue
        if kind != NUMBER:
            return _ahead(place, its_place, 12 if kind == MONTH else 7)
        # A bare number may start again, and the shortest such cycle falls from 7 to 1.
        return -1 if wraps and 7 * max(place, 1) <= its_place else its_place - place
    return 0


def _ahead(place: int, other: int, cycle: int) -> int:
    """Nights move on far more often than they are late, so late means up to a third of a cycle."""
    steps = (other - place) % cycle
    return steps if steps <= cycle // 3 else steps - cycle


def _parts(night: str) -> list[_Part]:
    parts = []
    for number, half, word in re.findall(r"(\d+)(?:st|nd|rd|th|([ap]m))?|([a-z]+)", night.lower()):
        if half:
            hhmm = int(number) * (100 if len(number) <= 2 else 1)
            parts.append(_Part(NUMBER, hhmm % 1200 + 1200 * (half == "pm")))
        elif number:
            parts.append(_Part(NUMBER, int(number)))
        elif months := _places(word, MONTHS):
            parts.append(_Part(MONTH, *months))
        elif weekdays := _places(word, WEEKDAYS):
            parts.append(_Part(WEEKDAY, *weekdays))
        else:
            parts.append(_Part(word))
    return parts


def _places(word: str, names: str) -> list[int]:
    """Of the name that the word spells or abbreviates."""
    return [at for at, name in enumerate(names.split()) if len(word) > 2 and name.startswith(word)]

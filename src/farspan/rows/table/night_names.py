"""What the name of a night says about its day, and about its place among other nights.

A name is a load's id, and so is used once. Hence names must go up, except from the last of a week
or a year. One that can be read both as late and as the next counts as late.
"""

import re
from contextlib import suppress
from datetime import date
from itertools import pairwise, takewhile
from typing import NamedTuple

YEAR = r"(?<!\d)(20\d\d)"
YEAR_FIRST = YEAR + r"(?:(\d\d)(\d\d)|[-_.](\d\d?)[-_.](\d\d?))"
MONTHS = "january february march april may june july august september october november december"
WEEKDAYS = "monday tuesday wednesday thursday friday saturday sunday"
TIMES = {"am": 0, "morning": 0, "noon": 1, "midday": 1, "pm": 2, "afternoon": 2, "evening": 3}
MONTH, WEEKDAY, NUMBER, TIME = "M", "W", "N", "T"
_CYCLES = {MONTH: 12, WEEKDAY: 7}
_TURNS = {  # from the end of a week or a year to the start of the next
    WEEKDAY: {(6, 0)},
    MONTH: {(11, 0)},
    NUMBER: {(52, 0), (53, 0), (52, 1), (53, 1), (365, 1), (366, 1), (1231, 101)},
}


class _Part(NamedTuple):
    kind: str  # MONTH, WEEKDAY, NUMBER, TIME, or else the word itself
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
    """Positive if the other name may be a later night's. None if they have nothing in common.

    Unless it is known that the other `is_night`, it must be spelled in the same way.
    """
    days, its_days, own, its = days_in(night), days_in(other), _parts(night), _parts(other)
    alike = [part.kind for part in own] == [part.kind for part in its]
    if (is_night or alike) and days and its_days and (apart := max(its_days) - max(days)):
        return apart.days
    if not ((is_night or alike) and (differences := _differences(own, its))):
        return 0 if alike else None
    if days:  # `1-pm` follows `11-am`
        _, place, its_place = min(differences, key=lambda each: each[0] != TIME)
        return its_place - place
    (kind, place, its_place), *rest = differences
    ahead = its_place - place
    if kind == WEEKDAY and any(1 <= a < b <= 31 and (b - a - ahead) % 7 == 0 for _, a, b in rest):
        return 1  # the numbers fit as days of one month
    if _TURNS.get(kind, set()) & {(place, its_place), (its_place, place)}:
        return -ahead
    if (cycle := _CYCLES.get(kind)) and ahead % cycle <= cycle // 3:
        return 1  # it may be from the end of the cycle before
    return ahead


def is_between(night: str, first: str, last: str) -> bool:
    """Whether names of one spelling have passed it on their way, even if they started again."""
    steps = pairwise(map(_parts, (first, night, last, first)))
    return sum(a < b for step in steps for _, a, b in _differences(*step)[:1]) == 2


def _differences(own: list[_Part], its: list[_Part]) -> list[tuple[str, int, int]]:
    """The kinds and places of the parts that differ, as far as the names are spelled alike.

    With a month, they are read as a date.
    """
    pairs = takewhile(lambda pair: pair[0].kind == pair[1].kind, zip(own, its, strict=False))
    found = [(a.kind, a.place, b.place) for a, b in pairs if a != b]
    if any(part.kind == MONTH for part in own):
        found.sort(key=lambda each: (MONTH, NUMBER, WEEKDAY, TIME).index(each[0]))
    return found


def _parts(night: str) -> list[_Part]:
    parts = []
    for number, half, word in re.findall(r"(\d+)(?:st|nd|rd|th|([ap]m))?|([a-z]+)", night.lower()):
        if half:
            hhmm = int(number) * (100 if len(number) <= 2 else 1)
            parts.append(_Part(NUMBER, hhmm % 1200 + 1200 * (half == "pm")))
        elif number:
            parts.append(_Part(NUMBER, int(number)))
        elif word in TIMES:
            parts.append(_Part(TIME, TIMES[word]))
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

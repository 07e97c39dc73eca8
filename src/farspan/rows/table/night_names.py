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
WEEKS = ("w", "wk", "week")
_HASH = re.compile(r"\b(?![\da-f]*(feb|dec))(?=\d*[a-f])[\da-f]{7,}\b.*")  # and all after it
_CYCLES = {MONTH: 12, WEEKDAY: 7}
_WEEKS_A_YEAR = 53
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
    (kind, place, its_place), *rest = differences
    ahead = its_place - place
    if days:
        return ahead
    if _is_days_after(own, its) or _is_days_after(its, own):
        return 1 if _is_days_after(its, own) else -1
    if kind == WEEKDAY and any(1 <= a < b <= 31 and (b - a - ahead) % 7 == 0 for _, a, b in rest):
        return 1  # the numbers fit as days of one month
    if _TURNS.get(kind, set()) & {(place, its_place), (its_place, place)}:
        return -ahead
    cycle = _WEEKS_A_YEAR if (_week(own), _week(its)) == (place, its_place) else _CYCLES.get(kind)
    if cycle and ahead % cycle <= cycle // 3:
        return 1  # it may be from the end of the cycle before
    return ahead


def may_follow(other: str, night: str) -> bool:
    """Whether the other name is a later night's by one reading, though it is spelled otherwise.

    `full-7` and `delta-6` may share their numbers, and `jan-5-2` may be a second `jan-5`.
    """
    own, its, rest = _parts(night), _parts(other), other.removeprefix(night)
    if rest != other and len(own) < len(its) and own == its[: len(own)]:
        is_time = re.search(r"(?i)\d(\d|[-_.]?[ap]m)", rest) or its[len(own)].kind == TIME
        return not is_time  # the day's last export may follow those of its hours
    if days_in(night) or days_in(other) or (_week(own) is None) != (_week(its) is None):
        return False  # their numbers count other things
    own, its = ([part for part in each if part.kind in _TURNS] for each in (own, its))
    if [part.kind for part in own] != [part.kind for part in its]:
        return False
    first = _differences(own, its)[:1]
    return any(a < b and (b, a) not in _TURNS[kind] for kind, a, b in first)


def spelling(night: str) -> list[str]:
    """What the names of one series of nights have in common."""
    return [part.kind for part in _parts(night)]


def is_between(night: str, first: str, last: str) -> bool:
    """Whether it skips ahead to where the names have been before they started again."""
    own, its = _parts(night), _parts(last)
    for kind, place, its_place in _differences(own, its)[:1]:
        is_next = place == its_place + 1 or (its_place, place) in _TURNS.get(kind, ())
        shares_month = any(part.kind == MONTH and part in its for part in own)
        shares_day = own[0].kind == WEEKDAY and own[0] == its[0]
        if is_next or shares_month or shares_day or _is_days_after(own, its):
            return False
    steps = pairwise([_parts(first), own, its, _parts(first)])
    return sum(a < b for step in steps for _, a, b in _differences(*step)[:1]) == 2


def is_higher_week(night: str, other: str) -> bool:
    """If so, the other can be ahead only as a week of the next year."""
    own, its = _week(_parts(night)), _week(_parts(other))
    return own is not None and its is not None and own > its and not days_in(night)


def _week(parts: list[_Part]) -> int | None:
    """Its first number, if that can be a week of a year."""
    for before, part in pairwise([_Part(""), *parts]):
        if part.kind == NUMBER:
            return part.place if before.kind in WEEKS and part.place <= _WEEKS_A_YEAR else None
    return None


def _is_days_after(own: list[_Part], its: list[_Part]) -> bool:
    """Whether its weekday and its number, as a day of the month, are the same few days ahead."""
    found = {kind: (place, its_place) for kind, place, its_place in _differences(own, its)[:2]}
    if found.keys() != {WEEKDAY, NUMBER}:
        return False
    (weekday, its_weekday), (day, its_day) = found[WEEKDAY], found[NUMBER]
    days = (weekday - its_weekday) % 7  # six would also be the day before
    return days < 6 and max(day, its_day) <= 31 and its_day + days - day in (0, 28, 29, 30, 31)


def _differences(own: list[_Part], its: list[_Part]) -> list[tuple[str, int, int]]:
    """The kinds and places of the parts that differ, as far as the names are spelled alike."""
    pairs = takewhile(lambda pair: pair[0].kind == pair[1].kind, zip(own, its, strict=False))
    return [(a.kind, a.place, b.place) for a, b in pairs if a != b]


def _parts(night: str) -> list[_Part]:
    """In the order in which they decide: as written, but a month and its day or a week go first."""
    text = re.sub(YEAR_FIRST, " date ", night) if days_in(night) else night
    parts: list[_Part] = []
    for number, word in re.findall(r"(\d+)(?:st|nd|rd|th)?|([a-z]+)", _HASH.sub("", text.lower())):
        if number:
            parts.append(_Part(NUMBER, int(number)))
        elif word in ("am", "pm") and (hhmm := _take_time(parts, text)) is not None:
            parts.append(_Part(NUMBER, hhmm % 1200 + 1200 * (word == "pm")))
        elif word in TIMES:
            parts.append(_Part(TIME, TIMES[word]))
        elif months := _places(word, MONTHS):
            parts.append(_Part(MONTH, *months))
        elif weekdays := _places(word, WEEKDAYS):
            parts.append(_Part(WEEKDAY, *weekdays))
        else:
            parts.append(_Part(word))
    kinds = [part.kind for part in parts]
    if MONTH in kinds:
        firsts = [kinds.index(kind) for kind in (MONTH, NUMBER) if kind in kinds]
    else:
        end = max((at + 2 for at, kind in enumerate(kinds[:-1]) if kind in WEEKS), default=0)
        firsts = [at for at in range(end) if kinds[at] != WEEKDAY]
    return [parts[at] for at in dict.fromkeys([*firsts, *range(len(parts))])]


def _take_time(before: list[_Part], text: str) -> int | None:
    """Remove the numbers before `am` or `pm` that are a time, and not the day as in `jan-5-pm`."""
    kinds = [part.kind for part in before]
    count = len(list(takewhile(NUMBER.__eq__, kinds[:-3:-1])))
    if not {"date", WEEKDAY} & set(kinds) or MONTH in kinds:
        touches = bool(re.search(r"(?i)\d[ap]m", text))
        count = min(count, max(kinds.count(NUMBER) - 1, touches))
    if not count:
        return None
    last = before.pop().place
    return 100 * before.pop().place + last if count == 2 else last * (100 if last <= 12 else 1)


def _places(word: str, names: str) -> list[int]:
    """Of the name that the word spells or abbreviates."""
    return [at for at, name in enumerate(names.split()) if len(word) > 2 and name.startswith(word)]

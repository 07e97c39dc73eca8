"""What folders such as `item=7` and `day=2027-01-05` say about the lines below them."""

import re
from collections.abc import Mapping
from contextlib import suppress
from datetime import date
from pathlib import PurePosixPath
from typing import NamedTuple
from urllib.parse import unquote

from farspan.errors import BadInput
from farspan.inputs.roles import is_time, role_of

# How Hive, DuckDB, pandas, R and databases write a gap, and how a float is printed.
GAP = r"(?i)|null|none|nan|nat|na|n/a|<na>|\\n"
FLOAT = r"(?i)[+-]?(\d+\.0*|\d+(\.\d+)?e[+-]\d+|\d\.\d+e\d+|inf(inity)?)"
DATE = r"(\d{4})([-/_.]?)(\d\d)\2(\d\d)([-T _]?\d\d.*)?|(\d{4})-(\d\d?)(-(\d\d?))?"
WHOLE_DATE = r"20\d\d([-/_.]?)(0[1-9]|1[0-2])\1(0[1-9]|[12]\d|3[01])([-T _]\d\d.*|[01]\d|2[0-3])?"
OF_TIME = r"(?i)date|day|time|ymd|mmdd|^pt$"
DATED_FOLDERS = r"/(20\d\d)(?:(0[1-9]|1[0-2])([0-3]\d)|[-/_.](0?[1-9]|1[0-2])[-/_.]([0-3]?\d))(?=/)"
UNESCAPED = r"[^/]*/[^=/]+/(.*/)?part\.\d+\.parquet$"  # as in `item=AC/DC/part.0.parquet`


class Partition(NamedTuple):
    value: str | None  # text, so that `007` is not `7`
    outside: bool = False  # it is in every path that the user gave, so may be no part of the table


def parse(folder: str) -> tuple[str, str | None] | None:
    """The column and the value in a folder's name, if it has them."""
    if not is_partition(folder):
        return None
    name, _, value = (unquote(part, errors="strict") for part in folder.partition("="))
    return name, None if value == "__HIVE_DEFAULT_PARTITION__" else value


def is_partition(folder: str) -> bool:
    return folder.find("=") > 0


def is_date(folder: str) -> bool:
    return re.fullmatch(r"20\d\d(-?)[01]\d\1[0-3]\d", folder) is not None


def date_in(folder: PurePosixPath) -> str | None:
    """The last date that whole folders of a path spell, such as `2027-01-05` or `2027/01/05`."""
    found = re.findall(DATED_FOLDERS, f"{folder}/")
    return "{}-{:0>2}-{:0>2}".format(*filter(None, found[-1])) if found else None


def day_of_path(folder: PurePosixPath) -> dict[str, str | None]:
    """The partitions, or else the dated folders, that say which day its lines are of."""
    dated: dict[str, str | None] = {}
    with suppress(UnicodeError):
        values = dict(filter(None, map(parse, folder.parts)))
        dated = {name: value for name, value in values.items() if _stated(name, value)}
    if states_day(dated):
        return {name: value for name, value in dated.items() if is_time(name)}
    return {"folder's date": day} if (day := date_in(folder)) else _whole_dates(dated)


def states_day(values: Mapping[str, str | None]) -> bool:
    """Whether partitions with a time's name say which day their lines are of."""
    return any(map(is_time, _whole_dates(values)))


def _whole_dates(values: Mapping[str, str | None]) -> dict[str, str | None]:
    return {name: value for name, value in values.items() if "day" in _stated(name, value)}


def check_id(file: str, role: str, name: str, value: str | None) -> None:
    """Raise BadInput if a folder's value stands for a gap, or may not be the id as it was."""
    if value is None or re.fullmatch(GAP, value):
        cause = f"says that the {role} is missing"
    elif re.fullmatch(FLOAT, value):
        cause = f"has the {role} as a float prints it, which would not match the plain number"
    elif re.search(rf"(^|/){re.escape(name)}={UNESCAPED}", file):
        cause = f"may have only the start of the {role}, since fastparquet does not escape a slash"
    else:
        return
    raise BadInput(
        f"{file}: the folder {name}={value} {cause}; correct the export, or take ids as they are "
        "written with --verbatim-ids"
    )


def check_day(source: str, values: Mapping[str, str | None], day: date) -> None:
    """Raise BadInput if a partition's values put its lines on another day.

    Beside one that states the day, the date in `run=2027-01-06` is of something else.
    """
    is_settled = states_day(values)
    for name, value in values.items():
        if is_settled and not (is_time(name) or re.search(OF_TIME, name)):
            continue
        if any(number != getattr(day, part) for part, number in _stated(name, value).items()):
            raise BadInput(
                f"{source} is filed under the {name} {value}, but the load's day is {day}; name "
                "that day's folder, or if these lines do belong to it, pass --any-day"
            )


def _stated(name: str, value: str | None) -> dict[str, int]:
    """The year, the month and the day, as far as a partition gives them, under any name."""
    parts = "year", "month", "day"
    stated: dict[str, str | None] = {}
    is_dated = is_time(name) or (not role_of(name) and re.fullmatch(WHOLE_DATE, value or ""))
    if is_dated and (found := re.fullmatch(DATE, value or "")):
        numbers = found.group(1, 3, 4) if found[1] else found.group(6, 7, 9)
        stated = dict(zip(parts, numbers, strict=True))
    elif name.lower() == "month" and re.fullmatch(r"\d{6}", value or ""):
        stated = {"year": str(value)[:4], "month": str(value)[4:]}
    elif name.lower() in parts and re.fullmatch(r"\d{1,4}", value or ""):
        stated = {name.lower(): value}
    return {part: int(number) for part, number in stated.items() if number}

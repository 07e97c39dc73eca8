"""The day that a line is of, from a column of dates or times."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.inputs.entries import Where, check_present, reject
from farspan.inputs.roles import DATES, TIMES, UNITS

Days = NDArray[np.datetime64]

DAY_S = 86_400
ISO = (
    r"^(?P<year>\d{4})[-/](?P<month>\d\d)[-/](?P<day>\d\d)"
    r"(?:[T ](?P<hour>[01]\d|2[0-3]):(?P<minute>[0-5]\d)(?::[0-6]\d(?:[.,]\d+)?)?"
    r" ?(?:Z|UTC|(?P<sign>[+-])(?P<hours>[01]\d):?(?P<minutes>[0-5]\d)?)?)?$"
)
FORMS = "2027-01-05, 2027-01-05T09:30:00+01:00, 20270105 or Unix's time"


def days_of(column: pa.Array, where: Where) -> Days:
    """In UTC, which is also the zone of a time that names none."""
    check_present(column, "day", where)
    if pa.types.is_timestamp(column.type) or pa.types.is_date(column.type):
        days: Days = column.to_numpy(zero_copy_only=False).astype("datetime64[D]")
        return days
    if pa.types.is_floating(column.type):
        column = _from_floats(column.to_numpy(), where)
    encoded = column.cast(pa.large_string()).dictionary_encode()
    texts, positions = encoded.dictionary, encoded.indices.to_numpy()
    days = np.fmin(_from_text(texts), _from_numbers(texts))
    reject(
        np.isnat(days)[positions],
        where,
        lambda i: f"{texts[positions[i]].as_py()!r:.80} is not a day or a time such as {FORMS}",
    )
    return np.asarray(days[positions])


def _from_text(texts: pa.Array) -> Days:
    found = pc.extract_regex(texts, ISO)

    def number(name: str) -> NDArray[np.int64]:
        digits = pc.utf8_lpad(pc.struct_field(found, name).fill_null(""), 1, "0")
        return np.asarray(digits.cast(pa.int64()))

    is_west = np.asarray(pc.equal(pc.struct_field(found, "sign").fill_null(""), "-"))
    ahead = np.where(is_west, -1, 1) * (60 * number("hours") + number("minutes"))
    shift = (60 * number("hour") + number("minute") - ahead) // (24 * 60)
    local = _dates(number("year"), number("month"), number("day"))
    return np.asarray(local + shift.astype("timedelta64[D]"))


def _from_floats(numbers: NDArray[np.floating], where: Where) -> pa.Array:
    """Whole numbers. Every day and every time is beyond those that float32 holds exactly."""
    reject(
        ~(np.abs(numbers) < 2.0**63) if numbers.itemsize == 8 else np.ones(len(numbers), bool),
        where,
        lambda i: (
            f"{numbers[i]} in {numbers.dtype} is not a day or a time, or may be rounded from "
            "another; export days as dates, integers or text"
        ),
    )
    return pa.array(numbers.astype(np.int64))


def _from_numbers(texts: pa.Array) -> Days:
    """From 1989 to 2039, a date's digits and Unix's time in each unit lie far apart.

    A number with an exponent is none of these, since printing may have rounded it.
    """
    whole = pc.struct_field(pc.extract_regex(texts, r"^(?P<whole>\d{1,19})(?:\.\d*)?$"), "whole")
    numbers = np.asarray(whole.fill_null("0").cast(pa.uint64()))
    digits = np.where((DATES[0] <= numbers) & (numbers < DATES[1]), numbers, 0).astype(np.int64)
    days = _dates(digits // 10_000, digits // 100 % 100, digits % 100)
    for unit in UNITS:
        fits = (TIMES[0] * unit <= numbers) & (numbers < TIMES[1] * unit)
        days[fits] = (numbers[fits] // int(unit * DAY_S)).astype(np.int64).astype("datetime64[D]")
    return days


def _dates(year: NDArray[np.int64], month: NDArray[np.int64], day: NDArray[np.int64]) -> Days:
    """NaT where the calendar has no such day."""
    months = (12 * (year - 1970) + month - 1).astype("datetime64[M]")
    days = months.astype("datetime64[D]") + (day - 1).astype("timedelta64[D]")
    exists = (year > 0) & (month >= 1) & (month <= 12) & (days.astype("datetime64[M]") == months)
    return np.where(exists, days, np.datetime64("NaT", "D"))

"""What all commands share."""

from itertools import islice
from typing import Any, TypeVar

from msgspec import Struct

from farspan.errors import Unavailable
from farspan.rows.state import File, State
from farspan.sitelog.table import Entry

Value = TypeVar("Value")


class Change(Struct, tag=True):
    def apply(self, state: State, entry: Entry) -> Any:
        raise NotImplementedError


def check_fresh(state: State, file: File) -> None:
    if any(map(state.expired, file.copies.values())):
        raise Unavailable("storing the copies took too long; try again")


def add_file(state: State, file: File) -> str:
    name = min(file.copies.values())
    state.files[name] = file
    return name


def keep_newest(records: dict[str, Value], count: int) -> list[Value]:
    """Returns the others."""
    return [records.pop(name) for name in list(islice(records, max(0, len(records) - count)))]

"""What a user may say about input files. Whatever is left out must be plain from the file."""

from typing import Annotated, Literal

from msgspec import Meta

from farspan.errors import BadInput
from farspan.specs import Spec

Format = Literal["parquet", "arrow", "csv", "svmlight", "mtx", "npz", "npy"]
Quoting = Literal["double", "backslash", "none"]
UnknownItems = Literal["refuse", "skip", "add"]
NO_COLUMN = "none"


class ReadOptions(Spec, frozen=True, kw_only=True):
    """Applies alike to all files of a load. A column is a name, or a position from 1."""

    format: Format | None = None
    user_column: str | None = None
    item_column: str | None = None
    value_column: str | None = None  # NO_COLUMN: every line counts 1
    day_column: str | None = None  # of dates or times, for `ingest_history`
    index_base: int | None = None  # the first column's number, in svmlight files and tables
    header: bool | None = None
    labels: bool | None = None  # whether each line of an svmlight file starts with one
    skip_lines: Annotated[int, Meta(ge=0)] = 0  # at the top of a CSV file
    delimiter: str | None = None
    quoting: Quoting | None = None  # how a quote is written inside quotes; usually "double"
    decimal: Literal[".", ","] | None = None
    encoding: str = "utf-8-sig"
    verbatim_ids: bool = False  # accept ids that look damaged, such as 7.0 and \N
    trust_files: bool = False  # what only may be cut short or written twice is not
    parts: Annotated[int, Meta(ge=1)] | None = None  # how many files the export has
    assume_whole: bool = False  # no file is missing, though nothing in the export shows that

    def __post_init__(self) -> None:
        for name in "user_column", "item_column", "value_column", "day_column":
            if not isinstance(column := getattr(self, name), str | None):
                raise BadInput(f"{name} is {column!r}; give a position as text, such as '1'")


class UsersOnly(ReadOptions, frozen=True, kw_only=True):
    """The options of an erasure, whose tables need no column but that of the users."""

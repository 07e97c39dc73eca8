"""Knows the same rows again, under another dataset's name or another day. No I/O and no clock.

A sample has the rows with the lowest key hashes, so any two samples are of the same keys. Of each,
it keeps the mark that an erasure would keep of its key, and two bytes of a hash of its entries.
"""

from collections.abc import Collection, Mapping, Sequence
from datetime import date

from msgspec import Struct
from msgspec.structs import replace

from farspan.rows.erasures import MARK_BYTES

SAMPLED_ROWS = 128
TAG_BYTES = 2
KEPT_SAMPLES = 16  # a dataset
_ROW_BYTES = MARK_BYTES + TAG_BYTES
_TWIN_SHARE = 1 / 4  # of the smaller one's rows; short rows of other data agree by chance
_KNOWN_SHARE = 7 / 8  # of a new sample: an earlier one that has so much stands for it


class Sample(Struct, frozen=True):
    """Of a job's rows."""

    rows: bytes
    span: float  # the share of all keys that it covers
    cutoff_us: int
    last_day: date  # that the job's rows can be of
    number: int = 0  # among the dataset's samples

    def each(self) -> list[bytes]:
        return [self.rows[at : at + _ROW_BYTES] for at in range(0, len(self.rows), _ROW_BYTES)]

    def marks(self) -> list[bytes]:
        return [row[:MARK_BYTES] for row in self.each()]

    def without(self, marks: Collection[bytes]) -> "Sample":
        return replace(self, rows=b"".join(r for r in self.each() if r[:MARK_BYTES] not in marks))

    def _rows_in(self, other: "Sample") -> float:
        """About how many of its rows have keys that the other one covers too."""
        return len(self.rows) / _ROW_BYTES * min(other.span / self.span, 1)

    def _common(self, other: "Sample") -> int:
        return len(set(self.each()).intersection(other.each()))

    def is_twin(self, other: "Sample") -> bool:
        """Whether a good part of either one's rows are in the other."""
        fewer = min(self._rows_in(other), other._rows_in(self))
        return self._common(other) >= max(_TWIN_SHARE * fewer, 1)

    def groups(self, others: Mapping[str, Sequence["Sample"]]) -> list[list[str]]:
        """For each row, the others that have its key, or whose samples may stop short of it."""
        marks = self.marks()
        groups: list[list[str]] = [[] for _ in marks]
        for name, samples in others.items():
            theirs = {mark for sample in samples for mark in sample.marks()}
            covered = min(sample.span for sample in samples) / self.span
            for at, mark in enumerate(marks):
                if mark in theirs or (covered < 1 and at >= covered * len(marks) / 2):
                    groups[at].append(name)
        return groups

    def stands_for(self, new: "Sample") -> bool:
        return self._common(new) >= _KNOWN_SHARE * len(new.rows) / _ROW_BYTES


def with_sample(kept: Sequence[Sample], new: Sample) -> list[Sample]:
    """The samples to keep, oldest first. The older they are, the more they are thinned out."""
    if not new.rows or any(each.stands_for(new) for each in kept):
        return list(kept)
    last = kept[-1].number + 1 if kept else 0
    samples = [*kept, replace(new, number=last)]

    def gap(at: int) -> float:
        return (samples[at + 1].number - samples[at - 1].number) / (last - samples[at].number)

    if len(samples) > KEPT_SAMPLES:
        del samples[min(range(1, KEPT_SAMPLES), key=gap)]
    return samples

"""Replays the log of release 0.4.0, which kept samples of rows to find datasets that share them."""

from msgspec import Struct

_ROW_BYTES = 9
_TWIN_SHARE = 1 / 4  # of the smaller one's rows


class Sample(Struct, frozen=True):
    """Hashes of the rows with the lowest key hashes."""

    rows: bytes
    span: float  # the share of all keys that it covers

    def _each(self) -> set[bytes]:
        return {self.rows[at : at + _ROW_BYTES] for at in range(0, len(self.rows), _ROW_BYTES)}

    def is_twin(self, other: "Sample") -> bool:
        """Whether a good part of either one's rows are in the other."""
        span = min(self.span, other.span)
        fewer = min(len(each._each()) * span / each.span for each in (self, other))
        return len(self._each() & other._each()) >= max(_TWIN_SHARE * fewer, 1)


class Meet(Struct, tag=True):
    """A job's sample."""

    dataset: str
    sample: Sample


class Forget(Struct, tag=True):
    """Deletes a dataset's samples. In 0.4.0, it named the erased rows in one."""

    dataset: str
    marks: list[bytes] | None = None

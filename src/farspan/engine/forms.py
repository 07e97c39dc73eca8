"""The form that each message from another site must have before any arithmetic sees it.

Only headers and checksums are read, so the check is quick and takes no memory.
"""

import msgspec

from farspan.border.messages import MessageName
from farspan.codec import exact, lossy
from farspan.engine.coordinator import GramMessage
from farspan.errors import BadInput, Refused
from farspan.solver.layout import Layout
from farspan.solver.ritz import unpack_ritz

Length = int | range
Form = tuple[str, *tuple[Length, ...]]  # an array's type, then the lengths that its axes may have


def _triangle(side: int) -> int:
    return side * (side + 1) // 2


def _expect(payload: bytes, *forms: Form) -> None:
    found = exact.describe(payload)
    if len(found) != len(forms):
        raise BadInput(f"it has {len(found)} arrays, not {len(forms)}")
    for (dtype, shape), (wanted, *lengths) in zip(found, forms, strict=True):
        allowed = [each if isinstance(each, range) else [each] for each in lengths]
        fits = len(shape) == len(allowed) and all(
            length in each for length, each in zip(shape, allowed, strict=True)
        )
        if dtype != wanted or not fits:
            raise BadInput(f"it has {dtype} {list(shape)} where {wanted} {lengths} belongs")


class Forms:
    """`narrow_columns` is the number of used columns, once the moments show a job to be narrow."""

    def __init__(self, layout: Layout, sites: int) -> None:
        self._layout = layout
        self._sites = sites
        self.narrow_columns: int | None = None

    def check(self, name: MessageName, payload: bytes) -> None:
        """Refuse the job, naming the author, if a message is malformed."""
        try:
            self._check(name, payload)
        except (BadInput, msgspec.DecodeError) as error:
            raise Refused(
                f"{name} is malformed: {error}. Check that every site runs the same release"
            ) from error

    def _check(self, name: MessageName, payload: bytes) -> None:
        layout, span = self._layout, self._layout.span(name.part)
        n, stacked = span.stop - span.start, self._sites * layout.summary_rank
        match name.kind, self.narrow_columns:
            case "fill" | "moments", _:
                _expect(payload, ("i8", 2), ("i8", n), ("f8", n), ("f8", n))
            case "idf", _:
                _expect(payload, ("f4", n))
            case "mean", _:
                full = "u2", range(n + 1)
                _expect(payload, ("i8", 3), ("f8", 1), ("f8", n), ("i2", n), full, ("i8", n))
            case "variance", _:
                _expect(payload, ("f8", 2, layout.k), ("f8", 2))
            case "scatter", int(used):
                _expect(payload, ("f8", _triangle(used)))
            case "mix", int(used):
                _expect(payload, ("f8", used, min(used, layout.k)))
            case "mix", None:
                _expect(payload, ("i2", stacked), ("u8", stacked, layout.summary_rank))
            case "merge", _:
                _expect(payload, ("u8", _triangle(stacked)), ("f4", layout.summary_rank))
            case "gram", _:
                self._check_gram(payload, self._basis(name.round))
            case "ritz", _:
                self._check_ritz(payload, self._basis(name.round))
            case "summary" | "step" | "residual", _:
                first = name.kind != "residual" and not name.round
                self._check_strip(payload, n, layout.summary_rank if first else layout.width)
            case _:
                raise BadInput("this job has no such message")

    def _basis(self, round: int) -> int:
        return self._layout.width * (1 if self._layout.textbook else min(round + 1, 3))

    def _check_strip(self, payload: bytes, items: int, width: int) -> None:
        if self._layout.settings.method == "fast":
            lossy.unseal(payload, items, width)
        else:
            _expect(payload, ("f8" if self._layout.textbook else "f4", items, width))

    def _check_gram(self, payload: bytes, basis: int) -> None:
        message, whole = msgspec.msgpack.decode(payload, type=GramMessage), _triangle(basis)
        new = whole - _triangle(basis - self._layout.width)
        either = range(new, whole + 1, max(whole - new, 1))
        _expect(message.scatter, ("i8",), ("i2", basis), ("u8", either))
        if message.overlap is not None:
            _expect(message.overlap, ("u8", 2, new))

    def _check_ritz(self, payload: bytes, basis: int) -> None:
        ritz, k, width = unpack_ritz(payload), self._layout.k, self._layout.width
        if self.narrow_columns is not None:
            basis = width = k
        _expect(ritz.mix, ("i2", basis), ("u8", basis, k if ritz.final else width))
        _expect(ritz.spectrum, ("f4", width), *[("f4", k)] * ritz.final)

"""Tells from samples whether one addition holds the lines of another, however they were rewritten.

A sample has the lines with the lowest hashes, in ascending order. Each number is a line's hash,
and in its lowest bits, how often the line occurs. Sites keep them, so that can never change.
"""

from collections.abc import Sequence

SENT_LINES = 4096  # so a load is found again in one of a thousand times its size
KEPT_LINES = 24
COUNT_BITS = 16
LEAST_LINES = 4  # fewer may well occur again by chance
HELD_SHARE = 7 / 8  # since a table that grows may also lose some lines


def lines_in(content: str) -> int:
    """Of a load's fingerprint as text."""
    return int(content[16:] or "0", 16)


class Sample:
    """Of a new load."""

    def __init__(self, numbers: Sequence[int]) -> None:
        self._numbers = {number >> COUNT_BITS: number for number in numbers}
        self._last = max(self._numbers) if len(numbers) >= SENT_LINES else 2**63

    def holds(
        self, earlier: Sequence[int], least: int = LEAST_LINES, share: float = HELD_SHARE
    ) -> bool:
        """Whether it has nearly all of an earlier load's lines, each at least as often."""
        compared = missing = 0
        for number in earlier:
            if number >> COUNT_BITS > self._last:
                break
            compared += 1
            missing += self._numbers.get(number >> COUNT_BITS, -1) < number
            if missing > (1 - share) * KEPT_LINES:
                return False
        return compared >= least and missing <= (1 - share) * compared

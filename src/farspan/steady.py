"""Each node's steady clock, which nobody can set and which runs on while its process restarts."""

import hashlib
import time
from functools import cache
from pathlib import Path
from typing import NamedTuple, TypeAlias

from msgspec import Struct

DRIFT_PARTS = 5000  # two clocks' rates differ by at most one part in this many

Moment: TypeAlias = dict[int, int]
"""By clock: the most that it can have read at one moment."""


class Instant(Struct, frozen=True, array_like=True):
    """A reading of one clock. A node gets a new clock when its machine boots."""

    clock: int
    us: int

    def before(self, elapsed_us: int) -> "Instant":
        return Instant(self.clock, self.us - elapsed_us)

    def follows(self, moment: Moment) -> bool:
        """Whether this is known to be later than the moment."""
        return self.us > moment.get(self.clock, self.us)


class Span(NamedTuple):
    """Bounds on a reading, or on a length of time."""

    least_us: int
    most_us: int

    @property
    def width_us(self) -> int:
        return self.most_us - self.least_us

    def later(self, by: "Span") -> "Span":
        """The reading after a time that another clock has measured."""
        return Span(
            self.least_us + by.least_us - _drift_us(by.least_us),
            self.most_us + by.most_us + _drift_us(by.most_us),
        )

    def since(self, earlier: "Span") -> "Span":
        return Span(self.least_us - earlier.most_us, self.most_us - earlier.least_us)


def _drift_us(elapsed_us: int) -> int:
    return abs(elapsed_us) // DRIFT_PARTS + 1


def now(node: str) -> Instant:
    """The oscillator's count, which time servers do not slew, plus the time spent suspended."""
    read_ns = time.clock_gettime_ns
    suspended_ns = read_ns(time.CLOCK_BOOTTIME) - read_ns(time.CLOCK_MONOTONIC)
    return Instant(_clock(node), (suspended_ns + read_ns(time.CLOCK_MONOTONIC_RAW)) // 1000)


@cache
def _clock(node: str) -> int:
    """Machines that were cloned while running share a boot id, so the node's name counts too."""
    return name_for_this_boot(node)


def name_for_this_boot(what: str) -> int:
    """A number for something on this machine, which no other machine or later boot gives it."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    return int.from_bytes(hashlib.sha256(boot + what.encode()).digest()[:7])

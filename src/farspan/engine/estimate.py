"""Predicts a job's rounds and inter-site bytes from its shape."""

from msgspec import Struct

from farspan.specs import SolverSettings

_BITS_PER_ROUND = {"fast": 3.5, "float32": 64.0, "textbook": 128.0}  # per value, up and down
_TYPICAL_ROUNDS = {"fast": 7, "float32": 6, "textbook": 30}


class Estimate(Struct, frozen=True):
    """What a typical job of this shape takes."""

    bytes: int
    rounds: int


def estimate(columns: int, k: int, sites: int, settings: SolverSettings) -> Estimate:
    """All links' bytes, without retries."""
    width = min(columns, k + max(8, k // 4) + 4)
    rounds = _TYPICAL_ROUNDS[settings.method] if settings.rounds is None else settings.rounds
    large = columns * (16 + width * (rounds + 1) * _BITS_PER_ROUND[settings.method] / 8)
    small = width * width * (32 * rounds + 2 * sites * sites) + 50_000
    return Estimate(int((sites - 1) * (large + small)), rounds)

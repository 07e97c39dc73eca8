"""Predicts a job's rounds and inter-site bytes from its shape."""

from msgspec import Struct

from farspan.algorithm.layout import Layout
from farspan.specs import SolverSettings

_BITS_PER_ROUND = {"fast": 3.5, "float32": 64.0, "textbook": 128.0}  # per value, up and down
_TYPICAL_ROUNDS = {"fast": 3, "float32": 3, "textbook": 30}
_WARM_ROUNDS, _WARM_EXCHANGES = 1, 1.25
_MASKED_BYTES, _MOST_MASKED = 3, 32  # per value, up and down; and passes


class Estimate(Struct, frozen=True):
    """What a typical job of this shape takes."""

    bytes: int
    rounds: int


def estimate(
    columns: int, k: int, sites: int, settings: SolverSettings, warm: bool = False
) -> Estimate:
    """All links' bytes, without retries. Real data often takes a round more, flat spectra many."""
    width = min(columns, Layout(columns, k, settings).width)
    rounds = _TYPICAL_ROUNDS[settings.method] if settings.rounds is None else settings.rounds
    exchanges = rounds + 1.0  # the merged start is one too
    if warm and settings.method != "textbook" and settings.rounds is None:
        rounds, exchanges = _WARM_ROUNDS, _WARM_EXCHANGES
    large = columns * (6 + width * exchanges * _BITS_PER_ROUND[settings.method] / 8)
    small = width * width * (10 * (rounds + 1) + 0.6 * sites * sites) + 30_000
    return Estimate(int((sites - 1) * (large + small)), rounds)


def most_masked_bytes(columns: int, k: int, sites: int, settings: SolverSettings) -> int:
    """What a private job may come to if its noise is dear, which no site knows beforehand."""
    width = min(columns, Layout(columns, k, settings).width)
    return (sites - 1) * columns * width * _MASKED_BYTES * (_MOST_MASKED + (settings.rounds or 0))

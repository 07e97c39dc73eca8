"""The method by the book: plain zero-noise EM in float64, with all through the coordinator."""

from functools import partial
from itertools import count

import numpy as np
from msgspec.structs import replace

from farspan.algorithm import ritz, start, stop
from farspan.algorithm.coordinator import final, stops
from farspan.algorithm.decision import Consultations, Decision, columnwise, matrix
from farspan.algorithm.job import Source
from farspan.algorithm.publish import Components
from farspan.algorithm.rounding import EXACT
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, Deferred, mixed
from farspan.dataflow.site import Arrays
from farspan.errors import Refused
from farspan.sums.floats import Wire

MOST_ROUNDS = 300
_CAUTION = 4  # the residuals' recent rate is better than their later one
_SLOWEST_RATE = 0.999
_FEWEST_ROUNDS = 20  # for a direction that the start lacks to grow out of its traces
_LEAST_OVERLAP = 0.04


async def refine(rows: Rows, source: Source) -> Components:
    """Replace W by C W (W'CW)^-1, round after round."""
    (w,), _, _, spent, probes = await start.begin(rows, source)
    coordinator, captured = Consultations(rows, _Coordinator(rows), probes.lengths), []
    for round in count():
        decision = await coordinator.ask([], [w], precise=True)
        for block in spent:
            block.drop()
        captured.append(decision.captured)
        if decision.final:
            break
        source.converging(decision.missed, captured)
        source.begin("round", round + 1)
        w, spent = _em_step(rows, round, w, decision)
    return Components.of(rows, [w], decision, captured, probes.fixed)


def _em_step(
    rows: Rows, round: int, w: Directions, decision: Decision
) -> tuple[Directions, list[Block]]:
    site, code, k = rows.site, rows.code, rows.layout.k
    unit, exact = reciprocal(np.sqrt(columnwise(decision).values)), np.zeros(k)
    scores = mixed([w.scores], matrix(decision.mix) * unit)
    product = rows.loadings(f"round {round}", scores, rows.columns.rows, EXACT, unit)

    async def addends(strip: int) -> Arrays:
        return [await site.compute(await product.strips.part(strip))]

    def wire(strip: int) -> Wire:
        return Wire(("f8", rows.layout.items(strip), k))

    async def answer(strip: int, totals: list[Array]) -> bytes:
        up.drop([strip])
        return await site.compute(code.encode, strip, totals[0], exact)

    async def decode(strip: int) -> Deferred:
        return partial(code.decode, await down.read(strip), k)

    kinds = "masked" if rows.sums.masked else "residual", "step"
    up, down = rows.sums.total(kinds, round, addends, wire, answer, rows.split)
    new = rows.directions(f"step {round}", k, decode)
    spent = [w.scores, w.strips, product.scores, Block(k, decode, up.drop)]
    return Directions(new.strips._replace(drop=down.drop), new.scores), spent


class _Coordinator:
    """With no spares to show the gap, it goes by the rate at which each residual shrinks."""

    def __init__(self, rows: Rows) -> None:
        self._rows = rows
        self._residuals: list[Array] = []

    def decide(self, scatter_rows: Array, overlap_rows: Array) -> Decision:
        layout = self._rows.layout
        scatter, overlap = ritz.Gram().extended(scatter_rows), ritz.Gram().extended(overlap_rows)
        span = ritz.Span().extended(scatter.basis, overlap.basis, True)
        values, mix = ritz.eigenpairs(span, layout.k)
        now = ritz.spectrum(scatter, overlap, values, mix)
        if not now.values.all():
            raise Refused(
                f"the data's rank is below k = {layout.k}, which this method cannot handle; "
                "use the default method, or ask for fewer components"
            )
        missed, unmet = None, "too few rounds have run to estimate the error"
        if len(self._residuals) >= 2:
            rate = (now.residuals * reciprocal(self._residuals[-1])).clip(0, _SLOWEST_RATE)
            gain = stop.to_gain(now.residuals, (1 - rate) / _CAUTION)
            missed, loss = float(gain.mean()), min(layout.settings.loss, stop.USUAL_LOSS)
            unmet = "" if missed < loss and gain.max() < 3 * loss else f"it misses {missed:.2g}"
            rounds = len(self._residuals)
            if rounds < _FEWEST_ROUNDS or now.residuals[-1] > _settled(layout.k, rounds):
                unmet = f"another direction may yet overtake component {layout.k}"
        last = stops(len(self._residuals), unmet, layout, MOST_ROUNDS)
        self._residuals.append(now.residuals)
        return replace(final(now, mix, layout.k, missed, self._rows.columns), final=last)


def _settled(k: int, rounds: int) -> float:
    """A residual of component k that leaves no place for a slightly stronger direction.

    One that is stronger by k times the loss would break the contract, and shows only as that
    excess times its overlap. Among many components it matters less, and rounds raise its overlap.
    But no excess may pass the limit on one variance.
    """
    k = min(k, round(stop.VARIANCE_ERROR / stop.USUAL_LOSS))
    return _LEAST_OVERLAP * k * stop.USUAL_LOSS * (1 + k * k / 256) * (1 + rounds * rounds / 1e4)

"""The method: merge the sites' truncated SVDs, then refine by accelerated zero-noise EM.

An EM step moves each direction w along its residual Cw - value w. Here every step is kept as a
block of a basis, and Rayleigh-Ritz picks the best directions within that (block Davidson). The
basis holds the steps exactly as they were rounded, so rounding cannot corrupt the answer.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import count

import numpy as np

from farspan.algorithm import start
from farspan.algorithm.coordinator import Coordinator, precise_from_the_start
from farspan.algorithm.decision import Columnwise, Consultations, Decision, columnwise, matrix
from farspan.algorithm.job import Source
from farspan.algorithm.publish import Components
from farspan.algorithm.rounding import EXACT, LADDER
from farspan.algorithm.rows import Directions, Origin, Rows
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, Deferred, mixed
from farspan.sums.api import Forecast, Request, Sum

_MOST_BOOST = 4  # of a heavy item's step
_LEAST_FEEDBACK = 0.03  # an item's spread over an eigenvalue, from which it counts as heavy


@dataclass
class State:
    """All that a site carries from round to round. Each block follows from the messages."""

    basis: list[Directions]
    measured: int = 0  # leading blocks whose Gram rows the coordinator has
    precise: bool = False
    captured: list[float] = field(default_factory=list)
    spent: Sequence[Block | Directions] = ()  # to drop when the round ends


async def refine(
    rows: Rows, sums: Sum, source: Source, mask: Callable[[], Sum] | None = None
) -> Components:
    """Run rounds until the coordinator finds the accuracy contract met.

    `mask` gives the sums to go on with if a private job's noise calls for masks.
    """
    first = await start.begin(rows, source)
    state = State(first.basis, precise=precise_from_the_start(rows.layout), spent=first.drop)
    coordinator = Consultations(rows, Coordinator(first.layout, rows.columns, first.room))
    for round in count():
        old, new = state.basis[: state.measured], state.basis[state.measured :]
        decision = await coordinator.ask(old, new, state.precise)
        for block in state.spent:
            block.drop()
        state.captured.append(decision.captured)
        if decision.final:
            break
        source.converging(decision.missed, state.captured)
        source.begin("round", round + 1)
        if mask and decision.remedy == "masks":
            sums = mask()

        state.spent = _restart(rows, sums, round, state, decision) if decision.restart else []
        step, operands = _step(rows, sums, round, state.basis, decision)
        state.measured, state.precise = len(state.basis) * (not decision.precise), decision.precise
        state.basis, state.spent = [*state.basis, step], [*state.spent, operands]
    return Components.of(state.basis, decision, state.captured)


def _step(
    rows: Rows, sums: Sum, round: int, basis: list[Directions], decision: Decision
) -> tuple[Directions, Block]:
    """The EM step of the chosen Ritz vectors W: X'(XW) / values - W, summed across sites."""
    mix, numbers = matrix(decision.mix), columnwise(decision)
    unit = reciprocal(np.sqrt(numbers.values))
    precision = LADDER[decision.rung]
    scores = mixed([block.scores for block in basis], mix * unit, precision.mixing)
    origin = Origin([block.strips for block in basis], mix)
    product = rows.loadings(f"round {round}", scores, rows.columns.rows, precision, unit, origin)
    request = Request(
        round=round,
        products=product.strips,
        basis=origin.basis,
        expected=mix,
        rough=precision.mixing == "int16",
        forecast=Forecast(*map(matrix, decision.forecast)),
        errors=lambda strip: numbers.sum_errors * rows.columns.error_share(strip),
    )
    steps = sums.residual(request, partial(_encode_step, rows, numbers))

    async def decode(strip: int) -> Deferred:
        return partial(rows.code.decode, await steps.read(strip), len(unit))

    return rows.directions(f"step {round}", len(unit), decode, precision is EXACT), product.scores


def _encode_step(rows: Rows, numbers: Columnwise, strip: int, residual: Array) -> bytes:
    """As an owner: one strip of the step, with columns of about unit length.

    An item's loadings feed back on themselves through its own spread, which slows EM. So a heavy
    item's residual is divided by the eigenvalue less that spread, as in Davidson's method.
    """
    spread = rows.columns.excess_spread(strip)
    inverse = (reciprocal(numbers.values) * numbers.boosted).astype(np.float32)
    heavy = np.flatnonzero(spread * inverse.max() > _LEAST_FEEDBACK)
    residual[heavy] /= abs(1 - spread[heavy, None] * inverse).clip(1 / _MOST_BOOST, 1)
    unit = reciprocal(np.maximum(numbers.residuals, 1e-9))
    residual *= unit.astype(np.float32)
    errors = numbers.step_errors * unit * rows.columns.error_share(strip)
    return rows.code.encode(strip, residual, errors)


def _restart(
    rows: Rows, sums: Sum, round: int, state: State, decision: Decision
) -> list[Block | Directions]:
    """Replace a basis that has grown too deep by one block. Returns what that leaves behind."""
    mix, *forecast = map(matrix, decision.restart)
    old = state.basis
    state.basis = [rows.mixed_directions(f"restart {round}", old, mix, decision.precise)]
    return [*old, *sums.restart(round, [block.strips for block in old], Forecast(*forecast))]

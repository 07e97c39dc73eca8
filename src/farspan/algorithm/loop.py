"""The method: merge the sites' truncated SVDs, then refine by accelerated zero-noise EM.

An EM step moves each direction w along its residual Cw - value w. Here every step is kept as a
block of a basis, and Rayleigh-Ritz picks the best directions within that (block Davidson). The
basis holds the steps exactly as they were rounded, so rounding cannot corrupt the answer.
"""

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
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Arithmetic, Block, Deferred, Mix, mixed, parts_of
from farspan.dataflow.checkpoint import Checkpoint
from farspan.dataflow.site import Arrays
from farspan.sums.coded import Forecast, Request, Residuals, Told

_MOST_BOOST = 4  # of a heavy item's step
_LEAST_FEEDBACK = 0.03  # an item's spread over an eigenvalue, from which it counts as heavy
_MOST_RESIDUAL = 2  # over its estimate, which the probes understate so much once in 100,000 times
_FIRST_COPIED_ROUND = 4  # until then, replaying a node's share costs less than a round


@dataclass
class State:
    """All that a site carries from round to round. Each block follows from the messages."""

    basis: list[Directions]
    precise: bool
    told: Told = field(default_factory=Told)
    measured: int = 0  # leading blocks whose Gram rows the coordinator has
    captured: list[float] = field(default_factory=list)
    strips: Checkpoint | None = None  # of the basis and of what was told, at the last restart
    scores: Checkpoint | None = None
    spent: list[Block | Checkpoint] = field(default_factory=list)  # to drop when the round ends
    mixes: list[Mix] = field(default_factory=list)  # of all rounds, since a replay remakes old ones

    def mix(self, make: Deferred, width: int) -> Mix:
        self.mixes.append(Mix(make, width))
        return self.mixes[-1]

    def drop_mixes(self) -> None:
        for mix in self.mixes:
            mix.drop()

    def unpacked(self, payload: bytes) -> Mix:
        return self.mix(partial(matrix, payload), matrix(payload).shape[1])


async def refine(rows: Rows, source: Source) -> Components:
    """Run rounds until the coordinator finds the accuracy contract met."""
    first = await start.begin(rows, source)
    state = State(first.basis, precise_from_the_start(rows.layout), spent=[*first.drop])
    decider = Coordinator(first.layout, rows.columns, first.room)
    coordinator = Consultations(rows, decider, first.probes.lengths, state.drop_mixes)
    sums = rows.sums.residuals(rows.split, rows.code, rows.shares)
    for round in count():
        old, new = state.basis[: state.measured], state.basis[state.measured :]
        decision = await coordinator.ask(old, new, state.precise)
        while state.spent:
            state.spent.pop().drop()
        state.drop_mixes()
        state.captured.append(decision.captured)
        if decision.final:
            break
        source.converging(decision.missed, state.captured)
        source.begin("round", round + 1)
        if decision.restart:
            _restart(rows, sums, round, state, decision)
        _step(rows, sums, round, state, decision)
    folded = bool(state.strips)  # those blocks share their parts with the basis
    for block in *state.told.sent[folded:], *state.told.heard[folded:]:
        block.drop()
    return Components.of(rows, state.basis, decision, state.captured, first.probes.fixed)


def _step(rows: Rows, sums: Residuals, round: int, state: State, decision: Decision) -> None:
    """Add the EM step of the chosen Ritz vectors W: X'(XW) / values - W, summed across sites."""
    mix, numbers = state.unpacked(decision.mix), columnwise(decision)
    unit = reciprocal(np.sqrt(numbers.values))
    precision = LADDER[decision.rung]
    # In int16, a trace of the strongest direction would stay in the scores, and swamp the step.
    how: Arithmetic = "float64" if precision is EXACT else "plain"
    unit_mix = state.mix(lambda: mix() * unit, mix.width)
    scores = rows.mixed([block.scores for block in state.basis], unit_mix, how)
    forecast = Forecast(*map(state.unpacked, decision.forecast))
    product = rows.loadings(f"round {round}", scores, rows.columns.rows, precision, unit)
    request = Request(
        round=round,
        products=product.strips,
        basis=[block.strips for block in state.basis],
        expected=mix,
        expected_and_known=state.mix(lambda: forecast.known() + mix(), mix.width),
        rough=decision.rough,
        forecast=forecast,
        errors=lambda strip: numbers.errors * rows.columns.error_share(strip),
        lengths=_MOST_RESIDUAL * (numbers.residuals + numbers.errors),
        over_errors=None if rows.layout.small else numbers.residuals * reciprocal(numbers.errors),
    )
    steps, state.told = sums.residual(state.told, request, partial(_encode_step, rows, numbers))

    async def decode(strip: int) -> Deferred:
        return partial(rows.code.decode, await steps.read(strip), len(unit))

    form = {"precise": precision is EXACT, "alike": True, "exact": decision.exact}
    step = rows.directions(f"step {round}", len(unit), decode, **form)
    if state.scores:
        step = step._replace(scores=state.scores.ahead_of(step.scores))
    anew = bool(decision.restart) or (decision.precise and not state.precise)
    state.measured, state.precise = len(state.basis) * (not anew), decision.precise
    state.basis = [*state.basis, step]
    state.spent.append(product.scores)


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
    errors = numbers.errors * unit * rows.columns.error_share(strip)
    return rows.code.encode(strip, residual, errors)


def _restart(rows: Rows, sums: Residuals, round: int, state: State, decision: Decision) -> None:
    """Replace a basis that has grown too deep by one block, and make that a checkpoint.

    Its scores are made anew. Rayleigh-Ritz favours their errors, which would grow from mix to mix.
    """
    site, copied = rows.site, round >= _FIRST_COPIED_ROUND
    mix, *forecast = map(state.unpacked, decision.restart)
    how: Arithmetic = "float64" if decision.precise else "plain"
    strips, scores = map(list, zip(*state.basis, strict=True))
    sent, heard = sums.folded(round, state.told, strips, Forecast(*forecast))

    async def by_strip(strip: int) -> Arrays:
        owned = rows.split.owners[strip] == site.name
        parts = await parts_of([mixed(strips, mix, how), *sent, *(heard if owned else ())], strip)
        return await site.compute(lambda: [part().astype("f4", copy=False) for part in parts])

    async def by_shard(shard: int) -> Arrays:
        return [await site.compute(await fresh.part(shard))]

    for block in scores:
        block.drop()
    inputs = [*strips, *state.told.sent, *state.told.heard]
    state.spent += [*inputs, *filter(None, [state.strips, state.scores])]
    state.strips = Checkpoint(
        site, f"strips {round}", rows.split.holders, by_strip, inputs, state.strips, copied
    )
    width = mix.width
    fresh = rows.scores_of(f"restart {round}", state.strips.block(0, width), decision.exact)
    state.scores = Checkpoint(
        site, f"scores {round}", rows.shard_holders, by_shard, [fresh], None, copied
    )
    state.basis = [Directions(state.strips.block(0, width), state.scores.block(0, width))]
    state.told = Told(*([state.strips.block(at, own.width) for own in sent] for at in (1, 2)))

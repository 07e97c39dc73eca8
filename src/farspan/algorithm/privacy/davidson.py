"""The private loop: block Davidson, whose steps come from capped and noised products.

A step is already as long as its noise allows, so where the Gram matrices are too noisy to say
better, it is simply added. Then passes, and nights, average each other's noise.
"""

from functools import partial
from itertools import count

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy import dose, passes
from farspan.algorithm.privacy.basis import best, extended
from farspan.algorithm.privacy.lines import SCOUTS, Inherited, State, noted, sum_of
from farspan.algorithm.privacy.pace import Pace
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.privacy.steps import DRIFT, stepper
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, cached

_DEPTHS = 3, 5  # blocks that the basis may reach, in a large job and a small one
_UNSTIRRED = 0.8  # of what a first job's passes teach faint lines: noised Gram matrices stir them
_STEEP = 0.85  # the last spare's value over the kth, below which earlier steps are of no use


async def refine(
    rows: Rows,
    guard: Guard,
    job: Job,
    source: Source,
    first: State,
    parent: Inherited | None,
    hunting: bool = False,
) -> State:
    """Make passes until they no longer pay, or the job's allowance is spent."""
    site, k, (basis, ritz, errors, trail, history, *_) = rows.site, job.model.k, first
    m, spent, pace = len(ritz.values), list[Directions](), Pace(job, rows.columns, hunting)
    moved, before, precision = np.full(m, DRIFT), ritz.mix, 0.0
    if pace.can_wait(values := ritz.values[:k]):
        errors = cached(site, "inherited errors", rows.split.holders, errors)
        pace.quiet = pace.can_wait(values, await _news(rows, errors, values, pace.sigma))
    for number in count(1):
        turn = pace.next(ritz, moved, trail.spent)
        if turn is None:
            break
        source.begin(*pace.phase(number))
        steep = ritz.values[-1 - SCOUTS] < _STEEP * ritz.values[k - 1] if m > SCOUTS else False
        depth = 2 if steep and not rows.layout.small else _DEPTHS[rows.layout.small]
        spent = []
        if len(basis.overlap) + len(turn.wanted) > depth * m + 2 * pace.SEARCHED:
            spent, kept = list(basis.blocks), np.hstack([ritz.mix, before][: depth - 1])
            basis, kept = await basis.restarted(rows, f"restart {number}", kept)
            ritz = ritz._replace(mix=kept[:, :m])
        trail = await trail.after(ritz.mix, turn.wanted).paid(source, turn.sigma)
        mix, values = ritz.mix[:, turn.wanted], ritz.values[turn.wanted]
        w = cached(site, f"asked {number}", rows.split.holders, basis.strips(mix))
        scores = basis.scores(mix, ritz.centre[turn.wanted])
        how = turn.sigma, turn.masked, turn.components
        plan = passes.Plan(number, w, scores, values, True, *how)
        aging = moved[:k].mean() if turn.components else None
        steps, errors, noise = await passes.summed(
            rows, guard, trail, plan, partial(stepper, rows, plan, errors, aging)
        )
        precision += turn.components / k / np.square(noise[: turn.components or None]).mean()
        lines = rows.directions(f"step {number}", steps.width, steps.part, alike=True)
        blur = sum_of(rows, f"errors {number}", [errors], lambda a: a.sum(axis=0))
        basis, digest, blurred = await extended(
            rows, guard, number, basis, lines, ritz.values[:k], blur
        )
        for drop in [w.drop, steps.drop, *(block.drop for block in spent)]:
            drop()

        before = np.pad(ritz.mix, ((0, len(values)), (0, 0)))
        guess, trail, old = before.copy(), trail.after(digest), ritz
        guess[len(ritz.mix) :, turn.wanted] = np.diag(1 / np.sqrt(rows.columns.rows * values))
        ritz = await best(
            rows, guard, trail, number, basis, guess, before, pace.sigma, True, old.values
        )
        overlap = np.square(before.T @ basis.overlap @ ritz.mix)
        moved = 1 - overlap.sum(axis=0)
        history.append(float(ritz.values[:k].sum()))
        pace.note(old, ritz, float(blurred[0]) * k / rows.columns.rows / history[-1])
        source.converging(pace.missed, [each / rows.columns.trace for each in history])
    precision *= 1 if parent else _UNSTIRRED
    rest = history[pace.opening :], pace.missed, pace.sigma, number, None, precision
    return State(basis, ritz, errors, trail, *rest)


async def _news(rows: Rows, errors: Block, values: Array, sigma: float) -> float:
    """The share of the variance that a pass is expected to gain from lines with those errors."""
    columns, per_line = rows.columns, rows.columns.rows * values.mean()
    noise = dose.noise_share(columns, values, sigma, False) * per_line / columns.used_count
    sums = await noted(rows, "news", 0, [errors], lambda a: (a * a / (a + noise)).sum(axis=0), 1)
    return float(sums[0] / per_line)

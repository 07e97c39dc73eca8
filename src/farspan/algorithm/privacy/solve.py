"""A job that any site wants private: which loop it takes, and what it may cost."""

import math

import numpy as np
from msgspec.structs import replace

from farspan.algorithm import loop, narrow
from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy import floor, iteration, noise
from farspan.algorithm.privacy.agreement import total_deviation
from farspan.algorithm.privacy.guard import Guard
from farspan.algorithm.privacy.price import Appraisal
from farspan.algorithm.privacy.rows import PrivateRows
from farspan.algorithm.publish import Components
from farspan.algorithm.rows import Directions, Rows
from farspan.dataflow.blocks import cached, mixed
from farspan.errors import Refused
from farspan.sums.coded import CodedSum


async def solve(rows: Rows, guard: Guard, job: Job, source: Source) -> Components:
    """Refuses the job if its price is over the limit."""
    limit, weights, found = job.max_privacy_cost, None, None

    def check(noise_share: float) -> None:
        """The whole price is twice that or more. A small job goes on, as it soon knows it."""
        if noise_share > limit and not rows.layout.small:
            raise _refusal(f"at least {noise_share:.2%}", limit, 1)

    if not _needs_averaging(rows):
        own = PrivateRows(rows, guard)
        coded = CodedSum(own.site, own.split, own.code, own.shares)
        found = await loop.refine(own, coded, source, own.mask)
        if found.given_up and found.scores:
            found.scores.drop()
        else:
            rows, weights = own, own.weights
    if found is None or found.given_up:
        found = await iteration.iterate(rows, guard, source, check)

    source.begin("price")
    assert found.scores is not None
    w = cached(rows.site, "unsorted components", rows.split.holders, found.strips)
    price = await Appraisal(rows, guard, Directions(w, found.scores), weights).price()
    captured, quality = price.values.sum(), found.quality
    cost = min(1.0, quality.privacy_cost + price.cost)
    if cost > limit:
        raise _refusal(f"about {cost:.2%}", limit, min(1, math.ceil(cost * 1000) / 1000))
    order = np.argsort(-price.values, kind="stable")
    history = np.array(quality.history) / (quality.history[-1] or 1) * captured / (price.trace or 1)
    residuals = np.array(quality.residuals)[order].tolist()
    quality = replace(quality, privacy_cost=cost, residuals=residuals, history=history.tolist())
    strips = mixed([w], np.eye(len(order))[:, order])
    return Components(strips, price.values[order], quality, found.scores, price.trace)


def _needs_averaging(rows: Rows) -> bool:
    """Whether that is known before any pass. Otherwise the first Ritz values tell.

    The noise's cost is its variance over the mean eigenvalue, which is at most the trace over k.
    """
    layout, columns = rows.layout, rows.columns
    if columns.masking_sites or layout.textbook or narrow.is_narrow(columns, layout):
        return True
    variance = np.square(total_deviation(rows) * noise.LEVEL) * layout.m / columns.rows
    return bool(variance * layout.columns * layout.k > floor.DEAR * columns.entries)


def _refusal(figure: str, limit: float, enough: float) -> Refused:
    any_cost = " (1 accepts any)" if enough < 1 else ""
    return Refused(
        f"privacy would cost {figure} of the variance that exact PCA captures, and "
        f"max_privacy_cost is {limit:g}. Either accept the cost with --max-privacy-cost "
        f"{enough:g}{any_cost}, or have every site choose the open policy (--policy open)"
    )

"""Looks for directions that lie in too few rows for a pass to show them, such as a crowd's.

Each look goes on until it has ruled out one that tops a component, or its allowance ends.
"""

import math
from collections import defaultdict
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy.basis import Basis, single_items
from farspan.algorithm.privacy.bounded import row_lengths
from farspan.algorithm.privacy.check import MARGIN, Check
from farspan.algorithm.privacy.spikes import spikes
from farspan.algorithm.privacy.sums import PROBES, Far, Pool, Sums
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, mapped

_SUSPECTS = 12  # items that a look proposes
_SHOWN = 12, 7  # deviations of a pass's noise, and of a count's: so many rows surely show
_FAINT = 4  # the same of a pass: fewer rows surely do not
# The most mu squared for a look: at broad rows, and at any in which one value could name its item.
_MOST_BROAD, _MOST_ANY = 10, 2
_GRAMS = 1 / 2, 4  # times what is likely to be needed: a look's first Gram matrix, and all of them
_TOTALS = 1 / 16, 3 / 16, 3 / 4  # of the exposure for a sum of squares, as long as it is in doubt
_LIKELY = 2.5  # deviations

Pools = defaultdict[tuple[str, bool], Pool]
"""A job's Gram matrices so far, by their rows and by whether the narrow ones were left out."""


class Rivals(NamedTuple):
    """Directions that lie in too few rows to show in a pass, by their values."""

    seen: Array = np.zeros(0)
    possible: float = 0.0  # the most that the strongest may have, whether it is seen or not
    unlisted: Array = np.zeros(0)  # more that are seen, in items that can have no loadings
    lead: Block | None = None  # each row's cosine with the first, if that may top a component
    items: tuple[Block, ...] = ()  # and then the single items that may be such directions


def exposure_to_see(sums: Sums, gap: float) -> float:
    """For a look that is likely to rule out that value."""
    return sums.exposure_for(gap / math.sqrt(4 * PROBES))


async def rivals(
    sums: Sums, w: Basis, check: Check, few: float, most: float, pools: Pools
) -> Rivals:
    """Outside `w`. Only long rows can make one, and on large data none can.

    The noise of a pass equals the parts of a `few` rows. No Gram matrix gets over the `most`.
    """
    strips = w.strips
    counted = strips.items.counts.noise  # the same for the count that gives an item its line
    # An unseen crowd adds to what other rows have along it: about the variance of a usual entry's
    # item. The check's level is that of a pass's steps, which favour popular items under noise.
    level = min(check.level, await strips.site.compute(_usual, strips.spreads, check.weakest))
    many, gap = max(_SHOWN[0] * few, _SHOWN[1] * counted), max(check.weakest - level, 1e-99)
    largest = many * sums.longest * sums.longest  # of a direction that no pass shows
    if largest <= gap or w.width == strips.job.columns:
        return Rivals()
    long, along = max(strips.shape.long, math.sqrt(gap / many)), check.along[: w.width]
    short = min(math.sqrt(gap / (_FAINT * few)), long)
    far = {"long": sums.far_rows(w.z, along, long, math.inf)[0]}
    if short < long:  # these are many, and so would blur the longer ones
        far["shorter"] = sums.far_rows(w.z, along, short, long)[0]
    looks = [partial(_among, w, sums, each, gap, most, pools, name) for name, each in far.items()]
    if not strips.support.shown.all():
        muted = sums.far_rows(w.z, along, short, math.inf)[1]
        most = min(most / 2, _MOST_ANY / strips.outlet.breadth)
        looks.append(partial(_among, w, sums, muted, gap, most, pools, "muted"))
    *found, more = [*await strips.outlet.abreast.together(looks), Rivals()][: len(far) + 1]
    possible = min(max(each.possible for each in [*found, more]), largest)
    seen = np.concatenate([each.seen for each in found])
    first = max(found, key=lambda each: (each.seen.max(initial=0), bool(each.lead)))
    return Rivals(seen + check.level, possible + level, more.seen + check.level, *first[3:])


def _usual(spreads: Array, most: float) -> float:
    total = (own := spreads.clip(0, most)).sum()
    return float(np.square(own, out=own).sum() / (total or 1))


async def _among(
    w: Basis, sums: Sums, far: Far, gap: float, most: float, pools: Pools, name: str
) -> Rivals:
    """No direction has more than all of the rows' squares, which one sum shows with little noise.

    If that is too much, their Gram matrix tells. It is measured more closely until it rules out
    the `gap`, or has had the `most` exposure. A close one leaves out the narrow rows, whose squares
    then count in full. It is chosen only if those are less than the noise that it saves.

    So few probes give the other rows a spike by chance in about one job of 100, and it stays. So
    once a scout has been led after a spike, only what those rows cannot explain counts. That
    always holds for the shorter rows, which passes and searches take whole, and see more clearly.
    """
    strips, row = w.strips, sums.longest * sums.longest
    wide, close = (min(most, mu / strips.outlet.breadth) for mu in (_MOST_ANY, _MOST_BROAD))
    shorter = row / (far.longest * far.longest)
    needed, for_sum = exposure_to_see(sums, gap * shorter), sums.exposure_for(gap * shorter / 7)
    totals = Pool()
    for share in _TOTALS:
        margin = _LIKELY * totals.add(*await sums.squares(share * min(close, for_sum), far))
        total = float(totals.mean)
        if abs(max(total, 0) - gap) > margin:
            break
    whole, narrow = max(total, 0) + margin, 0.0
    if total < margin:  # no sum may tell one row from none, so one does not count
        return Rivals(possible=max(margin - row, 0))
    if whole < gap:
        return Rivals(possible=whole)
    most = wide
    if min(close, 2 * needed) > wide:
        squares = (await sums.squares(min(close, for_sum), far.only(narrow=True)))[0]
        if squares < gap * math.sqrt(needed) * (1 / math.sqrt(wide) - 1 / math.sqrt(close)):
            far, most, narrow = far.only(narrow=False), close, max(squares, 0)

    pool = pools[name, most > wide]
    spent, most = 0.0, min(most, _GRAMS[1] * needed)
    was_led = bool(pool.mean.ndim) or name == "shorter"
    while True:
        exposure = min(max(spent, _GRAMS[0] * needed), most - spent)
        noise, spent = pool.add(*await sums.gram(far, exposure)), spent + exposure
        vectors, seen, _, possible = await strips.site.compute(spikes, pool.mean, noise)
        possible = min(possible + narrow, whole)
        seen = np.minimum(MARGIN * seen.clip(0, possible if was_led else None), whole)
        if possible < gap or spent > 0.8 * most:
            break
    if max(seen, default=possible / 2) < gap / 2:
        return Rivals(seen, possible)
    first = vectors[:, :1]
    lead = mapped(1, lambda _, a: a @ first * reciprocal(row_lengths(a))[:, None], far.rows)
    items = await strips.site.compute(sums.items_in, pool.mean, _SUSPECTS)
    return Rivals(seen, possible, lead=lead, items=(single_items(strips, items),))

"""What outsized rows may hide: a bound on the variances outside the components.

Those are rows that were scaled down, the few that are far longer than any others, and all of a
small site's. The passes see little of them, and their directions may not leave. So no site can
tell whether they lie along another site's, or along the spares, and the bound assumes that they do.
The largest j eigenvalues of a sum add up to no more than those of its parts (Ky Fan). The parts are
the usual rows, for which the spares stand, and each site's outsized rows.

Only those rows' own eigenvalues leave, which no turn of the items outside the components changes.
With the usual rows in them they would name items, as the moments tell what those rows add.
"""

import math
from functools import partial

import numpy as np

from farspan.algorithm.privacy import outside, sizes, spikes
from farspan.algorithm.privacy.noise import Outlet
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.publish import Places
from farspan.algorithm.rounding import EXACT, Precision
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total

TOLD = 8  # variances that leave a site
_WIDTH, _STEPS = 16, 5  # directions, and products with them
# A row is too long from these times the site's eighth longest or its 90th percentile, which the
# heaviest users seldom are, if one at each site would also make a share of eigenvalue k.
_LONGER, _USUAL, _LONE = (3, 10), 0.9, 0.25
_SMALL = 64, 0.01  # a site's rows, or its share of all
_UNLIKE = 0.1  # of eigenvalue k. Below it, such a site's usual rows are taken to be in the spares.
_HARMLESS = 2.5e-4  # of the components' variance: what all sites' outsized rows may have unsearched
_ROUGH, _MOST_RESTORED = Precision("int8", 20), 2**8  # beyond that factor, products are exact
_BLUR, _COVER = 0.03, 0.25  # the noise: of the outsized rows' largest variance, and of a usual one
_SURE = 3  # deviations


async def searched(rows: Rows, guard: Guard, w: Block, places: Places, values: Array) -> Array:
    """The largest sums of squares of the site's outsized rows, outside `w`.

    A small site has no say in the passes' caps, so it adds those of its usual rows, found apart.
    All are zero if those rows cannot matter beside its `values`. Call it at all nodes.
    """
    sites, longest = len(rows.site.sites), _longest(rows, guard, values.min())
    small = rows.count <= max(_SMALL[0], _SMALL[1] * rows.columns.rows)

    def outsized(own: RowSizes) -> Array:
        return np.asarray((own.factors < 1) | (own.lengths > longest))

    def restored(usual: bool, own: RowSizes) -> Array:
        return np.asarray((outsized(own) != usual) / (most * own.factors))

    def of_shard(own: RowSizes) -> Array:
        factors = own.factors[some := outsized(own) | small]
        return np.append(sizes.histogram(own.lengths[some] / factors), sizes.histogram(1 / factors))

    async def term(shard: int) -> Deferred:
        return partial(of_shard, RowSizes(*await guard.sizes(shard)))

    async def make() -> bytes:
        lengths, raised = np.split(await counted(), 2)
        squares = lengths @ np.square(sizes.height(np.arange(sizes.RUNGS)))
        matters = squares * sites > _HARMLESS * values.sum()
        return pack(np.array(sizes.quantile(raised, 1) * matters))

    counted = total(rows.site, "outsized rows", guard.sizes.units, term)
    most = float((await note(rows.site, "outsized", 0, make)).arrays(("f8",))[0])
    if not most:
        return np.zeros(TOLD)
    precision = EXACT if rows.layout.textbook or most > _MOST_RESTORED else _ROUGH
    whole, figures = _on_all_items(rows, w, places), np.zeros(TOLD)
    for usual in (False, True)[: 1 + small]:
        search = outside.Search(rows, guard, whole, partial(restored, usual), precision)
        found = (await search.run(f"outsized {usual}", _WIDTH, _STEPS))[0][:TOLD] * most * most
        figures += found * (not usual or found[0] > _UNLIKE * values.min())
    return figures


def _longest(rows: Rows, guard: Guard, weakest: float) -> float:
    """The length from which a row is outsized."""
    others = [sizes.accompanied(guard.survey.lengths, share) for share in (1, _USUAL)]
    lone = math.sqrt(_LONE * weakest / len(rows.site.sites))
    return float(max(np.multiply(_LONGER, others).min(), lone))


def _on_all_items(rows: Rows, w: Block, places: Places) -> Block:
    def widened(strip: int, make: Deferred) -> Array:
        own = make()
        whole = np.zeros((rows.layout.items(strip), w.width), own.dtype)
        whole[places(strip)] = own
        return whole

    async def part(strip: int) -> Deferred:
        return partial(widened, strip, await w.part(strip))

    return Block(w.width, part)


def _deviations(largest: Array, covers: Array) -> Array:
    return np.asarray(np.hypot(_BLUR * largest, _COVER * covers))


def shown(outlet: Outlet, figures: Array, cover: float) -> Array:
    """As they may leave. `cover` is the noise for a usual row's square."""
    deviation = _deviations(figures[0], np.asarray(cover)) * figures.any()
    return outlet.noised("outsized", figures, deviation)


def gain(values: Array, spares: Array, figures: Array, covers: Array, couplings: Array) -> float:
    """The most that exact PCA may add to the `values`, by what all sites have `shown`.

    The `spares` are the usual rows' next variances, as far as they are known.
    """
    searched, k = figures.any(axis=1), len(values)
    if not searched.any():
        return 0.0

    def extended(variances: Array) -> Array:
        """None of the later ones is above the last."""
        return np.pad(variances, (0, k), "edge")[:k]

    each = _deviations(figures[:, 0].clip(0) / (1 - _SURE * _BLUR), covers) * searched
    margins = _SURE * math.hypot(*each) * np.diff(np.sqrt(np.arange(TOLD + 1)))
    usual = extended(spares if len(spares) else values).clip(0, values.min())
    return spikes.gain(values, usual + extended((figures.sum(axis=0) + margins).clip(0)), couplings)

"""Forms the components, fixes their signs, relates them to the parent's, and stages them."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec import Struct, ValidationError, msgpack
from msgspec.structs import replace

from farspan.algorithm.decision import Decision, columnwise, matrix
from farspan.algorithm.job import Job, Source
from farspan.algorithm.parent import read_parent
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, exp, log
from farspan.concurrency import both
from farspan.dataflow.blocks import Arithmetic, Block, Deferred, inner, mixed
from farspan.dataflow.messages import note
from farspan.dataflow.parts import on_every_node, total
from farspan.dataflow.site import Arrays
from farspan.errors import Refused
from farspan.kernels import dense
from farspan.kernels.lines import weighted_squares
from farspan.parameters import Parameters
from farspan.plain import as_read, packed
from farspan.rescaling import spread_unit, unit_by_variances, within
from farspan.specs import Privacy, Quality, Solution
from farspan.weighting import item_divisors

FLOAT32_RANGE = 1e3  # of variances, beyond which float32 leaves the first in the last's residual
_SAME_AXIS = 0.5  # a component this close to one of the parent's takes its sign

Places = Callable[[int], Array | slice]
"""Some items of each strip."""


def everywhere(strip: int) -> slice:
    """All of them."""
    return slice(None)


class Components(NamedTuple):
    """What a method has found. `values` are the sums of squares of the scaled scores."""

    strips: Block
    values: Array
    quality: Quality
    trace: float | None = None  # if the columns' is not to be trusted
    spares: Block | None = None  # for the next job to start from
    reliability: Block | None = None  # of width 1
    gram: Array | None = None  # float32 W'W, once they have been checked
    places: Places = everywhere  # of the lines in `strips` and `spares`; all others are zero
    along_parent: Array | None = None  # like `values`, on the parent's components, if measured
    sketch: Array | None = None  # as in `Solution`, before the signs are fixed
    privacy: Privacy | None = None  # as in `Solution`
    mean: Array | None = None  # if it is not the columns'
    spare_values: Array | None = None  # like `values`, for `Solution.spare_variances`
    scores: Block | None = None  # of `strips`, if the rounds have them
    probes: Directions | None = None  # the fixed ones, if the rounds have their scores

    @staticmethod
    def of(
        rows: Rows,
        basis: Sequence[Directions],
        last: Decision,
        captured: list[float],
        probes: Directions,
    ) -> "Components":
        """Those that a final decision picks from a basis."""

        def drop_scores() -> None:
            for block in basis:
                block.scores.drop()

        values, strips = columnwise(last).values, [block.strips for block in basis]
        quality = Quality(missed_estimate=last.missed, residuals=[], history=captured)
        mix, rest = np.hsplit(matrix(last.mix), [len(values)])
        how: Arithmetic = "float64" if values[0] > FLOAT32_RANGE * values[-1] else "plain"
        scores = rows.mixed([block.scores for block in basis], mix)._replace(drop=drop_scores)
        if not last.mixable:
            scores.drop()
        return Components(
            mixed(strips, mix, how),
            values,
            quality,
            spares=mixed(strips, rest, "int16" if last.mixable else "plain") if rest.size else None,
            along_parent=np.array(last.along_parent) if last.along_parent else None,
            scores=scores if last.mixable else None,
            probes=probes,
        )


class Orientation(Struct, frozen=True):
    """`rotation` (k, parent's k) takes scores onto the parent's axes."""

    signs: list[float]
    drift_radians: list[float] | None = None
    rotation: bytes | None = None
    overlap: bytes | None = None
    most_drift: float | None = None
    unit: float | None = None


async def publish(
    rows: Rows, job: Job, source: Source, found: Components, idf: Array | None
) -> tuple[Solution, list[bytes]]:
    """The result's small part and, at the leader, the receipts of its blocks.

    Every site has built the same components from the same messages, so no matrix is sent.
    """
    site, layout, columns, w = rows.site, rows.layout, rows.columns, found.strips
    spread = columns.total_spread if found.trace is None else found.trace / columns.scale**2
    parent = await source.parent_solution() if job.has_parent else None
    spared = (parent.spare_variances if parent else None) or []
    if site.leads and not layout.small:  # a small job's last answers may have one copy so far
        site.retire_terms()

    async def extremes_of(strip: int) -> Array:
        make = await w.part(strip)
        return await site.compute(lambda: extreme(make()))

    async def on_this_node(_: int) -> Arrays:
        return await site.each(rows.own_strips, extremes_of)

    async def overlap_term(strip: int) -> Deferred:
        make, old = await both(w.part(strip), read_parent(site, job.layout, source, strip))
        width = old.components.shape[1] + len(spared)
        return lambda: inner(make(), old.directions(width, found.places(strip)))

    async def rescaling_term(strip: int) -> Deferred:
        """The logarithms of the changes of the parent's items' weights, by their loadings."""
        assert parent and idf is not None
        old, weighting = await read_parent(site, job.layout, source, strip), job.model.weighting

        def term() -> Array:
            shares = weighted_squares(old.directions(parent.k, slice(None)), np.ones(parent.k))
            before = item_divisors(old.idf, parent.rows, weighting)
            now = item_divisors(idf[layout.span(strip)], columns.rows, weighting)
            return inner(shares[:, None], np.c_[log(before / now), np.ones(len(now))], True)

        return term

    def variances(values: Array) -> list[float]:
        own: list[float] = (np.ldexp(values, -2 * columns.exponent) / (columns.rows - 1)).tolist()
        return own

    async def decide() -> bytes:
        replies, along = await both(extremes(0), overlap())
        largest = extreme([row for reply in replies for row in reply])
        axes = await site.compute(orient, largest, along[:, : parent.k] if parent else None)
        if parent:
            own, unit = variances(found.values), 1.0
            if rescales:
                ((logs, shares),) = await rescaling()
                by_items = float(exp(np.array([logs / (shares or 1)]))[0])
                furthest = spread_unit(job.model.weighting, columns.entries, parent.entries)
                unit = unit_by_variances(own, parent.explained_variance, within(by_items, furthest))
                axes = replace(axes, unit=unit)
            both_variances = [v / (unit * unit) for v in own], parent.explained_variance + spared
            axes = replace(axes, most_drift=await site.compute(_most_drift, along, *both_variances))
        if axes.overlap and found.along_parent is not None:
            shares = found.along_parent / (spread * columns.scale**2 or 1)
            axes = replace(axes, overlap=axes.overlap + shares.astype("<f4").tobytes())
        return packed(axes)

    extremes = on_every_node(site, "extremes", on_this_node)
    overlap = total(site, "drift", rows.own_strips * job.has_parent, overlap_term, limbs=2)
    rescales = job.has_parent and bool(job.model.weighting.powers[1])
    rescaling = total(site, "unit", rows.own_strips * rescales, rescaling_term, limbs=2)
    axes = msgpack.decode((await note(site, "signs", 0, decide)).payload, type=Orientation)
    signs = np.array(axes.signs, np.float32)

    def assemble(strip: int, make: Deferred, *optional: Deferred | None) -> Parameters:
        span, (reliability, spares) = layout.span(strip), optional
        kept = dense.halves(spares()) if spares else None
        return Parameters(
            np.multiply(make(), signs, dtype=np.float32),
            (columns.mean if found.mean is None else found.mean)[span].astype(np.float32),
            None if idf is None else idf[span],
            reliability()[:, 0].astype(np.float32) if reliability else None,
            kept,
        ).packed(found.places(strip))

    async def stage(strip: int) -> Arrays:
        optional = found.reliability, found.spares
        parts = [await block.part(strip) if block else None for block in optional]
        parameters = await site.compute(partial(assemble, strip, await w.part(strip), *parts))
        return [np.frombuffer(await source.stage(strip, parameters), np.uint8)]

    async def stage_all(_: int) -> Arrays:
        return [receipt for (receipt,) in await site.each(rows.own_strips, stage)]

    staged = on_every_node(site, "stage", stage_all)
    receipts = [r.tobytes() for reply in await staged(0) for r in reply] if site.leads else []
    solution = Solution(
        rows=columns.rows,
        entries=columns.entries,
        columns=layout.columns,
        k=layout.k,
        rounds=len(found.quality.history) - 1,
        strip_width=layout.strip_width,
        explained_variance=variances(found.values),
        total_variance=float(spread) / (columns.rows - 1),
        quality=found.quality,
        arithmetic=source.arithmetic,
        drift_radians=axes.drift_radians,
        rotation=axes.rotation,
        overlap=axes.overlap,
        gram=None if found.gram is None else (found.gram * np.outer(signs, signs)).tobytes(),
        site_rows=dict(zip(site.sites, columns.site_rows, strict=True)),
        sketch=None if found.sketch is None else _signed(found.sketch, signs).tobytes(),
        privacy=found.privacy,
        secure=job.is_secure,
        spare_variances=None if found.spare_values is None else variances(found.spare_values),
        most_drift=axes.most_drift,
        unit=axes.unit,
    )
    return readable(solution), receipts


def readable(solution: Solution) -> Solution:
    """As every client will read it. Refuses the job if a figure that it must state is no number."""
    quality = solution.quality
    residuals = quality.residuals if np.isfinite(quality.residuals).all() else []
    quality = replace(quality, residuals=residuals, history=captured_shares(quality.history))
    try:
        return as_read(replace(solution, quality=quality))
    except ValidationError as error:
        raise Refused(
            f"the result has a figure that is not a finite number ({error}). Check that the rows "
            "vary, and rescale any columns of extreme values"
        ) from error


def captured_shares(history: Sequence[float]) -> list[float]:
    """As in `Quality.history`. A share of no variance counts as 0."""
    return [float(share) if np.isfinite(share) else 0.0 for share in history]


def _most_drift(overlap: Array, new: list[float], old: list[float]) -> float:
    """As if the parent's rows had no variance outside the directions for which it kept theirs."""
    known = np.nan_to_num(old, posinf=0).clip(0)
    rise = np.linalg.eigvalsh(np.diag(new) - overlap * known @ overlap.T)[-1]
    return round(max(float(rise / (known[0] or new[0] or 1)), 0.0), 4)


def _signed(sketch: Array, signs: Array) -> Array:
    return np.asarray(sketch * np.r_[np.ones(len(sketch)), signs], "<f4")


def extreme(rows: Array | Sequence[Array]) -> Array:
    """Each column's entry of largest magnitude; a tie goes to the positive one."""
    high, low = dense.extremes(np.asarray(rows))
    chosen: Array = np.where(high >= -low, high, low)
    return chosen


def orient(extremes: Array, overlap: Array | None) -> Orientation:
    """Make each component's largest loading positive, unless it continues one of the parent's.

    `overlap` is W' (the parent's W).
    """
    signs = np.where(extremes < 0, -1.0, 1.0)
    if overlap is None:
        return Orientation(signs.tolist())
    closest = extreme(overlap.T)
    signs = np.where(abs(closest) > _SAME_AXIS, np.sign(closest), signs)
    overlap = overlap * signs[:, None]
    left, cosines, right = np.linalg.svd(overlap, full_matrices=False)
    # Whole microradians, since arccos differs in its last bits between CPUs.
    drift = np.round(np.arccos(np.minimum(cosines, 1)), 6)
    rotation, signed = (a.astype("<f4").tobytes() for a in (left @ right, overlap))
    return Orientation(signs.tolist(), drift.tolist(), rotation, signed)

"""One pass: the only way in which a private job's products leave a site.

The sites agree on a cap for each direction, and scale down any row that would add more than that
to an item's line. Each sends its residual with noise, and the strip's owner answers with as much of
the total as stands above the noise. Lines are in units in which chance gives one the variance of
its item's spread: a direction's loadings times sqrt(rows * value).
"""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import caps, dose, sizes
from farspan.algorithm.privacy.noise import CAPS_SHARE, Trail
from farspan.algorithm.privacy.scores import Chunks, Scores
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.rounding import COARSE, EXACT, Precision
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec import lossy
from farspan.codec.exact import pack
from farspan.codec.matrices import mirrored
from farspan.dataflow.blocks import Block, Deferred, inner, mixed
from farspan.dataflow.messages import Channel, Message, exchange, expect
from farspan.dataflow.parts import total
from farspan.kernels.dense import column_squares
from farspan.kernels.gaussian import add_gaussian
from farspan.sums.masked import MOST_BITS, Masks, masked_exchange

# A low cap makes the most of each row against the noise, and a high one biases less.
_UNCAPPED = 0.25, 0.8, 0.999  # the least share of rows to leave whole, in a residual, and the most
_AFFORDABLE = 0.01, 0.1  # noise before shrinking: in all directions, and in one with heavy tails
_NARROW = 64  # directions
_FINE = Precision("int8", 12)  # capped scores may be far shorter than their bound
_COARSE_COST = 0.06  # ten times its share of what chance gives a product
_GRID, _CODING = 0.8, 0.4  # of a site's noise: a masked part's step, and a coded part's error
_MOST_CODING, _CODING_COST = 0.4, 0.25  # of an item's chance size, and of the job's loss
_OPENING_ERROR = 0.3  # of a site's part in a large job's first pass
_CODED_AWAY = 0.29  # of the noise's variance: the codec rounds towards zero
_ANSWER_ERROR = 0.3
_NOISE_RANGE = 4.5  # deviations, in a masked total
_FINEST = 2.0**-40


class Plan(NamedTuple):
    """Of one pass, for some orthonormal directions."""

    number: int
    w: Block
    scores: Scores
    values: Array
    residual: bool  # whether to sum only what lies outside the directions, as if no row were capped
    sigma: float
    masked: bool
    components: int = 0  # how many of the first directions are components in their turn

    @property
    def kind(self) -> str:
        """Of the owners' answers."""
        return "step" if self.residual else "total"


class Caps(NamedTuple):
    """What the sites have agreed on."""

    caps: Array  # on a row's scores, in their deviations, times its amplitude
    kept: Array  # the share of the variance that is left under them
    reach: float  # the most of its cap that an item's rows are likely to add to one value
    keys: Array


class Total(NamedTuple):
    """The owners' answers."""

    lines: Block
    errors: Block  # of width 1
    noise: Array  # the deviation in each column, before the owners refined it


Refine = Callable[[int], Awaitable[Callable[[Array, Array], tuple[Array, Array, Array]]]]
"""For a strip: from its total and `Total.noise`, the lines, their usual sizes, and `errors`."""


async def summed(rows: Rows, guard: Guard, trail: Trail, plan: Plan, refine: Refine) -> Total:
    """The sum of the sites' products with the directions. The pass must have been paid for."""
    site, columns, name, width = rows.site, rows.columns, f"pass {plan.number}", plan.w.width
    expect(site, "masked" if plan.masked else "residual", plan.number, rows.split)
    deviations = np.sqrt(plan.values / columns.rows)
    chance = columns.trace / columns.rows / plan.values.min()
    coarse = _COARSE_COST * chance < rows.layout.settings.loss and not rows.layout.small
    precision = EXACT if rows.layout.textbook else COARSE if coarse else _FINE
    agreed = await _agree(rows, guard, trail, plan, deviations)
    scores = plan.scores.over(deviations * agreed.caps)._replace(
        arithmetic="int16" if coarse else "plain"
    )
    longest, grams = float(np.sqrt(scores.squares.max())) or 1.0, dict[int, Array]()
    noise_key = trail.key.derive("lines", scores.mix, scores.centre, *map(np.asarray, agreed))
    own_noise = plan.sigma * np.sqrt(dose.own_share(columns, plan.masked))

    def cap(shard: int, count: int, chunks: Callable[[], Chunks]) -> Array:
        """In the same sweep, the capped rows' Gram matrix."""
        whole, gram = np.empty((count, width), rows.float_type), np.zeros((width, width))
        for span, own, z in chunks():
            weights = sizes.weights(guard.exposures(own, z), 1)
            roots, over = np.sqrt(weights).astype(z.dtype)[:, None], np.flatnonzero(weights < 1)
            z[over] *= roots[over]
            if plan.residual:
                gram += inner(z, z)
            np.multiply(z, roots / z.dtype.type(longest), out=whole[span])
        grams[shard] = mirrored(gram)
        return whole

    async def capped(shard: int) -> Deferred:
        count = len((await guard.sizes(shard))[0])
        return partial(cap, shard, count, await scores.chunks(guard, shard))

    async def gram_term(shard: int) -> Deferred:
        await product.scores.part(shard)
        if shard not in grams:
            await site.compute(await capped(shard))
        return partial(np.asarray, grams[shard])

    def noised(strip: int, product: Deferred, inside: Deferred | None) -> Array:
        lines = np.ascontiguousarray(product(), np.float32)
        if inside:
            lines -= inside()
        if trail.private:
            draws = noise_key.derive(strip).integers(lines.shape, np.uint16)
            add_gaussian(lines, draws, np.full(width, own_noise))
        return lines

    async def own_part(strip: int) -> Deferred:
        inside = None
        if plan.residual:
            mix = await along() * (deviations * agreed.caps)[:, None]
            inside = await mixed([plan.w], mix).part(strip)
        make = await product.strips.part(strip)
        if strip == rows.own_strips[-1]:
            guard.idle()
        return partial(noised, strip, make, inside)

    def drop() -> None:
        product.scores.drop()
        sent.drop()
        grams.clear()

    factors = np.full(width, longest)
    product = rows.loadings(name, Block(width, capped), max(rows.count, 1), precision, factors)
    along = total(site, f"inside {name}", guard.sizes.units, gram_term, limbs=2)
    rounding = _GRID**2 / 12 * len(site.sites)
    if not plan.masked:
        rounding = _CODING**2 * len(site.sites) - _CODED_AWAY * columns.private_sites
    deviation = own_noise * np.sqrt(columns.private_sites + rounding)
    units = (agreed.caps / (agreed.kept if plan.residual else 1)).astype(np.float32)

    async def answer(strip: int, lines: Array) -> bytes:
        finish = await refine(strip)
        return await site.compute(lambda: _encode(*finish(lines * units, deviation * units)))

    def fields(message: Message) -> list[Array]:
        items = rows.layout.items(message.address.part)
        return message.arrays(("i2", items), ("i1", items), ("u1", range(2**31)))

    def decode(message: Message) -> Array:
        _, octaves, coded = fields(message)
        with message.decoding():
            return lossy.decode(coded.tobytes(), np.ldexp(np.float32(1), octaves), width)

    async def lines(strip: int) -> Deferred:
        return partial(decode, await answers.read(strip))

    async def errors(strip: int) -> Deferred:
        message = await answers.read(strip)
        return lambda: sizes.height(fields(message)[0])[:, None]

    send = _masked if plan.masked else _coded
    sent, answers = send(rows, trail, plan, agreed, own_noise, Block(width, own_part), answer)
    return Total(Block(width, lines, drop), Block(1, errors), deviation * units)


def _is_wide(rows: Rows, plan: Plan) -> bool:
    """Whether it is a residual of many directions. Narrow passes follow up any large lines."""
    return plan.residual and plan.w.width > max(rows.layout.k, _NARROW)


def _encode(lines: Array, usual: Array, errors: Array) -> bytes:
    """Each line is rounded in proportion to its usual size, so that rare items are not lost."""
    octaves = np.frexp(usual.clip(_FINEST, 1 / _FINEST))[1].astype(np.int8)
    scale = np.ldexp(np.float32(1), octaves)
    lengths = np.sqrt(column_squares(lines, 1 / scale))
    coded = np.frombuffer(lossy.encode(lines, scale, _ANSWER_ERROR * lengths), np.uint8)
    return pack(sizes.rung(errors).astype(np.int16) & -2, octaves, coded)


async def _agree(rows: Rows, guard: Guard, trail: Trail, plan: Plan, deviations: Array) -> Caps:
    """The caps, which all sites need alike as each relies on the others' noise."""
    site, columns, width = rows.site, rows.columns, plan.w.width
    sites = columns.private_sites * dose.own_share(columns, plan.masked)
    ample = columns.rows * plan.values / (columns.used_count * sites * plan.sigma**2)
    share = plan.components / rows.layout.k or 1  # a turn must make up for the nights between
    wish = caps.Wish(
        deviations,
        float(np.sqrt(_AFFORDABLE[0] * share * ample.mean())),
        (_UNCAPPED[plan.residual], _UNCAPPED[-1]),
        np.sqrt(_AFFORDABLE[1] * ample),
    )
    labels = plan.scores.mix, plan.scores.centre, plan.values, plan.masked
    outlet = await trail.outlet("caps", CAPS_SHARE / plan.sigma**2, *labels)
    proposal = await caps.proposal(rows, guard, outlet, plan.number, plan.scores, wish)

    async def proposed() -> list[Array]:
        return proposal

    secret = trail.key.derive("masks")
    numbers, keys = await caps.exchanged(site, plan.number, width, proposed, secret)
    reach = numbers[-1] if _is_wide(rows, plan) else 1.0
    return Caps(numbers[:width], numbers[width:-1], reach, keys)


Answer = Callable[[int, Array], Awaitable[bytes]]


def coding_errors(rows: Rows, plan: Plan, agreed: Caps, noise: float, strip: int) -> Array:
    """Of each line of a site's part: under its noise, or a part of what chance gives the item."""
    columns = rows.columns
    chance = columns.trace / (columns.rows * plan.values.mean())
    share = min(_MOST_CODING, np.sqrt(_CODING_COST * rows.layout.settings.loss / (chance or 1)))
    own = columns.length(strip) / (np.median(agreed.caps) * np.sqrt(len(rows.site.sites)))
    errors: Array = np.maximum(_CODING * noise, share * own * (not rows.layout.small))
    return errors


def _coded(
    rows: Rows, trail: Trail, plan: Plan, agreed: Caps, noise: float, own: Block, answer: Answer
) -> tuple[Channel, Channel]:
    """Each site's part crosses by itself."""
    site, errors = rows.site, partial(coding_errors, rows, plan, agreed, noise)

    rough = _OPENING_ERROR / plan.number**2 * (not rows.layout.small and not rows.layout.inherited)

    def encode(strip: int, make: Deferred) -> bytes:
        lines, scale = make(), errors(strip)
        lengths = np.sqrt(column_squares(lines, 1 / scale))
        return lossy.encode(lines, scale, np.maximum(np.sqrt(len(lines)), rough * lengths))

    def add_up(strip: int, messages: list[Message]) -> Array:
        lines, scale = np.zeros((rows.layout.items(strip), own.width), np.float32), errors(strip)
        for message in messages:
            with message.decoding() as payload:
                lossy.decode(payload, scale, own.width, lines, add=True)
        return lines

    async def send(strip: int) -> bytes:
        return await site.compute(encode, strip, await own.part(strip))

    async def combine(strip: int, messages: list[Message]) -> bytes:
        return await answer(strip, await site.compute(add_up, strip, messages))

    return exchange(site, ("residual", plan.kind), plan.number, rows.split, send, combine)


def _masked(
    rows: Rows, trail: Trail, plan: Plan, agreed: Caps, noise: float, own: Block, answer: Answer
) -> tuple[Channel, Channel]:
    """Only the total can be seen. An item gets the bits that its total is likely to need."""
    site, columns = rows.site, rows.columns

    def grid(strip: int) -> tuple[Array, Array]:
        counts = np.ldexp(1.0, columns.count_bits[rows.layout.span(strip)])
        most = np.minimum(
            (counts + 2 * columns.count_noise) * agreed.reach / (1 + _is_wide(rows, plan)),
            2 * columns.length(strip) * np.sqrt(columns.rows) / agreed.caps.min(),
        )
        most += _NOISE_RANGE * noise * np.sqrt(len(site.sites))
        steps = np.maximum(_GRID * noise, np.ldexp(most, 1 - MOST_BITS))
        return steps, np.minimum(np.frexp(most / steps)[1] + 1, MOST_BITS)

    keys, place = [key.tobytes() for key in agreed.keys], site.sites.index(site.name)
    masks = Masks(trail.key.derive("masks"), keys, place)
    kinds = "masked", plan.kind
    return masked_exchange(site, kinds, plan.number, rows.split, own, masks, grid, answer)

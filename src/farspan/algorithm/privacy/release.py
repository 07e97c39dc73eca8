"""The Gaussian mechanism, through which every sum of rows leaves a site in a private job.

A release is first charged to the privacy budget. It then adds Gaussian noise to the site's exact
integer sums, rounds them, and may mask them for secure aggregation. The noise is derived from the
site's secret and from everything that determines the sums. A resumed job therefore sends identical
messages, and two different sums never get the same noise.
"""

import math
import operator
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial, reduce
from itertools import product
from typing import NamedTuple

import numpy as np
from msgspec import structs

from farspan.accountant import (
    FIRST_BREADTH,
    MINORITY_BREADTH,
    MOST_BREADTH,
    MOST_GRAM_MU_SQUARED,
    MOST_JOB_MU_SQUARED,
    MOST_MU_SQUARED,
)
from farspan.algorithm.agreement import check_agreement
from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy.bounded import Sum
from farspan.arrays import Array
from farspan.codec import nibbles
from farspan.codec.exact import pack
from farspan.codec.multiples import INTEGERS, narrowest
from farspan.concurrency import both, together
from farspan.dataflow.abreast import Abreast
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.messages import (
    Channel,
    Message,
    Split,
    consult,
    exchange,
    expect,
    pooled,
    whole,
)
from farspan.dataflow.site import Site
from farspan.errors import Refused
from farspan.kernels.dense import add_to_noise, nearest
from farspan.kernels.gaussian import normal
from farspan.keystream import KEY_BYTES, Key, Label
from farspan.plain import packed
from farspan.specs import NOISY, check_secure_sites
from farspan.sums.low_first import Bits, Owned, exchange_low_first
from farspan.sums.masked import Masks, covered_bytes, public_key, unmasked

_STEP = 0.5  # of a site's noise. On a coarser grid, the total would show how each site rounded.
_ROUGH_STEP = 1.25  # the same. Under masks, it comes from dropping bits of a finer grid.
_DROPPED_BITS = 2
_HALF_STEP_SITES = 3, 5, 6  # whose totals keep their stated variance to 2% at half a deviation
_SLACK = 1 + 2.0**-16  # on every bound, for float64's rounding of lengths and of integer sums
_TAILS = 8  # deviations of the total's noise that its bits must hold
_LIKELY_TAILS = 3.8  # the same of its low bits. Six sites' rough steps then need four.
_SPARED_BITS = 3  # of a line's narrowest span, which few totals come near
_COUNT_SHARE = 0.01  # of the usual mu squared, for the number of rows
_MEDIANS = 8  # times the median row's breadth: the most that a usual tail of rows has
_COUNT_BREADTHS = 2  # with less, nights on usual rows are slow to see that an item has left
_ENTRIES_BITS = 7  # so that their number is right to 1%
_AHEAD = 4  # small sums of one kind may cross together, so as many are asked for beforehand
_ANSWERS = {
    "fill": "idf",
    "moments": "mean",
    "caps": "bound",
    "gram": "ritz",
    "variance": "price",
    "masked": "step",
    "residual": "step",
}


class Route(NamedTuple):
    """How a sum in many parts travels. Only `forecast` may differ between sites."""

    split: Split
    spans: Block | None = None  # for masks: about the most that each line's or value's total may be
    forecast: Block | None = None  # released values, which are taken off after the noise
    runs: tuple[int, ...] = ()  # if `spans` has one column for each run of so many
    low_first: bool = False  # for masks: whether to save a third of the bits, for a round trip
    step: float = 0.0  # without masks: the least to which a line of scale 1 is rounded
    tails: float = _TAILS  # beyond the spans
    coarse: bool = False  # whether the total is rounded to about its noise, and not to half of that
    rough: bool = False  # whether to save over a bit a value, for a ninth more of noise's variance


class Released(NamedTuple):
    """The sum over all sites."""

    part: Callable[[int], Awaitable[Deferred]]
    variances: Callable[[int], Array]  # of the noise on each line's values, as a column
    deviation: float  # about that of the noise, in a line whose scale is 1
    # From the total of a sum in one part: this site's share, as all may know it.
    share: Callable[[], Awaitable[Callable[[Array], Array]]]
    drop: Callable[[], None]  # frees the cached copies of its messages


class Total(NamedTuple):
    """A small released sum."""

    values: Array
    deviation: float
    share: Array  # as in `Released`


class Outlet:
    """A job's releases. All nodes of all sites make the same ones, in the same order.

    They are planned in exposure. Each also has a whole row's mu squared, which is at most
    `breadth` times its exposure. `most_breadth` is what a site's epsilon allows, if one is set.
    """

    def __init__(
        self, site: Site, job: Job, source: Source, secret: Key, sizes: Array, keys: Array
    ) -> None:
        self.site, self._source, self._private = site, source, job.policy in NOISY
        self.site_rows, self.site_entries = sizes[:, :2].T.tolist()
        self.rows, self.entries, private_sites, masking_sites = sizes.sum(axis=0).tolist()
        self.private_sites: int = max(private_sites, 1)
        self.must_mask, self.may_mask = masking_sites > 0, masking_sites > 0 or private_sites > 2
        self._key = secret.derive(sizes, keys)
        self._masks = Masks(secret, [key.tobytes() for key in keys], site.sites.index(site.name))
        self._public = Key(bytes(KEY_BYTES)).derive(sizes)
        self._rounds, self.abreast = Counter[str](), Abreast()
        allowed = job.allowance
        self.usual, self.most, self.most_breadth = allowed.usual, allowed.most, math.inf
        if allowed.usual_mu_squared is not None and allowed.most_mu_squared is not None:
            self.most_breadth = allowed.usual_mu_squared / allowed.usual
            self.most = min(allowed.most, allowed.most_mu_squared / self.most_breadth)
        self.breadth, self._ceiling = min(FIRST_BREADTH, self.most_breadth), float(MINORITY_BREADTH)
        self.planned = self.exposure = self.mu_squared = 0.0  # the last two are what was paid

    @classmethod
    async def open(
        cls, site: Site, job: Job, source: Source, size: Array, digest: Array
    ) -> "Outlet":
        """Tells the others about how many (rows, entries) the site has, and a key for masks.

        Any other rows or job give another key, and each site's noise follows all of the keys.
        """
        parent = await source.parent_solution() if job.layout.inherited else None
        settings = structs.replace(job.settings, seed=0, max_privacy_cost=None)
        model = job.model.k, job.model.weighting, float(job.model.row_bound or 0), job.columns
        start = parent and (job.parent_version, parent.explained_variance)
        facts = packed((settings, model, start, job.allowance, site.sites, job.policy))
        secret = job.secret.derive(facts, source.snapshot, digest)
        counting = _COUNT_SHARE * (job.allowance.usual_mu_squared or 0)
        if counting:
            await check_agreement(site, job, source)
            await source.pay(secret.derive("rows", "paid").secret, 0.0, counting)
        if counting and job.policy in NOISY:
            size = _blurred(size, secret.derive("rows"), counting)

        async def send() -> bytes:
            masks = job.policy == "masked" or job.is_secure
            own = np.r_[size, job.policy in NOISY, masks].astype(np.int64)
            return pack(own, np.frombuffer(public_key(secret), np.uint8))

        async def answer(messages: list[Message]) -> bytes:
            each = (message.arrays(("i8", 4), ("u1", KEY_BYTES)) for message in messages)
            return pack(*map(np.array, zip(*each, strict=True)))

        for kind, number in product(("caps", "gram", "variance"), range(_AHEAD)):
            expect(site, kind, number, whole(site, site.name))
        _, answered = await both(
            check_agreement(site, job, source), pooled(site, ("start", "starts"), 0, send, answer)
        )
        sizes, keys = answered.arrays(
            ("i8", len(site.sites), 4), ("u1", len(site.sites), KEY_BYTES)
        )
        if (rows := int(sizes[:, 0].sum())) < 2:
            raise Refused(f"the snapshot has {rows} rows, and a variance needs 2 or more")
        if job.is_secure:
            check_secure_sites(int(np.count_nonzero(sizes[:, 1])), with_entries=True)
        outlet = cls(site, job, source, secret, sizes, keys)
        outlet.planned, outlet.mu_squared = counting / outlet.most_breadth, counting
        expect(site, "moments", 0, job.split(site, job.layout.bands))
        for kind in ["masked"] * outlet.may_mask + ["residual"] * (not outlet.must_mask):
            expect(site, kind, 0, job.split(site, job.layout.strips))
        return outlet

    @property
    def count_breadth(self) -> float:
        """The `breadth` of the items' counts and sums, which scale no broad row down."""
        return min(_COUNT_BREADTHS * self._ceiling, MOST_BREADTH, self.most_breadth)

    @property
    def left(self) -> float:
        """The exposure that the job may still spend."""
        return 0.999 * (self.most - max(self.planned, self.exposure))

    @contextmanager
    def keeping(self, exposure: float) -> Iterator[None]:
        """Releases in the block leave that much, or half of what is left."""
        most, self.most = self.most, self.most - min(exposure, self.left / 2)
        yield
        self.most = most

    def crowding(self, masked: bool = True) -> float:
        """The total's variance of noise, over what any one site faces of it."""
        sites = self.private_sites
        return sites / max(sites - 1, 1) if masked and self.may_mask else sites

    def share(self, share: float, enough: float) -> float:
        """Of the usual exposure. A whole row's limit aside, more than `enough` is of no use."""
        return min(share * self.usual, enough if self.most_breadth == math.inf else math.inf)

    def widen(self, median: float, broad: float = 0, weighty: float = 0) -> None:
        """Towards the breadth of the `broad` rows, as far as that of the `median` row allows.

        Scaling down rows that have many of the entries would bias the components. So if even
        the `weighty` rows are broader than that, only the ceiling on the whole job holds it back.
        """
        self._ceiling = min(max(self._ceiling, _MEDIANS * median), MOST_BREADTH)
        if weighty > (ceiling := self._ceiling):
            left = MOST_JOB_MU_SQUARED * (ceiling / MINORITY_BREADTH) - self.mu_squared
            ceiling = min(max(ceiling, left / (self.most - self.planned)), MOST_BREADTH)
        self.breadth = min(max(self.breadth, broad), ceiling, self.most_breadth)

    def seed(self) -> int:
        """A number that all sites have alike, and that every release changes."""
        return int.from_bytes(self._public.derive("seed").secret)

    def follow(self, *labels: Label) -> None:
        """Later noise and masks also depend on these released values."""
        self._public = self._public.derive(*labels)

    async def release(
        self, kind: str, sums: Sum, exposure: float, route: Route | None, masked: bool
    ) -> Released:
        """Without a `route`, the sum has one part, which each site sends to all.

        It may get less than that `exposure`, and then has more noise.
        """
        site, number = self.site, self._rounds[_ANSWERS[kind]]
        self._rounds[_ANSWERS[kind]] += 1
        exposure = float(exposure)  # numpy's floats cannot be put in a ledger or a manifest
        bound, line = float(sums.bound) * _SLACK, float(sums.line_bound) * _SLACK
        if not line:
            most = MOST_GRAM_MU_SQUARED if kind == "gram" else MOST_MU_SQUARED
            exposure = min(exposure, most / self.breadth)
        if exposure > (left := self.most - max(self.planned, self.exposure)) > 0:
            exposure = left / 2  # a job that has met surprises ends with more noise
        breadth = self.count_breadth if kind in ("fill", "moments") else self.breadth
        spread = bound / math.sqrt(breadth)  # in a pass, that is the line's bound but for rounding
        deviation = (line if math.isclose(line, spread) else max(line, spread)) / math.sqrt(
            exposure
        )
        assert 0 < deviation < math.inf, f"the noise of {kind} has the deviation {deviation}"
        mu_squared = (bound / deviation) * (bound / deviation)
        shown = (line / deviation) * (line / deviation) if line else exposure
        shown = max(shown, mu_squared / max(breadth, FIRST_BREADTH))
        self.follow(kind, number, deviation, masked, sums.width, sums.unit, bound, line)
        label = self._public.secret
        key = self._key.derive(label)
        await self._source.pay(key.derive("paid").secret, shown, mu_squared)
        self.planned += exposure
        self.exposure += shown
        self.mu_squared += mu_squared

        masked = self.must_mask or (masked and self.may_mask)
        own = deviation * math.sqrt(self.crowding(masked) / self.private_sites)
        wire = _Wire(self, sums, own, route, self._masks.derive(label) if masked else None)

        def noised(part: int, exact: Deferred, forecast: Deferred | None) -> Array:
            if self._private:
                own_sums = exact()
                values = normal(key.derive(part), own_sums.shape)
                add_to_noise(values, own * sums.scales(part), own_sums, sums.unit)
                del own_sums
            else:
                values = exact() * sums.unit
            if forecast:
                values -= forecast()
            return values

        async def leaving(part: int) -> Deferred:
            forecast = await route.forecast.part(part) if route and route.forecast else None
            return partial(noised, part, await sums.part(part), forecast)

        async def send(part: int) -> bytes:
            make, bits = await leaving(part), await wire.bits(part)
            return await site.compute(lambda: wire.encode(part, make(), bits))

        async def answer(part: int, messages: list[Message]) -> bytes:
            return await site.compute(wire.answer, part, messages, await wire.bits(part))

        async def total(part: int) -> Deferred:
            message = await down.read(part)
            return lambda: wire.decode(message, wire.answer_steps(part))

        async def share() -> Callable[[Array], Array]:
            if masked:
                return lambda total: np.asarray(total / len(site.sites))
            message = await sent.read(0, site.name)
            return lambda _: wire.decode(message, wire.steps(0))

        def drop() -> None:
            sent.drop()
            down.drop()

        kinds = kind, _ANSWERS[kind]
        if route and route.low_first and masked:
            sent = down = wire.low_first(number, leaving)
        elif route:
            sent, down = exchange(site, kinds, number, route.split, send, answer)
        else:
            sent, down = consult(site, kinds, number, partial(send, 0), partial(answer, 0), None)
            expect(site, kind, number + _AHEAD, whole(site, site.name))
        return Released(total, wire.variances, own * math.sqrt(self.private_sites), share, drop)

    async def small(self, kind: str, sums: Sum, exposure: float, masked: bool = True) -> Total:
        """`release`, for a sum that has no line for an item."""
        (total,) = await self.several(kind, [(sums, exposure)], masked)
        return total

    async def octaves(self, own: Callable[[], Awaitable[Array]]) -> Array:
        """For each site, the least power of two from 0 on that is over its `own` number.

        This is no release, and has no noise. No job under an epsilon may use it.
        """
        assert self.most_breadth == math.inf

        async def send() -> bytes:
            return pack(np.frexp((await own()).reshape(1))[1].clip(0).astype(np.int64))

        async def answer(messages: list[Message]) -> bytes:
            return pack(np.sort([message.arrays(("i8", 1))[0][0] for message in messages]))

        self._rounds["starts"] += 1  # the first two are those of `open` and of the agreement
        told = await pooled(
            self.site, ("start", "starts"), 1 + self._rounds["starts"], send, answer
        )
        (octaves,) = told.arrays(("i8", len(self.site.sites)))
        self.follow(octaves)
        return octaves

    async def several(
        self, kind: str, each: Sequence[tuple[Sum, float]], masked: bool = True
    ) -> list[Total]:
        """Small sums with their exposures, which cross together. None may rest on another."""

        async def total(released: Released) -> Total:
            def decode() -> Total:
                deviation = math.sqrt(released.variances(0)[0, 0])
                return Total(values := make(), deviation, share(values))

            make, share = await released.part(0), await released.share()
            return await self.site.compute(decode)

        sent = [await self.release(kind, sums, exposure, None, masked) for sums, exposure in each]
        await self.abreast.give_way()
        totals = await together(map(total, sent))
        await self.site.compute(self.follow, *(own.values for own in totals))
        return totals


def _blurred(size: Array, key: Key, mu_squared: float) -> Array:
    """Where a site limits epsilon: the rows with noise, and the leading bits of the entries."""
    rows, entries = size.tolist()
    rows = max(rows + round(normal(key, (1,))[0] / math.sqrt(mu_squared)), 0)
    step = 1 << max(entries.bit_length() - _ENTRIES_BITS, 0)
    return np.array([rows, (entries + step // 2) // step * step])


class _Wire(NamedTuple):
    """Codes sums that have their noise, whose deviation at one site is `noise`."""

    outlet: Outlet
    sums: Sum
    noise: float
    route: Route | None
    masks: Masks | None

    def steps(self, part: int) -> Array:
        """Of a site's rounding, before it drops any bits."""
        step = _ROUGH_STEP / 2**self._dropped if self.route and self.route.rough else _STEP
        assert step <= _STEP or not self.masks
        least = self.route.step if self.route and not self.masks else 0
        return np.asarray(max(step * self.noise, least) * self.sums.scales(part))

    def answer_steps(self, part: int) -> Array:
        """Of the total's.

        Most are odd multiples of the sites' step. Another may round the total unevenly, and a
        few percent of misstated variance pass for signal in a wide line, or hide its signal.
        """
        steps, deviations = self._sent_steps(part), np.sqrt(self._arriving(part))
        if not self.route:
            return steps
        wanted = deviations if self.route.coarse else _STEP * deviations
        if self._keeps_half_step:
            return np.asarray(wanted)
        return np.asarray((2 * (wanted // (2 * steps)) + 1) * steps)

    def variances(self, part: int) -> Array:
        """As in `Released`."""
        rounding = np.square(self.answer_steps(part))
        if not self._keeps_half_step:
            rounding -= np.square(self._sent_steps(part))
        return np.asarray(self._arriving(part) + rounding / 12)

    async def bits(self, part: int) -> Callable[[], Bits]:
        """A total that needs more than the most wraps around, which harms only accuracy."""
        route = self.route

        def of(make: Deferred) -> Bits:
            noise = np.sqrt(self._arriving(part))
            most = holding(make() + (route.tails if route else _TAILS) * noise)
            likely = most.min(axis=1, keepdims=True).clip(_SPARED_BITS) - _SPARED_BITS
            likely = np.maximum(likely, holding(_LIKELY_TAILS * noise))
            most = np.repeat(most, route.runs, axis=1) if route and route.runs else most
            return Bits(likely, np.broadcast_to(most, (len(most), self.sums.width)))

        def holding(sizes: Array) -> Array:
            bits = np.frexp(sizes / self._sent_steps(part))[1] + 1
            return np.asarray(np.minimum(bits, 64 - self._dropped), np.uint8)

        if self.masks and route and route.spans:
            return partial(of, await route.spans.part(part))
        most = self.outlet.rows * (self.sums.line_bound or self.sums.bound)
        return partial(of, lambda: most * self.sums.scales(part))

    def integers(self, part: int, noised: Array) -> Array:
        """A site's values, in its steps."""
        offset = (2**self._dropped - 1) / 2  # which the dropped bits hold on average
        return nearest(noised, self.steps(part), offset)

    def encode(self, part: int, noised: Array, bits: Callable[[], Bits]) -> bytes:
        """A site's message."""
        integers = self.integers(part, noised)
        if not self.masks:
            return self._packed(integers)
        return pack(self.masks.covered(part, integers, bits().most, self._dropped), compress=False)

    def answer(self, part: int, messages: list[Message], bits: Callable[[], Bits]) -> bytes:
        """From all sites' messages."""
        if self.masks:
            form = "u1", covered_bytes(most := bits().most, self.sums.width)
            parts = [message.arrays(form)[0] for message in messages]
            return self._answer_of(part, unmasked(parts, most, self.sums.width))
        steps = self._sent_steps(part)
        total = reduce(operator.iadd, (self.decode(message, steps) for message in messages))
        return self._packed(nearest(total, self.answer_steps(part)))

    def low_first(self, number: int, noised: Callable[[int], Awaitable[Deferred]]) -> Channel:
        """Starts a masked sum whose high bits cross only where they must. Returns its answers."""

        async def integers(part: int) -> Deferred:
            make = await noised(part)
            return lambda: self.integers(part, make())

        async def owned(part: int) -> Callable[[], Owned]:
            return partial(Owned, 0, partial(self._answer_of, part))

        assert self.route and self.masks
        known = self.route.split, self.masks, integers, self.bits, owned, self._dropped
        return exchange_low_first(self.outlet.site, number, *known)

    def decode(self, message: Message, steps: Array) -> Array:
        """An answer, or a message without masks."""
        shape = len(steps), self.sums.width
        if self._is_residual:
            integers = nibbles.joined(*message.arrays(*nibbles.forms(shape))).reshape(shape)
        else:
            (integers,) = message.arrays((INTEGERS, *shape))
        return np.asarray(integers * steps)

    def _answer_of(self, part: int, total: Array) -> bytes:
        return self._packed(nearest(total * self._sent_steps(part), self.answer_steps(part)))

    def _packed(self, integers: Array) -> bytes:
        return pack(*nibbles.split(integers)) if self._is_residual else pack(narrowest(integers))

    @property
    def _keeps_half_step(self) -> bool:
        is_fine = self.route is not None and not self.route.coarse
        return is_fine and self.outlet.private_sites in _HALF_STEP_SITES

    @property
    def _is_residual(self) -> bool:
        return bool(self.route and self.route.forecast)

    @property
    def _dropped(self) -> int:
        return _DROPPED_BITS if self.masks and self.route and self.route.rough else 0

    def _sent_steps(self, part: int) -> Array:
        return np.asarray(self.steps(part) * 2**self._dropped)

    def _arriving(self, part: int) -> Array:
        noise = self.outlet.private_sites * np.square(self.noise * self.sums.scales(part))
        return np.asarray(
            noise + len(self.outlet.site.sites) * np.square(self._sent_steps(part)) / 12
        )

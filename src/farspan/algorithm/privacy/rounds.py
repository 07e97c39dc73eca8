"""A round of a private job. Noise is treated as one more rounding error.

    propose   A pass gives each direction's residual, which is the EM step. It is clipped, noised
              and shrunk, and it may be wrong, since it only suggests new directions.
    choose    Rayleigh-Ritz on a small Gram matrix of scores picks the best of old and new.
    check     Fresh small sums measure what the result misses.

`schedule` repeats it. Beside the components, a round refines *spares*, which speed it up, and
*scouts*, which climb by power iteration however weak they are. Scouts find what has nothing in
common with the components, and so shows in no residual. Values are sums of squared scores.
journal/private-loop.md has what each part gains.
"""

import math
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import check, denoise
from farspan.algorithm.privacy.basis import Basis, added, beside, columns, heaviest
from farspan.algorithm.privacy.bounded import row_lengths, times
from farspan.algorithm.privacy.check import Check, Choice
from farspan.algorithm.privacy.evidence import Evidence
from farspan.algorithm.privacy.rivals import Pools, Rivals, rivals
from farspan.algorithm.privacy.spikes import spikes
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.sums import Closer, Covariance, Pool, Sums
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, inner, mapped
from farspan.kernels.cholesky import orthonormal
from farspan.specs import MAX_PRIVACY_COST

_SPARE_WEIGHT = 0.5  # of spares and scouts in a pass, which leaves more of its cap to components
_SLACK, _MOST_MISS = 0.03, 0.2  # of a miss up to that: what a large job may add by sparing bytes
_UNAVERAGED = 3  # rounds, whose directions are too poor for their passes to be kept
_LEAST_COUNTED = 0.1  # the share of the rows that a pass is taken to have counted
_NOISY = 2e-3  # the stated miss from which `denoise.guided` proposes too
_GUIDED_FROM = 4, 2  # the round: usually, and where noise is loud
_WIDE_RANGE = 1000  # of the values, from which directions are rounded to two bytes
_CLOSER = 4  # times a search's exposure, to measure it again if it hints at a spike
_SEARCH_ABOVE, _MOST_ABOVE = 0.08, 0.3  # shares of the rows, which a search or a pass scales down
_NEWS = 1.3  # times the last spare's value: a spike that the known directions under it hardly make
_FLAT = 0.75  # of the weakest component's value
_CLIMBED = 0.6  # of a search's spike: what its scout must reach for the check to take over
_HIDDEN = 1.2, 2  # times a spike: its likely value, and the most that caps and spares hide
_LOUD = 0.4, 0.2  # the exposure of a full pass, and the share from which noise drowns most items


class Dose(NamedTuple):
    """The exposure of each step of a round."""

    propose: float
    choose: float
    check: float
    closer: float  # the most for each look at what a Gram matrix's cap took


def _unexplained(matrix: Array, known: Array) -> Array:
    """Less the multiple of a `known` matrix that fits best, beside one of the identity."""
    known = known - np.eye(len(known)) * known.diagonal().mean()
    return np.asarray(matrix - known * ((matrix * known).sum() / (np.square(known).sum() or 1)))


class Rounds:
    """The basis has `m` components and spares, then the scouts, and then the last round's step."""

    choice: Choice
    checked_with: float  # the last check's exposure
    measured: float  # the miss, without what may lie `outside`
    has_caught: bool  # whether the last round has ended a spike
    _checked: Check

    def __init__(self, strips: Strips) -> None:
        self.strips, self.k, self.sums = strips, strips.k, Sums(strips)
        self.basis, self.m = Basis(strips), 0
        self.values = np.zeros(0)  # about those of the `frame`
        self.history: list[float] = []  # of the components: at the start, and after each round
        self.total = 0.0  # of the rows' squares, once that is measured
        self._miss = 1.0  # before the first check
        self._few = self._looked = 0.0  # rows whose parts equal a pass's noise
        self._outside = np.zeros(self.k)  # as `outside`, before any round
        self._rivals, self._is_crowded = Rivals(), False
        self._evidence = Evidence(strips)
        self._pulling: Block | None = None  # what that shows, from a proposal until the choice
        self._pools = Pools(Pool)
        self._spikes = np.zeros(0)  # of each scout: what the search saw, until the scout has it

    @property
    def count(self) -> int:
        """Of the rounds so far."""
        return max(len(self.history) - 1, 0)

    @property
    def frame(self) -> Basis:
        """The components, the spares and the scouts."""
        return self.basis.columns(0, len(self.values))

    async def begin(self, w: Block, values: Array, miss: float) -> None:
        """It is a read. The first directions have about those values, and that miss."""
        self.values = values.clip(max(1e-12 * values.max(), self.strips.least_value))
        self.basis, kept = await self.basis.extended(w, self._is_fine)
        self.values = np.pad(self.values, (0, w.width - len(values)), "edge")[kept]
        self.m, self._miss = min(len(self.values), self.strips.m), miss

    def inherit(self, ceiling: float) -> None:
        """No direction outside the first ones was over that. It may hold where they have faded."""
        self._outside = np.full(self.k, ceiling)

    async def search(self, first: int, exposure: float) -> None:
        """Of the many random directions from the `first` on, keeps the best few mixes as scouts.

        A Gram matrix has far less noise than a pass. Its leading eigenvectors lean towards any
        strong direction, so the next pass sums the rows that have it with one sign. Most of what
        blurs them is the items' own variances, which their counts tell. A spike in the rest counts
        as missed until its scout has climbed to it.
        """
        strips, offered = self.strips, self.basis.columns(first)
        if not offered.width:
            return

        def spread(strip: int, w: Array) -> Array:
            own = times(w, np.sqrt(strips.of(strips.spreads, strip)))
            return inner(own, own)

        scale = np.full(offered.width, math.sqrt(strips.trace / strips.n / strips.job.columns))
        spreads, width = await strips.sum(spread, offered.w), offered.width
        unit = (np.count_nonzero(strips.published) - first) / width  # of a spike on so few
        for own in exposure, min(_CLOSER * exposure, strips.outlet.left / 4):
            gram = await self.sums.covariance(offered.z, scale, own, None, _SEARCH_ABOVE)
            known = _unexplained(gram.matrix, spreads), float(gram.deviations.min())
            mix, seen, hinted, _ = await strips.site.compute(spikes, *known)
            least = _NEWS * self.values[self.m - 1] - gram.matrix.diagonal().mean()
            if hinted * unit <= max(least, 0) or strips.outlet.left < 8 * exposure:
                break
        seen = seen * unit * (seen * unit > least)
        self._spikes = np.pad(seen, (first - self.m, mix.shape[1] - len(seen)))
        values = self._floored((gram.matrix @ mix * mix).sum(axis=0), gram, mix)
        self.values = np.r_[self.values[:first], values]
        mix = np.hstack([self.basis.mix[:, :first], offered.mix @ mix])
        self.basis = await self.basis._replace(mix=mix).settled()

    async def widen(self, new: Block) -> None:
        """With more directions after the frame. It is a read."""
        self.basis, _ = await self.frame.extended(new, self._is_fine)

    async def round(self, dose: Dose) -> None:
        """It reads the rows twice: for the pass, and for the scores on the new directions."""
        strips = self.strips
        strips.source.begin("round", self.count + 1)
        miss = self.checked.miss if self.count else self._miss
        await self.choose(*await self.propose(dose.propose, miss), dose.choose, dose.closer)
        await self.check(dose.check, dose.closer)
        strips.source.converging(self.checked.miss, [each / strips.trace for each in self.history])

    async def propose(self, exposure: float, miss: float) -> tuple[list[Block], list[Block]]:
        """The scouts after a step of shifted power iteration, and blocks of other directions."""
        strips, frame, m, k = self.strips, self.frame, self.m, self.k
        weights = np.where(np.arange(frame.width) < k, 1, _SPARE_WEIGHT)
        # The pass is of scores of like size. Eigenvectors would give it this much of themselves.
        expected = np.diag(weights * np.sqrt(self.values * strips.n))
        z = self._led((await frame.times(np.diag(weights * np.sqrt(strips.n / self.values)))).z)
        likely = (await frame.times(expected)).w
        if not strips.job.layout.small:
            self.sums.slack = max(_SLACK * min(miss, _MOST_MISS), strips.job.settings.loss / 3)
        how = (
            exposure,
            min(self._above(exposure), 1 if self.is_loud else _MOST_ABOVE),
            likely,
            strips.n * float(self.values[:k].mean()),
            m * (miss < _MOST_MISS),
        )
        sent = await self.sums.loadings(z, *how)
        inside, self._few = await frame.inner(sent.rest), sent.rows
        sent.rest.drop()
        outside = strips.kept_if_room(added(sent.rest, (await frame.times(-inside)).w))
        steps = await denoise.moves(strips, outside, sent.deviations, likely)

        scouts, others = [], [*self._rivals.items] * (not self.is_loud)
        if frame.width > m:
            stayed = await frame.columns(m).times((inside[m:, m:] + expected[m:, m:]) / 2)
            scouts.append(added(columns(steps, m, frame.width), stayed.w))
        is_dear = MAX_PRIVACY_COST < self._miss < 1  # a night whose parent was
        if (is_dear or self.count + 1 >= _GUIDED_FROM[self.is_loud]) and miss > _NOISY:
            whole = added(columns(outside, 0, m), (await frame.times((inside + expected)[:, :m])).w)
            if self.count >= _UNAVERAGED and self._is_faint:
                counted = float(np.median(1 + inside.diagonal() / expected.diagonal()))
                known = expected.diagonal()[:m], max(counted, _LEAST_COUNTED), sent
                whole = self._pulling = await self._evidence.guided(whole, *known)
            else:
                whole = await denoise.guided(strips, whole, sent.deviations)
            others.append(columns(whole, 0, k))

        def drop() -> None:
            outside.drop()
            sent.drop()

        return scouts, [*others, columns(steps, 0, m)._replace(drop=drop)]

    async def choose(
        self, scouts: list[Block], others: list[Block], exposure: float, closer: float
    ) -> None:
        """The best directions among the basis and the proposed ones."""
        new, old = [*scouts, *others], [self.m, len(self.values), self.basis.width]
        basis, kept = await self.basis.extended(beside(*new), self._is_fine)
        ends = old[-1] + np.cumsum(kept)[np.cumsum([block.width for block in new]) - 1]
        moved = await basis.inner(*scouts) if scouts else np.zeros((basis.width, 0))
        pulls = None
        if self._pulling:
            pulls = (await basis.inner(self._pulling) / self._evidence.sizes)[:, : self.k]
            pulls[: self.m], self._pulling = 0, None
        others[-1].drop()
        look = self._closer(exposure, closer)
        if look and self._is_crowded and look.exposure > exposure / 8:
            look = look._replace(for_axes=closer)
        gram = await self.sums.covariance(basis.z, self.scale(basis.width), exposure, look)
        known = np.diff([0, *old, *ends]), moved, pulls
        mix = await self.strips.site.compute(self._ritz, gram, *known)
        del gram
        await self.strips.site.compute(self._evidence.turn, mix[:, : self.m])
        basis = await basis.times(mix)
        self.basis, self._rivals = await basis.settled(), Rivals()

    async def check(self, exposure: float, closer: float) -> None:
        """It takes no read, so it can be repeated with less noise."""
        known = self.frame, self.scale(len(self.values)), self.choice
        found = await check.checked(self.sums, *known, exposure, self._closer(exposure, closer))
        self.checked_with = exposure
        self.measured = found.beside(found.level + _HIDDEN[0] * self._spikes).miss
        self._checked = found.beside(np.r_[self.outside, found.level + _HIDDEN[0] * self._spikes])

    async def look(self, most: float) -> None:
        """Adds to the check what lies in too few rows for a pass to find, and tells the next."""
        self._looked = self._looked or self._few  # a later look sees all that an earlier one did
        known = self.basis.columns(0, self.m), self._checked, self._looked
        self._rivals = await rivals(self.sums, *known, most, self._pools)
        self._is_crowded |= self._rivals.possible > 0
        if self._rivals.possible and self.checked.most > _NOISY:  # caps take most from heavy items
            items = (*self._rivals.items, await heaviest(self.strips, self.m))
            self._rivals = self._rivals._replace(items=items)

    @property
    def checked(self) -> Check:
        """The last check, with what any look has seen since the last round."""
        seen, possible, unlisted, *_ = self._rivals
        found = self._checked.beside(np.r_[seen, unlisted], possible)
        return found._replace(lost=found.miss - self._checked.beside(seen).miss)

    @property
    def outside(self) -> Array:
        """The values over the last spare's that unseen directions may have. A round halves them."""
        edge = self.values[self.m - 1]
        return np.asarray(
            edge + np.ldexp(self._outside[self._outside > edge] - edge, 1 - self.count)
        )

    @property
    def ceiling(self) -> float:
        """For the next night to `inherit`."""
        edge = float(self.values[self.m - 1])
        return edge + math.ldexp(max(self._outside.min() - edge, 0), 1 - self.count)

    @property
    def lead(self) -> float:
        """What the miss may rise by, if the directions that were seen outside are underrated."""
        last = self._checked
        seen = np.r_[self._spikes, self._rivals.seen - last.level]
        return last.beside(last.level + _HIDDEN[1] * seen).miss - last.miss

    @property
    def has_spikes(self) -> bool:
        """Whether the last search saw a direction that no scout has reached."""
        return bool(self._spikes.any())

    @property
    def is_flat(self) -> bool:
        """Whether scouts nearly tie with a component. They then climb too slowly to find more."""
        scouts = self.values[self.m :]
        return bool(len(scouts) and scouts.mean() > _FLAT * self.values[: self.k].min())

    @property
    def is_loud(self) -> bool:
        """Whether even a full pass is mostly noise. Chasing directions in few rows then harms."""
        return self.count > 0 and self._above(_LOUD[0]) > _LOUD[1]

    def scale(self, width: int) -> Array:
        """About the first scores' deviations. Those beyond the spares count as the last spare's."""
        values = np.pad(self.values[: self.m], (0, max(width - self.m, 0)), "edge")
        return np.asarray(np.sqrt(values[:width] / self.strips.n))

    def _ritz(self, gram: Covariance, sizes: Array, scouts: Array, pulls: Array | None) -> Array:
        """The mix that makes the next basis, from one with blocks of those sizes."""
        k, width = self.k, len(gram.matrix)
        values, mix = denoise.ritz(*gram, self.values[: self.m], sizes, pulls)
        before, after = float((np.square(mix[:k]) @ values).sum()), float(values[:k].sum())
        step = float(gram.matrix.diagonal()[width - sizes[-1] :].sum() / max(sizes[-1], 1))
        if not self.history and self._miss < 1:
            # What lay just under the spares may have moved as the inherited directions did.
            moves = np.sort(np.square(mix[: self.m]) @ values / self.values[: self.m])[:-1]
            moves = np.pad(moves, (k, 0))[-k:]
            self._outside = np.maximum(self._outside, self.values[self.m - 1] * moves)
            self._outside *= self.m < np.count_nonzero(self.strips.published)
        if values[: self.m].sum() - self.values[: self.m].sum() > self.values[self.m - 1] / 4:
            self._pools.clear()  # the frame may have taken in what they saw
        self._follow(values, mix.T @ scouts, step, after - before)
        self.history += [max(before, 0)] * (not self.history) + [max(after, 0)]

        self.m = min(self.strips.m, width)
        past = np.eye(width, sizes[0] * (self.count > 1))  # most nights need no second round
        wanted = np.hstack([mix[:, : self.m], scouts, past])
        turn, kept = orthonormal(wanted.T @ wanted, 1e-6 * np.square(wanted).sum(axis=0))
        frame = (wanted @ turn)[:, : kept[: self.m + scouts.shape[1]].sum()]
        self.values = self._floored(values @ np.square(mix.T @ frame), gram, frame)
        rest = self.total - self.values.sum()
        usual = min(step, rest / max(np.count_nonzero(self.strips.published) - frame.shape[1], 1))
        chance = check.chance_values(usual, rest, self.strips.n, k)
        gain = 1 - before / after if after > 0 else 0
        self.choice = Choice(self.values[: self.m], gain, step, self._miss, chance)
        return np.asarray(wanted @ turn)

    def _follow(self, values: Array, scouts: Array, level: float, gain: float) -> None:
        """A spike shrinks by the `gain`, and ends once its scout has most of it or tops a spare.

        The `scouts` are mixes of eigenvectors with those `values`.
        """
        squares = np.square(scouts[:, : len(self._spikes)])
        reached = values @ squares * reciprocal(squares.sum(axis=0))
        own = self._spikes[: len(reached)]
        is_over = reached > np.minimum(level + _CLIMBED * own, values[: self.strips.m].min())
        self.has_caught = bool(own[is_over].any())
        self._spikes = (own - max(gain, 0)).clip(0) * ~is_over

    def _floored(self, values: Array, gram: Covariance, mix: Array) -> Array:
        """Scores are divided by these, so none may be mere noise around zero."""
        noise = math.sqrt(len(mix)) * gram.deviations.diagonal() @ np.square(mix)
        return np.asarray(values.clip(noise + 1e-12 * abs(values).max() + self.strips.least_value))

    def _closer(self, exposure: float, most: float) -> Closer | None:
        """Enough to see that a cap has hidden a component."""
        weakest = float(self.values[: self.k].min())
        needed = max(min(self.sums.exposure_for(weakest / 5), most), exposure / 8)
        return None if self.is_loud or not most else Closer(needed)

    def _above(self, exposure: float) -> float:
        """The share of the rows that a pass scales down. It grows with what noise would cost."""
        strips, shape = self.strips, self.strips.shape
        values = np.count_nonzero(strips.published) * len(self.values)
        noise = values * shape.reach * shape.reach * shape.breadth / strips.outlet.breadth
        share = 0.7 * math.sqrt(noise / (exposure * strips.n * self.values[: self.k].mean()))
        return min(max(share, 0.001), 0.9)

    def _led(self, z: Block) -> Block:
        """A scout that follows a lead gets scores with which its step is the sum of a few rows.

        Those stand out along a search's spike. The last scout takes the rows that a look has seen.
        """
        places, lead = self.m + np.flatnonzero(self._spikes), self._rivals.lead

        def led(places: Array, _: int, z: Array, cosines: Array) -> Array:
            z, lengths = z.copy(), math.sqrt(z.shape[1]) + row_lengths(z)[:, None]
            z[:, places] = np.square(cosines) * cosines * lengths
            return z

        if len(places):
            own = mapped(len(places), lambda _, z: z[:, places] / _SPARE_WEIGHT, z)
            z = mapped(z.width, partial(led, places), z, self.sums.standing(own))
        if lead and z.width > self.m and z.width - 1 not in places:
            z = mapped(z.width, partial(led, np.array([-1])), z, lead)
        return z

    @property
    def _is_faint(self) -> bool:
        """Whether passes are averaged. With less noise, the freshest is best by itself."""
        return self.strips.job.layout.small and self._above(_LOUD[0]) > _LOUD[1] / 2

    @property
    def _is_fine(self) -> bool:
        """Whether directions are rounded to two bytes. One turns them by a squared sine of 7e-5."""
        values = self.values[: self.strips.m]
        return self.strips.job.layout.small or values.max() > _WIDE_RANGE * values.min()

"""Items that have left most of their rows, by withdrawal or erasure.

A night's noise hides that of any but a popular item, and a site cannot tell either, as an item may
live at other sites alone. But each site can add up how far its own counts fall short of a version's
pooled ones. Every version keeps those, and the sites' total. If the next night's rows fall further
short of them, the moments are sent again with less noise, which shows the items.
"""

import math
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job, Source
from farspan.algorithm.parent import Parent
from farspan.algorithm.privacy import noise, sizes
from farspan.algorithm.privacy.lines import is_averaged
from farspan.algorithm.privacy.sizes import Survey
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Deferred
from farspan.dataflow.messages import Message, consult, note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Site

_EXPECTED = 0.4  # of a site's even part of an item: what chance seldom takes it below
_MOST = 30  # rows of one item, or a few popular ones would be all of a shortfall
# What a night's new rows do to a shortfall, for each entry at its edge: the variance, and the rise.
_CHURN, _SHIFT = 0.5, 0.04
_SURE, _USUAL = 4, 0.5  # deviations of a rise
_FALLEN = 5.5, 2.5  # deviations of an item's fall: on any night, and once some are known to fall
EMPTY = 3  # deviations of a count that no row need have given


class Shortfall:
    """`counts` are the site's own, by band. A private site has a `survey`."""

    def __init__(
        self, site: Site, job: Job, source: Source, survey: Survey | None, counts: Parts
    ) -> None:
        self._site, self._job, self._source = site, job, source
        self._survey, self._counts = survey, counts

    async def of(self, round: int, pooled: Array, share: float) -> Callable[[], Awaitable[Array]]:
        """Sends this site's, from its `share` of those counts. Returns what awaits the total.

        Beside it are the entries at its edge: those of the items that fall short but have rows.
        """
        site, job = self._site, self._job
        least = EMPTY * noise.LEAST_COUNT_NOISE * math.sqrt(len(site.sites))  # may be all noise

        def short(band: int, own: Array) -> Array:
            counts = pooled[job.layout.band(band)].astype(np.float64)
            expected = _EXPECTED * share * counts.clip(0, 2 * (counts - least).clip(0))
            lacking = (expected - own).clip(0, _MOST * share)
            edge = np.minimum(lacking, own).sum()
            return np.asarray(np.r_[lacking.sum(), edge, sizes.digest(np.array(band), expected)])

        async def term(band: int) -> Deferred:
            return partial(short, band, *await self._counts(band))

        async def measure() -> bytes:
            return pack(await summed(), compress=False)

        async def send() -> bytes:
            return pack(outlet.noised("shortfall", own, outlet.sigma))

        async def answer(messages: list[Message]) -> bytes:
            return pack(np.sum([message.arrays(("f8", 2))[0] for message in messages], axis=0))

        async def answered() -> Array:
            return (await answers.read(0)).arrays(("f8", 2))[0]

        summed = total(site, f"shortfall {round}", self._counts.units, term)
        noted = await note(site, "own shortfall", round, measure)
        own, digest = np.split(noted.arrays(("f8", 2 + sizes.DIGEST_WORDS))[0], [2])
        outlet = await noise.shortfall_outlet(job, self._source, self._survey, round, digest)
        _, answers = consult(site, ("shortfall", "shortfalls"), round, send, answer, None)
        return answered


def rise(job: Job, columns: Columns, before: float | None, tonight: Array) -> tuple[float, bool]:
    """What a usual night does not explain of the shortfall, and whether items have surely gone."""
    if before is None:
        return 0.0, False
    (shortfall, edge), blur = tonight.tolist(), noise.shortfall_sigma(job)
    deviation = math.sqrt(2 * columns.private_sites * blur * blur + _CHURN * max(edge, 0))
    more = shortfall - before - _SHIFT * max(edge, 0)
    return max(more - _USUAL * deviation, 0), more > _SURE * deviation


def left(columns: Columns, before: Array, expected: bool) -> Array:
    """The share of those rows that each item still has, if it has lost most, and else 1.

    It is 0 if the item may have none.
    """
    counts, deviation = columns.counts, columns.count_noise
    fallen = before - counts > np.maximum(_FALLEN[expected] * deviation, before / 2)
    shares = counts * (counts > (EMPTY + 1) * deviation) * reciprocal(before)
    return np.where(fallen & (before > 0), shares, 1).astype(np.float32)


def faded(old: Parent, shares: Array) -> Parent:
    """As if its items had been in those shares of their rows. Fewer rows say less of a line."""
    if (shares == 1).all():
        return old
    known, lines = old.reliability * np.sqrt(shares), shares[:, None]
    rating = np.where(shares < 1, known * reciprocal(known + 1 - old.reliability), old.reliability)
    spares = (old.spares * lines).astype(old.spares.dtype)
    if is_averaged(old):
        spares[:, -1] = old.spares[:, -1]
    return Parent(old.components * lines, old.mean * shares, rating, spares)

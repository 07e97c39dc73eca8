"""The version that a job starts from. A node keeps its strips packed, if it has room."""

from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import ORTHOGONAL, orthogonality_error
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Deferred, inner
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total
from farspan.dataflow.site import Arrays, Site
from farspan.kernels.dense import put_loadings
from farspan.parameters import Parameters, rows_of
from farspan.specs import MIN_RELIABILITY

_NAME = "packed parent"


class Parent(NamedTuple):
    """Some items of the parent version, with zeros for those that are newer."""

    components: Array  # (items, k)
    mean: Array
    reliability: Array  # ones, if the version had no noise
    spares: Array  # float16 (items, any)


class Packed(NamedTuple):
    """A strip of the same, whose matrices lack the rows that are zero."""

    components: Array
    mean: Array
    reliability: Array
    spares: Array
    spared: Array  # whether each item has a row of spares
    idf: Array  # zeros, if the version has none

    @staticmethod
    def of(old: Parameters, items: int) -> "Packed":
        """From a version's items, which may end early."""
        reliability = np.ones_like(old.mean) if old.reliability is None else old.reliability
        spares = np.zeros((0, 0), np.float16) if old.spares is None else old.spares
        spared = np.zeros(0, bool) if old.spared is None else old.spared
        idf = np.zeros(0, np.float32) if old.idf is None else old.idf
        vectors = [np.pad(a, (0, items - len(a))) for a in (old.mean, reliability, spared, idf)]
        return Packed(old.components, vectors[0], vectors[1], spares, vectors[2], vectors[3])

    def loadings(self, places: Array | slice = slice(None)) -> Array:
        """Some items' components."""
        return rows_of(self.components, self.reliability >= np.float32(MIN_RELIABILITY), places)

    def directions(self, width: int, places: Array | slice, wanted: Array | bool = True) -> Array:
        """So many of some items' components and then spares, with no value that is impossible.

        They are zero for items that are not `wanted`, and where the version has no more.
        """
        lines = np.zeros((len(self.mean[places]), width), np.float32)
        resolved = self.reliability >= np.float32(MIN_RELIABILITY)
        for first, rows, present in (
            (0, self.components, resolved),
            (self.components.shape[1], self.spares, self.spared),
        ):
            present = present | (len(rows) == len(present))
            own = np.where(present[places] & wanted, present.cumsum()[places] - 1, -1)
            put_loadings(lines, first, rows, own)
        return lines

    def take(self, places: Array | slice = slice(None)) -> Parent:
        """Some items, unpacked."""
        spares = rows_of(self.spares, self.spared, places)
        return Parent(self.loadings(places), self.mean[places], self.reliability[places], spares)


async def read_parent(site: Site, layout: Layout, source: Source, strip: int) -> Packed:
    """One strip of all the job's items, whose `layout` this is."""

    async def fetch() -> Arrays:
        old = Packed.of(await source.parent(layout.span(strip)), layout.items(strip))
        await site.keep_if_room(_NAME, strip, old)
        return old

    found = await site.cached(_NAME, strip)
    return Packed(*found or await site.shared.run((_NAME, strip), fetch, keep=False))


async def is_sound(site: Site, job: Job, source: Source) -> bool:
    """Whether the parent's components are orthonormal, as earlier releases did not always check."""

    def overlap(old: Packed) -> Array:
        finite = all(np.isfinite(a).all() for a in old)
        w = old.components.clip(-2, 2) if finite else np.full((1, job.model.k), 2.0)
        return inner(w, w)

    async def term(strip: int) -> Deferred:
        return partial(overlap, await read_parent(site, job.layout, source, strip))

    async def make() -> bytes:
        return pack(np.array(orthogonality_error(await summed(), np.zeros(job.model.k, bool))))

    holders = job.split(site, job.layout.strips).holders
    own = [strip for strip, node in enumerate(holders) if node == site.node]
    summed = total(site, "overlap of the parent", own, term)
    return bool((await note(site, "skew", 1, make)).arrays(("f8",))[0] <= ORTHOGONAL)

"""The small messages that the budget does not book, as the coordinator reads them.

Each is a sketch of one site's scatter matrix, whose rows have no caps.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import basis, davidson, lines, price, solve
from farspan.codec.exact import describe
from farspan.codec.multiples import INTEGERS
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address

OBSERVER = "site00"


class Gram(NamedTuple):
    """For each site, about w' X'X w."""

    w: np.ndarray
    values: np.ndarray  # (sites, width, width)
    deviations: np.ndarray


class Probed(NamedTuple):
    """For each site, about probes' X'X w, and signs of probes' times its long rows."""

    w: np.ndarray
    values: np.ndarray  # (sites, probes, k)
    deviations: np.ndarray  # (sites, k)
    marks: np.ndarray  # (sites, any, signs)


async def whole(block, strips):
    return np.vstack([(await block.part(strip))() for strip in range(strips)]).astype(np.float32)


class Sketcher:
    """Notes the directions of one job's sketches, which every site knows."""

    def __init__(self):
        self.probes, self._grams, self._price = None, {}, None
        self.waits = [(lines, "best", self._on_gram), (davidson, "best", self._on_gram)]
        self.waits.append((solve, "price", self._on_price))

    async def _on_gram(self, rows, guard, trail, round, known, guess, before, *_):
        if rows.site.name == OBSERVER:
            axes = known.strips(known.axes(np.hstack([guess, before])))
            self._grams[round] = rows, await whole(axes, rows.layout.strips), guess.shape[1]

    async def _on_price(self, rows, guard, trail, w, scores, probes):
        if rows.site.name == OBSERVER:
            self._price = rows, await whole(w, rows.layout.strips)
            self.probes = await whole(probes.strips, rows.layout.strips)

    def grams(self, result, items):
        for round, (rows, w, m) in self._grams.items():
            rank, lower = w.shape[1], np.tri(w.shape[1], dtype=bool)
            forms = (INTEGERS, int(lower.sum())), ("f8", rank), ("f4", rank), ("f8", 2)
            values, deviations = np.zeros((2, len(rows.site.sites), rank, rank), np.float32)
            for site, message in enumerate(sent(result, "gram", round, rows.site.sites)):
                steps, squares, _, (line, _) = message.arrays(*forms)
                values[site][lower] = steps / basis._STEPS
                deviations[site] = basis._deviations(squares, line, m) / rows.columns.scale**2
                values[site] = (values[site] + np.tril(values[site], -1).T) * deviations[site]
            if items is not None:
                w, chosen = np.zeros((len(result.mean), rank), np.float32), w
                w[items] = chosen
            yield Gram(w, values, deviations)

    def probed(self, result):
        (rows, w), reports = self._price, []
        for message in sent(result, "variance", 0, rows.site.sites):
            forms = [(np.dtype(kind).str[1:], *shape) for kind, shape in describe(message.payload)]
            reports.append(price._Report(*message.arrays(*forms)))
        each, square = (
            price._Report(*map(np.array, zip(*reports, strict=True))),
            rows.columns.scale**2,
        )
        marks = each.marks.reshape(len(reports), -1, each.marks.shape[-1])
        values = each.probed * rows.columns.rows / square
        return Probed(w, values, np.sqrt(each.variances) / square, marks)


def sent(result, kind, round, sites):
    addresses = map(partial(Address, kind, round, 0), sites)
    return [Message(address, result.mail.payloads[address]) for address in addresses]


def waiting(function, spy):
    async def wrapper(*arguments):
        await spy(*arguments)
        return await function(*arguments)

    return wrapper

"""The small messages, as the first site reads them.

Each is a sketch of one site's scatter matrix, whose rows have higher caps than in a pass.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import davidson, gram, lines, report, sizes, solve
from farspan.codec.exact import describe, unpack
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address
from farspan.keystream import KEY_BYTES

OBSERVER = "site00"
BY_COMPONENT = "squares", "variances", "loud"
# Numbers for a whole site, which name no item
SINGLE = "misplaced", "spread", "scalars", "offset_variance", "outsized"
READ = {*BY_COMPONENT, *SINGLE, "sums", "offsets", "probed", "spikes", "marks"}
assert set(report.Report._fields) == READ, "the search must read every field of `variance`"


class Gram(NamedTuple):
    """For each site, about w' X'X w."""

    w: np.ndarray
    values: np.ndarray  # (sites, width, width)
    deviations: np.ndarray


class Probed(NamedTuple):
    """About probes' X'X w for the other sites together, and signs of probes' times long rows."""

    w: np.ndarray
    values: np.ndarray  # (probes, k)
    deviations: np.ndarray  # (k,): of the noise on those
    marks: np.ndarray  # (sites, any, signs)
    spikes: np.ndarray  # (sites, any): the variances that go with the marks


class Field(NamedTuple):
    """One number for each site and direction."""

    w: np.ndarray
    values: np.ndarray  # (sites, width)
    linear: bool = False  # if so, the sum of the rows' scores


async def whole(block, strips):
    return np.vstack([(await block.part(strip))() for strip in range(strips)]).astype(np.float32)


class Sketcher:
    """Notes the directions of one job's sketches, which every site knows."""

    def __init__(self):
        self.probes, self._grams, self._price = None, {}, None
        self._probing = None
        self.fields = []  # by name, of the messages that have been read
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

    @property
    def scale(self):
        """Of the values, in the job's messages."""
        return self._price[0].columns.scale

    def on_reporter(self, search, outlet, asked):
        if search.rows.site.name == OBSERVER:
            self._probing = asked.probing

    def grams(self, result, items):
        for round, (rows, w, m) in self._grams.items():
            messages, square = sent(result, "gram", round, rows.site.sites), rows.columns.scale**2
            each = (gram.read(message, w.shape[1], m) for message in messages)
            values, variances, sums, _ = map(np.array, zip(*each, strict=True))
            values, deviations = ((a / square).astype("f4") for a in (values, np.sqrt(variances)))
            squares = np.array([unpack(message.payload, 2**30)[1] for message in messages])
            w = widened(w, items, len(result.mean))
            self.fields += [("scores", Field(w, squares)), ("gram sums", Field(w, sums, True))]
            yield Gram(w, values, deviations)

    def read_caps(self, result, round, sites, w, items):
        """Of the pass on `w`."""
        width, w = w.shape[1], widened(w, items, len(result.mean))
        forms = ("i8", 2 * width + 1), ("f8",), ("u1", KEY_BYTES)
        each = sizes.height([m.arrays(*forms)[0] for m in sent(result, "caps", round, sites)])
        self.fields += [("caps", Field(w, each[:, :width])), ("kept", Field(w, each[:, width:-1]))]

    def probed(self, result, items):
        (rows, w), reports = self._price, []
        w = widened(w, items, len(result.mean))
        for message in sent(result, "variance", 0, rows.site.sites):
            forms = [(np.dtype(kind).str[1:], *shape) for kind, shape in describe(message.payload)]
            reports.append(report.Report(*message.arrays(*forms)))
        each, square = (
            report.Report(*map(np.array, zip(*reports, strict=True))),
            rows.columns.scale**2,
        )
        self.fields += [(name, Field(w, getattr(each, name))) for name in BY_COMPONENT]
        self.fields.append(("sums", Field(w, each.sums, True)))
        if checked := each.offsets.shape[1]:
            self.fields.append(("offsets", Field(self.probes[:, :checked], each.offsets, True)))
        values = self._probing.total([self._probing.masks.cover(0, each.probed[1:].sum(axis=0))])
        deviations = np.sqrt(each.variances[1:].sum(axis=0))
        return Probed(w, values / square, deviations / square, each.marks, each.spikes)


def widened(w, items, count):
    """With zeros for the items that did not cross."""
    if items is None:
        return w
    wide = np.zeros((count, w.shape[1]), np.float32)
    wide[items] = w
    return wide


def sent(result, kind, round, sites):
    addresses = map(partial(Address, kind, round, 0), sites)
    return [Message(address, result.mail.payloads[address]) for address in addresses]


def waiting(function, spy):
    async def wrapper(*arguments):
        await spy(*arguments)
        return await function(*arguments)

    return wrapper

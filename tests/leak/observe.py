"""What the first site can decode of the other sites' products.

A job is repeated in this process, where the product's own objects show how each message is to be
read. The messages themselves are checked, byte for byte, against the real processes' taps.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from farspan.algorithm.moments import unpack_tally
from farspan.algorithm.privacy import iteration
from farspan.border.messages import CROSSING_KINDS
from farspan.codec.exact import describe, unpack
from farspan.dataflow.blocks import mixed
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address
from farspan.sim import inprocess
from farspan.sums.coded import CodedSum
from farspan.sums.masked import MaskedSum

OBSERVER, CODED_VICTIM = "site00", 3
ITEM_KINDS = "moments", "mean", "summary", "start", "residual", "step", "masked", "total"


class Seen(NamedTuple):
    """`lines` is about C @ w * gains, for the scatter matrix C of some sites' capped rows."""

    w: np.ndarray
    gains: np.ndarray
    lines: np.ndarray
    masked: bool  # if so, the sites are all but the observer, and the lines are in caps


async def whole(block, strips):
    return np.vstack([(await block.part(strip))() for strip in range(strips)]).astype(np.float32)


class Watcher:
    """Notes each product's directions and scales, which every site knows, and the first's masks."""

    def __init__(self):
        self.masked, self.coded = {}, {}

    def run(self, *arguments, **options):
        """`inprocess.fit`'s result, and each product as it was seen."""
        with ExitStack() as stack:
            for owner, name, spy in [
                (iteration, "_product", self._on_pass),
                (iteration, "masked_total", self._on_total),
                (MaskedSum, "residual", self._on_masked_round),
                (CodedSum, "residual", self._on_coded_round),
            ]:
                stack.enter_context(patch.object(owner, name, spying(getattr(owner, name), spy)))
            result = inprocess.fit(*arguments, **options)
        unmasked = [self._unmask(result, round, **each) for round, each in self.masked.items()]
        return result, [*self.coded.values(), *unmasked]

    def _note(self, site, split, round, w, columns):
        async def note():
            known = self.masked.setdefault(round, {})
            known["w"] = await whole(w, len(split.owners))
            known.update(await columns())

        if site.name == OBSERVER:
            site.spawn(note())

    def _on_pass(self, rows, guard, number, w, z, units, agreed, cap):
        async def columns():
            return {"gains": 1 / (units * cap * rows.columns.scale**-2)}

        self._note(rows.site, rows.split, number, w, columns)

    def _on_total(self, site, split, round, own, terms):
        if site.name == OBSERVER:
            self.masked.setdefault(round, {})["terms"] = terms

    def _on_masked_round(self, sums, request, finish):
        async def columns(terms=sums._terms()):  # noqa: B008
            return {"terms": await terms(), "gains": None}

        w = mixed(request.basis, request.expected)
        self._note(sums._site, sums._split, request.round, w, columns)

    def _on_coded_round(self, sums, request, finish):
        site, strips = sums._site, len(sums._split.owners)
        forecast = request.forecast._replace(known=request.forecast.known + request.expected)
        how = "int16" if request.rough else "plain"
        forecast = sums._forecast(list(sums._sent), request.basis, forecast, how)
        count = len(sums._sent)

        async def note():
            lines = await whole(forecast, strips) + await whole(sums._sent[count], strips)
            w = await whole(mixed(request.basis, request.expected), strips)
            self.coded[request.round] = Seen(w, None, lines, masked=False)

        if site.name == site.sites[min(CODED_VICTIM, len(site.sites) - 1)]:
            site.spawn(note())

    @staticmethod
    def _unmask(result, round, w, gains, terms):
        """The others' masks cancel, but for those that they share with the observer."""
        totals = {}
        for address, payload in result.mail.payloads.items():
            if (address.kind, address.round) == ("masked", round) and address.author != OBSERVER:
                (part,) = unpack(payload, 2**30)
                totals[address.part] = totals.get(address.part, 0) + part
        lines = [
            terms.masks.cover(strip, total) * terms.steps(strip)[:, None]
            for strip, total in sorted(totals.items())
        ]
        return Seen(w, gains, np.vstack(lines).astype(np.float32), masked=True)


def spying(function, spy):
    def wrapper(*arguments):
        spy(*arguments)
        return function(*arguments)

    return wrapper


def sums_sent(result, site):
    """Each item's sum, as a site's moments give it."""
    sent = result.mail.payloads.items()
    own = sorted((a, p) for a, p in sent if (a.kind, a.author) == ("moments", f"site{site:02}"))
    tallies = [unpack_tally(Message(a, p), describe(p)[1][1][0])[1] for a, p in own]
    return np.concatenate([tally.total for tally in tallies])


def check_taps(clients, job, result):
    """Every large message that left a real site is one that the search was given."""
    by_content = {(a.kind, a.round, a.part, payload) for a, payload in result.mail.payloads.items()}
    checked = 0
    for client in clients:
        lines = [line for line in client.audit.crossings(job) if line.direction == "out"]
        lines = {line.sha256: line for line in lines if line.kind in CROSSING_KINDS}
        lines = [line for line in lines.values() if line.kind in ITEM_KINDS]
        with ThreadPoolExecutor(4) as pool:
            payloads = pool.map(partial(payload_of, client), lines)
            for line, payload in zip(lines, payloads, strict=True):
                where = Address(line.kind, line.round, line.part, "a site")
                assert (*where[:3], payload) in by_content, f"{where} differs from the tap's"
        checked += len(lines)
    assert checked
    return checked


def payload_of(client, line):
    return client.audit.payload(line.sha256)

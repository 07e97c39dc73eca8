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
from farspan.algorithm.privacy import passes, price, solve
from farspan.border.messages import CROSSING_KINDS
from farspan.codec import lossy
from farspan.codec.exact import describe
from farspan.dataflow.blocks import mixed
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address
from farspan.sim import inprocess
from farspan.sums.coded import CodedSum
from farspan.sums.masked import MOST_BITS, unpacked
from tests.leak.sketches import OBSERVER, Sketcher, waiting, whole

CODED_VICTIM = 3


class Seen(NamedTuple):
    """`lines` is about C @ w * gains, for the scatter matrix C of some sites' capped rows.

    Under `open` there are no caps, and the gains are not known.
    """

    w: np.ndarray
    lines: np.ndarray
    gains: np.ndarray | None = None  # which make the cap 1
    sigma: float = 0  # the noise on the lines
    masked: bool = False  # if so, the sites are all but the observer
    residual: bool = False  # if so, the lines lack their part within w
    items: np.ndarray | None = None  # that crossed, if not all


class Watcher:
    """Notes each product's directions and scales, which every site knows, and the first's masks."""

    def __init__(self, fit=inprocess.fit):
        self.fit = fit
        self.private, self.coded, self.items, self.sketcher = {}, {}, None, Sketcher()

    def run(self, *arguments, **options):
        """`inprocess.fit`'s result, and each product as it was seen."""
        with ExitStack() as stack:
            for owner, name, spy in [
                (solve, "select", self._on_selection),
                (price, "reporter", self.sketcher.on_reporter),
                (passes, "_masked", self._on_pass),
                (passes, "_coded", self._on_pass),
                (passes, "masked_exchange", self._on_masks),
                (CodedSum, "residual", self._on_coded_round),
            ]:
                stack.enter_context(patch.object(owner, name, spying(getattr(owner, name), spy)))
            for owner, name, spy in self.sketcher.waits:
                stack.enter_context(patch.object(owner, name, waiting(getattr(owner, name), spy)))
            result = self.fit(*arguments, **options)
        decoded = [self._decode(result, round, **each) for round, each in self.private.items()]
        return result, [*self.coded.values(), *decoded]

    def _on_selection(self, rows, job, items):
        self.items = items

    def _on_pass(self, rows, trail, plan, agreed, noise, own, answer):
        async def note():
            known["w"] = await whole(plan.w, rows.layout.strips)

        if rows.site.name == OBSERVER:
            known = self.private.setdefault(plan.number, {})
            gains = rows.columns.scale**2 / (np.sqrt(plan.values / rows.columns.rows) * agreed.caps)
            known.update(rows=rows, plan=plan, gains=gains.astype(np.float32))
            known["errors"] = partial(passes.coding_errors, rows, plan, agreed, noise)
            rows.site.spawn(note())

    def _on_masks(self, site, kinds, round, split, own, masks, grid, answer):
        if site.name == OBSERVER:
            self.private[round].update(masks=masks, grid=grid)

    def _on_coded_round(self, sums, before, request, finish):
        site, strips = sums._site, len(sums._split.owners)
        forecast = request.forecast._replace(known=request.forecast.known + request.expected)
        how = "int16" if request.rough else "plain"
        forecast = sums._own(f"seen {request.round}", before.sent, request.basis, forecast, how)

        async def news(strip):
            address = Address("residual", request.round, strip, site.name)
            message = Message(address, (await site.read(address)).tobytes())
            return partial(sums._code.decode, message, forecast.width)

        async def note():
            lines = await whole(forecast, strips) + await whole(
                forecast._replace(part=news), strips
            )
            w = await whole(mixed(request.basis, request.expected), strips)
            self.coded[request.round] = Seen(w, lines)

        if site.name == site.sites[min(CODED_VICTIM, len(site.sites) - 1)]:
            site.spawn(note())

    def _decode(self, result, round, rows, plan, w, gains, errors, masks=None, grid=None):
        """The others' masks cancel, but for those that they share with the observer."""
        others, width = rows.site.sites[1:], plan.w.width
        self.sketcher.read_caps(result, round, rows.site.sites, w, self.items)

        def sent(kind, strip, author):
            address = Address(kind, round, strip, author)
            return Message(address, result.mail.payloads[address])

        def of_strip(strip):
            if masks is None:
                message = sent("residual", strip, others[min(CODED_VICTIM, len(others)) - 1])
                return lossy.decode(message.payload, errors(strip), width)
            steps, bits = grid(strip)
            total = sum(unpacked(sent("masked", strip, other), bits, width) for other in others)
            spare = (MOST_BITS - bits).astype(np.int16)[:, None]
            return (masks.cover(strip, total).view(np.int16) << spare >> spare) * steps[:, None]

        lines = np.vstack([of_strip(strip) for strip in range(rows.layout.strips)]).astype("f4")
        return Seen(w, lines, gains, plan.sigma, masks is not None, plan.residual, self.items)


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
    """Every message that left a real site is one that the search was given.

    An open job's Gram messages differ: they hold sums over whichever strips a site owns.
    """
    by_content = {(a.kind, a.round, a.part, payload) for a, payload in result.mail.payloads.items()}
    checked = 0
    for client in clients:
        lines = [line for line in client.audit.crossings(job) if line.direction == "out"]
        lines = {line.sha256: line for line in lines if line.kind in CROSSING_KINDS}
        private = result.solution.quality.exposure is not None
        lines = [line for line in lines.values() if line.kind != "gram" or private]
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

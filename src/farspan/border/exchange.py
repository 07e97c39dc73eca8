"""One job's messages at the gateway: stored once, offered by their author, pulled by the rest."""

import asyncio
import logging
from collections.abc import Callable, Mapping, Sequence
from time import monotonic

from farspan.border.api import Delivery
from farspan.border.index import MessageIndex
from farspan.border.link import Link
from farspan.border.messages import CROSSING_KINDS, MessageName, check_size
from farspan.border.meter import Meter
from farspan.border.requester import Begun
from farspan.border.store import Message, Store, hashed
from farspan.concurrency import Tasks
from farspan.errors import BadInput, FarspanError, Refused, Unavailable
from farspan.sitelog.host import Host

STORE_RETRY_S = 1.0

logger = logging.getLogger(__name__)


class _Pending:
    """A message that has been asked for."""

    def __init__(self) -> None:
        self.ended = asyncio.Event()
        self.error: FarspanError | None = None
        self.delivery: Delivery | None = None
        self.waiters = 0
        self.since = monotonic()


class Exchange:
    """Get one from `Border.exchange`. It lasts until the job or this node's leadership ends."""

    def __init__(
        self,
        host: Host,
        store: Store,
        links: Mapping[str, Link],
        meter: Meter,
        on_offer: Callable[[str, str, MessageName], None],
    ) -> None:
        assert meter.job is not None
        self.job = meter.job
        self.meter = meter
        self.begun: dict[str, Begun] = {}
        self._host = host
        self._site = host.config.site
        self._links = links
        self._on_offer = on_offer
        self._index = MessageIndex(host, store, self.job, self._on_loss)
        self._offers: dict[MessageName, frozenset[str]] = {}
        self._audiences: dict[frozenset[str], frozenset[str]] = {}  # so that equal ones are shared
        self._pending: dict[MessageName, _Pending] = {}
        self._delivered_at: dict[str, float] = {}
        self._damaged = asyncio.Event()
        self._closed = False
        self._tasks = Tasks()
        self._tasks.start(self._index.run())

    async def has(self, name: MessageName) -> bool:
        """Whether a live node of this site holds the message."""
        self._check_open()
        return await self._index.has(name)

    async def put(self, name: MessageName, payload: bytes) -> None:
        """Store a message. Other bytes under a used name raise `Refused`, unless it is pinned."""
        self._check_open()
        check_size(name, len(payload))
        await self._index.put(name, await hashed(self._host, payload))
        self._end(name)

    def offer(self, name: MessageName, to: Sequence[str]) -> None:
        """Let the sites pull a stored message of ours. Those that already asked get it now."""
        sites = frozenset(to) - {self._site}
        if unknown := sites - self._links.keys():
            raise BadInput(f"{name} is offered to {', '.join(sorted(unknown))}: no such site")
        if sites and (name.site != self._site or name.kind not in CROSSING_KINDS):
            raise BadInput(f"{name} may not leave site {self._site}")
        if sites:
            audience = self._offers.get(name, sites) | sites
            self._offers[name] = self._audiences.setdefault(audience, audience)
        for site in sites:
            self._on_offer(site, self.job, name)

    async def fetch(self, name: MessageName) -> Delivery | None:
        """Wait until the message is stored here, however long its author takes. Tells how it came.

        The request outlives a cancelled call, so asking again costs nothing.
        """
        if (pending := await self._request(name)) is None:
            return None
        if not pending.waiters:
            pending.since = monotonic()
        pending.waiters += 1
        try:
            await pending.ended.wait()
        finally:
            pending.waiters -= 1
        if pending.error is not None:
            raise pending.error
        return pending.delivery

    async def expect(self, name: MessageName) -> None:
        """Ask for a message that may never come, so that it need not wait for the request."""
        await self._request(name)

    async def _request(self, name: MessageName) -> _Pending | None:
        foreign = name.site != self._site
        if foreign and (name.site not in self._links or name.kind not in CROSSING_KINDS):
            raise BadInput(f"{name} cannot come to site {self._site}")
        if await self.has(name):
            return None
        self._check_open()
        if name not in self._pending:
            self._pending[name] = _Pending()
            if foreign:
                self._links[name.site].want(self, name)
        return self._pending[name]

    async def read(self, name: MessageName) -> bytes:
        """The stored bytes. If no copy is intact, `Unavailable`, and `has` turns false."""
        self._check_open()
        message = await self._index.read(name)
        if message is None:
            raise Unavailable(f"site {self._site} has no intact copy of {name} of job {self.job}")
        return message.payload

    async def read_messages(self, names: Sequence[MessageName]) -> list[Message | None]:
        """Several at once, which costs one trip to the disk. None stands for a lost one."""
        self._check_open()
        return await self._index.read_many(names)

    def retire_terms(self) -> None:
        """Free the disks of the sums' terms, in the background. All sites must have the answers."""
        self._tasks.start(self._index.retire())

    def size_of(self, name: MessageName) -> int | None:
        """Known once this gateway has put or read the message."""
        return self._index.size_of(name)

    def waiting_for(self) -> dict[str, float]:
        """For each site, the seconds since it delivered, if a `fetch` has waited that long."""
        now, waits = monotonic(), dict[str, float]()
        for name, pending in self._pending.items():
            if pending.waiters and name.site != self._site:
                waited_s = now - max(pending.since, self._delivered_at.get(name.site, 0))
                waits[name.site] = max(waited_s, waits.get(name.site, 0))
        return waits

    def sent_bytes(self) -> dict[str, int]:
        """Never less than what each hop carried, under this gateway and earlier ones."""
        return self.meter.sent_bytes()

    def received_bytes(self) -> dict[str, int]:
        return self.meter.received_bytes()

    def allow(self, allowance_bytes: int) -> None:
        """Raise the allowance to this total."""
        self.meter.allow(allowance_bytes)

    async def exhausted(self) -> int:
        """Wait until a send is held back by the allowance, and return the total that it needs."""
        return await self.meter.exhausted()

    async def damaged(self) -> None:
        """Wait until an offered message has lost every copy. Put it and offer it again.

        Raises `Unavailable` once the exchange is closed, which ends all its offers.
        """
        self._check_open()
        await self._damaged.wait()
        self._check_open()
        self._damaged.clear()

    def is_offered(self, name: MessageName, site: str) -> bool:
        return site in self._offers.get(name, ())

    async def accept(self, name: MessageName, message: Message, delivery: Delivery) -> None:
        """Store what arrived. Waiting for a disk is cheaper than fetching it again."""
        self._delivered_at[name.site] = monotonic()
        refusal = None
        while not self._closed:
            try:
                await self._index.put(name, message)
            except Refused as error:
                refusal = error
            except Unavailable as error:
                logger.warning("cannot store %s of job %s: %s", name, self.job, error)
                await asyncio.sleep(STORE_RETRY_S)
                continue
            self._links[name.site].received(self, name, len(message.payload))
            self._end(name, refusal, delivery)
            return

    def close(self) -> None:
        self._closed = True
        self._tasks.cancel()
        self._offers.clear()
        self.begun.clear()
        self._damaged.set()
        for link in self._links.values():
            link.forget(self)
        for name in list(self._pending):
            self._end(name, self._closed_error())

    def _end(
        self, name: MessageName, error: FarspanError | None = None, delivery: Delivery | None = None
    ) -> None:
        if (pending := self._pending.pop(name, None)) is not None:
            pending.error, pending.delivery = error, delivery
            pending.ended.set()

    def _on_loss(self, name: MessageName) -> None:
        if self._offers.pop(name, None):
            logger.warning("%s of job %s lost every copy", name, self.job)
            self._damaged.set()

    def _closed_error(self) -> Unavailable:
        return Unavailable(f"node {self._host.config.node} has closed job {self.job}'s exchange")

    def _check_open(self) -> None:
        if self._closed:
            raise self._closed_error()

"""A job's messages as its driver sees them: made once, offered, and awaited."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence

from farspan.border.exchange import Exchange
from farspan.border.messages import MessageName
from farspan.concurrency import together
from farspan.engine.forms import Forms
from farspan.engine.tasks import Note
from farspan.failpoints import failpoint

Make = Callable[[], Awaitable[bytes]]


class Post:
    """Lives for one attempt. A message that is already stored is never made again."""

    def __init__(self, exchange: Exchange, site: str, sites: list[str], forms: Forms) -> None:
        self.forms = forms
        self._exchange = exchange
        self._site = site
        self._sites = sites
        self._made: defaultdict[MessageName, asyncio.Event] = defaultdict(asyncio.Event)

    async def has(self, kind: str, round: int, part: int) -> bool:
        """Whether this site has already made a message."""
        return await self._exchange.has(MessageName(kind, round, int(part), self._site))

    async def send(self, kind: str, round: int, part: int, to: Sequence[str], make: Make) -> None:
        """See that one of this site's messages exists, and let the sites `to` pull it."""
        name = MessageName(kind, round, int(part), self._site)
        if not await self._exchange.has(name):
            payload = await make()
            failpoint("engine.before_message")
            await self._exchange.put(name, payload)
            failpoint("engine.after_message")
        if others := [site for site in to if site != self._site]:
            self._exchange.offer(name, others)
        self._made[name].set()

    async def note(self, note: Note, round: int, make: Make) -> None:
        """See that this site's nodes can read a note."""
        await self.send("local", round, note, (), make)

    async def announce(self, author: str, kind: str, round: int, part: int, make: Make) -> None:
        """A message from one site to all: make it if this site is its author, or else await it."""
        if author == self._site:
            await self.send(kind, round, part, self._sites, make)
        else:
            await self.arrival(MessageName(kind, round, part, author))

    async def arrival(self, name: MessageName) -> None:
        """Wait until this site has a message."""
        if name.site != self._site:
            await self._exchange.fetch(name)
        elif not await self._exchange.has(name):
            await self._made[name].wait()

    async def arrivals(self, kind: str, round: int, part: int) -> None:
        """Wait for one message from every site."""
        await together(self.arrival(MessageName(kind, round, part, site)) for site in self._sites)

    async def read(self, name: MessageName) -> bytes:
        """Wait for a message and read it. One from another site is checked first."""
        await self.arrival(name)
        payload = await self._exchange.read(name)
        if name.site != self._site:
            self.forms.check(name, payload)
        return payload

    async def collect(self, kind: str, round: int = 0) -> list[bytes]:
        """One small message from every site, in the sites' order."""
        return await together(self.read(MessageName(kind, round, 0, site)) for site in self._sites)

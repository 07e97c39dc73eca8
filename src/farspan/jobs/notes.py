"""Has the other sites keep notes for this one, so that those outlast its disks (journal/notes.md).

A topic's notes form a list that only grows. The leader sends each site what lies past the position
that it has sent before, and a site keeps the newest of each topic without reading them.
"""

from collections import Counter
from collections.abc import Callable
from typing import Annotated, Any, Generic, NamedTuple, TypeVar

from msgspec import Meta, Struct

from farspan.concurrency import Backoff
from farspan.jobs import replaced
from farspan.jobs.site import SiteServices
from farspan.jobs.telling import Teller
from farspan.sitelog.table import Entry
from farspan.transport.api import Method

TABLE = "overlap_notes"  # after its first topic, which has no name
STRAYS = "strays"  # the one topic that replaced machines may tell
SENT = 4000  # of a topic, at one time
KEPT = 2 * SENT  # so that there is room for all that a restored site tells, beside all that it lost
NOTE_BYTES = 224  # at most
TIMEOUT_S = 60.0

Position = TypeVar("Position")
TopicName = Annotated[str, Meta(pattern=r"\A[a-z]{0,16}\Z")]
Page = Annotated[list[Annotated[bytes, Meta(max_length=NOTE_BYTES)]], Meta(max_length=KEPT)]
Pages = Annotated[dict[TopicName, Page], Meta(max_length=16)]
Heard = dict[str, list[bytes]]
"""The table's state: the notes of each other site and topic, oldest first."""

TELL: Method[Pages, None] = Method("jobs.notes", Pages, None)
RECALL: Method[list[str], Pages] = Method("jobs.recall_notes", list[TopicName], Pages)


class Topic(NamedTuple, Generic[Position]):
    end: Callable[[str], Position]
    """How far a site may be told by now. It is called at every change of the log."""
    between: Callable[[Position | None, Position], list[bytes]]
    """The sealed notes after one position, or from the beginning, up to another."""
    pinned: Callable[[Position], list[bytes]] = lambda _end: []
    """Those that are told again before the newer ones can push them out."""
    whole: bool = False
    """Whether each telling takes the place of all earlier ones."""


class Drop(Struct, tag=True):
    key: str
    notes: list[bytes]


class Put(Struct, tag=True):
    key: str
    notes: list[bytes]


Command = tuple[str, list[bytes]] | Drop | Put


class Notes:
    """It sends nothing while no list grows."""

    def __init__(self, site: SiteServices, secret: Callable[[], bytes]) -> None:
        self._site, self._secret = site, secret
        self.table = site.host.log.table(TABLE, Heard, Command, {}, apply)
        self.topics: dict[str, Topic[Any]] = {}
        self._told: dict[str, tuple[object, dict[str, Any]]] = {}  # each site's setting, positions
        self._unpinned = Counter[tuple[str, str]]()  # by site and topic: notes since `pinned`
        site.serve(TELL, self._hear)
        site.serve(RECALL, self._show)
        site.host.log.while_leader("jobs.tell_notes", self._run)

    def told(self, peer: str, topic: str) -> Any:
        """On the leader: the position up to which a site has the notes, if that is known."""
        setting, positions = self._told.get(peer, (None, {}))
        return positions.get(topic) if setting == self._setting(peer) else None

    async def send(self, peer: str, pages: Pages, backoff: Backoff | None = None) -> None:
        if pages := {topic: notes[-KEPT:] for topic, notes in pages.items() if notes}:
            await self._site.border.call(peer, TELL, pages, timeout_s=TIMEOUT_S, backoff=backoff)

    async def recall(self, peer: str, topics: list[str], timeout_s: float = TIMEOUT_S) -> Pages:
        """What a site keeps for this one, also from a past that this one has lost."""
        return await self._site.border.call(peer, RECALL, topics, timeout_s=timeout_s)

    def kept_for(self, peer: str, topic: str) -> list[bytes]:
        return self.table.state.get(_key(peer, topic), [])

    async def move(self, peer: str, notes: list[bytes], source: str, target: str) -> None:
        await self.table.propose((_key(peer, target), notes))
        await self.table.propose(Drop(_key(peer, source), notes))

    async def _hear(self, peer: str, pages: Pages) -> None:
        if pages.keys() != {STRAYS}:
            replaced.check_current(self._site.state.history, self._site.name, peer)
        for topic, notes in pages.items():
            key, whole = _key(peer, topic), topic in self.topics and self.topics[topic].whole
            await self.table.propose(Put(key, notes) if whole else (key, notes))

    async def _show(self, peer: str, topics: list[str]) -> Pages:
        await self._site.host.log.sync()
        return {topic: self.kept_for(peer, topic) for topic in topics}

    async def _run(self) -> None:
        self._told.clear()
        await Teller(self._site, "its notes", self._news, self._tell).run()

    def _setting(self, peer: str) -> object:
        """When this changes, a site must hear all again. So it must from a new leader."""
        return self._secret(), self._site.state.history.heard_from(peer).setbacks

    def _ends(self, peer: str) -> dict[str, Any]:
        ends = {end: end(peer) for end in {topic.end for topic in self.topics.values()}}
        return {name: ends[topic.end] for name, topic in self.topics.items()}

    def _news(self, peer: str) -> object:
        ready = self._secret() and self._site.agrees(peer)
        return (self._setting(peer), self._ends(peer)) if ready else None

    async def _tell(self, peer: str, backoff: Backoff) -> None:
        setting, ends, pages = self._setting(peer), self._ends(peer), {}
        unpinned = Counter[tuple[str, str]]()
        for name, end in ends.items():
            if (start := self.told(peer, name)) != end:
                topic, key = self.topics[name], (peer, name)
                pages[name] = topic.between(start, end)
                unpinned[key] = self._unpinned[key] + len(pages[name])
                if start is None or unpinned[key] > SENT // 2:
                    pages[name] = list(dict.fromkeys([*pages[name], *topic.pinned(end)]))
                    unpinned[key] = 0
        await self.send(peer, pages, backoff)
        self._told[peer] = setting, ends
        for key, count in unpinned.items():
            self._unpinned[key] = count


def _key(peer: str, topic: str) -> str:
    return f"{peer}/{topic}" if topic else peer


def keep(heard: Heard, key: str, notes: list[bytes]) -> None:
    heard[key] = [*_without(heard.get(key, []), notes), *notes][-KEPT:]


def apply(heard: Heard, command: Command, _: Entry) -> None:
    if isinstance(command, Drop):
        heard[command.key] = _without(heard.get(command.key, []), command.notes)
    elif isinstance(command, Put):
        heard[command.key] = command.notes
    else:
        keep(heard, *command)


def _without(kept: list[bytes], notes: list[bytes]) -> list[bytes]:
    gone = set(notes)
    return [each for each in kept if each not in gone]

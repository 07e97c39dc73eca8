"""One node's attempt to become leader: first a poll, then a vote.

There are three ways to win, tried in this order:

1. A majority of the keepers, in the incarnations that the roster names.
2. Every keeper's node, in any incarnation. This restarts a site whose keepers have restarted.
   Each committed entry is on two or more of their disks, so one may be old or empty.
3. Whoever answers, after an operator's recovery command.

A site that is restored or rebuilt counts its terms again, so a disk from before that may hold a
higher one. Three rules keep it from winning. Way 2 is closed while way 1 is open to any node.
Ways 2 and 3 take their term from the time, so the history that began later has the higher one. And
each begins an era, so a lone disk can tell that the others have a history which it never had.
"""

from statistics import median_low

from msgspec.structs import replace

from farspan.placement import Placement
from farspan.sitelog.journal import Journal
from farspan.sitelog.keepers import MIN_KEEPERS, spread_keepers
from farspan.sitelog.leadership import LARGE_SITE
from farspan.sitelog.messages import PollReply, Roster

KEPT_ERAS = 256


class Election:
    def __init__(self, journal: Journal, nonce: int, now_s: float) -> None:
        self._journal = journal
        self.nonce = nonce
        self.began_s = self.ask_at_s = now_s
        self.replies: dict[str, PollReply] = {}
        self.voting = False
        self.votes: dict[str, int] = {}  # node -> incarnation
        self.roster: Roster | None = None  # what the winner must write, for ways 2 and 3
        self._electorate: dict[str, int] = {}

    def supporters(self) -> dict[str, int]:
        return {n: reply.incarnation for n, reply in self.replies.items() if reply.verdict == "yes"}

    def has_majority(self, nodes: dict[str, int]) -> bool:
        roster = self._journal.roster
        return len(nodes.items() & roster.keepers.items()) >= roster.quorum

    def needed(self) -> set[str]:
        """The nodes without which way 2 could miss a committed entry."""
        if self._journal.last == 0:
            return set(self._journal.roster.addresses)
        return {node for roster in self._journal.open_rosters() for node in roster.keepers}

    def audience(self, node: str, forced: bool) -> set[str]:
        """Whom a node polls. A large site's first start is left to its keepers.

        If all of its nodes polled each other, their handshakes could keep any from answering.
        """
        roster = self._journal.roster
        bystander = self._journal.last == 0 and node not in roster.keepers and not forced
        if bystander and len(roster.addresses) > LARGE_SITE:
            return {node, *roster.keepers}
        return {node, *roster.addresses, *self.needed()}

    def unopposed(self) -> bool:
        return len(self.supporters()) == len(self.replies)

    def lost_disks(self) -> list[str]:
        """The keepers with empty disks, if there are enough that an entry may be gone."""
        roster = self._journal.roster
        empty = sorted(n for n in roster.keepers if n in self.replies and self.replies[n].empty)
        return empty if self._journal.commit and len(empty) >= roster.quorum else []

    def keepers_survive(self) -> bool:
        """Whether most keepers of some roster still run, all with that roster in force."""
        rosters = [reply.keepers for reply in self.replies.values() if reply.keepers]
        return any(rosters.count(keepers) > len(keepers) // 2 for keepers in rosters)

    def is_outvoted(self, node: str) -> bool:
        """Whether this log is alone in its history, though it looks more complete than another.

        Within one history, the more complete log has every era that the other has committed.
        """
        own = self._journal.roster.eras
        others = [reply for sender, reply in self.replies.items() if sender != node]
        foreign = [r.era for r in others if r.verdict == "yes" and r.era and r.era not in own]
        alone = not any(reply.era in own[-1:] for reply in others)
        heard = self.needed() <= self.replies.keys()
        return heard and alone and any(foreign.count(era) >= MIN_KEEPERS for era in foreign)

    def can_restart(self) -> bool:
        whole = self.needed() <= self.replies.keys() and not self.lost_disks()
        return whole and self.unopposed() and not self.keepers_survive()

    def now_s(self) -> int:
        """The time by most of the nodes that answered, counted from 1970."""
        return median_low(reply.now_us for reply in self.replies.values()) // 1_000_000

    def can_force(self) -> bool:
        enough = len(self._members()) >= MIN_KEEPERS
        return enough and self.unopposed() and not self.keepers_survive()

    def plan_restart(self) -> None:
        # Only the incarnations that answered the poll may vote. So their predecessors were dead
        # before the vote began, and cannot be helping another candidate.
        self._electorate = {node: self.replies[node].incarnation for node in self.needed()}
        roster = self._journal.roster
        keepers = {node: self._electorate[node] for node in roster.keepers}
        self.roster = replace(roster, keepers=keepers, forced=False, eras=self._eras())

    def plan_force(self) -> None:
        self._electorate = self._members()
        roster = self._journal.roster
        names = spread_keepers(Placement(frozenset(self._electorate), roster.zones))
        keepers = {node: self._electorate[node] for node in names}
        self.roster = replace(roster, keepers=keepers, forced=True, eras=self._eras())

    def voters(self) -> set[str]:
        return set(self._electorate or self._journal.roster.keepers)

    def won(self) -> bool:
        if self._electorate:
            return self._electorate.items() <= self.votes.items()
        return self.has_majority(self.votes)

    def _eras(self) -> tuple[int, ...]:
        return (*self._journal.roster.eras, self.nonce)[-KEPT_ERAS:]

    def _members(self) -> dict[str, int]:
        return {n: i for n, i in self.supporters().items() if n in self._journal.roster.addresses}

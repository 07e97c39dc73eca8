"""The consensus state machine: Raft, with keepers that do not outlive their process.

It has no I/O and no clock. Its driver feeds it messages and elapsed time, calls `flush` for the
messages to send, and writes what `journal.begin_write` returns.
"""

from collections.abc import Callable, Set
from random import Random
from typing import Literal

from farspan.sitelog.election import Election
from farspan.sitelog.journal import Journal
from farspan.sitelog.leadership import HEARTBEAT_S, Leadership
from farspan.sitelog.messages import (
    Ack,
    AnyMessage,
    Append,
    AskVote,
    Install,
    Poll,
    PollReply,
    TakeOver,
    Vote,
)

MIN_PATIENCE_S = 1.5  # silence after which the leader is doubted
MAX_PATIENCE_S = 3.0
DELAY_HALF_LIFE_S = 10.0
MAX_STEP_S = 0.3  # a node that was starved of CPU does not blame the others for the silence
HAND_OVER_PAUSE_S = 0.2
FORCE_WAIT_S = 2.0
FORCE_EXPIRY_S = 20.0

# A term is a count followed by random bits, so no two candidates share one: votes never split,
# and nodes that have lost their disks cannot repeat a term.
TERM_TAG_BITS = 32
FORCED_TERM_JUMP = 1024  # outranks whatever the absent nodes got up to
LAST_DATED_COUNT = 2**32 - 2**24  # leaves room for later terms, however far ahead the clocks are


def _dated_term(election: Election) -> int:
    return min(election.now_s(), LAST_DATED_COUNT) << TERM_TAG_BITS


class Core:
    members_grace_s = 5.0  # a restarting site waits this long for nodes that are not keepers

    def __init__(
        self,
        node: str,
        incarnation: int,
        journal: Journal,
        random: Random,
        now_us: Callable[[], int],
    ) -> None:
        self.node = node
        self.incarnation = incarnation
        self.journal = journal
        self.leader: str | None = None
        self.live: dict[str, int] = {}  # as the leader last saw it: node -> incarnation
        self.leadership: Leadership | None = None
        self.election: Election | None = None
        self.leaving = False  # the process is about to stop
        self.unfit = False  # it cannot do a leader's work
        self.astray = False  # by its clock, other nodes' certificates may not be valid
        self.slow = False  # another keeper would do a leader's work much faster
        self.better_placed: Set[str] = frozenset()  # keepers that reach more of the other sites
        self._random = random
        self._now_us = now_us
        self._outbox: list[tuple[str, AnyMessage]] = []
        self._now_s = self._heard_s = self._delay_s = self._forced_until_s = 0.0
        self._stand_at_s = 0.0 if node in journal.roster.keepers else MAX_PATIENCE_S
        self._pause_until_s = float("-inf")
        self._successor: str | None = None
        self._restartable_s: float | None = None
        self._vote_owed_to: str | None = None
        self._matched = self._acked = self._beat = 0
        self.heard_commit = 0  # how far a leader last said that it had committed
        self._diverged = False
        self._outvoted = False  # its disk is from a history that the site has left

    @property
    def term(self) -> int:
        return self.journal.term

    @property
    def established(self) -> bool:
        return self.leadership is not None and self.leadership.established

    @property
    def matched(self) -> int:
        """The index up to which this node's log is known to be the leader's."""
        return self.journal.last if self.leadership else self._matched

    @property
    def handing_over(self) -> bool:
        """Whether new entries must wait, because they would cost a successor the election."""
        return self.leadership is not None and self._now_s < self._pause_until_s

    @property
    def patience_s(self) -> float:
        """How long a silence is tolerated. It grows on a machine that has been slow lately."""
        return min(MAX_PATIENCE_S, max(MIN_PATIENCE_S, 3 * self._delay_s))

    def elapse(self, seconds: float) -> None:
        self._now_s += min(seconds, MAX_STEP_S)
        self._delay_s *= 0.5 ** (seconds / DELAY_HALF_LIFE_S)
        self._note_delay(seconds)

    def force(self) -> None:
        """The operator allows an election without the keepers that do not answer."""
        if self.leader is None and not self._forced:
            self._forced_until_s = self._now_s + FORCE_EXPIRY_S
            self.election, self._stand_at_s = None, self._now_s

    def receive(self, message: AnyMessage) -> None:
        if isinstance(message, Poll):
            self._send(message.sender, self._poll_reply(message))
        elif isinstance(message, PollReply):
            if self.election and not self.election.voting and message.nonce == self.election.nonce:
                self.election.replies[message.sender] = message
        elif message.term < self.term:
            if isinstance(message, Append):
                self._send(message.sender, Ack(*self._header, 0, 0))  # deposes it
        else:
            if message.term > self.term:
                self._enter(message.term)
            self._receive_in_term(message)

    def flush(self) -> list[tuple[str, AnyMessage]]:
        """Act on all that has happened, and return the messages to send."""
        if self._vote_owed_to and self.journal.saved_term == self.term:
            self._send(self._vote_owed_to, Vote(*self._header))
            self._vote_owed_to = None
        if self.leadership is None and self._now_s >= self._stand_at_s and not self._outvoted:
            self._stand()
        if self.leadership:
            self._lead(self.leadership)
        elif self.leader and min(self._matched, self.journal.saved) > self._acked:
            self._acknowledge(self.leader)
        sent, self._outbox = self._outbox, []
        return sent

    @property
    def _header(self) -> tuple[str, int, int]:
        return self.node, self.incarnation, self.term

    @property
    def _position(self) -> tuple[int, int]:
        """What a candidate's log must match to get this node's vote."""
        return (0, 0) if self._outvoted else self.journal.position

    @property
    def _forced(self) -> bool:
        return self._now_s < self._forced_until_s

    @property
    def reluctant(self) -> bool:
        roster = self.journal.roster
        outsider = self.node not in roster.keepers or self.node in roster.draining
        impaired = self.unfit or self.astray or self.slow or self.journal.failing
        return outsider or self.leaving or impaired or bool(self.better_placed)

    def _send(self, node: str, message: AnyMessage) -> None:
        if node == self.node:
            self.receive(message)
        else:
            self._outbox.append((node, message))

    def _note_delay(self, seconds: float) -> None:
        self._delay_s = max(self._delay_s, min(seconds, MAX_PATIENCE_S / 2))

    def _wait_for_leader(self) -> None:
        share = self._random.uniform(1, 1.3) + self.reluctant
        self._stand_at_s = self._now_s + share * self.patience_s

    def _enter(self, term: int) -> None:
        self.journal.term = term
        self.leader = self.leadership = self.election = self._vote_owed_to = None
        self._matched = self._acked = self._beat = 0
        self._diverged = False
        self._wait_for_leader()

    def _receive_in_term(self, message: AnyMessage) -> None:
        if isinstance(message, AskVote):
            if message.position >= self._position:
                self._vote_owed_to = message.sender
            elif self.leader is None:
                self._stand_at_s = self._now_s
        elif isinstance(message, Vote):
            if self.election and self.election.voting:
                self.election.votes[message.sender] = message.incarnation
        elif isinstance(message, Ack):
            if self.leadership:
                self.leadership.acknowledge(message, self._now_s)
        elif isinstance(message, TakeOver):
            if not self.reluctant:
                self._call_vote(self._new_election(), self.term)
        elif isinstance(message, Append | Install):
            self._follow(message)

    # Following

    def _follow(self, message: Append | Install) -> None:
        if self._beat:
            self._note_delay(self._now_s - self._heard_s)
        self.leader, self._heard_s = message.sender, self._now_s
        self.election = self._restartable_s = None
        self._forced_until_s, self._outvoted = 0.0, False
        self._beat = max(self._beat, message.beat)
        self._wait_for_leader()
        if isinstance(message, Install):
            self._install(message)
            self._acknowledge(message.sender)
        else:
            if message.beat == self._beat:
                self.live, self.heard_commit = message.live, message.commit
            self._acknowledge(message.sender, self._append(message))

    def _append(self, message: Append) -> int | None:
        """Take the leader's entries, or return the index from which it should send."""
        journal = self.journal
        term, index = message.after
        if index < journal.base:
            short = message.last < journal.base and journal[journal.base].term != message.term
            return self._diverge() if short else journal.base + 1
        if index > journal.last:
            return journal.last + 1
        if not journal.holds(term, index):
            return self._diverge() if index <= journal.commit else journal.commit + 1
        for record in message.records:
            index += 1
            if journal.holds(record.term, index):
                continue
            if index <= journal.commit:
                return self._diverge()
            if index <= journal.last:
                journal.truncate(index)
            journal.append(record)
        self._matched = max(self._matched, index)
        journal.commit_to(min(message.commit, self._matched))
        return None

    def _diverge(self) -> int:
        """The leader lacks an entry committed here, as after a recovery. Its history wins."""
        self._diverged = True
        return 0

    def _install(self, message: Install) -> None:
        checkpoint = message.checkpoint
        held = self.journal.holds(checkpoint.last.term, checkpoint.index)
        if self._diverged or (checkpoint.index > self.journal.commit and not held):
            self.journal.install(checkpoint)
            self._matched, self._diverged = checkpoint.index, False

    def _acknowledge(self, leader: str, resend_from: int | None = None) -> None:
        self._acked = min(self._matched, self.journal.saved)
        self._send(
            leader, Ack(*self._header, self._beat, self._acked, resend_from, self.journal.failing)
        )

    # Standing for election

    def _poll_reply(self, poll: Poll) -> PollReply:
        verdict: Literal["yes", "have_leader", "have_more"] = "yes"
        lately = self._now_s - self._heard_s < MIN_PATIENCE_S - HEARTBEAT_S
        if self.leadership or (self.leader and lately):
            verdict = "have_leader"
        elif poll.position < self._position:
            verdict = "have_more"
            if poll.forced:
                self.force()
        keepers = self.journal.roster.keepers
        kept = keepers if keepers.get(self.node) == self.incarnation else None
        era = next(reversed(self.journal.open_rosters()[-1].eras), None)
        return PollReply(
            *self._header, poll.nonce, verdict, self.journal.wiped, self._now_us(), kept, era
        )

    def _new_election(self) -> Election:
        self.election = Election(self.journal, self._random.getrandbits(48), self._now_s)
        return self.election

    def _stand(self) -> None:
        election = self.election
        if election is None or self._now_s - election.began_s > 2 * self.patience_s:
            election = self._new_election()
            if self.leader:
                self.live = {n: i for n, i in self.live.items() if n != self.leader}
                self.leader = None
        if not election.voting:
            if election.is_outvoted(self.node):
                self._outvoted, self.election = True, None
                return
            self._weigh_poll(election)
        if election.voting and election.won():
            self.leader, self.election, self._restartable_s = self.node, None, None
            self._forced_until_s = 0.0
            live = self.live | election.supporters() | election.votes
            self.leadership = Leadership(
                self.node, self.incarnation, self.journal, live, self._now_s
            )
            self.leadership.append(self._now_us(), roster=election.roster)
        elif self._now_s >= election.ask_at_s:
            election.ask_at_s = self._now_s + max(0.05, (self._now_s - election.began_s) / 4)
            self._canvass(election)

    def _canvass(self, election: Election) -> None:
        message: AnyMessage
        if election.voting:
            nodes = election.voters() - election.votes.keys()
            message = AskVote(*self._header, self.journal.position)
        else:
            nodes = election.audience(self.node, self._forced) - election.supporters().keys()
            message = Poll(*self._header, election.nonce, self.journal.position, self._forced)
        for node in sorted(nodes):
            self._send(node, message)

    def _weigh_poll(self, election: Election) -> None:
        term = max([self.term, *(reply.term for reply in election.replies.values())])
        if election.has_majority(election.supporters()):
            self._call_vote(election, term)
        elif election.can_restart():
            if self._restartable_s is None:
                self._restartable_s = self._now_s
            everyone = self.journal.roster.addresses.keys() <= election.replies.keys()
            if everyone or self._now_s - self._restartable_s >= self.members_grace_s:
                election.plan_restart()
                self._call_vote(election, max(term, _dated_term(election)))
        elif (
            self._forced and self._now_s - election.began_s >= FORCE_WAIT_S and election.can_force()
        ):
            election.plan_force()
            term += FORCED_TERM_JUMP << TERM_TAG_BITS
            self._call_vote(election, max(term, _dated_term(election)))

    def _call_vote(self, election: Election, above_term: int) -> None:
        count = (above_term >> TERM_TAG_BITS) + 1
        self._enter(count << TERM_TAG_BITS | self._random.getrandbits(TERM_TAG_BITS))
        self.election, self._restartable_s = election, None
        election.voting = True
        election.began_s = election.ask_at_s = self._stand_at_s = self._now_s

    # Leading

    def _lead(self, leadership: Leadership) -> None:
        silence_s = 2 * self.patience_s
        leadership.advance(self._now_s, self._now_us(), silence_s)
        self.live = leadership.live
        if not leadership.has_quorum(self._now_s, silence_s):
            self.leader = self.leadership = None
            self._stand_at_s = self._now_s
            return
        self._outbox.extend(leadership.messages(self._now_s))
        if self.reluctant and self.journal.settled:
            self._hand_over(leadership)

    def _hand_over(self, leadership: Leadership) -> None:
        """Take no entries for a moment, and name the first keeper that has them all."""
        if self._now_s >= self._pause_until_s + HAND_OVER_PAUSE_S:
            self._pause_until_s, self._successor = self._now_s + HAND_OVER_PAUSE_S, None
        nodes = leadership.successors()
        if self.better_placed:
            nodes = [node for node in nodes if node in self.better_placed]
        if self.handing_over and not self._successor and nodes:
            self._successor = self._random.choice(nodes)
            self._send(self._successor, TakeOver(*self._header))

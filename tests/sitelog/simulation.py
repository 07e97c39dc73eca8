"""A site's consensus cores on a simulated clock, network and disks. A seed replays a schedule.

Run many schedules with `python -m tests.sitelog.simulation FIRST_SEED COUNT`.
"""

import heapq
import itertools
import sys
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from random import Random

from farspan.errors import FarspanError
from farspan.sitelog.core import Core
from farspan.sitelog.journal import Journal, Write, origin
from farspan.sitelog.keepers import changed_roster, first_roster, keepers_wanted
from farspan.sitelog.machine import Machine
from farspan.sitelog.messages import AddNode, DrainNode, Install, RemoveNode
from farspan.sitelog.table import Table

TICK_S = 0.2
STORM_S = 20.0
HEALING_S = 40.0


class Violation(AssertionError):
    pass


def require(condition: object, promise: str) -> None:
    if not condition:
        raise Violation(promise)


def _chain(state: list[int], command: int, entry) -> None:
    require(entry.time_us > state[1], "time rises along the log")
    state[:] = zlib.crc32(b"%d" % command, state[0]), entry.time_us


def _after(disk: Write, write: Write) -> Write:
    if write.checkpoint:
        return write
    kept = disk.records[: write.first - disk.first]
    require(disk.first + len(kept) == write.first, "a write leaves no gap on the disk")
    return Write(write.term, write.commit, disk.first, kept + write.records, disk.checkpoint)


class Node:
    def __init__(self, name: str, addresses: dict[str, str]):
        self.name = name
        self.disk = origin(first_roster(addresses))
        self.old_disks: list[Write] = []
        self.ever_saved = False
        self.core: Core | None = None
        self.writing: Write | None = None
        self.paused_until_s = self.full_until_s = self.skew_s = self.stepped_s = 0.0


class Simulation:
    """Random faults for `STORM_S`, within the promise: at most one disk is behind at a time."""

    def __init__(self, seed: int):
        self.random = random = Random(seed)
        self.now_s = 0.0
        self.seen: Counter[str] = Counter()
        self.addresses = {f"n{i}": "" for i in range(random.choice([3, 3, 3, 4, 5, 5, 7]))}
        self.nodes = {name: Node(name, self.addresses) for name in self.addresses}
        self.cuts: set[tuple[str, str]] = set()
        self.storm = True
        self.loss = random.choice([0, 0, 0.02, 0.2])
        self.stragglers = random.choice([0, 0.02, 0.2])
        self.fault_gap_s = random.choice([0.3, 1, 3])
        self.ambush = random.choice([0, 0.2, 0.5])  # the chance of a fault at a delicate moment
        self.grace_s = random.choice([0, 0, Core.members_grace_s])  # no promise may rest on it
        self.compact_records = random.choice([8, 40, 1000])
        kinds = ["crash", "spoil", "blackout", "partition", "isolate", "heal", "pause", "fill"]
        self.faults = random.sample([*kinds, "skew", "leave", "members"], random.randint(3, 11))
        self.history: dict[int, tuple] = {}  # index -> what was applied there
        self.committed = self.top_term = 0
        self.leaders: dict[int, int] = {}
        self.spoiled: tuple[Node, int, int] | None = None  # and the index and term that mend it
        self._events: list = []
        self._numbers = itertools.count(1)

    def run(self) -> Counter[str]:
        for node in self.nodes.values():
            self.start(node)
        self.later(0.1, self._client)
        self.later(self.random.uniform(0, 2), self._faults)
        self.run_until(lambda: False, STORM_S)
        self.calm()
        if not all(node.ever_saved for node in self.nodes.values()):
            self.later(HEALING_S / 2, self._accept_empty_disks)
        require(self.run_until(self.healthy, HEALING_S), "the site heals once the faults end")
        return self.seen

    def _accept_empty_disks(self) -> None:
        """A disk that never got an entry looks wiped, and with a wiped one needs the operator."""
        for node in self.nodes.values():
            if node.core and node.core.election and node.core.election.lost_disks():
                node.core.force()

    def calm(self) -> None:
        self.storm = False
        self.cuts.clear()
        for node in self.nodes.values():
            node.paused_until_s = node.full_until_s = 0
            self.start(node)

    def run_until(self, condition, seconds: float) -> bool:
        end_s = self.now_s + seconds
        while self._events[0][0] < end_s:
            self.now_s, _, action, args = heapq.heappop(self._events)
            action(*args)
            if condition():
                return True
        self.now_s = end_s
        return False

    def later(self, delay_s: float, action, *args) -> None:
        heapq.heappush(self._events, (self.now_s + delay_s, next(self._numbers), action, args))

    def leading(self) -> list[Node]:
        return [node for node in self.nodes.values() if node.core and node.core.leadership]

    def healthy(self) -> bool:
        """One leader, a full set of running keepers, and every member up to date."""
        leaders = self.leading()
        if len(leaders) != 1 or not (core := leaders[0].core).established:
            return False
        roster = core.journal.roster
        members = [self.nodes[name] for name in roster.addresses]
        running = {node.name: node.core.incarnation for node in members if node.core}
        wanted = keepers_wanted(roster.placement)
        return (
            roster.keepers.items() <= running.items()
            and min(wanted, len(running.keys() - roster.draining)) <= len(roster.keepers) <= wanted
            and core.node in roster.keepers.keys() - roster.draining
            and all(self.nodes[n].machine.applied == core.journal.last for n in running)
        )

    # Nodes

    def start(self, node: Node) -> None:
        if node.core is None:
            clock = lambda: int((1000 + self.now_s + node.skew_s) * 1e6)  # noqa: E731
            random = Random(self.random.random())
            incarnation = next(self._numbers)
            node.core = Core(node.name, incarnation, Journal(node.disk), random, clock)
            node.core.members_grace_s = self.grace_s
            node.table = Table("t", list[int], int, [0, 0], _chain, None)
            node.machine = Machine(self.compact_records)
            node.machine.add(node.table)
            node.reads, node.writing, node.stepped_s = [], None, self.now_s
            self.later(self.random.uniform(0, TICK_S), self._tick, node, node.core)

    def stop(self, node: Node) -> None:
        if node.core and node.writing and self.random.random() < 0.5:
            node.disk = _after(node.disk, node.writing)
        node.core = None

    def step(self, node: Node, message=None) -> None:
        core = node.core
        if core is None:
            return
        if node.paused_until_s > self.now_s:
            if message:
                self.later(node.paused_until_s - self.now_s + 1e-3, self.step, node, message)
            return
        roster, led = core.journal.roster, core.leadership
        core.elapse(self.now_s - node.stepped_s)
        node.stepped_s = self.now_s
        if message:
            core.receive(message)
        for name, sent in core.flush():
            self._send(node.name, name, sent)
        if core.journal.dirty and node.writing is None:
            node.writing = core.journal.begin_write()
            self.later(self._delay_s(), self._written, node, core)
        self.check(node)
        if core.leadership and (not led or core.journal.roster is not roster):
            changed = core.journal.roster is not roster
            self.seen["keeper change" if led else "restart" if changed else "election"] += 1
            if self.storm and self.random.random() < self.ambush:
                self.later(self.random.uniform(0, 0.03), self._fault, node)

    def _delay_s(self) -> float:
        slow = self.storm and self.random.random() < self.stragglers
        return self.random.expovariate(1 if slow else 200)

    def _tick(self, node: Node, core: Core) -> None:
        if node.core is core:
            self.step(node)
            self.later(TICK_S, self._tick, node, core)

    def _send(self, sender: str, name: str, message) -> None:
        if (sender, name) in self.cuts or (self.storm and self.random.random() < self.loss):
            return
        self.seen["checkpoint sent"] += isinstance(message, Install)
        for _ in range(1 + (self.random.random() < 0.02)):
            self.later(self._delay_s(), self.step, self.nodes[name], message)

    def _written(self, node: Node, core: Core) -> None:
        if node.core is not core:
            return
        write, node.writing = node.writing, None
        if node.full_until_s > self.now_s:
            core.journal.write_failed(write)
            self.seen["failed write"] += 1
            return
        if self.random.random() < 0.3:
            node.old_disks.append(node.disk)
        node.disk = _after(node.disk, write)
        node.ever_saved |= bool(write.records)
        core.journal.write_done(write)
        self.step(node)

    # Promises

    def check(self, node: Node) -> None:
        core = node.core
        for index, outcome in node.machine.catch_up(core.journal):
            require(not outcome.error or outcome.error[0] == "NotFound", str(outcome.error))
            applied = (core.journal[index].term, *node.table.state)
            require(self.history.setdefault(index, applied) == applied, "one history everywhere")
            self.committed = max(self.committed, index)
        self.top_term = max(self.top_term, core.term)
        if core.leadership:
            leader = self.leaders.setdefault(core.term, core.incarnation)
            require(leader == core.incarnation, "one leader in a term")
            if core.journal.settled:
                self.addresses = core.journal.roster.addresses
        while node.reads and core.leadership:
            term, beat, index, floor = node.reads[0]
            if term == core.term:
                if core.leadership.confirmed_beat() < beat:
                    break
                require(index >= floor, "a read sees all that was committed before it")
                self.seen["read"] += 1
            node.reads.pop(0)
        if self.spoiled and self.spoiled[0] is node:
            _, index, term = self.spoiled
            saved = min(core.matched, core.journal.saved, core.journal.commit)
            if saved > index and core.journal.saved_term >= term:
                self.spoiled = None

    def _client(self) -> None:
        for node in self.leading():
            if node.paused_until_s <= self.now_s:
                core = node.core
                if self.random.random() < 0.7:
                    command = bytes([self.random.randrange(128)])
                    core.leadership.append(
                        int((1000 + self.now_s + node.skew_s) * 1e6), "t", command
                    )
                elif core.established:
                    beat = core.leadership.begin_read()
                    node.reads.append((core.term, beat, core.journal.commit, self.committed))
                self.step(node)
        if self.storm:
            self.later(self.random.expovariate(4), self._client)

    # Faults

    def _faults(self) -> None:
        self._fault(self.random.choice([*self.nodes.values(), *self.leading()]))
        if self.storm:
            self.later(self.random.expovariate(1 / self.fault_gap_s), self._faults)

    def _fault(self, node: Node) -> None:
        if self.storm:
            getattr(self, f"_{self.random.choice(self.faults)}")(node)

    def _outage_s(self) -> float:
        return self.random.uniform(0, self.random.choice([0.01, 1, 8]))

    def _crash(self, node: Node) -> None:
        self.stop(node)
        self.later(self._outage_s(), self.start, node)

    def _spoil(self, node: Node) -> None:
        """Restart with an old or empty disk."""
        self._crash(node)
        if self.spoiled is None or self.spoiled[0] is node:
            last = max(n.core.journal.last if n.core else 0 for n in self.nodes.values())
            self.spoiled = (node, max(self.committed, last), self.top_term)
            node.old_disks.append(node.disk)
            empty = self.random.random() < 0.4
            blank = origin(first_roster(self.addresses | {node.name: ""}))
            node.disk = blank if empty else self.random.choice(node.old_disks)
            self.seen["empty disk" if empty else "old disk"] += 1

    def _blackout(self, node: Node) -> None:
        for each in self.nodes.values():
            self.stop(each)
            self.later(self._outage_s() / 4, self.start, each)
        if "spoil" in self.faults:
            self._spoil(node)

    def _partition(self, node: Node) -> None:
        side = {name for name in self.nodes if self.random.random() < 0.4}
        self._cut(side | {node.name})

    def _isolate(self, node: Node) -> None:
        self._cut({node.name})

    def _cut(self, side: set[str]) -> None:
        pairs = set(itertools.product(side, self.nodes.keys() - side))
        back = {(b, a) for a, b in pairs}
        self.cuts = self.random.choice([pairs, back, pairs | back, pairs | back])
        self.later(self._outage_s() + 2, self.cuts.clear)

    def _heal(self, node: Node) -> None:
        self.cuts.clear()

    def _pause(self, node: Node) -> None:
        node.paused_until_s = self.now_s + self._outage_s()

    def _fill(self, node: Node) -> None:
        node.full_until_s = self.now_s + self._outage_s()

    def _skew(self, node: Node) -> None:
        node.skew_s = self.random.uniform(-100, 100)

    def _leave(self, node: Node) -> None:
        """A planned restart."""
        if node.core:
            node.core.leaving = True
            self.later(0.5, self._crash, node)

    def _members(self, node: Node) -> None:
        new = f"n{min(len(self.nodes), 7)}"
        changes = [AddNode(new, ""), AddNode(node.name, ""), RemoveNode(node.name)]
        change = self.random.choice([*changes, DrainNode(node.name, self.random.random() < 0.7)])
        for leader in self.leading():
            core = leader.core
            if core.established and core.journal.settled and change != RemoveNode(core.node):
                try:
                    roster = changed_roster(core.journal.roster, change, core.live)
                except FarspanError:
                    continue
                if change.node not in self.nodes:
                    self.nodes[change.node] = Node(change.node, roster.addresses)
                    self.start(self.nodes[change.node])
                core.leadership.append(0, roster=roster)
                self.seen["member change"] += 1


def run_seed(seed: int) -> Counter[str]:
    try:
        return Simulation(seed).run()
    except Exception as error:
        print(f"seed {seed}: {error!r}")
        return Counter(failed=1)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor() as pool:
        total = sum(pool.map(run_seed, range(first, first + count), chunksize=10), Counter())
    print(f"{count} schedules: {dict(total.most_common())}")
    sys.exit(bool(total["failed"]))

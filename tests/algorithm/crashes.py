"""Runs a job on sites of several nodes in one process, while they lose caches and messages.

The seed fixes every fault and every delay. A job that can make no progress fails at once.
"""

import asyncio
import random
from collections import defaultdict
from contextlib import suppress

import numpy as np

from farspan.algorithm.solve import solve
from farspan.concurrency import together
from farspan.dataflow.local import LocalSite
from farspan.dataflow.site import Site
from farspan.errors import FarspanError, Unavailable
from farspan.runtime.placement import place

NODES = ["n0", "n1", "n2", "n3"]
IDLE_TURNS = 5000  # of the event loop, after which nothing more will happen


class Storm:
    """What outlasts attempts. Up to `crashes` of them end, each within `steps` steps."""

    def __init__(self, seed, crashes, steps):
        self.chance = random.Random(seed)
        self.crashes, self.most_steps, self.steps = crashes, steps, 0
        self.payloads = {}
        self.caches = defaultdict(dict)  # by site and node
        self.held = defaultdict(lambda: defaultdict(asyncio.Event))  # by site and address
        self.offered = defaultdict(asyncio.Event)  # by address and receiver

    def run(self, jobs, sources):
        """Each site's solution. Both arguments are by site."""
        return asyncio.run(self._run(jobs, sources))

    async def step(self):
        self.steps += 1
        for _ in range(int(8 * self.chance.random() ** 4)):
            await asyncio.sleep(0)

    async def _run(self, jobs, sources):
        def attempt(site):
            return asyncio.create_task(self._attempt(site, list(jobs), jobs[site], sources[site]))

        attempts = {site: attempt(site) for site in jobs}
        due, seen, idle = self.chance.randrange(self.most_steps), 0, 0
        while len(done := [each.result() for each in attempts.values() if each.done()]) < len(jobs):
            await asyncio.sleep(0)
            seen, idle = self.steps, idle + 1 if seen == self.steps else 0
            assert idle < IDLE_TURNS, "the job hangs"
            if self._is_due(due):
                self.crashes -= 1
                due = self.steps + self.chance.randrange(self.most_steps)
                attempts[site := self.chance.choice(list(jobs))].cancel()
                await asyncio.wait([attempts[site]])
                self._lose(site)
                for (address, _), offered in self.offered.items():
                    if address.author == site:
                        offered.clear()
                attempts[site] = attempt(site)
        return done

    def _is_due(self, due):
        return self.crashes and self.steps > due

    def _lose(self, site):
        chance = self.chance
        for node in chance.sample(NODES, chance.choice([0, 1, 1, len(NODES)])):
            self.caches[site, node].clear()
        share = chance.choice([0, 0, 0.05, 0.5, 1])
        for held in self.held[site].values():
            if chance.random() < share:
                held.clear()

    def _nodes(self):
        """The leader, and those that take work. A leader whose disk fails takes none."""
        up = self.chance.sample(NODES, self.chance.randint(1, len(NODES)))
        return self.chance.choice([*up, *NODES]), up

    async def _attempt(self, site, sites, job, source):
        first, up = self._nodes()
        team = {}
        team |= {node: Node(self, team, site, sites, node, first, up) for node in [first, *up]}

        async def run(node):
            return await node.run(asyncio.ensure_future(solve(node, job, source)))

        async def follow(node):
            with suppress(FarspanError):
                await run(node)

        leader, *others = team.values()
        try:
            results = await together([run(leader), *map(follow, others)])
        except BaseException:
            for node in team.values():
                node.close()
            raise
        return results[0][0]


class LostMessages(Storm):
    """Every node lives on, with its cache, but a site's stored messages are gone."""

    def _lose(self, site):
        for held in self.held[site].values():
            held.clear()

    def _nodes(self):
        return NODES[0], NODES


class LateLoss(LostMessages):
    """Once a site begins to stage its result, all of its nodes but the leader lose their caches."""

    def run(self, jobs, sources):
        self._sources, self.most_steps = sources, 2**62
        return super().run(jobs, sources)

    def _is_due(self, _due):
        return self.crashes > 1 and all(source.blocks for source in self._sources.values())

    def _lose(self, site):
        for node in NODES[1:]:
            self.caches[site, node].clear()


class Node(LocalSite):
    def __init__(self, storm, team, site, sites, node, leader, up):
        tasks = storm.chance.choice([1, 1, 2, 5])
        Site.__init__(self, site, sites, node, sorted(up), leader, tasks, work_bytes=2**32)
        self.members = NODES
        self._storm, self._team = storm, team
        self._cache, self._held = storm.caches[site, node], storm.held[site]

    def place(self, units):
        return place(units, dict.fromkeys(NODES, 1), dict.fromkeys(self.nodes, 1.0))

    async def compute(self, fn, *args):
        await self._storm.step()
        return fn(*args)

    async def call(self, node, name, unit):
        await self._storm.step()
        return [np.array(array) for array in await self._team[node].answer(name, unit)]

    async def has(self, address):
        return self._held[address].is_set()

    async def store(self, address, payload):
        await self._storm.step()
        if self.shared.closed_by:
            raise Unavailable("the attempt has ended")
        assert self._storm.payloads.setdefault(address, payload) == payload, f"{address} changed"
        self._held[address].set()

    def offer(self, address, to):
        for site in to:
            self._storm.offered[address, site].set()

    async def arrival(self, address):
        if address.author != self.name and not self._held[address].is_set():
            await self._storm.offered[address, self.name].wait()
            await self._storm.step()
            self._held[address].set()
        await self._held[address].wait()

    async def read(self, address):
        await self.arrival(address)
        return np.frombuffer(self._storm.payloads[address], np.uint8)

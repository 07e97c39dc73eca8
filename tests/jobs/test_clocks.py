"""Steady clocks that start anywhere and drift apart, read over slow calls while machines fail."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from farspan.errors import Unavailable
from farspan.jobs.clocks import Clocks
from farspan.rows import state
from farspan.rows.api import Dataset
from farspan.rows.state import Ledger
from farspan.steady import DRIFT_PARTS, Instant
from tests.jobs.builders import SECOND_US

NODES = ["n0", "n1", "n2"]
CALL_US = 20_000  # each way, at most


class Machines:
    """One site. `true_us` is the real time, which no node can see."""

    def __init__(self, seed):
        self.chance, self.true_us, self.down = random.Random(seed), 0, set()
        self._rates, self._clock_of = [], {}
        self._table = SimpleNamespace(state={}, propose=self._propose)
        for node in NODES:
            self.boot(node)

    def boot(self, node):
        rate = 1 + self.chance.choice([-0.499, 0.499]) / DRIFT_PARTS
        self._clock_of[node] = len(self._rates)
        self._rates.append((self.chance.randrange(10**13), rate))

    def reading_us(self, clock, true_us):
        origin_us, rate = self._rates[clock]
        return origin_us + int(rate * true_us)

    def steady(self, node):
        clock = self._clock_of[node]
        return Instant(clock, self.reading_us(clock, self.true_us))

    def led_by(self, node):
        log = SimpleNamespace(
            table=lambda *_: self._table, while_leader=lambda *_: None, live=lambda: NODES
        )
        rpc = SimpleNamespace(serve=lambda *_: None, call=self._call)
        return Clocks(SimpleNamespace(log=log, rpc=rpc, steady=lambda: self.steady(node)))

    async def _propose(self, readings):
        self._table.state = readings

    async def _call(self, node, *_):
        self.true_us += self.chance.randrange(CALL_US)
        instant = self.steady(node)
        self.true_us += self.chance.randrange(CALL_US)
        if node in self.down:
            raise Unavailable(node)
        return instant


@pytest.mark.parametrize("seed", range(20))
def test_no_history_of_boots_and_outages_puts_a_moment_too_early(seed):
    async def play():
        site = Machines(seed)
        chance, past = site.chance, []
        for _ in range(100):
            site.true_us += int(10 ** chance.uniform(3, 11))
            for node in chance.sample(NODES, chance.choice([0, 0, 0, 1, 2, 3])):
                site.boot(node)
            leader, *others = chance.sample(NODES, 3)
            site.down = set(others[: chance.randrange(3)])
            past.append((site.true_us, site.steady(chance.choice(NODES))))
            true_us, instant = chance.choice(past[-5:])
            clocks = site.led_by(leader)
            own = await clocks.passed_by(instant)
            assert own.us >= site.reading_us(own.clock, true_us)
            for clock, most_us in (await clocks.moment(own)).items():
                assert most_us >= site.reading_us(clock, true_us)
            if chance.random() < 0.7:
                await clocks.record()

    asyncio.run(play())


def test_a_moment_stays_known_while_machines_boot_one_after_another():
    async def play():
        site = Machines(0)
        await site.led_by("n0").record()
        true_us, instant = site.true_us, site.steady("n0")
        for node in NODES:
            site.true_us += 100 * SECOND_US
            site.boot(node)
            await site.led_by(node).record()
        clocks = site.led_by("n1")
        moment = await clocks.moment(await clocks.passed_by(instant))
        assert len(moment) == 6
        assert all(us - site.reading_us(c, true_us) < SECOND_US for c, us in moment.items())

    asyncio.run(play())


def ledger_with(*changes):
    """Each change is its time, then the clock and the reading with which it was proposed."""
    ledger = Ledger(Dataset("d", "a", 1))
    for time_us, *proposed in changes:
        ledger.stamp(time_us, Instant(*proposed) if proposed else None)
    return ledger


@pytest.mark.parametrize(("wall_us", "cutoff_us"), [(5, 300), (350, 350), (900, 399)])
def test_a_cutoff_lies_just_before_the_first_change_known_to_be_too_recent(wall_us, cutoff_us):
    ledger = ledger_with((100, 1, 50), (200, 9, 99), (300,), (400, 2, 71), (500, 1, 40))
    assert ledger.cutoff_at({1: 50, 2: 70}, wall_us) == cutoff_us
    assert ledger.cutoff_at({}, wall_us) == max(500, wall_us)


def test_a_wall_clock_that_leaps_past_the_history_moves_the_cutoff_and_refuses_no_job():
    ledger = ledger_with((100, 1, 10), (200, 1, 20), (300, 1, 30))
    ledger.horizon_us = 200
    assert (ledger.cutoff_at({1: 15}, 9000), ledger.cutoff_at({1: 15}, 150)) == (200, 150)


def test_thinned_stamps_only_move_old_cutoffs_later(monkeypatch):
    monkeypatch.setattr(state, "KEPT_STAMPS", 16)
    ledger = ledger_with(*((10 * n, 1, n) for n in range(1, 100)))
    assert len(ledger.stamps) <= 16
    late_us = [ledger.cutoff_at({1: n}, 0) - 10 * n for n in range(100)]
    assert min(late_us) == 0 and not any(late_us[-8:])

"""Little of a job's allowance is lost with gateways, and what is given back is never spent."""

import asyncio
from types import SimpleNamespace

from farspan.border import accounts
from farspan.border.api import Purpose
from farspan.border.meter import Meter
from farspan.sitelog.table import Entry

ALLOWANCE = 10_000_000


class Accounts:
    """Stands in for the table."""

    def __init__(self):
        self.state = accounts.BorderState()

    async def propose(self, command, _result_type=None):
        return accounts.apply(self.state, command, Entry(1, 1))


def gateway(table):
    config = SimpleNamespace(node="n0", site="a", peers=["b"])
    meter = Meter(SimpleNamespace(config=config, spawn=asyncio.create_task), table, "j")
    meter.describe("ana", 2**17)
    meter.allow(ALLOWANCE)
    return meter


def test_many_crashes_forfeit_little():
    async def scenario():
        table = Accounts()
        for _ in range(12):
            await gateway(table).spend(["b"], 1000, Purpose.MESSAGES)
        assert gateway(table).affords(int(0.975 * ALLOWANCE), Purpose.MESSAGES)

    asyncio.run(scenario())


def test_what_was_given_back_stays_so_under_the_next_gateway():
    async def scenario():
        table = Accounts()
        first = gateway(table)
        await first.spend(["b"], 1000, Purpose.MESSAGES)
        _, returned = await first.give_back(1)
        assert returned > 0.99 * ALLOWANCE and sum(first.sent_bytes().values()) == 1000
        second = gateway(table)
        for meter in (first, second):
            assert not meter.affords(ALLOWANCE - returned, Purpose.MESSAGES)
        second.allow(2 * ALLOWANCE)
        assert await second.give_back(1) == (1, returned)
        assert second.affords(ALLOWANCE * 9 // 10, Purpose.MESSAGES)

    asyncio.run(scenario())

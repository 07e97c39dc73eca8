"""Work that outlives its caller."""

import asyncio
import gc

import pytest

from farspan.concurrency import shielded
from farspan.errors import Unavailable


@pytest.mark.parametrize(("error", "logged"), [(Unavailable, 0), (KeyError, 1)])
def test_only_an_unexpected_failure_is_logged_once_the_caller_has_left(caplog, error, logged):
    async def scenario():
        begun, left, ended = asyncio.Event(), asyncio.Event(), asyncio.Event()

        async def commit():
            begun.set()
            await left.wait()
            ended.set()
            raise error

        request = asyncio.create_task(shielded(commit()))
        await begun.wait()
        request.cancel()
        await asyncio.wait([request])
        left.set()
        await ended.wait()

    asyncio.run(scenario())
    gc.collect()
    assert len(caplog.records) == logged and "never retrieved" not in caplog.text

"""Open bugs of a node's memory."""

import asyncio
from contextlib import suppress

import pytest

from farspan.runtime import memory
from tests.engine.harness import Run
from tests.engine.test_budget import peak_bytes
from tests.limits.test_room import held_after, two_sites
from tests.support.site import eventually


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the libraries alone take more")
def test_a_node_keeps_a_tiny_budget(tmp_path):
    assert peak_bytes(tmp_path, 10**8, (2000, 500), 4) <= 10**8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="turns cover only the jobs' tasks")
def test_jobs_whose_matrices_do_not_fit_together_do_not_run_together(tmp_path, monkeypatch):
    async def main():
        async with two_sites(tmp_path) as (run, nodes):
            gate = held_after(monkeypatch, lambda _: asyncio.sleep(0))
            other = await asyncio.to_thread(Run, run.sites, run.matrices, 4)
            jobs = [await asyncio.to_thread(each.submit) for each in (run, other)]
            with suppress(TimeoutError):
                await eventually(lambda: len(nodes[0].engine._working) == len(jobs), 60)
            assert len(nodes[0].engine._working) == 1 and not gate.is_set()

    monkeypatch.setattr(memory, "_solver_bytes", lambda *_: 600 * 2**20)
    asyncio.run(main())

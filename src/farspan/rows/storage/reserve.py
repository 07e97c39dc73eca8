"""Keeps some of each disk for the erasure or deletion that comes when it is full."""

import asyncio
import time
from contextlib import suppress

from farspan.disk import LEAST_RESERVE_BYTES, reserve_of, writing_to
from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.transport.api import Method

MOST_BYTES = 2**30
SHARE = 1 / 16  # of a node's rows
TIMEOUT_S = 1.0
STARTING_S = 2.0  # a node that cannot join its site's log does not even hear of an erasure
STUCK_S = 60.0
DEAF_LOOKS = 5  # if half of the reserve has not got a node into its site's log by then, all goes

RELEASE: Method[None, bool | None] = Method(
    "rows.release_reserve", None, bool | None
)  # 0.4.0 answers
"""Answers whether the disk is full. A node of an earlier release does not say."""
LEND: Method[None, bool | None] = Method("rows.lend_reserve", None, bool | None)


class Reserves:
    """A node that has given its reserve up takes no new rows until it has it back."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._own = reserve_of(host.config.data_dir)
        host.rpc.serve(RELEASE, lambda _: host.io(self._own.release_if_full))
        host.rpc.serve(LEND, lambda _: host.io(self._lend))
        host.keep_running("rows.reserve", self._release_while_stuck)

    def fit_to(self, stored_bytes: int, largest_file_bytes: int) -> None:
        """A rewrite frees nothing before it has written a whole file anew."""
        rewrite_bytes = max(int(SHARE * stored_bytes), largest_file_bytes)
        self._own.wanted_bytes = min(LEAST_RESERVE_BYTES + rewrite_bytes, MOST_BYTES)

    def keep(self, whole: bool = False) -> None:
        """Hold the least reserve, or room for the `whole`, or raise Unavailable. It blocks."""
        self._own.keep(LEAST_RESERVE_BYTES, self._own.wanted_bytes)
        if whole:
            with writing_to(self._host.config.data_dir):
                self._own.spare()

    def is_full(self) -> bool:
        """Whether this node lacks its reserve, and the room to take it back. It blocks."""
        return not self._own.has_room(LEAST_RESERVE_BYTES)

    def free_for_rewriting(self) -> int:
        """The free bytes, which on a full disk include the reserve's. It blocks."""
        self._own.release_if_full()
        with suppress(Unavailable):
            self.keep()  # as the next write would
        return self._own.free_bytes()

    async def release_where_full(self, routine: bool = False) -> None:
        """The site log needs room too, and without it nobody knows which nodes are live.

        A `routine` write frees nothing, and gets only a part.
        """
        host = self._host

        async def ask(node: str) -> None:
            with suppress(Unavailable):
                await host.rpc.call(node, LEND if routine else RELEASE, None, TIMEOUT_S)

        asked = {node: host.spawn(ask(node)) for node in host.log.members()}
        for node in [node for node in host.log.live() if node in asked]:
            await asked[node]

    async def _release_while_stuck(self) -> None:
        """A site without a working log cannot find out what it may delete."""
        log, well_s, deaf_looks = self._host.log, time.monotonic(), 0
        while True:
            await asyncio.sleep(TIMEOUT_S)
            if log.caught_up and not log.trouble():
                well_s, deaf_looks = time.monotonic(), 0
            elif time.monotonic() > well_s + (STUCK_S if log.caught_up else STARTING_S):
                deaf = log.fails_to_write and not (log.caught_up and log.leader)
                deaf_looks = deaf_looks + 1 if deaf else 0
                release = self._own.release_if_full if deaf_looks > DEAF_LOOKS else self._lend
                await self._host.io(release)

    def _lend(self) -> None:
        """Routine entries would use up any room, so half waits for a request that frees some."""
        self._own.release_if_full(kept_bytes=self._own.wanted_bytes // 2)

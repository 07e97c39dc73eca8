"""The free space of a site's disks, for a rewrite that may be larger than that."""

from contextlib import suppress

from farspan.concurrency import together
from farspan.errors import Unavailable
from farspan.rows.storage.store import Store
from farspan.rows.storage.sweeper import MAKE_ROOM

TIMEOUT_S = 60.0


class Room:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._free_bytes: dict[str, int] = {}
        self.scarce = False

    async def measure(self) -> int:
        """The size of new files that may be written before any is freed: half of what fits."""
        store, free_bytes = self._store, {}

        async def ask(node: str) -> None:
            with suppress(Unavailable):
                free_bytes[node] = await store.ask(node, MAKE_ROOM, None, TIMEOUT_S)

        await together(map(ask, store.open_nodes()))
        self._free_bytes, placement = free_bytes, store.host.log.placement()
        nodes = self._roomiest()
        even_bytes = [
            count * free_bytes[node]
            for count, node in enumerate(nodes, 1)
            if placement.is_enough(nodes[:count])
        ]
        if not even_bytes:
            raise Unavailable(f"only {nodes} say how much room they have")
        return max(even_bytes) // (2 * placement.wanted)

    def allot(self, size_bytes: int) -> list[str]:
        """The nodes for a new file. Chance would soon leave all scarce room on a single one."""
        if not self.scarce:
            return []
        nodes = self._store.host.log.placement().targets((), self._roomiest())
        for node in nodes:
            self._free_bytes[node] -= size_bytes
        return nodes

    def _roomiest(self) -> list[str]:
        return sorted(self._free_bytes, key=self._free_bytes.__getitem__, reverse=True)

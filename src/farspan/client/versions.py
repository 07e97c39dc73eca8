"""Opens, lists, rolls back and promotes versions, and reads the blocks of a pinned one."""

import contextlib
import threading
import time
import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.client.connection import HEDGED_ITEMS, Connection, url
from farspan.errors import BadInput, FarspanError, NotFound, NotReady, Refused, Unavailable
from farspan.inputs.pool import Pool
from farspan.parameters import Parameters
from farspan.versions.api import (
    BINARY,
    MAX_LOOKUP_ITEMS,
    RENEWAL_HEADER,
    Lookup,
    Opened,
    Rollback,
    VersionSummary,
)
from farspan.versions.block import Records, Stored, digest_of, encode, intact, parse, split

CACHE_BYTES = 2**30
_POLL_S = 5.0
_CONFIRM_S = 2.0  # if no node reaches the keepers within this time, any node's word will do
_BLOCKS_IN_FLIGHT = 4
_WHOLE_BLOCK_SHARE = 0.125  # of a block's items; from here on, fetching all of it is faster
_MIN_RENEWAL_S = 0.1


class VersionsClient:
    """The versions at the connection's site."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def open(
        self,
        model: str,
        version: int | None = None,
        *,
        after: int | None = None,
        max_age_s: float | None = None,
        wait_s: float = 0.0,
    ) -> Opened:
        """A version, by default the latest. `NotReady` if none fits within `wait_s`."""
        path = url("models", model, "versions", "latest" if version is None else version)
        deadline_s = time.monotonic() + wait_s
        poll_s = 0.0
        while True:
            wish = {"after": after, "max_age_s": max_age_s, "wait_s": f"{poll_s:.3f}"}
            ask = partial(self._ask_to_open, path, query=wish, hedge=not poll_s)
            try:
                if version is not None:  # a node that is cut off may not know of a deletion
                    with contextlib.suppress(Unavailable):
                        confirmed = {RENEWAL_HEADER: "1"}
                        return ask(headers=confirmed, timeout_s=_CONFIRM_S + poll_s, retry_s=0)
                return ask(timeout_s=self._connection.timeout_s + poll_s)
            except (NotReady, Unavailable):
                if (poll_s := min(_POLL_S, deadline_s - time.monotonic())) <= 0:
                    raise

    def _ask_to_open(self, path: str, **options: Any) -> Opened:
        return self._connection.call("GET", path, Opened, **options)

    def history(self, model: str) -> list[VersionSummary]:
        """The versions that the site keeps, oldest first."""
        return self._connection.call("GET", url("models", model, "versions"), list[VersionSummary])

    def roll_back(self, model: str, to: int | None = None, everywhere: bool = True) -> int:
        """Make `to` the latest until there is a new one. By default, it is the last good one."""
        history, current = self._history_and_latest(model)
        if to is None:
            earlier = (s.version for s in history if s.version < current and not s.held_back)
            to = max(earlier, default=None)
            _check_no_gap(model, [s for s in history if (to or current) <= s.version < current])
            _check_not_left(model, history, to, current)
        if to is None:
            raise NotFound(f"this site keeps no earlier version of model {model} to roll back to")
        rollback = Rollback(to, current, everywhere)
        self._connection.request("POST", url("models", model, "rollback"), json=rollback)
        return to

    def promote(self, model: str, version: int | None = None) -> int:
        """Make a version, by default the newest, the latest at every site, whatever its limits."""
        history, current = self._history_and_latest(model)
        if not history:
            raise NotFound(f"this site has no version of model {model} to promote")
        if version is None:
            _check_no_gap(model, history[-1:])
        choice = Rollback(history[-1].version if version is None else version, current)
        self._connection.request("POST", url("models", model, "promote"), json=choice)
        return choice.to

    def _history_and_latest(self, model: str) -> tuple[list[VersionSummary], int]:
        history = self.history(model)
        return history, next((summary.version for summary in history if summary.latest), 0)


def _check_no_gap(model: str, passed: list[VersionSummary]) -> None:
    """A default choice must not pass over a version just because this site lacks it."""
    if lacking := max((summary.lacks_next or 0 for summary in passed), default=0):
        raise Refused(
            f"this site does not keep version {lacking} of model {model}, which would be the "
            "default; run this at a site that keeps it, or name another version"
        )


def _check_not_left(
    model: str, history: list[VersionSummary], to: int | None, current: int
) -> None:
    """Releases before 0.2.0 noted no drift and no rollback. One shows only in the next parent."""
    by_number = {summary.version: summary for summary in history}
    if to is None or (by_number[to].drift, by_number[to].most_drift) != (None, None):
        return
    if (parent := by_number[current].parent) is not None and parent < to:
        raise Refused(
            f"version {current} of model {model} was built on version {parent}, so version {to} "
            "may have been rolled back under an earlier release; name the version to go back to"
        )


class PinnedVersion:
    """Reads one version from any number of threads, and keeps the site from retiring it.

    Whole blocks are kept until `cache_bytes` is reached. Nothing is evicted, since a repeated scan
    of a larger version would then never hit.
    """

    def __init__(
        self, connection: Connection, opened: Opened, cache_bytes: float = CACHE_BYTES
    ) -> None:
        self.manifest = manifest = opened.manifest
        self.mean_products = opened.mean_products
        self._connection = connection
        self._path = url("models", manifest.model.name, "versions", manifest.version)
        self.layout = manifest.layout(opened.has_reliability)
        self._words = self.layout.words
        self._width = manifest.solution.strip_width
        self._cache: dict[int, Stored] = {}
        self._free_bytes = cache_bytes
        self._lock = threading.Lock()
        released = threading.Event()
        self.release = weakref.finalize(self, released.set)
        """Stop renewing the lease. This also happens when the object is collected."""
        arguments = (connection, self._path, max(opened.lease_s / 4, _MIN_RENEWAL_S), released)
        threading.Thread(target=_renew, args=arguments, name="farspan lease", daemon=True).start()

    def blocks(self) -> Iterator[tuple[int, Parameters]]:
        """Every block in order, packed, each with its first item."""
        for index, stored in self._stream(range(len(self.manifest.digests))):
            yield index * self._width, stored.block

    def items(self, items: NDArray[Any]) -> Parameters:
        """The parameters of the given columns, in that order."""
        columns = self.manifest.solution.columns
        if len(outside := items[(items < 0) | (items >= columns)]):
            raise BadInput(f"item {outside[0]} is not among the version's {columns} columns")
        block_of, positions = np.divmod(items, self._width)
        counts = np.bincount(block_of, minlength=len(self.manifest.digests))
        whole = counts > _WHOLE_BLOCK_SHARE * self._width
        whole[list(self._cache)] = True
        result = np.empty((len(items), self._words), np.uint32)
        order, ends = np.argsort(block_of, kind="stable"), np.cumsum(counts)
        for index, stored in self._stream(np.flatnonzero(whole & (counts > 0)).tolist()):
            rows = order[ends[index] - counts[index] : ends[index]]
            result[rows] = stored.records(positions[rows])
        single = np.flatnonzero(~whole[block_of])
        for start in range(0, len(single), MAX_LOOKUP_ITEMS):
            rows = single[start : start + MAX_LOOKUP_ITEMS]
            result[rows] = self._look_up(items[rows])
        return split(result, self.layout)

    def _look_up(self, items: NDArray[Any]) -> Records:
        reply = self._connection.request(
            "POST",
            f"{self._path}/items",
            json=Lookup(items.tolist()),
            headers={"Accept": BINARY},
            hedge=len(items) <= HEDGED_ITEMS,
        )
        if len(reply.body) == 4 * self._words * len(items):
            records = np.frombuffer(reply.body, "<u4").reshape(len(items), self._words)
            if intact(records, items % self._width).all():
                return records
        raise Unavailable(f"the items that {reply.address} sent fail their check")

    def _stream(self, indices: Iterable[int]) -> Iterator[tuple[int, Stored]]:
        indices = list(indices)
        missing = deque(index for index in indices if index not in self._cache)
        fetching: dict[int, Future[Stored]] = {}
        with Pool(_BLOCKS_IN_FLIGHT) as pool:
            for index in indices:
                while missing and len(fetching) < _BLOCKS_IN_FLIGHT:
                    upcoming = missing.popleft()
                    fetching[upcoming] = pool.submit(self._fetch, upcoming)
                fetch = fetching.pop(index, None)
                yield index, fetch.result() if fetch else self._cache[index]

    def _fetch(self, index: int) -> Stored:
        reply = self._connection.request("GET", f"{self._path}/blocks/{index}", spread=index)
        if digest_of(reply.body) != self.manifest.digests[index]:
            raise Unavailable(f"block {index} from {reply.address} does not match its digest")
        stored = parse(reply.body)
        stored = stored._replace(block=stored.block._replace(spares=None, spared=None))
        size_bytes = stored.header.size_bytes(len(stored.block.components), 0)
        if size_bytes > self._free_bytes:
            return stored
        if stored.header.spares:  # which would take up room in the cache
            stored = parse(encode(index, stored.block))
        with self._lock:
            if index not in self._cache and size_bytes <= self._free_bytes:
                self._cache[index] = stored
                self._free_bytes -= size_bytes
        return stored


def _renew(connection: Connection, path: str, every_s: float, released: threading.Event) -> None:
    while not released.wait(every_s):
        with contextlib.suppress(FarspanError):  # a lease does not run out while a site is down
            connection.request("GET", path, headers={RENEWAL_HEADER: "1"})

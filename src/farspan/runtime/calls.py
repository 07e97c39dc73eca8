"""What a job's leader and its site's other nodes say to each other."""

from typing import Any

import numpy as np
from msgspec import Struct

from farspan.border.messages import MessageName
from farspan.exposure.ledger import Limit
from farspan.runtime.order import Order
from farspan.runtime.trace import Path
from farspan.transport.rpc import Method

_REPLAYED_PER_S = 5e7  # entries of the result, and of one node's rows


class Assignment(Struct, frozen=True, kw_only=True):
    """Who takes part in one attempt at a job. Any failure ends the attempt, and none the job."""

    order: Order
    policy: bytes  # that the job began under at this site, as JSON
    limits: list[Limit] = []  # of the privacy budget, in the leader's configuration
    log_index: int  # by which the site log has the job, its cut and the site's secret
    attempt: int
    leader: str
    size_bound: tuple[int, int]  # of the snapshot's rows and entries
    likely_shards: int = 1  # in which the snapshot is read first
    threads: dict[str, int]  # of every member
    pace: dict[str, float]  # of those that take part, up to 1

    @property
    def replay_s(self) -> float:
        """About how long other nodes would take to make one node's part of the job."""
        result = self.order.columns * self.order.model.k
        return (result + self.size_bound[1] / len(self.pace)) / _REPLAYED_PER_S


class Call(Struct, frozen=True, array_like=True):
    """Asks for a unit of a named value, for a stored message, or else only for the node's clock."""

    job: str
    attempt: int
    wanted: tuple[str, int] | None = None
    message: MessageName | None = None
    path: Path | None = None


class Clock(Struct, array_like=True):
    """Seconds that a node has spent on an attempt, per thread or per transfer slot."""

    compute_s: float = 0.0
    disk_s: float = 0.0
    network_s: float = 0.0
    computing: int = 0  # tasks whose time has yet to be added
    reads: float = 0.0  # as in `Site`


class Reply(Struct, frozen=True, array_like=True):
    """A message travels as one array of bytes."""

    arrays: list[np.ndarray[Any, Any]]
    busy_s: float
    clock: Clock
    path: Path | None


OPEN: Method[Assignment, bool] = Method("runtime.open", Assignment, bool)
CALL: Method[Call, Reply] = Method("runtime.call", Call, Reply)
PACE: Method[None, float] = Method("runtime.pace", None, float)
"""Runs one trial of the node's pace."""
STALLED: Method[None, float] = Method("runtime.stalled", None, float)
BEHIND: Method[None, None] = Method("runtime.behind", None, None)
"""Tells a node that it has fallen behind in a job."""
KEPT_SHARDS: Method[tuple[str, int], int] = Method("runtime.kept_shards", tuple[str, int], int)
"""How many of a dataset's shards the node has in tiles, if it is divided into so many."""
OUTGROWN: Method[str, int] = Method("runtime.outgrown", str, int)
"""How often a job's scratch files, with no other job's, have filled the node's disk."""
UNREACHED: Method[list[str], list[str]] = Method("runtime.unreached", list[str], list[str])

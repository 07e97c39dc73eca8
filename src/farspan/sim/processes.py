"""The handle to the nursery, the process that starts and signals the nodes."""

import math
from typing import TypeAlias

from msgspec import Struct

from farspan.config import usable_cores
from farspan.sim.child import ChildProcess


class Start(Struct, tag=True):
    name: str
    arguments: list[str]
    log_file: str
    environment: dict[str, str]  # if there is any, the node starts as a fresh interpreter


class Signal(Struct, tag=True):
    name: str
    number: int


class Throttle(Struct, tag=True):
    name: str
    cpu_share: float


class List(Struct, tag=True):
    pass


Request: TypeAlias = Start | Signal | Throttle | List


class State(Struct, frozen=True):
    """A node's process: running or paused if it has a pid, else ended."""

    pid: int | None = None
    paused: bool = False
    exit_code: int | None = None  # negative for a signal


def fair_threads(nodes: int) -> int:
    """Twice an even share of the cores, since sites are uneven and often wait for each other."""
    return min(usable_cores(), math.ceil(2 * usable_cores() / nodes))


class Nodes(ChildProcess):
    def __init__(self) -> None:
        super().__init__("farspan.sim.nursery")

    def do(self, request: Request) -> dict[str, State]:
        """Carry out a request, and return the state of every node that was ever started."""
        return self.ask(request, dict[str, State])

"""What `farspan sim status` shows: the processes and links as the simulator itself knows them."""

from msgspec import Struct

from farspan.sim.wan import Conditions


class NodeView(Struct, frozen=True):
    site: str
    node: str
    address: str
    pid: int | None
    state: str  # running, paused or down
    faults: dict[str, float]  # the standing ones


class LinkView(Struct, frozen=True):
    source: str
    target: str
    conditions: Conditions
    sent_bytes: int


class Overview(Struct, frozen=True):
    nodes: list[NodeView]
    links: list[LinkView]

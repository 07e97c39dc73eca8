"""What the site log tells others about the site's nodes."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from farspan.placement import MIN_COPIES

Device = Literal["disk", "network"]


class Member(Struct, frozen=True):
    """A node that belongs to the site, whether or not it is up."""

    address: str
    keeper: bool = False
    draining: bool = False


class Hardware(Struct, frozen=True, array_like=True):
    """Some cores, which several nodes may share."""

    name: int
    power: Annotated[float, Meta(gt=0)]  # their number, times the speed of one


class Slowness(Struct, frozen=True):
    """How a node lags behind the others of its site."""

    pace: float  # as a share of theirs
    stalls: bool = False  # it stands still again and again, so that any call to it may wait long
    device: Device | None = None  # that is slow, if its processors are not

    def __str__(self) -> str:
        if self.stalls:
            return f"stalls for {1 - self.pace:.0%} of the time"
        if self.device:
            return f"has a {self.device} that runs at {self.pace:.1%} of its peers' pace"
        return f"runs at {self.pace:.0%} of its peers' pace"


class NodeInfo(Struct, frozen=True, kw_only=True):
    """What a node's process declares. Only `speed`, `slow` and `disk_hangs` ever change."""

    threads: int
    memory_bytes: int
    arithmetic: str
    incarnation: int  # new at each start of the process
    speed: float  # what one thread has achieved lately, where 1 is 50 GFLOP/s
    hardware: Hardware | None = None
    disk_hangs: bool = False
    copies: int = MIN_COPIES  # as its configuration has it
    slow: Slowness | None = None

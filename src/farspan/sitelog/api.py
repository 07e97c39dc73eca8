"""What the site log tells others about the site's nodes."""

from typing import Annotated

from msgspec import Meta, Struct

from farspan.placement import MIN_COPIES


class Member(Struct, frozen=True):
    """A node that belongs to the site, whether or not it is up."""

    address: str
    keeper: bool = False
    draining: bool = False


class Hardware(Struct, frozen=True, array_like=True):
    """Some cores, which several nodes may share."""

    name: int
    power: Annotated[float, Meta(gt=0)]  # their number, times the speed of one


class NodeInfo(Struct, frozen=True, kw_only=True):
    """What a node's process declares. Only `speed` and `disk_hangs` change while it runs."""

    threads: int
    memory_bytes: int
    arithmetic: str
    incarnation: int  # new at each start of the process
    speed: float  # what one thread has achieved lately, where 1 is 50 GFLOP/s
    hardware: Hardware | None = None
    disk_hangs: bool = False
    copies: int = MIN_COPIES  # as its configuration has it

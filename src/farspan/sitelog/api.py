"""What the site log tells others about the site's nodes."""

from msgspec import Struct


class Member(Struct, frozen=True):
    """A node that belongs to the site, whether or not it is up."""

    address: str
    keeper: bool = False
    draining: bool = False


class NodeInfo(Struct, frozen=True, kw_only=True):
    """What a node's process declared when it started."""

    threads: int
    memory_bytes: int
    arithmetic: str
    incarnation: int  # new at each start of the process
    speed: float  # of one thread, relative to the other nodes

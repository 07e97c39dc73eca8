"""The requests and answers of a node's operator."""

from typing import Annotated

from msgspec import Meta, Struct

from farspan.config import Address
from farspan.specs import Name, Spec

Serial = Annotated[str, Meta(pattern=r"\A[1-9a-f][0-9a-f]{0,39}\Z")]
"""A certificate's serial number, in hexadecimal."""


class Health(Struct, frozen=True, kw_only=True):
    """One node's own view. It answers even when its site has no leader."""

    site: str
    node: str
    release: str
    ready: bool
    trouble: str | None
    leader: str | None
    started_us: int
    now_us: int
    free_disk_bytes: int
    certificate_serial: str
    certificate_expires_s: float
    arithmetic: str | None = None  # its fingerprint; None from a release that does not tell it
    device: str = "cpu"  # or the name of the GPU that it multiplies on
    device_trouble: str | None = None  # why it does not use the GPU that it should
    restoring: bool = False  # a restore of its site has begun, and not ended
    replaced: bool = False  # its site was restored on other machines


class MemberStatus(Struct, frozen=True, kw_only=True):
    """A member, as the site log knows it."""

    node: str
    address: str
    live: bool
    leader: bool
    keeper: bool
    draining: bool
    needed_for: int  # batches and blocks that would be short of copies without it
    zone: str | None = None


class AddNode(Spec, frozen=True):
    address: Address


class Drain(Spec, frozen=True):
    draining: bool = True


class Removal(Spec, frozen=True):
    force: bool = False


class Restart(Spec, frozen=True):
    """Names the process to restart, so that a repeated request restarts nothing twice."""

    started_us: int


class Revoke(Spec, frozen=True):
    """Refuse a certificate at this site. ``site`` is the one that issued it."""

    site: Name
    serial: Serial
    reason: Annotated[str, Meta(max_length=200)] = ""


class Revocation(Struct, frozen=True):
    certificate: Revoke
    by: str
    time_us: int = 0

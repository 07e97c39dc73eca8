"""Principal components of a huge sparse matrix whose rows stay at distant sites."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from farspan.client.site import Client

__all__ = ["Client"]


def __getattr__(name: str) -> object:
    """Import the client on first use: a node must pin its arithmetic before numpy loads."""
    if name == "Client":
        from farspan.client.site import Client

        return Client
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")

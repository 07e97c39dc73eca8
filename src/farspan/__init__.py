"""Principal components of a huge sparse matrix whose rows stay at distant sites."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from farspan.client.axes import Axes
    from farspan.client.long_table import LongTable
    from farspan.client.model import Model
    from farspan.client.site import Client

__all__ = ["Axes", "Client", "LongTable", "Model"]

_MODULES = {"Axes": "axes", "Client": "site", "LongTable": "long_table", "Model": "model"}


def __getattr__(name: str) -> object:
    """Import the client on first use: a node must pin its arithmetic before numpy loads."""
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"farspan.client.{_MODULES[name]}"), name)

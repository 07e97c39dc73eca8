"""What the algorithm asks of a sum across sites."""

from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, Protocol

from farspan.arrays import Array
from farspan.dataflow.blocks import Block
from farspan.dataflow.messages import Channel


class Forecast(NamedTuple):
    """What a site's residual likely is, as a mix of what all sites can work out or were told.

    That is [its earlier messages] @ told + (its share of each item) * [basis] @ known.
    """

    told: Array  # (columns of all earlier sums, width)
    known: Array  # (columns of the basis, width)


class Request(NamedTuple):
    """Asks for the residual: the sum of the sites' products, less [basis] @ expected."""

    round: int
    products: Block  # this site's
    basis: Sequence[Block]
    expected: Array
    rough: bool  # whether errors of 3e-4 in [basis] @ expected are too small to matter
    forecast: Forecast
    errors: Callable[[int], Array]  # to allow in each column of a strip of the sum


Finish = Callable[[int, Array], bytes]
"""Turns one strip of a sum into its owner's answer. It may change the array."""

Shares = Callable[[int], Awaitable[Array]]
"""This site's part of each item's entries in a strip. The sites' parts add up to 1."""


class Sum(Protocol):
    """A job's sums, in the order of its rounds."""

    def residual(self, request: Request, finish: Finish) -> Channel:
        """Start a sum, and return the owners' answers."""

    def restart(self, round: int, basis: Sequence[Block], forecast: Forecast) -> list[Block]:
        """Replace all earlier sums by this forecast, as if it had been sent.

        Returns what can be dropped once the next sum is over.
        """

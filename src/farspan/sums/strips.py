"""How one strip of a large matrix becomes a message."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from farspan.arrays import Array
from farspan.codec import lossy
from farspan.codec.exact import pack
from farspan.dataflow.messages import Message
from farspan.kernels.dense import column_squares


@dataclass(frozen=True)
class StripCode:
    """Rounds to a few bits a value, unless `exact` names a float type to send instead.

    `item_scale(strip)` is the size of each item's rounding steps relative to the others', or 0
    for an item that is not sent. Errors are lengths of a column over those scales.
    """

    item_scale: Callable[[int], Array]
    exact: Any = None

    def lengths(self, strip: int, a: Array) -> Array:
        """The length of each column, as errors are measured."""
        return np.sqrt(column_squares(a, self.item_scale(strip), inverted=True))

    def encode(self, strip: int, a: Array, errors: Array) -> bytes:
        """`errors` (width,) are those to allow in this strip."""
        if self.exact is None:
            return lossy.encode(a, self.item_scale(strip), errors)
        return pack(a.astype(self.exact) * (self.item_scale(strip) > 0)[:, None], compress=False)

    def decode(self, message: Message, width: int, onto: Array | None = None) -> Array:
        """The matrix that a message stands for, added to `onto` in place if that is given."""
        scale = self.item_scale(message.address.part)
        if self.exact is None:
            with message.decoding() as payload:
                return lossy.decode(payload, scale, width, onto, add=onto is not None)
        (a,) = message.arrays((np.dtype(self.exact).str[1:], len(scale), width))
        return a if onto is None else np.add(onto, a, out=onto)

    def add_up(self, messages: list[Message], width: int, onto: Array | None = None) -> Array:
        """The sum of some messages, in the order given."""
        for message in messages:
            onto = self.decode(message, width, onto)
        assert onto is not None
        return onto

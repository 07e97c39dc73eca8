"""Secret pseudorandom arrays, with the same bits on every CPU."""

import hmac
import math
from dataclasses import dataclass, field

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import DTypeLike

from farspan.arrays import Array

KEY_BYTES = 32

Label = str | float | bytes | Array

_DRAWS = 8  # uniform ones, whose sum is nearly normal; they fill one block of the cipher


@dataclass(frozen=True)
class Key:
    """Stands for one stream. A key that is derived from it tells nothing about it."""

    secret: bytes = field(repr=False)

    @staticmethod
    def for_rehearsal(seed: int, site: str) -> "Key":
        """A site's secret that anyone can work out, so that a rehearsal repeats its bits."""
        return Key(bytes(KEY_BYTES)).derive(seed, site)

    def derive(self, *labels: Label) -> "Key":
        """Another key for each other run of labels."""
        mac = hmac.new(self.secret, digestmod="sha256")
        for label in labels:
            if isinstance(label, np.ndarray):
                label = label.tobytes()
            data = label if isinstance(label, bytes) else str(label).encode()
            mac.update(len(data).to_bytes(8, "little"))
            mac.update(data)
        return Key(mac.digest())

    def integers(self, shape: tuple[int, ...], dtype: DTypeLike, block: int = 0) -> Array:
        """Read-only, and uniform over the whole type: AES-256 in counter mode, from a block on."""
        stream = Cipher(algorithms.AES(self.secret), modes.CTR(block.to_bytes(16))).encryptor()
        data = stream.update(bytes(math.prod(shape) * np.dtype(dtype).itemsize))
        return np.frombuffer(data, dtype).reshape(shape)

    def signs(self, *shape: int) -> Array:
        """float32 ones and minus ones."""
        return np.where(self.integers(shape, np.int8) < 0, np.float32(-1), np.float32(1))

    def normal(self, *shape: int, first: int = 0) -> Array:
        """Nearly normal float64 values with variance 1: the stream's, from the `first` on."""
        draws = self.integers((*shape, _DRAWS), np.int16, first).astype(np.float32)
        total = (draws @ np.ones(_DRAWS, np.float32)).astype(np.float64)  # whole, and so exact
        values: Array = (total + _DRAWS / 2) * (math.sqrt(12 / _DRAWS) / 2**16)
        return values

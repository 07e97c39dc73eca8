"""Secret pseudorandom arrays, with the same bits on every CPU."""

import hmac
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import DTypeLike

from farspan.arrays import Array

KEY_BYTES = 32
_HASHED_BYTES = 1 << 20  # in one call, which may hold the GIL

Label = str | float | bytes | Array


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

    def digest(self, arrays: Sequence[Array]) -> bytes:
        """Like `derive(*arrays).secret`, but several times as fast for large ones.

        GMAC first shortens them. Its tag is never shown, so one nonce serves every input.
        """
        key = self.derive("GMAC").secret
        mac = Cipher(algorithms.AES(key), modes.GCM(bytes(12))).encryptor()
        for array in arrays:
            data = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
            for first in range(0, len(data), _HASHED_BYTES):
                mac.authenticate_additional_data(data[first : first + _HASHED_BYTES].data)
        mac.finalize()
        return self.derive(mac.tag, *(f"{array.dtype} {array.shape}" for array in arrays)).secret

    def integers(self, shape: tuple[int, ...], dtype: DTypeLike, block: int = 0) -> Array:
        """Read-only, and uniform over the whole type: AES-256 in counter mode, from a block on."""
        stream = Cipher(algorithms.AES(self.secret), modes.CTR(block.to_bytes(16))).encryptor()
        data = stream.update(bytes(math.prod(shape) * np.dtype(dtype).itemsize))
        return np.frombuffer(data, dtype).reshape(shape)

"""Reads a bzip2 file of any number of streams.

Arrow's reader fails after an empty stream. Python's stops without a word at a later stream whose
start is damaged.
"""

import bz2
import io
from typing import Any

READ_BYTES = 2**16


class Streams(io.RawIOBase):
    def __init__(self, raw: Any) -> None:
        self._raw, self._stream = raw, bz2.BZ2Decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        data = b""
        while len(buffer) and not data:
            packed = b""
            if self._stream.eof:
                if not (packed := self._stream.unused_data or self._raw.read(READ_BYTES)):
                    break
                self._stream = bz2.BZ2Decompressor()
            elif self._stream.needs_input and not (packed := self._raw.read(READ_BYTES)):
                raise EOFError("Truncated compressed stream")
            data = self._stream.decompress(packed, len(buffer))
        buffer[: len(data)] = data
        return len(data)

"""A line of the audit ledger: a JSON object whose last field is a checksum of the others."""

import zlib

import msgspec

from farspan.border.api import Crossing

_FIELD = b',"check":"'


def checked_line(crossing: Crossing) -> bytes:
    return _completed(msgspec.json.encode(crossing).removesuffix(b"}"))


def sound_length(lines: bytes) -> int:
    """Where the first damaged line begins. The header and earlier releases' lines have no check."""
    length = 0
    for line in lines.splitlines(keepends=True):
        start, field, _ = line.partition(_FIELD)
        if not line.endswith(b"}\n") or (field and line != _completed(start)):
            break
        length += len(line)
    return length


def _completed(start: bytes) -> bytes:
    return b'%b%b%08x"}\n' % (start, _FIELD, zlib.crc32(start))

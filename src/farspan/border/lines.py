"""A line of the audit ledger: a JSON object whose last field is a checksum of the others."""

import zlib
from collections.abc import Iterable

import msgspec

from farspan.border.api import LEDGER_HEADER, Crossing

_FIELD = b',"check":"'


def checked_line(crossing: Crossing) -> bytes:
    return _completed(msgspec.json.encode(crossing).removesuffix(b"}"))


def sound_length(lines: bytes) -> int:
    """Where a segment's first damaged line begins. Those of earlier releases have no checks."""
    if _FIELD not in lines:
        return len(lines)
    if not lines.startswith(LEDGER_HEADER):
        return 0
    length = len(LEDGER_HEADER)
    for line in lines[length:].splitlines(keepends=True):
        if line != _completed(line.partition(_FIELD)[0]):
            break
        length += len(line)
    return length


def first_difference(copies: Iterable[bytes]) -> int | None:
    """Where some copies of a segment first differ, if they do in more than their lengths."""
    longest, *others = sorted(copies, key=len, reverse=True)
    differing = [copy for copy in others if not longest.startswith(copy)]
    places = (at for copy in differing for at, byte in enumerate(copy) if byte != longest[at])
    return min(places, default=None)


def _completed(start: bytes) -> bytes:
    return b'%b%b%08x"}\n' % (start, _FIELD, zlib.crc32(start))

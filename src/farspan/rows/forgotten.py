"""What is left of the receipts that a dataset has dropped, so that a late retry loads nothing.

Loads keep track of their own batches. Of any other, 32 bytes stay.
"""

import hashlib
import struct
from datetime import date
from typing import NamedTuple

from farspan.rows.api import Receipt
from farspan.rows.state import Ledger

BUCKETS = 1024
KEPT_A_BUCKET = 1200  # so that the last million are all there

_TRACE = struct.Struct("<8s4sIQQ")


class Trace(NamedTuple):
    id_hash: bytes
    digest: bytes  # its start
    day: int
    index: int  # type: ignore[assignment]
    time_us: int

    def is_of_day(self, day: date | None) -> bool:
        return self.day == _ordinal(day)

    def is_of(self, digest: str, day: date | None) -> bool:
        return self.digest == _hash(digest)[:4] and self.is_of_day(day)


def keep(ledger: Ledger, receipt: Receipt) -> None:
    bucket, id_hash = _place(receipt.batch_id)
    traces = ledger.forgotten.setdefault(bucket, bytearray())
    traces += _TRACE.pack(
        id_hash, _hash(receipt.digest), _ordinal(receipt.day), receipt.index, receipt.time_us
    )
    del traces[: -KEPT_A_BUCKET * _TRACE.size]


def find(ledger: Ledger, batch_id: str) -> Trace | None:
    if not ledger.forgotten:
        return None
    bucket, id_hash = _place(batch_id)
    traces = _TRACE.iter_unpack(bytes(ledger.forgotten.get(bucket, b"")))
    return next((Trace(*each) for each in traces if each[0] == id_hash), None)


def _place(batch_id: str) -> tuple[int, bytes]:
    hashed = _hash(batch_id)
    return int.from_bytes(hashed[8:12]) % BUCKETS, hashed[:8]


def _hash(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()


def _ordinal(day: date | None) -> int:
    return day.toordinal() if day else 0

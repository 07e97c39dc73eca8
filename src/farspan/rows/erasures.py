"""Keeps erased rows out of loads that are older than their erasure."""

from datetime import date

import numpy as np
from numpy.typing import NDArray

from farspan.rows.batch import Batch
from farspan.rows.segment import hash_keys
from farspan.rows.state import FOREVER_US, Erased, Ledger
from farspan.rows.texts import Texts

MARK_BYTES = 7  # so that the marks of the largest batch fit into one entry of the site log

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def marks_of(keys: Texts) -> bytes:
    """What the site log keeps of erased keys."""
    return np.unique(_marks(keys)).view(np.uint8).reshape(-1, 8)[:, :MARK_BYTES].tobytes()


def oldest_load_us(ledger: Ledger) -> int:
    """No load that the site would recognise is older."""
    recorded = (load.first_us for load in ledger.loads.values())
    return min([_oldest_unrecorded_us(ledger), *recorded])


def since_unrecorded_loads(ledger: Ledger, batch_id: str) -> list[Erased]:
    """The erasures that a load's batch is older than if an earlier release has had it too."""
    if not ledger.erased or ledger.dataset.window_days or _load_id(batch_id) not in ledger.loads:
        return []
    first_us = _oldest_unrecorded_us(ledger)
    return [each for each in ledger.erased if each.time_us > first_us]


def later_than(
    ledger: Ledger, batch_id: str, day: date | None, first_us: int = FOREVER_US
) -> list[Erased]:
    """The erasures that a batch's rows are older than. They stay the same once it is saved.

    `first_us` is when the site first had the same batch, if that is known.
    """
    load, receipt = ledger.loads.get(_load_id(batch_id)), ledger.receipts.get(batch_id)
    first_us = min(first_us, load.first_us) if load else FOREVER_US
    return [
        each
        for each in ledger.erased
        if each.time_us < (receipt.time_us if receipt else FOREVER_US)
        and (day <= each.day if day and each.day else first_us < each.time_us)
    ]


def without(batch: Batch, erasures: list[Erased]) -> tuple[Batch, int]:
    """The batch less the erased rows, and how many those are."""
    packed = np.frombuffer(b"".join(each.marks for each in erasures), np.uint8)
    erased = np.pad(packed.reshape(-1, MARK_BYTES), [(0, 0), (0, 8 - MARK_BYTES)]).view(np.uint64)
    marks = _marks(batch.keys)
    gone = np.isin(marks, erased)
    return (batch.take(np.flatnonzero(~gone)) if gone.any() else batch), len(set(marks[gone]))


def _load_id(batch_id: str) -> str:
    return batch_id.rpartition(":")[0]


def _oldest_unrecorded_us(ledger: Ledger) -> int:
    """Earlier releases kept only the receipts of a load, so theirs come first."""
    first = next((each for each in ledger.receipts.values() if each.load_id), None)
    load = ledger.loads.get(first.load_id) if first else None  # a rerun may have recorded it since
    return first.time_us if first and (not load or first.index < load.index) else FOREVER_US


def _marks(keys: Texts) -> NDArray[np.uint64]:
    """Adding a hash to its own mixture keeps a short key from being worked out backwards."""
    hashes = hash_keys(keys)
    hashes += (hashes ^ hashes >> np.uint64(32)) * _MULTIPLIER
    hashes >>= np.uint64(8)
    return hashes

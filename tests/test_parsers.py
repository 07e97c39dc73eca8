"""Seeded damage to the formats that clients and other sites send: clear errors, bounded memory.

Frames, coded strips and stored rows have their own such tests beside their packages' others.
"""

import random
import tracemalloc

import numpy as np
import pytest

from farspan.errors import BadInput, TooLarge
from farspan.rows import catalogue
from farspan.rows.batch import Batch
from farspan.rows.texts import Texts
from farspan.versions import block
from tests.rows.support import random_batch
from tests.transport.test_fuzz import damaged
from tests.versions.support import random_block


def read_block(payload):
    header = (stored := block.parse(payload)).header
    records = stored.records(np.arange(header.items))
    return block.split(records, header.layout), block.intact(records, np.arange(len(records)))


FORMATS = {
    "batch": (random_batch(np.random.default_rng(0), rows=4).encode(), Batch.decode),
    "catalogue": (
        catalogue._pack(Texts.of([f"naïve {number}" for number in range(40)])),
        lambda payload: list(catalogue._unpack(payload)),
    ),
    "block": (block.encode(0, random_block(0, 3, 2)).tobytes(), read_block),
}


@pytest.mark.parametrize("name", FORMATS)
def test_damage_gives_a_clear_error_in_bounded_memory(name):
    (payload, parse), rng, refused = FORMATS[name], random.Random(0), 0
    parse(payload)
    tracemalloc.start()
    try:
        for _ in range(5000):
            try:
                parse(damaged(payload, rng))
            except (BadInput, TooLarge):
                refused += 1
        assert tracemalloc.get_traced_memory()[1] < 2**23
    finally:
        tracemalloc.stop()
    assert 2500 < refused < 5000


def test_a_block_without_items_cannot_claim_any_width():
    header = bytearray(block.encode(0, random_block(0, 3, 2))[: block.HEADER_BYTES])
    header[16:24] = bytes(4) + b"\xff" * 4
    with pytest.raises(BadInput, match="components"):
        block.parse(bytes(header))

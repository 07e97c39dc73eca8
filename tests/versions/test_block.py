"""The block format."""

import numpy as np
import pytest

from farspan.errors import BadInput, Unavailable
from farspan.parameters import Parameters
from farspan.versions.block import Layout, digest_of, encode, intact, parse, split
from farspan.versions.store import BlockStore, Found, Wanted, file_name
from tests.support.syncs import recording_syncs
from tests.versions.support import random_block


def test_every_flipped_bit_and_every_misplaced_record_is_noticed():
    records = parse(encode(0, random_block(0, 4, 3))).table
    positions = np.arange(4)
    assert intact(records, positions).all()
    assert not intact(records, positions[::-1]).any()
    assert not intact(np.zeros_like(records), positions).any()
    for word in range(records.shape[1]):
        for bit in range(32):
            damaged = records.copy()
            damaged[:, word] ^= np.uint32(1 << bit)
            assert not intact(damaged, positions).any()


@pytest.mark.parametrize("idf", [None, np.full(9, 2, "f4")])
@pytest.mark.parametrize("reliability", [None, np.linspace(1, 0, 9, dtype="f4"), np.zeros(9, "f4")])
@pytest.mark.parametrize(
    "spares", [None, *(np.outer(np.arange(9) % 3, np.arange(1, s)).astype("f2") for s in (2, 3))]
)
def test_a_block_comes_back_whole_or_as_a_clear_error(idf, reliability, spares):
    block = Parameters(*random_block(0, 9, 2)[:2], idf, reliability, spares)
    payload = encode(7, block).tobytes()
    assert parse(payload)[0][:3] == (7, 9, (2, idf is not None, reliability is not None))
    assert payload[8] == (1 if reliability is None and spares is None else 2)
    stored, positions = parse(payload), np.array([8, 0, 3])
    np.testing.assert_equal(stored.block, block.packed())
    assert encode(7, block.packed()).tobytes() == payload
    zeroed, records = stored.block.unpacked(), stored.records(positions)
    np.testing.assert_equal(zeroed.components, block.components * block.resolved[:, None])
    np.testing.assert_equal(stored.block.run(2, 8).unpacked(), zeroed.take(slice(2, 8)))
    np.testing.assert_equal(split(records, Layout.of(block))[:4], zeroed.take(positions)[:4])
    assert intact(records, positions).all()
    if spares is not None:
        assert len(stored.block.spares) == 6
        np.testing.assert_equal(zeroed.spares, spares)
    places = np.flatnonzero(block.resolved | (np.arange(9) % 3 > 0))
    some = block._replace(components=block.components[places])
    some = some._replace(spares=None if spares is None else spares[places])
    assert encode(7, some.packed(places)).tobytes() == payload
    for size in range(len(payload)):
        with pytest.raises(BadInput):
            parse(payload[:size])
    with pytest.raises(BadInput, match="format 3"):
        parse(payload[:8] + b"\3" + payload[9:])


def test_no_damaged_byte_gives_a_wrong_record_from_a_packed_file(tmp_path):
    payload = encode(0, random_block(0, 4, 2)._replace(reliability=np.float32([1, 0, 0, 0.5])))
    name, store = file_name("job", digest_of(payload)), BlockStore(tmp_path)
    right = parse(payload).records(np.arange(4))
    wanted = Wanted(right.shape[1], [name] * 4, [0, 1, 2, 3])
    store.write(name, payload)
    assert store.records(wanted) == Found(right.tobytes(), [])
    assert store.cached_records(wanted) in (None, Found(right.tobytes(), []))
    for at in range(len(payload)):
        store.remove(name)
        (tmp_path / name).write_bytes(payload ^ (np.arange(len(payload)) == at))
        found = store.records(wanted)
        records = np.frombuffer(found.records, "<u4").reshape(right.shape)
        np.testing.assert_equal(*(np.delete(x, found.failed, 0) for x in (records, right)))
        assert (tmp_path / name).exists() == (not found.failed)


def test_a_file_counts_as_a_copy_only_once_its_name_is_synced(tmp_path):
    store = BlockStore(tmp_path)
    with recording_syncs(fails=tmp_path.__eq__), pytest.raises(Unavailable):
        store.write("digest.job.block", np.zeros(4, np.uint8))
    with recording_syncs() as synced:
        assert store.durable_names() == ["digest.job.block"]
    assert synced == [tmp_path]

import numpy as np
import pytest

from farspan.errors import BadInput, TooLarge, Unavailable
from farspan.rows.batch import MAX_BATCH_ROWS, Batch
from farspan.rows.segments import pages, segment
from farspan.rows.segments.records import SLOTS
from farspan.rows.segments.segment import FOREVER_US
from farspan.rows.texts import Texts
from tests.rows.support import (
    COLUMNS,
    colliding_keys,
    expected_fold,
    hash_of,
    random_batch,
    rows_of,
    runs_in,
    runs_of,
    shard_at,
    shard_of,
    stored,
)


@pytest.mark.parametrize("seed", range(10))
def test_every_cut_matches_the_model(seed):
    rng = np.random.default_rng(seed)
    batches = [random_batch(rng) for _ in range(12)]
    runs = runs_of(batches)
    rng.shuffle(runs.runs)
    for cutoff in range(len(batches) + 1):
        shard = shard_at(runs, cutoff, COLUMNS)
        assert rows_of(shard) == expected_fold(batches[:cutoff])


@pytest.mark.parametrize("seed", range(10))
def test_merging_keeps_fenced_and_recent_cuts(seed):
    rng = np.random.default_rng(seed)
    batches = [random_batch(rng) for _ in range(16)]
    joined = segment.merge(runs_in(stored(batches[::2]), stamps=range(1, 17, 2)), 0, SLOTS, [], -1)
    runs = runs_in([*stored(batches[1::2]), joined.content], stamps=[*range(2, 17, 2), 1])
    merged = segment.merge(runs, 0, SLOTS, fences=[3, 7], horizon_us=12)
    assert merged.rows < sum(segment.from_batch(batch).rows for batch in batches)
    for cutoff in [3, 7, 12, 13, 14, 15, 16]:
        shard = shard_at(runs_in([merged.content]), cutoff, COLUMNS)
        assert rows_of(shard) == expected_fold(batches[:cutoff])


def test_shards_do_not_depend_on_batching_or_order():
    rng = np.random.default_rng(0)
    keys, columns = rng.integers(3000, size=60_000), rng.integers(8, size=60_000)
    values = rng.normal(size=60_000) * 10.0 ** rng.integers(-9, 9, size=60_000)

    def load(pieces, count):
        parts = np.array_split(rng.permutation(len(keys)), pieces)
        batches = [Batch(keys[p], range(len(p) + 1), columns[p], values[p], "add") for p in parts]
        ranges = [(SLOTS * i // count, SLOTS * (i + 1) // count) for i in range(count)]
        return [shard_at(runs_of(batches, *r), FOREVER_US, 8) for r in ranges]

    assert rows_of(*load(1, 1)) == rows_of(*load(7, 4)) == rows_of(*load(2, 64))


def test_values_are_float64_only_when_the_content_needs_it():
    def one(value, op):
        return Batch(["a"], [0, 1], [0], [value], op)

    assert shard_of([one(0.1, "replace"), one(3, "replace")]).values.dtype == np.float32
    assert shard_of([one(2**24, "add"), one(1, "add")]).values.tolist() == [2**24 + 1]
    assert shard_of([one(0.1, "add"), one(-0.1, "add")]).indptr.tolist() == [0, 0]


def test_keys_with_the_same_hash_stay_distinct_rows():
    keys = colliding_keys()
    for order in (keys, keys[::-1]):
        batches = [Batch([key], [0, 1], [keys.index(key)], [1], "add") for key in order * 2]
        shard = shard_of(batches)
        assert shard.values.tolist() == [2, 2]
        assert shard.indices.tolist() == shard_of(batches[::-1]).indices.tolist()
        assert shard_of([*batches, Batch.erasing(keys[:1])]).indices.tolist() == [1]


def test_the_key_hash_is_fixed():
    assert hash_of("7") == 18250073992074597700
    assert hash_of("a key of several blocks") == 12836873706935580589


def test_integer_keys_equal_their_decimal_text():
    numbers = [0, 7, -1, 10, 2**31, 2**63 - 1, -(2**63)]
    assert Texts.of(np.array(numbers)) == Texts.of(numbers) == Texts.of([*map(str, numbers)])
    assert list(Texts.of(np.array([2**64 - 1], np.uint64))) == [str(2**64 - 1)]
    assert hash_of("007") != hash_of("7")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((["a", "b"], [0, 1, 2], [1, 2], [1, np.nan]), "row 1 .* value nan"),
        ((["a"], [0, 1], [1], [np.inf]), "value inf"),
        ((["a"], [0, 1], [1], [1e31]), "value 1e"),
        ((["a"], [0, 1], [-1], [1]), "column -1"),
        ((["a"], [0, 1], [2**32 + 1], [1]), "column 4294967297"),
        ((["a"], [0, 1], [0.5], [1]), "integers"),
        ((["a"], [0, 2], [1], [1]), "indptr must rise"),
        ((["a", "b"], [0, 1], [1], [1]), "do not form"),
        (([""], [0, 0], [], []), "0 bytes"),
        ((["\ud800"], [0, 0], [], []), "UTF-8"),
        (([1.5], [0, 0], [], []), "not float"),
        (("ab", [0, 0, 0], [], []), "single text"),
        ((["a"], [0, 1], [1], [1], "erase"), "keys only"),
    ],
)
def test_a_bad_batch_names_its_fault(arguments, message):
    with pytest.raises(BadInput, match=message):
        Batch(*arguments)


def test_a_batch_past_the_limits_is_refused():
    with pytest.raises(TooLarge):
        Batch.erasing(range(MAX_BATCH_ROWS + 1)).encode()


def mutate(rng, data: bytes) -> bytes:
    changed = bytearray(data)
    for _ in range(rng.integers(1, 4)):
        at = rng.integers(len(data) if rng.random() < 0.5 else min(64, len(data)))
        changed[at] = rng.choice([0, 255, 128, rng.integers(256)])
    return bytes(changed[: rng.integers(len(data))] if rng.random() < 0.1 else changed)


def test_fuzzed_batches_are_refused_or_stored_faithfully():
    rng, accepted = np.random.default_rng(1), 0
    for _ in range(2000):
        try:
            batch = Batch.decode(mutate(rng, random_batch(rng, rows=4).encode()))
        except (BadInput, TooLarge):
            continue
        accepted += 1
        assert rows_of(shard_of([batch], 2**26)) == expected_fold([batch])
    assert 100 < accepted < 1900


def test_a_fuzzed_segment_never_reads_as_other_rows(tmp_path):
    rng = np.random.default_rng(2)
    content = segment.from_batch(random_batch(rng, "replace")).content.tobytes()
    versions = [content, *(mutate(rng, content) for _ in range(2000))]
    for number, version in enumerate(versions):
        (tmp_path / str(number)).write_bytes(version)
    _, spans = pages.read([(f"{tmp_path}/{n}", 0, SLOTS) for n in range(len(versions) + 1)])
    assert [span is not None for span in spans] == [*(v == content for v in versions), False]


def test_fuzzed_records_behind_a_valid_checksum_cannot_reach_a_kernel():
    rng, refused = np.random.default_rng(3), 0
    for _ in range(2000):
        runs = runs_of([random_batch(rng, op, rows=6, keys=6) for op in ("replace", "add")])
        changed = mutate(rng, runs.buffers[0].tobytes()).ljust(runs.buffers[0].nbytes, b"\0")
        runs.buffers[0] = np.frombuffer(changed, np.uint32)
        try:
            segment.merge(runs, 0, SLOTS, [], FOREVER_US)
            shard = shard_at(runs, FOREVER_US, COLUMNS)
        except Unavailable:
            refused += 1
            continue
        assert np.all((shard.indices >= 0) & (shard.indices < COLUMNS))
        assert np.all(np.isfinite(shard.values) & (shard.values != 0))
    assert refused > 100

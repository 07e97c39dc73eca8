"""A GPU gives the CPU's bits, whether it keeps the shards or they stream.

Without a GPU, the kernels are compiled for the host, which tests all but CuPy and the PTX.
"""

import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.errors import Unavailable
from farspan.kernels import gpu as gpu_module
from farspan.kernels.device import CPU
from farspan.kernels.gpu import Gpu
from farspan.kernels.narrow import real_type
from farspan.kernels.products import Narrow, add_scores, mapped, rows_of, scores, transposed
from farspan.node import device as node_device
from tests.kernels.test_products import KINDS, as_records, dense, product_bits, shard, summed, tiled
from tests.support.gpu import AnyCard, needs_any_card

pytestmark = needs_any_card


class WatchedCard(AnyCard):
    """Knows its launches and its memory, and can be made to fail or to seem full."""

    def __init__(self):
        super().__init__()
        self.reset()

    def reset(self):
        self.launched, self.held, self.failure, self.room = [], {}, None, iter(())

    def run(self, name, *arguments):
        if self.failure:
            raise self.failure
        self.launched.append(name)
        super().run(name, *arguments)

    def empty(self, size_bytes):
        memory = _Memory(super().empty(size_bytes))
        self.held[id(memory)] = size_bytes
        weakref.finalize(memory, self.held.pop, id(memory))
        return memory

    def free_bytes(self):
        return super().free_bytes() * next(self.room, True)


class _Memory:
    def __init__(self, memory):
        self.memory, self.ptr = memory, memory.ptr


@pytest.fixture(scope="module")
def shared_card():
    return WatchedCard()


@pytest.fixture
def card(shared_card):
    shared_card.reset()
    return shared_card


@pytest.fixture(params=["kept", "streamed", "some of each"])
def gpu(request, card):
    if request.param == "some of each":
        card.room = iter([True, False] * 1000)
    yield Gpu(card, spare_share=float(request.param == "streamed"))
    assert {name.partition("_")[0] for name in card.launched} >= {"scores", "loadings"}


def both_products(device, xs, width, m, dtype, size=1.0):
    """Scores a range at a time, and every strip's loadings."""
    rng, columns = np.random.default_rng(0), xs[0].shape[1]

    def side(rows):
        values, scale = dense(rng, rows, m, dtype)
        scale *= np.float32(size) * (rng.random(rows) < 0.9)
        return Narrow(values, scale)

    w, by_row = side(columns), [tiled(x, width) for x in xs]
    pairs = [(x, np.zeros((rows_of(x), m), real_type(w.values))) for x in by_row]
    for first in range(0, columns, 8192):
        part = as_records(Narrow(*(a[first : first + 8192] for a in w)), lambda a: a)
        add_scores(pairs, first, part, device)
    results = [z for _, z in pairs]
    pairs = [(transposed(x), side(rows_of(x))) for x in by_row]
    step = max(size * 2.0 ** (-30 if w.values.dtype.kind == "f" else -4), 2.0**-126)
    results.append(summed(pairs, step * rng.uniform(1, 2, columns), width, None, device))
    if dtype == np.int8:
        grid = size * rng.uniform(1e-5, 1e-4, columns)
        results.append(summed(pairs, grid, width, None, device, exact=True))
    assert all(result.any() for result in results if result.size)
    return [result.tobytes() for result in results]


def unlike(ours, theirs):
    return [place for place, (a, b) in enumerate(zip(ours, theirs, strict=True)) if a != b]


def check(gpu, *arguments, **options):
    assert not unlike(*(both_products(device, *arguments, **options) for device in (gpu, CPU)))


@pytest.mark.parametrize("dtype", [np.int8, np.int16, np.float32, np.float64])
def test_every_loop(gpu, dtype):
    assert not unlike(product_bits(43, dtype, gpu), product_bits(43, dtype))


@pytest.mark.parametrize("m", [1, 15, 16, 17, 66, 128, 129, 254, 256, 257, 700])
def test_every_width_of_the_dense_side(gpu, m):
    rng = np.random.default_rng(m)
    check(gpu, [shard(rng, 150, np.full(700, 0.1), kind) for kind in KINDS], 512, m, np.int8)


@pytest.mark.parametrize("width", [512, 8192])
def test_many_slabs_launches_and_batches(gpu, width, monkeypatch):
    monkeypatch.setattr(gpu_module, "_CACHED_BYTES", 1)
    monkeypatch.setattr(gpu_module, "_BATCH_BYTES", 2**20)
    monkeypatch.setattr(gpu_module, "_BATCH_SHARDS", 3)
    rng = np.random.default_rng(0)
    zipf = np.minimum(1, 9 / rng.permutation(np.arange(1, 9001)))
    shapes = zip([900, 4500, 0, 1000, 800, 900, 1], [*KINDS, *KINDS], strict=False)
    xs = [shard(rng, rows, zipf, kind) for rows, kind in shapes]
    xs[0].data *= 0.3
    xs[1].data[::2] *= 300  # which takes two bytes
    check(gpu, xs, width, 43, np.int8)


@pytest.mark.parametrize("dtype", [np.int8, np.float32])
def test_tiny_floats_are_not_flushed_to_zero(gpu, dtype):
    rng = np.random.default_rng(0)
    xs = [shard(rng, 150, np.full(700, 0.1), kind) for kind in KINDS]
    check(gpu, xs, 512, 43, dtype, size=2.0**-128)


@pytest.mark.parametrize("value", [1, -127, 128, 32767])
@pytest.mark.parametrize("weight", [1, -255, 4095, 4096, 32767, 32768])
def test_the_largest_whole_sums(card, value, weight):
    for length in (16, 4096):
        full = np.full((16, length), value, np.float32)
        full[0, 0] = 1
        scale = np.r_[1, np.full(length - 1, weight)].astype(np.float32)
        w = Narrow(np.tile(np.int8([-128, 127]), (length, 16)), scale)
        tiles = tiled(sp.csr_array(full), 4096)
        assert scores(tiles, w, Gpu(card)).tobytes() == scores(tiles, w).tobytes()


def test_threads_share_one_copy_which_goes_with_its_arrays(card, monkeypatch):
    rng, gpu = np.random.default_rng(0), Gpu(card)
    copies, copy = [], gpu_module.Runs.__init__
    monkeypatch.setattr(gpu_module.Runs, "__init__", lambda *a: copies.append(copy(*a)))
    tiles = tiled(shard(rng, 900, np.full(5000, 0.02), "binary"), 4096)
    w = as_records(dense(rng, 5000, 43, np.int8), lambda a: a)
    with ThreadPoolExecutor(8) as pool:
        results = set(pool.map(lambda x: scores(mapped(x, abs), w, gpu).tobytes(), [tiles] * 32))
    assert results == {scores(tiles, w).tobytes()}
    assert len(copies) == 1 and card.held
    tiles = w = None
    assert not card.held


def test_a_node_tries_every_way_of_summing_before_it_trusts_a_card(card, monkeypatch):
    monkeypatch.setattr(node_device, "Card", lambda: card)
    assert isinstance(node_device.open_device("gpu"), Gpu)
    ways = {name.rpartition("_")[2] for name in card.launched}
    assert ways >= {"fastest", "order", "rounded", "exact"}


def test_streamed_shards_leave_nothing_on_the_card(card):
    rng, gpu = np.random.default_rng(0), Gpu(card, spare_share=1)
    tiles = tiled(shard(rng, 900, np.full(5000, 0.02), "binary"), 4096)
    assert scores(tiles, dense(rng, 5000, 43, np.int8), gpu).any()
    assert card.launched and not card.held


@pytest.mark.parametrize("failure", [RuntimeError("it fell off the bus"), MemoryError("no room")])
def test_after_a_failure_the_cpu_takes_over(card, failure):
    rng, gpu = np.random.default_rng(0), Gpu(card)
    xs = [shard(rng, 150, np.full(700, 0.1), "binary")]
    check(gpu, xs, 512, 43, np.int8)
    card.failure = failure
    with pytest.raises(Unavailable, match=str(failure)):
        both_products(gpu, xs, 512, 43, np.int8)
    assert (gpu.name, gpu.trouble) == ("cpu", str(failure))
    check(gpu, xs, 512, 43, np.int8)

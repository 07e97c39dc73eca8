"""The noise is Gaussian, fresh and paid for, and the masks hide each part."""

import numpy as np
import pytest
import scipy.sparse as sp
from scipy import stats

from farspan.algorithm import moments
from farspan.algorithm.privacy import noise, passes, sizes
from farspan.codec.exact import pack
from farspan.dataflow.local import LocalSite
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address
from farspan.errors import Refused
from farspan.kernels.gaussian import add_gaussian
from farspan.keystream import Key
from farspan.sim.inprocess import LocalSource, fit
from farspan.specs import Allowance, SolverSettings, Weighting
from farspan.sums.masked import Masks, packed, public_key, unpacked
from tests.leak.observe import Watcher, spying
from tests.privacy.test_price import ANY_COST, MIDDLING, SMALL, form, generated

ITEMS, KEY = 20_000, Key.for_rehearsal(0, "a")


def test_noise_is_white_and_normal():
    lines, deviations = np.ones((ITEMS, 6), np.float32), np.arange(1.0, 7)
    add_gaussian(lines, KEY.integers(lines.shape, np.uint16), deviations)
    lines = (lines - 1) / deviations
    np.testing.assert_allclose(lines.T @ lines / ITEMS, np.eye(6), atol=0.04)
    assert stats.kstest(lines.ravel(), "norm").pvalue > 0.01 and abs(lines).max() > 4


def test_a_lone_row_does_not_show_in_the_moments():
    own = np.arange(ITEMS) % 10 == 0
    rows = [sp.csr_array(5.0 * own[None]), sp.csr_array(np.ones((1, ITEMS)))]
    mail = fit(rows, 1, ANY_COST, policy="private").mail
    address = Address("moments", 0, 0, "site00")
    sent = moments.unpack_tally(Message(address, mail.payloads[address]), 2**14)[1]
    own = own[: 2**14]
    assert np.std(sent.total - 5 * own) >= 5 * 2 * noise.LEAST_SIGMA
    for field in sent:
        assert own[np.argsort(-field, kind="stable")[: own.sum()]].mean() < 0.2


def test_any_change_to_a_shard_changes_its_digest():
    shards = [
        ([0, 2, 4], [1, 5, 2, 4], [1, 2, 1, 2]),
        ([0, 2, 4], [1, 5, 2, 4], [2, 1, 1, 2]),
        ([0, 2, 4], [1, 5, 2, 4], [1, 2.0000001, 1, 2]),
        ([0, 2, 4], [1, 4, 2, 5], [1, 2, 1, 2]),
        ([0, 1, 4], [1, 5, 2, 4], [1, 2, 1, 2]),
    ]
    found = [sizes.RowSizes.of(*map(np.array, s[:2]), np.array(s[2], float), None) for s in shards]
    assert len({own.digest.tobytes() for own in found}) == len(shards)
    np.testing.assert_allclose(np.square(found[0].lengths), 5)


@pytest.mark.parametrize("matrices", [SMALL, MIDDLING], ids=["small", "middling"])
@pytest.mark.parametrize("idf", [False, True])
def test_each_large_message_is_paid_for_first_and_within_the_allowance(matrices, idf, monkeypatch):
    events, store, pay = [], LocalSite.store, LocalSource.pay

    async def storing(site, address, payload):
        if address.kind in ("fill", "moments", "masked", "residual"):
            events.append((site.name, address[:2]))
            assert len({event for event in events if event[0] == site.name}) <= len(paid[site.name])
        await store(site, address, payload)

    async def paying(source, digest, exposure):
        own = next(name for name, rows in names.items() if rows == source.size_bound[0])
        paid[own].append(exposure)
        await pay(source, digest, exposure)

    names = {f"site{place:02}": rows.shape[0] for place, rows in enumerate(matrices)}
    monkeypatch.setattr(LocalSite, "store", storing)
    monkeypatch.setattr(LocalSource, "pay", paying)
    result = None
    for allowance in Allowance(3, 4), Allowance(0.04, 0.2):
        events, paid = [], {name: [] for name in names}
        options = {"weighting": Weighting(idf=idf), "allowance": allowance, "warm": bool(result)}
        result = fit(matrices, 8, ANY_COST, policy="private", parent=result, **options)
        for own in paid.values():
            assert sum(own) == pytest.approx(result.solution.quality.exposure)
            assert sum(own) <= allowance.most and max(own) <= noise.LEAST_SIGMA**-2


def test_a_change_at_one_site_gives_the_others_fresh_noise():
    first, second = (
        fit(x, 8, ANY_COST, policy="private") for x in (SMALL, [SMALL[0][1:], *SMALL[1:]])
    )
    assert len(first.paid[1].keys() & second.paid[1].keys()) == 1  # its moments are a repeat


def test_a_change_of_policy_gives_fresh_noise_that_is_paid_for(monkeypatch):
    """The same draws at two scales would cancel."""
    matrices, draws = generated(200_000, 300, 20, "equal", values="binary", tastes=400), []
    monkeypatch.setattr(passes, "add_gaussian", spying(add_gaussian, lambda *a: draws.append(a[1])))
    first, second = (
        fit(matrices, 4, ANY_COST, policy=[own, *3 * ["private"]]) for own in ("private", "masked")
    )
    assert (form(first), form(second)) == ("coded", "masked")
    assert len({each.tobytes() for each in draws}) == len(draws)
    assert len(first.paid[1].keys() & second.paid[1].keys()) == 2  # its moments and shortfall


def test_a_gram_matrix_shows_no_more_of_a_long_row_than_a_pass_may():
    matrices, row = generated(20_000, 2000, 20, values="binary"), np.zeros((1, 2000), np.float32)
    row[0, np.random.default_rng(0).permutation(2000)[:300]] = 2
    matrices[3], watcher = sp.vstack([matrices[3], row], "csr"), Watcher()
    parent = fit(matrices, 8, ANY_COST, policy="private")
    night, seen = watcher.run(matrices, 8, ANY_COST, policy="private", parent=parent, warm=True)
    w, _, deviations = [*watcher.sketcher.grams(night, watcher.items)][1]
    steps, noise = w[:, (m := seen[0].w.shape[1]) :], deviations[3, m:, m:]
    shown = np.square(2 * steps[row[0] > 0, :, None] * (row @ steps) / noise).sum(axis=(1, 2))
    assert np.median(shown) < seen[0].sigma ** -2


def test_a_quantile_covers_its_share_and_little_more():
    values = np.random.default_rng(0).lognormal(0, 20, 1000)
    found, exact = sizes.quantile(sizes.histogram(values), 0.9), np.sort(values)[899]
    assert exact <= found < 1.1 * exact


def test_masks_cancel_only_all_together_and_follow_every_key():
    def masks(secrets):
        keys = [Key.for_rehearsal(secret, "site") for secret in secrets]
        public = list(map(public_key, keys))
        each = (Masks(key, public, place) for place, key in enumerate(keys))
        return np.array([own.cover(7, np.zeros(ITEMS, np.uint16)) for own in each])

    first, second = masks([0, 1, 2, 3]), masks([0, 1, 2, 4])
    assert not first.sum(axis=0, dtype=np.uint16).any()
    for seen in first[1], first[1] + first[2], first[1] - second[1]:
        assert np.std(seen) == pytest.approx(2**16 / 12**0.5, rel=0.02)
    with pytest.raises(Refused, match="malformed"):
        Masks(KEY, [public_key(KEY), bytes(32)], 0)


def test_masked_values_keep_just_their_bits():
    rng = np.random.default_rng(0)
    bits, values = rng.integers(1, 17, 300), rng.integers(0, 2**16, (300, 7)).astype(np.uint16)
    planes = packed(values, bits)
    found = unpacked(Message(Address("masked", 0, 0, "a"), pack(planes)), bits, 7)
    assert np.array_equal(found, values % 2 ** bits[:, None])
    assert len(planes) <= bits.sum() * 7 / 8 + 16


def test_jobs_with_other_settings_share_no_mask():
    """They have the same scores at first, but may choose other caps."""
    first, second = (
        fit(SMALL, 8, SolverSettings(loss=loss, max_privacy_cost=1), policy="masked").mail.payloads
        for loss in (1e-3, 0.1)
    )
    names = [name for name in first if (name.kind, name.round) == ("caps", 1)]
    assert names and all(first[name][-32:] != second[name][-32:] for name in names)

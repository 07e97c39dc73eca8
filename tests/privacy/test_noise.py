"""The noise has the stated size, lasts where it should, and the masks hide each part."""

import numpy as np
import pytest
from scipy.linalg import hadamard as signs_matrix

from farspan.algorithm.privacy import noise, sizes
from farspan.algorithm.privacy.noise import Noise
from farspan.errors import Refused
from farspan.kernels.hadamard import hadamard
from farspan.kernels.lengths import measure
from farspan.kernels.tally import Tally
from farspan.keystream import Key
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from farspan.sums.masked import Masks, public_key
from tests.privacy.test_price import SMALL

ITEMS, WIDTH = 20_000, 6
SITE = Noise(Key.for_rehearsal(0, "a"), 0, np.zeros(4))
FOLD = np.linalg.qr(np.random.default_rng(0).normal(size=(noise.BUCKETS, WIDTH)))[0]


def drawn(site, covered, mix=None, start=0):
    lines, table = np.zeros((ITEMS - start, WIDTH), np.float32), noise.table_of([FOLD], mix)
    site.on_lines(lines, slice(start, ITEMS), site.fresh(covered), table, np.ones(WIDTH))
    return lines


def test_the_transform_is_hadamards():
    a = FOLD[:64].astype(np.float32)
    hadamard(a)
    np.testing.assert_allclose(a, signs_matrix(64) @ FOLD[:64], atol=1e-4)


def test_noise_is_white_and_nearly_normal():
    lines = drawn(SITE, "one") / noise.LEVEL
    np.testing.assert_allclose(lines.T @ lines / ITEMS, np.eye(WIDTH), atol=0.04)
    assert abs(np.mean(lines**4) - 3) < 0.15 and abs(lines.mean()) < 0.01


@pytest.mark.parametrize(
    ("other", "layers"),
    [
        (SITE, [0, 1, 2]),
        (Noise(SITE.secret, 1, SITE.digest), [0, 2]),
        (Noise(SITE.secret, 0, np.ones(4)), [0, 1]),
        (Noise(Key.for_rehearsal(0, "b"), 0, SITE.digest), []),
    ],
)
def test_two_products_share_just_the_layers_that_last(other, layers):
    """Also when the directions have turned, and the strips have other bounds."""
    turn = np.linalg.qr(FOLD[:WIDTH])[0]
    shared = np.mean(drawn(SITE, "one")[512:] @ turn * drawn(other, "two", turn, start=512))
    assert shared == pytest.approx(np.square(noise.LAYERS)[layers].sum(), abs=0.02)


def test_a_lone_row_does_not_show_in_the_moments():
    own = np.arange(ITEMS) % 10 == 0
    sent = SITE.on_tally(Tally(1 * own, 5.0 * own, np.zeros(ITEMS)), slice(0, ITEMS), 1, 5.0)
    assert np.std(sent.total - 5 * own) == pytest.approx(5 * noise.COUNT_NOISE, rel=0.03)
    assert sent.spread.min() > 0
    for field in sent.total, sent.spread, sent.entries:
        assert own[np.argsort(-field, kind="stable")[: ITEMS // 10]].mean() < 0.2


def test_any_change_to_a_row_changes_its_checksum():
    indices = np.array([[1, 5], [2, 4], [1, 5], [1, 5], [1, 5]]).ravel()
    values = np.array([[1, 2], [1, 2], [2, 1], [1, 2.0000001], [1, 2]]).ravel()
    squares, checksums = measure(np.arange(0, 11, 2), indices, values)
    assert len(set(checksums[:4])) == 4 and checksums[4] == checksums[0] and squares[0] == 5


def test_a_quantile_covers_its_share_and_little_more():
    values = np.random.default_rng(0).lognormal(0, 20, 1000)
    found, exact = sizes.quantile(sizes.histogram(values), 0.9), np.sort(values)[899]
    assert exact <= found < 1.1 * exact


def test_masks_cancel_only_all_together_and_follow_every_key():
    def masks(secrets):
        keys = [Key.for_rehearsal(secret, "site") for secret in secrets]
        public = list(map(public_key, keys))
        each = (Masks(key, public, place, b"") for place, key in enumerate(keys))
        return np.array([own.cover(7, np.zeros(ITEMS, np.int16)) for own in each])

    first, second = masks([0, 1, 2, 3]), masks([0, 1, 2, 4])
    assert not first.sum(axis=0, dtype=np.int16).any()
    for seen in first[1], first[1] + first[2], first[1] - second[1]:
        assert np.std(seen) == pytest.approx(2**16 / 12**0.5, rel=0.02)
    with pytest.raises(Refused, match="malformed"):
        Masks(SITE.secret, [public_key(SITE.secret), bytes(32)], 0, b"")


def test_jobs_with_other_settings_share_no_mask():
    """They have the same keys while they have the same scores, but may choose other caps."""
    first, second = (
        fit(SMALL, 8, SolverSettings(loss=loss, max_privacy_cost=1), policy="masked").mail.payloads
        for loss in (1e-3, 0.1)
    )
    for kind, same in ("caps", True), ("masked", False), ("total", True):
        names = [name for name in first if (name.kind, name.round) == (kind, 0)]
        assert {first[name] == second[name] for name in names} == {same}

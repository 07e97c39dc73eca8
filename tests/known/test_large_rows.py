"""Open bugs of private jobs on rows with large values."""

import numpy as np
import scipy.sparse as sp

from farspan.codec.exact import unpack
from tests.known.test_answers import known
from tests.privacy import trials
from tests.privacy.test_figures import private


def listeners(rng, count, items, tastes, length):
    """Rows of ones, each of one taste."""
    shares = (1 + 10 * (rng.random((tastes, items)) < 0.15)) * (np.arange(items) + 20) ** -0.7
    shares = (length * shares / shares.sum(axis=1, keepdims=True)).astype("f4")
    sizes = np.arange(tastes) + 6
    chosen = rng.choice(tastes, count, p=sizes / sizes.sum())
    return sp.csr_array(rng.random((count, items), "f4") < shares[chosen], dtype="f4")


def last_sites_sums(result):
    """Of its `variance`: all squares, and the single sums that a large row raises."""
    sent = result.mail.payloads.items()
    (payload,) = (p for a, p in sent if a.kind == "variance" and "site01" in a)
    fields = unpack(payload, 2**30)
    return fields[0].sum(), fields[4], fields[5][0], *fields[7][3:5], fields[-1][0]


def likeliest_item(first, night):
    """The item that best explains how the sums rose, if one new row has it alone."""
    before = last_sites_sums(first)[0]
    squares, loud, misplaced, removed, taken, outsized = last_sites_sums(night)
    values = np.array(first.solution.explained_variance) * first.solution.rows
    values = values * 4 ** np.round(np.log2(2 * before / values.sum()) / 2)  # in the job's units
    lines = np.square(first.components.T, dtype=float) + 1e-20
    inside = lines.sum(axis=1)
    size = (removed + outsized / (1 - inside) + taken**2 / 4) / 2.25
    own, spread = size[:, None] * lines, np.outer(size * inside, values / values.sum())
    errors = (abs(own - spread) + 0.09 * spread) / (values + np.minimum(own, spread))
    residuals = size * np.sqrt((1 - inside) * (lines @ loud**-2.0) / len(values))
    rise = squares - before
    misfits = (
        (size * inside - rise) / np.hypot(rise, 0.075 * values.sum()),
        np.log(residuals),
        np.log(errors.max(axis=1) / misplaced),
    )
    return np.square(misfits).sum(axis=0).argmin()


@known("together, the single sums are a fingerprint of the item's published line")
def test_the_single_sums_do_not_name_the_item_of_a_large_row():
    rng, items, named = np.random.default_rng(0), 1000, 0
    x = listeners(rng, 20_000, items, 9, 60)
    first, popular = private([x[::2], x[1::2]], 8), np.argsort(-x.sum(axis=0), kind="stable")[:100]
    for secret, item in enumerate(rng.choice(popular, 8, replace=False), 1):
        row = sp.csr_array(([rng.uniform(3000, 9000)], ([0], [item])), (1, items), "f4")
        night = private([x[::2], sp.vstack([x[1::2], row], "csr")], 8, first, secret=secret)
        named += likeliest_item(first, night) == item
    assert named <= 1  # a guess is right about once in 100


@known("the sites' outsized variances are all added to the strongest direction outside")
def test_a_trend_of_heavy_listeners_that_was_found_is_not_priced_as_missed():
    """One user in 50 also plays two hits, about 12 times each."""
    rng, count, fans = np.random.default_rng(3), 40_000, 800
    x = listeners(rng, count, 400, 3, 15)
    x.data *= rng.geometric(0.5, x.nnz)
    hits = np.repeat(np.arange(fans), 2), np.tile([100, 200], fans)
    x += sp.csr_array((rng.geometric(1 / 12, 2 * fans), hits), x.shape, "f4")
    sites = [x[site::3] for site in range(3)]
    found = trials.outcome("", sites, private(sites, 2))
    assert "refused" not in found.faults()

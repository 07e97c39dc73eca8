"""What a Gram matrix on probes is taken to show, as rates over many draws of its noise."""

import numpy as np
import pytest

from farspan.algorithm.privacy import rivals
from farspan.algorithm.privacy.spikes import spikes
from tests.privacy.judge import NOTHING_SPARE
from tests.privacy.rows import clicks, private


def draws(size, value, rows=0, count=200):
    """The noise has eigenvalues from -2 to 2. Unlike `rows` add as wide a bulk of their own."""
    rng = np.random.default_rng(size)
    for _ in range(count):
        noise, others = rng.standard_normal((size, size)), rng.standard_normal((rows, size))
        gram = (noise + noise.T) / np.sqrt(2 * size) + others.T @ others / np.sqrt(rows * size or 1)
        gram[0, 0] += value
        yield spikes(gram, size**-0.5)


@pytest.mark.parametrize("rows", [0, 1000])
@pytest.mark.parametrize("size", [24, 128])
def test_chance_seldom_makes_a_spike(size, rows):
    assert np.mean([len(each.seen) > 0 for each in draws(size, 0, rows)]) < 0.06


@pytest.mark.parametrize("rows", [0, 1000])
@pytest.mark.parametrize("size", [24, 128])
def test_a_clear_spike_is_seen_at_its_value(size, rows):
    found = list(draws(size, 5, rows, 50))
    assert np.mean([each.seen[0] for each in found]) == pytest.approx(5, rel=0.05)
    assert min(abs(each.vectors[0, 0]) for each in found) > 0.85


@pytest.mark.parametrize("value", [1, 1.5, 2, 3, 10])
def test_noise_seldom_hides_more_than_is_possible(value):
    possible = np.array([each.possible for each in draws(24, value)])
    assert np.mean(possible < value) < 0.06
    assert np.median(possible) < max(value, 1.5) + 1


def test_a_faint_spike_is_hinted_far_more_often_than_none():
    none, faint = (
        np.mean([bool(each.hinted or len(each.seen)) for each in draws(128, value)])
        for value in (0, 1.5)
    )
    assert none < 0.3 and faint > 0.8


def test_a_spike_that_the_shorter_rows_can_explain_costs_nothing(monkeypatch):
    """Chance gives them one in about one look of 100. Here every look has a huge one."""
    among, looks = rivals._among, []

    async def only_shorter(*known):
        return await among(*known) if known[-1] == "shorter" else rivals.Rivals()

    def spiked(*gram):
        looks.append(found := spikes(*gram))
        return found._replace(seen=np.array([1e30]), possible=0.0)

    parent = private(sites := clicks(20_000, 1000, 10, "equal", tastes=40), 8)
    monkeypatch.setattr(rivals, "_among", only_shorter)
    monkeypatch.setattr(rivals, "spikes", spiked)
    quality = private(sites, 8, parent, allowance=NOTHING_SPARE).solution.quality
    assert looks and quality.privacy_cost - quality.unseen_cost < 0.5

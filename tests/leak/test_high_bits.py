"""A large job's `masked`, `wrapped` and `high` messages, as real sites' taps have them.

The same job runs in this process, where each site's integers can be seen and changed.
"""

from copy import copy
from unittest.mock import patch

import numpy as np
import pytest

from farspan.codec.exact import unpack
from farspan.sim.federation import Federation
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from farspan.sums.low_first import Words
from tests.engine.harness import Run
from tests.leak.observe import check_taps, payload_of
from tests.privacy.rows import clicks
from tests.privacy.test_wire import message

SITES, K = ["site00", "site01", "site02"], 32
ROWS = clicks(3000, 2**18 + 1, 20)  # just too wide for a small job
BRIEF = SolverSettings(rounds=0, max_privacy_cost=1)
KINDS = "masked", "wrapped", "high"


def in_process(split):
    with patch.object(Words, "split", split):
        return fit(ROWS, K, BRIEF, policy="masked", secret=0)


def bits_of(payload):
    return np.unpackbits(np.concatenate(unpack(payload, 2**28)))


@pytest.fixture(scope="module")
def overheard():
    """The job, and what the other sites' two messages would be with the first site's masks only."""
    split, guesses = Words.split, []

    def splitting(words, masks, integers):
        known = copy(masks)
        known._pairs = [pair for pair in masks._pairs if pair[1] == 0]
        real = split(words, masks, integers)
        if masks._place:
            guesses.append((words, real, split(words, known, integers)))
        return real

    return in_process(splitting), guesses


@pytest.fixture(scope="module")
def tapped(overheard, tmp_path_factory):
    """By kind, round and part: what the sites sent to each other."""
    settings = {"policy": "masked", "rehearsal_seed": 0, "threads": 1}
    with Federation(tmp_path_factory.mktemp("taps"), SITES, wan=None, **settings) as federation:
        run = Run(federation, ROWS, K)
        for client in run.clients:
            client.audit.tap(True)
        run.wait(job := run.submit(BRIEF))
        check_taps(run.clients, job, overheard[0])
        return {
            (line.kind, line.round, line.part, site): payload_of(client, line)
            for site, client in zip(SITES, run.clients, strict=True)
            for line in client.audit.crossings(job)
            if line.direction == "out" and line.kind in KINDS
        }


def test_the_taps_have_just_the_messages_of_the_job_in_this_process(overheard, tapped):
    mail = overheard[0].mail
    crossed = (address for address, to in mail.receivers.items() if to and address.kind in KINDS)
    assert tapped == {tuple(address): mail.payloads[address] for address in crossed}
    asked = [bits_of(payload) for (kind, *_), payload in tapped.items() if kind == "wrapped"]
    assert 0 < np.concatenate(asked).mean() < 1


def test_a_site_cannot_take_the_masks_off_another_site_s_bits(overheard, tapped):
    """Even if it has guessed that site's integers, half of the bits are not as it expects."""
    sent, differences = set(tapped.values()), {"masked": [], "high": []}
    asked = {payload for (kind, *_), payload in tapped.items() if kind == "wrapped"}
    for words, (low, held), (guessed_low, guessed_held) in overheard[1]:
        if low in sent:
            differences["masked"].append(bits_of(low) ^ bits_of(guessed_low))
        for wrapped in (each for each in asked if len(bits_of(each)) == -(-len(held) // 8) * 8):
            high, guess = (words.rest(own, message(wrapped)) for own in (held, guessed_held))
            if high in sent:
                differences["high"].append(bits_of(high) ^ bits_of(guess))
    for own in map(np.concatenate, differences.values()):
        assert len(own) > 500 and own.mean() == pytest.approx(0.5, abs=3 / len(own) ** 0.5)


def test_the_answers_and_all_lengths_follow_only_the_total(overheard, tapped):
    split = Words.split

    def moving(words, masks, integers):
        """From one site's part to another's. The dropped bits' carries follow the masks."""
        moved = np.random.default_rng(0).integers(-(2**20), 2**20, integers.shape) << words._dropped
        return split(words, masks, integers + moved * (0, 1, -1)[masks._place])

    other = in_process(moving)
    assert np.array_equal(other.components, overheard[0].components)
    again = {tuple(address): payload for address, payload in other.mail.payloads.items()}
    assert any(again[place] != payload for place, payload in tapped.items())
    for place, payload in tapped.items():
        assert len(again[place]) == len(payload)
        assert place[0] != "wrapped" or again[place] == payload

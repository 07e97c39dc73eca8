"""The short campaign under the default policy, with its noise and its exposure budget."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tests.campaign import test_campaign as opened
from tests.campaign import validators
from tests.campaign.campaign import judge, simulate
from tests.campaign.facts import Facts
from tests.campaign.faults import DISASTERS
from tests.campaign.record import Record


@pytest.fixture(scope="module")
def folder(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("campaign")
    simulate(folder, opened.FAULTS, opened.SEED, disasters=len(DISASTERS))
    judge(folder)
    return folder


test_every_promise_is_kept = opened.test_every_promise_is_kept
test_the_campaign_reaches_what_it_checks = opened.test_the_campaign_reaches_what_it_checks


def test_every_version_is_private(folder):
    versions = Facts(Record(folder)).all_versions.values()
    assert all(content.manifest.solution.quality.exposure > 0 for content in versions)


@pytest.mark.parametrize("warm", [False, True])
def test_a_mean_with_twice_its_error_is_caught(folder, warm):
    facts = Facts(Record(folder))
    key, content = next((k, c) for k, c in facts.versions.items() if c.manifest.warm == warm)
    table = content.array().copy()
    errors = table[:, -1] - facts.pooled(content.manifest).mean(axis=0)
    table[:, -1] += np.clip(errors, *np.quantile(errors, [0.1, 0.9]))
    facts.all_versions[key] = replace(content, table=table.tobytes())
    assert f"the mean of {content.manifest.job} is not" in " ".join(validators.saved(facts))


def test_a_variance_that_is_three_percent_off_is_caught_whatever_error_it_states(folder):
    facts = Facts(Record(folder))

    def noise(key):
        solution = facts.versions[key].manifest.solution
        return solution.k / solution.quality.exposure

    content = facts.versions[key := min(facts.versions, key=noise)]
    solution = content.manifest.solution
    *others, last = solution.explained_variance
    quality = replace(solution.quality, variance_error=None)
    solution = replace(solution, explained_variance=[*others, 0.97 * last], quality=quality)
    spoilt = replace(content, manifest=replace(content.manifest, solution=solution))
    facts.all_versions[key] = facts.versions[key] = spoilt
    assert f"the variances of {content.manifest.job} are" in " ".join(validators.complete(facts))

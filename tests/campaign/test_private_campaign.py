"""The short campaign under the default policy, with its noise and its exposure budget."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from farspan.report.exact import bounded
from tests.campaign import test_campaign as opened
from tests.campaign import validators
from tests.campaign.campaign import describe, judge, simulate
from tests.campaign.facts import Facts
from tests.campaign.faults import DISASTERS
from tests.campaign.record import Record


@pytest.fixture(scope="module")
def folder(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("campaign")
    simulate(folder, opened.FAULTS, opened.SEED, disasters=len(DISASTERS))
    judge(folder)
    return folder


def has_rough_variances(facts, content) -> bool:
    """The open bug of tests/known/test_variances.py, which the campaign meets in some runs."""
    solution = content.manifest.solution
    [rows] = bounded([facts.pooled(content.manifest)], solution.row_bound)
    true = (rows @ content.array()[:, :-1]).var(axis=0, ddof=1)
    stated, error = np.array(solution.explained_variance), solution.quality.variance_error
    as_stated = error is None or np.allclose(stated, true, error)
    return solution.quality.exposure < 0.5 and as_stated and 1 < stated.sum() / true.sum() < 1.1


def test_every_promise_is_kept(folder):
    facts = Facts(Record(folder))
    known = {
        f"the variances of {content.manifest.job} are not those of all sites' rows"
        for content in facts.versions.values()
        if has_rough_variances(facts, content)
    }
    found = {name: set(findings) - known for name, findings in judge(folder).items()}
    assert {name: each for name, each in found.items() if each} == {}, describe(folder)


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

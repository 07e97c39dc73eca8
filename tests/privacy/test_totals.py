"""The total variance of small private nights."""

import numpy as np

from farspan.sim.chain import Chain
from tests.privacy.cases.variances import answers
from tests.privacy.rows import ANY_COST


def test_a_night_on_few_dense_rows_has_its_total_to_about_one_percent():
    errors = []
    for seed in range(4):
        chain = Chain()
        for sites in answers(seed):
            total = np.vstack([x.toarray() for x in sites]).var(axis=0, ddof=1).sum()
            version = chain.night(sites, 4, ANY_COST, secret=seed)
            errors += [version.solution.total_variance / total - 1] * (chain.jobs > 1)
    assert np.sqrt(np.mean(np.square(errors))) < 0.01

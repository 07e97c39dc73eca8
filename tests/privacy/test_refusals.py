"""A dear job is refused for little, and each remedy that its refusal names works."""

from functools import partial

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy.sums import Sums
from farspan.config import EXPOSURE_LIMIT
from farspan.errors import Refused
from farspan.sim.inprocess import fit
from farspan.specs import Allowance, SolverSettings
from tests.privacy import rows
from tests.privacy.cases.cold import plays_beside_years
from tests.privacy.cases.trends import HIGH, calm
from tests.privacy.judge import NOTHING_SPARE, Trial


def fresh(seed):
    _, sites, k, how = rows.benchmark("fresh_jobs").case(seed)
    return sites, k, {"weighting": how["weighting"], "policy": how["policy"]}


def figure_in(refusal):
    return float(str(refusal.value).split("--max-privacy-cost ")[1].split()[0].strip(","))


DEAR = {
    "1,000 rows": (0.01, lambda: (rows.clicks(1000, 2000, 40, "equal", sites=4), 8, {})),
    "4,000 rows": (0.002, lambda: (rows.clicks(4000, 2000, 40, "equal", sites=4), 8, {})),
    **{f"fresh {seed}": (0.01, lambda seed=seed: fresh(seed)) for seed in (222, 455, 555)},
}


@pytest.mark.parametrize("name", DEAR)
def test_a_dear_job_is_refused_for_little_with_a_figure_that_works(name):
    (limit, make), paid = DEAR[name], []
    sites, k, how = make()
    how = {"policy": "private", "ledger": lambda _, exposure, __: paid.append(exposure)} | how
    with pytest.raises(Refused, match="% to ") as refusal:
        fit(sites, k, SolverSettings(max_privacy_cost=limit), **how)
    assert sum(paid) < EXPOSURE_LIMIT / 20
    fit(sites, k, SolverSettings(max_privacy_cost=figure_in(refusal)), **how)


def test_the_job_that_accepts_a_refusal_s_figure_is_free():
    with pytest.raises(Refused, match=r"about \d.*--max-privacy-cost \S+ .*open") as refusal:
        fit(rows.small(), 32, policy="private")
    accepted, any_cost = (
        fit(rows.small(), 32, SolverSettings(max_privacy_cost=limit), policy="private")
        for limit in (figure_in(refusal), 1)
    )
    assert accepted.paid == any_cost.paid and accepted.mail.payloads == any_cost.mail.payloads


def test_a_refusal_for_far_rows_names_the_column_of_years():
    """The catalogue has the same rows with centred years, which commit."""
    with pytest.raises(Refused, match=r"large means \(300, .*Subtract"):
        fit(plays_beside_years(4), 4, policy="private")


def test_a_night_is_refused_for_what_it_cannot_rule_out_and_each_remedy_works():
    parent = rows.private(calm(), 4, **HIGH)

    def night(limit, row_bound=HIGH["row_bound"], most=0.017):
        how = {"parent": parent, "warm": True, "allowance": Allowance(0.015, most)}
        settings = SolverSettings(max_privacy_cost=limit)
        return fit(calm(), 4, settings, policy="private", row_bound=row_bound, **how).solution

    with pytest.raises(Refused, match=r"what the noise may hide.*--row-bound") as refusal:
        night(None)
    quality = night(figure_in(refusal)).quality
    assert 0 < quality.unseen_cost <= quality.privacy_cost <= figure_in(refusal)
    for remedy in {"row_bound": 8}, {"most": 1.0}:
        assert night(1, **remedy).quality.unseen_cost < 0.005


@pytest.mark.parametrize("fans", [1, 4])
def test_a_night_without_spare_budget_states_what_far_rows_cost(fans):
    trial = Trial(0)
    parent = trial(plays_beside_years(0), 4)
    night = trial(plays_beside_years(fans), 4, parent, allowance=NOTHING_SPARE)
    assert night.cost > night.missed > 0.5 and night.solution.privacy.has_far_rows
    assert night.variance_error <= 1 and night.total_variance_error <= 1


def test_such_a_night_without_far_rows_has_no_such_cost():
    trial = Trial(0)
    night = trial(sites := plays_beside_years(0), 4, trial(sites, 4), allowance=NOTHING_SPARE)
    privacy = night.solution.privacy
    assert privacy.centre and not (privacy.has_far_rows or privacy.possible_far_rows)


def test_under_an_epsilon_the_far_rows_that_noise_may_hide_count_too():
    how = {"policy": "private", "allowance": Allowance(3, 4.5, 2, 3)}
    with pytest.raises(Refused, match=r"Noise may hide rows.*large means \(300, .*Subtract"):
        fit(plays_beside_years(0), 4, SolverSettings(max_privacy_cost=0.3), **how)
    version = Trial(0)(plays_beside_years(1), 4, **how)
    assert version.cost > version.missed > 0.5


def test_a_variance_without_a_lower_bound_counts_as_unseen(monkeypatch):
    measure = Sums.variances

    async def vague(*args):
        found = await measure(*args)
        return found._replace(low=np.r_[found.low[:-1], 0])

    monkeypatch.setattr(Sums, "variances", vague)
    with pytest.raises(Refused, match="tell every component's variance from zero"):
        fit(calm(), 4, SolverSettings(max_privacy_cost=0.05), policy="private")


def test_by_default_not_even_a_small_variance_is_published_without_a_bound():
    """The columns of money are equal, so the last component has no variance."""
    money = rows.random(0).lognormal(6, 0.6, (30_000, 1)).round()
    sites = rows.split(np.hstack([money, money, rows.random(1).lognormal(6, 0.6, money.shape)]))
    with pytest.raises(Refused, match="1 of the 3 variances without a bound") as refusal:
        fit(sites, 3, policy="private")
    fit(sites, 3, SolverSettings(max_privacy_cost=figure_in(refusal)), policy="private")
    assert fit(sites, 2, policy="private").solution.quality.variance_error < 1


def test_a_bound_on_the_variances_is_stated_however_wide():
    version = Trial(0)(rows.beside_incomes(0), 4)
    assert version.quality.variance_error > 1 > version.variance_error


def test_a_few_unlike_far_rows_cost_little():
    x = rows.baskets(600, rows=60_000)
    heavy = sp.csr_array(3.0 * (rows.random(0).random((5, 600)) < 0.1))
    trial, years = Trial(0), partial(rows.with_years, first=2000, last=2002)
    night = trial(rows.split(years(sp.vstack([x, heavy]))), 4, trial(rows.split(years(x)), 4))
    assert night.solution.privacy.has_far_rows and night.missed < 0.002 and night.cost < 0.02

"""An open bug of the stop rule. See docs/known-issues.md."""

from tests.algorithm import hard_inputs
from tests.algorithm.trials import trial
from tests.known.test_sites import known


@known("the probes show half of a rising spare's squared residual, and its reach has no margin")
def test_a_secure_night_waits_for_a_trend_that_is_rising_past_its_last_component():
    outcome = trial(11000655, [hard_inputs.power_law], policy="secure")
    assert outcome.verdict == "met", outcome

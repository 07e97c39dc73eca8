"""A model with the most components that are allowed gets more than one version."""

from farspan.sim.federation import Federation
from farspan.specs import MAX_COMPONENTS
from tests.engine.harness import Run, tastes


def test_a_version_with_a_parent_fits_into_the_site_log(tmp_path):
    with Federation(tmp_path, ["a"], wan=None, policy="open", threads=1) as federation:
        run = Run(federation, [tastes(1500, MAX_COMPONENTS)], MAX_COMPONENTS)
        run.fit()
        assert run.fit(parent="latest").rotation_.shape == (MAX_COMPONENTS, MAX_COMPONENTS)

"""Dear first jobs of benchmarks/fresh_jobs.py, which commit only if their cost is accepted."""

import pytest

from tests.privacy.test_fresh_jobs import assert_has_its_wide_items, run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="some draws leave wide items out")
def test_a_job_with_many_wide_items_finds_them(run):  # noqa: F811
    assert_has_its_wide_items(run(494))

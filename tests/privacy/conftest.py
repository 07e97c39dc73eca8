"""The cases here that show open bugs, which the README lists. Each must fail until it is fixed."""

import pytest

KNOWN = {
    "a night's noise hides a loss of about 1%, so its cost is too low": [
        "test_a_hidden_trend_just_above_the_weakest_component_is_priced_closely"
        "[covarying with the components]",
        "test_a_share_of_the_sweep_keeps_its_bound_and_tells_the_truth[3]",
    ],
    "every release caps a few large values, so near ties among their items are misjudged": [
        "test_large_amounts_keep_the_bound[a dear job]",
    ],
    "the cost allows for the check's noise and for unseen rows, and so is too high": [
        "test_a_night_on_a_flat_spectrum_does_not_overstate_its_cost",
        "test_a_hidden_trend_just_above_the_weakest_component_is_priced_closely[in very few rows]",
    ],
    "the forecast's low end can be a hundredth of the cost": [
        "test_a_hopeless_job_is_refused_for_little_with_a_figure_that_works[4000-0.002]",
    ],
    "ratings do not show all of the components' own error": [
        "test_long_even_rows_of_few_tastes_are_rated_truly",
        "test_short_rows_are_rated_truly[short rows]",
        "test_short_rows_are_rated_truly[many short rows]",
        "test_items_beside_a_column_of_years_are_rated_truly",
        "test_a_money_column_is_published_and_leaves_the_other_means_alone",
    ],
    "where noise drowns most items, short rows count for little, and few items are resolved": [
        "test_faint_lines_of_strong_tastes_are_published_with_true_ratings",
    ],
}


def pytest_itemcollected(item):
    for reason, names in KNOWN.items():
        if item.name in names:
            item.add_marker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))

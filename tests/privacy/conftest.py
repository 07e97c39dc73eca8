"""The cases here that show open bugs, which the README lists. Each must fail until it is fixed."""

import pytest

KNOWN = {
    "a night's noise hides a loss of about 1%, or a weak trend, so its cost is too low": [
        "test_a_trend_in_long_rows_on_old_items_is_priced[hidden]",
        "test_a_turn_among_the_components_does_not_count_as_a_loss",
        "test_a_hidden_trend_just_above_the_weakest_component_is_priced_closely"
        "[covarying with the components]",
        "test_a_share_of_the_sweep_keeps_its_bound_and_tells_the_truth[3]",
    ],
    "every release caps a few large values, so near ties among their items are misjudged": [
        "test_large_amounts_keep_the_bound[a dear job]",
        "test_components_that_bounding_turns_among_near_ties_are_priced",
    ],
    "the cost allows for the check's noise and for unseen rows, and so is too high": [
        "test_a_night_on_a_flat_spectrum_does_not_overstate_its_cost",
        "test_a_hidden_trend_just_above_the_weakest_component_is_priced_closely[in very few rows]",
        "test_the_forecast_refuses_no_job_that_would_commit",
    ],
    "a figure of few rows has much noise": [
        "test_a_share_of_the_sweep_keeps_its_bound_and_tells_the_truth[2]",
        "test_regions_of_short_rows_do_not_add_up_to_a_trend",
    ],
    "ratings do not show all of the components' own error": [
        "test_long_even_rows_of_few_tastes_are_rated_truly",
        "test_short_rows_are_rated_truly[short rows]",
        "test_short_rows_are_rated_truly[many short rows]",
        "test_items_beside_a_column_of_years_are_rated_truly",
        "test_a_money_column_is_published_and_leaves_the_other_means_alone",
    ],
    "a fall of under about 80 rows is within a night's noise": [
        "test_items_that_leave_a_few_at_a_time_add_up",
        "test_erased_users_leave_no_trace_on_items_that_a_few_others_have",
        "test_a_model_without_a_mean_forgets_them_too",
        "test_usual_nights_send_their_moments_once[loud]",
    ],
}


def pytest_itemcollected(item):
    for reason, names in KNOWN.items():
        if item.name in names:
            item.add_marker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))

"""The cases here that show open bugs, which the README lists. Each must fail until it is fixed."""

import pytest

KNOWN = {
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

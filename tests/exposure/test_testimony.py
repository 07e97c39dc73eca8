"""What a site that has lost its books learns from the others, besides the amounts."""

from datetime import date, timedelta

import pytest

from farspan.exposure.books import Books
from farspan.exposure.ledger import Ledger, Window
from farspan.jobs.history import History

DAY = date(2025, 3, 1)


@pytest.mark.parametrize("second_hand", [False, True])
@pytest.mark.parametrize("ahead_days", [0, 1])
def test_a_forgotten_job_counts_for_the_longest_window_of_its_ledger(second_hand, ahead_days):
    witness = Books(window_days=1, longest_days={DAY: 90}, shared=True)
    witness.witness("job", DAY, 3.5)
    if second_hand:
        seen, witness = witness.testify(), Books.new()
        witness.learn(seen, lost=False)
    (own := Books.new()).learn(witness.testify(), lost=True, ahead_days=ahead_days)

    def spent(days):
        return Ledger({"short": own}, "short", Window(DAY + timedelta(days), 1)).spent()

    assert [spent(days) for days in (4, 90, 91 + ahead_days)] == [3.5, 3.5, 0]


def test_a_site_that_was_first_met_after_a_restore_is_no_witness():
    history = History()
    history.offer("old", 10)
    history.note_restore("own", backup_us=20, time_us=30)
    history.offer("new", 40)
    assert history.is_lost_with(["new"])
    assert not history.is_lost_with(["old", "new"])

"""After a failover, `site resume` may be applied or sent twice."""

from farspan.jobs.commands import Settle
from farspan.jobs.state import Jobs
from farspan.jobs.transitions import apply
from farspan.sitelog.table import Entry
from farspan.versions.api import Loss, Settlement


def test_days_that_expired_early_are_one_loss_until_the_rows_change():
    state, loss = Jobs(), Loss(site="a", witness="a", since_us=0, found_us=0)
    for index, (last_change_us, losses) in enumerate([(5, 1), (5, 1), (9, 2)], 1):
        command = Settle(Settlement("reloaded", "ann"), {"d": last_change_us}, loss, once=True)
        apply(state, command, Entry(index, index))
        assert len(state.history.losses) == losses and not state.history.open_loss()

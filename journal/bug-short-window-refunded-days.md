# A short window refunded days that a longer one still read

**Found by** an independent, model-run check of clients' records against the promises.

**How it showed.** One day's events went into two datasets on one ledger, with windows of 2 and 30 days. Jobs on the first spent most of `epsilon = 13`. Three days later the ledger showed nothing spent, and jobs on the second spent it again. That day's rows had an epsilon of 17.

**Cause.** `Ledger.owed` let each dataset's payments lapse by that dataset's own window.

**Fix.** A payment lasts for the longest window among the ledger's declared datasets, and all their nights are paced for that window. Counting it longer only for the dataset that asks would have let the short window's faster nights starve the long one's. `Pay` records the window that applied, and entries without it replay as they did.

**Cost.** Nights on a short window get less exposure beside a longer one. `farspan exposure separate` restores their pace where the users differ.

**Not fixed.** A dataset without a window still stops counting a windowed dataset's old jobs, as the manual says. Counting them for ever would end every window's renewal on such a ledger.

**Test.** `tests/exposure/test_sharing.py::test_a_short_window_refunds_nothing_while_a_longer_one_has_its_days`. The test of a year of shared nights expected the early refund, and now expects the longer count.

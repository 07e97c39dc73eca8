# A trend's marks gave away a long row's own items

**Found by** a model-run search, made because none had tried.

**How it showed.** Ten rows shared 24 items, and had 12 of their own each. Sixteen nights before and after one's erasure gave 6 to 8 of its 12, where chance gives one or none.

**Cause.** The marks' noise covered one row in one night, and was drawn anew each night for next to no exposure. Their 252 probes are enough to solve for a few dozen items.

**Fix.** A site makes the trend's line for every item, and drops those that one row could have made (`marking.py`). The marks are the probes of the rest. The same search finds 0 to 2.

A bar of two rows took the marks from trends that have two or three rows at a site, and priced a true 1.8% at 5.5%. Noise that is paid in full would drown every trend of under about a hundred rows a site.

The change drew the marks' noise anew, and a trend that lies partly in the spares was then understated. It had passed by luck: over eight draws it reported 1.25 to 1.41% before, and 1.26 to 1.45% after, and needs 1.33%.
The price now adds 0.6% to a trend's variance for that noise, and twelve draws gave 1.33 to 1.44%.

Trends of a few rows with some large values lose their marks, and the price joined only each site's strongest such trend: with four, it reported 26% for a true 44%. It now joins them rank by rank, and reports 44%.
Sixty fresh trial jobs had the same five overstated costs before and after the first two changes, and no other fault.

**Cost.** One more product of 32 columns, at a site that sees a strong hint.

**Left.** Which of the shared items a row had still shows around its erasure, and two rows count as sharing.

**Test.** `tests/leak/test_marks.py`, which also shows that the search finds the items without the bar.

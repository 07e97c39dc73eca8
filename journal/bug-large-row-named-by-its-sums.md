# The single sums name the item of a large row

**Found by** an independent, model-run test of the private policy.

**How it showed.** One user had played one of 2,000 items 3,000 to 9,000 times. From that site's `variance` of a night and of the first job, and the published version, another site got the item and about its count for 15 of 24 such rows. With about 600 plays it was 2 of 8. The night was refused for its cost, but had sent the message. Rows of several items were not tried.

**Cause.** The figures for what lies beyond the caps have only 3% of noise. Three of them give the row's size. The rise of `squares`, `loud` and `misplaced` are then three different functions of the item's published line, which a reader can work out for every item and compare.

**Open.** No fix was tried. The privacy page said that the items do not show, and now says that they can.

**Test.** `test_the_single_sums_do_not_name_the_item_of_a_large_row` in `tests/known/test_large_rows.py`, expected to fail. It names 8 of 8 popular items, and 6 to 8 in three other draws.

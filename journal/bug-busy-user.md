# One busy user stopped a load half way

**Found by** an independent, model-run test of loading.

**How it showed.** A user had 5M lines on 100 items. Nodes of 1 GiB refused that batch after others had been saved.

**Cause.** The limits on a row count its lines before they are summed, and the loader does not know the nodes' memory.

**Fix.** The loader sums the duplicates of a row of over 262,144 lines. A sum that no one float holds stays a few entries, so nothing is rounded.
The batch with the longest row is sent first and alone, so that a row that really is too long stops the load before anything is saved.

**Test.** `test_a_busy_user_s_duplicates_are_summed_exactly_before_they_are_sent`, and `test_a_row_that_no_node_has_room_for_stops_the_load_before_any_is_saved`.

**Cost.** Such a batch is built twice.

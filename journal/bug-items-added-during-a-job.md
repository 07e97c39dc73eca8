# A version had an item without one site's entries, or without its name

**Found by** an independent, model-run test of nightly loads and readers.

**How it showed.** A site cut while its entries of a new item still waited. The owner then added the item, and the version had it with half of its entries.
After an outage, a site also served a version before it had all of its items' names.

**Cause.** A job is as wide as its widest cut, but each site went on with its own width.

**Fix.** A site waits for that much of the catalogue, and widens its cut to it, so the entries count. A previous cut that is kept stays as it was.

**Test.** `test_an_item_that_is_added_after_a_site_has_cut_has_that_site_s_entries`.

The same test found a job refused for its default cap when a catalogue grew from one item to 100,000, since its fixed overhead was scaled up too.
The estimate is now made anew (`test_a_narrow_job_s_overhead_does_not_grow_with_its_catalogue`).

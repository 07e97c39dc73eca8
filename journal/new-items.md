# Which names become items

Two kinds of wrong name reached the catalogue, where a name stays for good and goes to every site.

## Padding

A `CHAR(n)` column is trimmed in CSV and padded in Parquet, so one item had two spellings. The loader refused a new name that had a twin in the catalogue, or
in its own load if that mixed CSV with typed tables. Three cases passed: two sites that added both spellings at once, two typed tables, and entries that
waited under one spelling while the other was added. Those entries never counted.

| option | result |
| --- | --- |
| Look for twins in more places | The two sites' race remains, and an ordinary export is still refused. |
| Trim every name | Stored catalogues have padded names, and some have both spellings. Tokens such as ` the` need theirs. |
| **An exact name wins. Otherwise the spaces around it do not count, and a load trims its new names** | Chosen. Loads, the owner, waiting entries and readers all match so. |

The refusal and the two fields that said which files trim are gone. A load's fingerprints still hash the names as they were written, so its rerun is known.
Each file of awaited names says whether it matches so. Those of `--verbatim-ids` do not, or their entries would count for a twin, and move once their own
item came. Those of earlier releases do not either, so that a stored site opens with the same rows.

## A user's list as a name

`Miles Davis|John Coltrane` in a column of items may be a title, or all that one user has played. No look at the text tells. But an item is something that
users share. So a site that is not `open` adds a name only once two of its users have had it, and stores its entries until then, as it does for `skip`.
A private job leaves out items of under about six rows anyway. An open site's sums are exact, and its model must have every item.

The second user may come on another night.

| how to know of the first | result |
| --- | --- |
| Count within one load | An item with one new user a day would wait for ever. |
| The name is awaited already | A rerun, or the same user tomorrow, would let the list out. |
| Read the stored rows | Nearly every night has some lone name, so each would read all rows once more. |
| Keep the first user's key hash with the name | That ties an erased user to the name for good. |
| **Keep one byte of that hash** | Chosen. Two bytes that differ prove two users, and one fits a 254th of all users. One pair in 254 waits for a third user, or for a load that has both. |

The site log has that byte for two loads of each awaited name, and it [counts only while its load does](bug-corrected-keys-let-names-out.md). Loads with `skip` set it too. So a site knows by
itself which of its awaited names may leave. [A separate mark](a-site-is-down.md) says which of them it is to send to an owner that was away.

Two users with the same list still let it out, as they would any item. The first user may have been erased by then.

We meant to delete the check for lists whose pieces are items. It stays, because the rule does not do its job: at an open site and in `fit`, a file with a
list on each line would give a model of nonsense without a word, and at a private one it would load rows without entries.

## Cost

A load with new names reads its staged batches once more, to find their users. Before, it did so only in a dataset that had erasures, and it reads them again
to count the entries that wait. For 1e7 entries with 6,324 new names, the loader took 2.8 to 3.6 CPU seconds, and 0.10.0 took 2.6 to 3.6 (six runs each, in
two turns, on a busy machine). That load added 2,633 of the names, and 3,691 waited.

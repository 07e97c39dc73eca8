# A restore to before the site joined forgot its erasures

**Found by** an independent test of restores.

**How it showed.** The site resumed without a word, its dataset was let in again, and the next version had the erased user.

**Cause.** The dataset was set apart again, under its old id, and such datasets were left out of the recall.

**Fix.** A site recalls all of its notes, and they count by the dataset's name.

**Cost.** The other sites learn the name of a dataset from before the joining, if it has erasures.

**Test.** `test_a_restore_to_before_the_joining_forgets_no_erasure` in `tests/backup/test_joining.py`.

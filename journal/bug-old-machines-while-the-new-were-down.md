# Replaced machines acknowledged changes while the new ones were down

**Found by** an independent, model-run test of the operator's tools, on real nodes.

**How it showed.** The old machines reached another site while the new ones were restarting. They acknowledged a load and an erasure. The next version lacked the row, and had the erased user.

**Cause.** The other site's answer showed them a later past, so they recorded a loss. Its call back to the site's addresses then failed, and they took that for silence.

**Fix.** Silence is no longer enough once another site has shown a loss. Changes are acknowledged again when any site has accepted the new epoch, which it does only after calling back.
My first version also refused after `site restore --in-place` at the old machines, which an earlier test caught. A declared restore is the operator's word, and now ends the doubt.
My second ignored a loss that the old machines had found by themselves, from the store's newest backup. A later test showed that, and every open loss now counts.

**Cost.** A site that really has lost its past, has declared no restore, and is cut off between those two messages, answers erasures and replayed loads with exit code 75 until it is in contact again. It still saves them.

**Test.** `test_old_machines_acknowledge_no_erasure_while_the_new_ones_are_down` in `tests/backup/test_replaced.py`.

## They also left a view that stopped all jobs

The same test found that such machines traded their view of the members under the new epoch. The other sites then ignored all later views of the real machines, so every job exited with 75 after the next `site retire`.
A view now carries a new epoch only once a site has accepted that. This costs nothing, but does not repair a site that already holds such a view.

**Test.** `test_old_machines_leave_no_view_that_outranks_the_new_ones`, in the same file.

## They could also resume

A later test followed the advice of their status, and ran `site resume` there. That settled the loss, and so ended the doubt. It now exits with 75 until a site has accepted the epoch.

**Test.** `test_old_machines_do_not_resume_while_the_new_ones_are_down`.

# Four open bugs of loads and erasures that are run again

An independent, model-run test of restores found them. No fix has been tried.
Each has an expected failure in `tests/known/test_repeats.py`, which passes once its trigger is left out.

## A named loader outlives a restore

- **How it showed.** A site was restored while a loader with an `--id` was still retrying, and the loader then finished. The admin repeated the lost loads in order. The earlier load overwrote the later one's rows, and the later one was skipped as already saved. Every command succeeded.
  In a variant, the load lost its `--as-of`, and 20 erased users came back.
- **Cause.** The restore took away the load's record. `rows/intake.py` refuses the batches of a forgotten load only if the site made its id. Others are saved as plain batches, with no date.
- **Test.** `test_a_named_loader_that_outlives_a_restore_loses_no_rows`. It does not cover the variant.

## A day mended forward misses a folder's old file

- **How it showed.** An erasure was given too early a day, so an undated folder brought its users back. Their lines were all in a file from before the true day. Mending the day succeeded, but the users stayed.
- **Cause.** The site dates a whole load by its newest file, and the folder also had a file from after the true day. Only the loader knows which file a line came from.
- **Test.** `test_a_day_mended_forward_erases_the_users_of_a_folder_s_old_file`.

## The rerun for a lost list undoes later loads

- **How it showed.** A load without an id skipped an unknown item, and the item was added later. Then both copies of the list of awaited items were lost. The rerun that `dataset show` advises wiped out a later addition, and did not repair the list.
- **Cause.** The loader sends that list, and looks for its earlier run, only if it meets unknown items. By now it meets none, so the rerun counts as a new load.
- **Test.** `test_a_rerun_for_a_lost_list_undoes_no_later_load_once_its_item_is_added`.

## A folder is refused after a second mended erasure

- **How it showed.** Two erasures had too late a day, and kept returning users out of one folder's load. Each was mended in turn, with a rerun of the load after each. The second rerun was refused as other content. Its users stayed out, and after a restore `site resume --reloaded` was refused too.
- **Cause.** The first rerun removes the batch's note of the first erasure. Without it, the site cannot work out what the batch first held, so the digests differ. Mending both before one rerun works.
- **Test.** `test_a_folder_can_be_loaded_again_after_each_of_two_mended_erasures`.

# A folder that was swapped while it was listed loaded in part

**Found by** an independent, model-run test of loading.

**How it showed.** A link to an export was moved to the next export during the listing. The loader read the new files under the old names, missed the other parts, and with `--full` dropped their users, with exit 0.

**Cause.** A file was watched only from when it was opened, which is after the whole listing.

**Fix.** Once its files are opened, a folder is listed again. If it has other files, the load exits with 75. Any later swap changes a file that is watched.

**Test.** `test_a_folder_that_is_swapped_after_its_listing_is_not_read_in_part` in `tests/inputs/test_whole_files.py`.

**Cost.** Each folder is listed twice.

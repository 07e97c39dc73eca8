# A repeated erasure said "erased" of a user who was not

**Found by** a review of the fix for [an old erasure in the next dataset](bug-an-old-erasure-took-new-rows.md).

**How it showed.** A user was erased and readmitted, and the dataset was declared again. Under the old id,
`ingest --op erase` printed "erased 2 keys" and exited with 0, but the user stayed. The deletion turned out to be
needless: an id such as `erase-ann`, used for her second request, did the same in one dataset, with `rows erase` too.
Likewise, `rows readmit` said "readmitted" of a user who had been erased again.

**Cause.** A repeat gets the first request's answer, and the commands printed that as the present state.

**Fix.** Given an id, the three commands ask the site which of the keys are erased now, and fail if that is not what they
would say. A site that is recovering asks for repeats, so there they only print the cause. Erasing again was no option,
since a retry must not undo a readmission.

The HTTP API and the Python client still give a repeat its first answer, as the manual promises. A program that reads a
queue of requests again would otherwise stop at the first user who has come back. `Loaded.readmitted` has the count.

Loads have no such mistake. Their ids go with a deleted dataset, so they load anew, and a rerun says that it is one.

**Test.** The last two in `tests/test_commands.py`, on node processes.

**Cost.** The keys are sent twice. A script that repeats old erasures after their readmissions gets exit code 2.

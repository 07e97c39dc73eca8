# Checking a load's keys against rows that keep coming

## The problem

An export must not replace the rows of a batch with a later date, and a matrix must not replace other users. Both depend on keys, which the site log
does not have. A batch may also arrive at any moment before the commit.

| option | why not, or why |
| --- | --- |
| One date for the dataset, as in 0.8.0 | It refuses exports of other users. |
| A hash of each dated key in the log | The log would grow with the users, without a bound if no export ever follows. |
| Send staged batches back after any change, as a correction in a shared day does | A steady stream of batches would stop the load for good. |
| Let each batch search the open loads, as an erasure does | Every live batch would read files while a load is open. |
| **Check each batch as it is staged, and at the commit only what came since** | Chosen. None of the others was built. |

## How it works

A stored record has its stamp, so the log needs only the first and last stamp of each date's batches. Loads and receipts tell which stamps in between
are of something older. Compaction gives a sum the stamp of its last addition, so a folded sum counts as newer if it may be. That can refuse a sound load,
and cannot lose a row.

The commit's entry says up to which stamp the node has checked. If a change that matters came later, the load stays open, and the node checks just that.
Batches then wait for up to two seconds, so that the next attempt finds a gap. In `test_a_stream_of_other_users_batches_holds_up_no_load`, two threads
send batches without a pause, and no batch of the loads is sent twice.

The check at the commit may outlast a request, so it goes on if the loader hangs up.

## A wrong guess

I took the rules that a check starts with for valid until it ends. But a load can commit in between, and its rows were then refused as a stranger's: those of
yesterday's export of the same matrix, or a load's own after a retried commit. A check that fails is now repeated if a load has committed meanwhile.

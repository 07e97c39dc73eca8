# A request that its client had given up deleted a newer dataset

**Found by** an independent, model-run test of the core.

**How it showed.** The path to one node was slow. The client gave up, and repeated `delete_dataset` at another node. Its program declared the dataset again and loaded it.
Then the first copy arrived, and deleted the new rows at every site. The same brought back a rejected version, and a lifted quarantine.

**Cause.** Requests were safe to repeat only if nothing came between. The one defence was that a handler is cancelled when its connection closes, which is a race.

**Fix.** The client numbers its attempts at a request, and each log entry that a handler proposes carries that number. The log remembers the requests that were
repeated, and skips an entry of an earlier attempt. That covers every route in one place. Naming the object in each request would have needed a guard for each route,
and has nothing to name for a quarantine.

That was not enough, as an independent, model-run test of the fix showed: a repeated `delete` that found nothing to delete logged nothing, and changes of nodes take another path. So an admin's or a submitter's
request now also logs its attempt before it is served.

The attempt was at first a new field of the entry. A follower that still ran 0.2.0 stored the entry without it, and once upgraded would have run a command that the others had skipped.
That came from reading the code. Such a command is now wrapped with its attempt (tests/sitelog/test_catching_up.py).

**Cost and limits.** About 20 bytes in each such entry, one more entry for those requests, and a table of at most 4,096 ids. Programs that speak HTTP themselves must send the header.

**Tests.** `tests/node/test_late_requests.py`.

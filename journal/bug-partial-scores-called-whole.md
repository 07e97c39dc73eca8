# A folder of scores had `_SUCCESS` and a quarter of the users

**Found by** an independent, model-run test of the clients, as were the others here.

**Cause.** A store has no locks. Two equal runs shared a draft and one marker. The second deleted the
parts that the first had copied in, and the first then removed the marker and wrote `_SUCCESS`.

**Fix.** Arrow offers no conditional writes, and a lease would need clocks. But a copy fails if its
source is gone. So each commit writes sources of its own for the markers, `_farspan.json` and
`_SUCCESS`, deletes all others from the draft, and only then lists the folder. An overtaken run can
no longer add a file of its own, and deletes only what it listed before. A draft in a store has a
random name in `_farspan.json`, so the name of a part that is about to be deleted never returns.
Older drafts lack that field, and keep their names. Checking the folder just before `_SUCCESS` was
rejected, since it leaves a window of one request.

| also found | cause | fix |
| --- | --- | --- |
| DuckDB and `*.parquet` read a half-copied folder. | They pass over `INCOMPLETE`. | A second marker ends in `.parquet`. polars still refuses the folder's own name, for its JSON file, so the manual gives it the pattern. |
| A folder of mode 700 became 755. | The draft took its place. | The draft gets its permissions before the first part. |
| A run waited for an hour on a hung disk or a silent connection. | The pulse takes a 503 or a refusal for life. | After 20 s plus ten times the slowest answer, the next node is asked too. A stricter pulse would miss a silent connection to a healthy node. |
| `--top 1000` took over four times the memory for parts. | The plan did not know `top`. | It does. |
| Over 2 GiB of picks' names crashed the client. | One Arrow array held them. | A part is written in row groups of 64 MiB of names. |
| A store's outage, or a folder in use, gave exit code 2. A denied write gave 75. | The code followed the step, not the error. | It follows the error. `ingest` also gives 75 for a disk's EIO. |

**Tests.** `tests/scores/test_folder.py` lets one run overtake another at every request.
`tests/scores/test_faults.py` has the hang and the plan.

**Cost.** Many picks make more parts, each of which reads the loadings. A first part that takes over
ten times as long as the plan may be computed more than once.

**Two faults of this fix,** found by an independent review:

- Clients up to 0.7.0 ask for a plan without `top`, so a node refused their parts for good. It now
  scores such a part in pieces. The part's answer is still held whole, so those clients take more
  memory than the present one: for 50,000 rows and 1,000 picks, a node with a budget of 1 GiB grew
  by 571 MiB instead of 56. Planning for 1,000 picks unless told otherwise was rejected, since
  a request leaves out a `top` of 0. The test is in `tests/scores/test_faults.py`.
- The draft inherited its parent's default ACL, even if that had been removed from the folder of
  scores. Its ACLs are now removed before the folder's are copied. The test is in
  `tests/scores/test_folder.py`.

# An erasure's day let erased users back in, or barred newer lines

- **Found by** independent, model-run tests of the core and of the operator's tools. The emptied folders were in the project's own records.

| how it showed | cause | fix |
| --- | --- | --- |
| After `rows erase --as-of TODAY`, or a repeat after a restore, a file from earlier that day brought the user back. | A day stood for its first moment. | It stands for its last, or now. The other sites remember the time itself. |
| Without a window, an export dated tomorrow brought back a user who had been in it. | Only a window's days were searched. | The batches of later exports are searched too. |
| `ingest --op erase` under the same id did not mend the day. | The loader sent no batch that the site had. | With `--as-of`, it sends them again. |
| A day was mended forward, and lines that had come in meanwhile stayed in every job. | Mending changed only the bar. | Their users are erased again. If one also has newer lines, the site refuses and names the way on. |
| Repeated on emptied folders, or on a backup from before 0.3.0, an erasure got today's day and barred the lines since. | The secret behind the others' records was lost with the log. | They keep it, sealed with each node's key (AES key wrap). |
| The same happened if the other site had been restored earlier. | Each erasure was told once. | A site that has lost some of its past is told all again. |

An independent, model-run test of these fixes found more:

| how it showed | fix |
| --- | --- |
| An unchanged list that `ingest --op erase` ran again kept its first time. | Without an id or a day, it is a new erasure. |
| Mending met a sum of older and newer added lines, and erased both or neither. | Where such sums may exist, it refuses. |
| Mending back left the second erasure at the wrong day, and mending forward barred nobody whose marks a list had taken. | Both move, and the marks are given back. |
| A batch that was searched before a day was mended, and saved after, kept its erased users. | Its entry is void if any day was mended in between, and it is searched again. |
| Repeating an erasure of 0.3.0 erased users who had come back that day. | Its time is no later than its first request. |
| Lines that were left out by their file's time came back once they were fetched again. | A load inherits that time from earlier loads of the same lines. A correction does not, since that dropped a returning user's new lines. |

Repeating an erasure whose day had been mended searched again. After a compaction it could no longer tell old lines from new ones, so it refused, and advised erasing users who had come back.
A finished search is now logged, and the next one needs another mended day.

- **Weighed and dropped.** Records under a public hash of the id would let other sites confirm a guessed id. Reading 0.3.0's times differently would change how its log entries replay,
  so such an erasure gets its time when it is repeated with `--as-of`.
- **Tests.** tests/rows/test_erasure_dates.py, tests/jobs/test_erasure_days.py and tests/inputs/test_erasing_loads.py.
- **Cost.** Other sites learn an erasure's time, which its message's arrival mostly showed before. A repeat with `--as-of` reads the rows since. During an unsettled loss, or within
  5 s of a node's start while a site is away, an erasure takes up to 6 s longer.
- **What is left.** `--as-of` is still needed if a site has lost both its folders and its nodes' keys, or while all others are away.

The other sites no longer keep the days of erasures, but [their order](lost-erasures.md).

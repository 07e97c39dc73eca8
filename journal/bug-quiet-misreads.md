# More input that loaded as other rows

**Found by** an independent, model-run test of loading: the first two as finds, and the others as leads, which then all showed.

| how it showed | cause | fix |
| --- | --- | --- |
| A Delta table loaded in part, with an empty commit in the middle of its log, or its last one still being copied. | Only the last commit's size was looked at. | The log is listed. An empty commit after the checkpoint, or a copier's name for a later one, is refused. |
| Without a header, `20270105120000` became the value, and Unix times became users. | Compact times were not known, and numbers only as values. | They get no role by position. As ids, Unix's count only if they lie within a decade. |
| A correction that was given `[]`, or a stream that a failed try had read, withdrew its load. | Both were loads without rows. | Both are refused where they would take rows back. An empty table says that there are no rows. |
| A log that had grown was added again under the next `--day`. | An addition was compared only with its own day. | It is refused if it starts as another day's did, has its lines, and is longer, or is the next from that path and has all of its sample. |
| A stale link `latest` passed the check of `--day`. | Only the path as given was looked at. | If that has no day, the real path counts. |
| `title,email,rating` made addresses the items. | Order decided. | Such a name speaks against being the item. |
| A footer `# exported today, 3 rows` became a row of a file without values. | It has two fields. | It is refused unless it is quoted. |

**Not fixed.** A text file that is cut within its last value is also a sound one without a last line feed.

**Test.** `tests/inputs/test_quiet_misreads.py`.

**Cost.** One listing of a Delta table's log. Files without a header whose ids look like times need the columns' positions.

# A replay took another run of the same lines for its original

**Found by** an independent, model-run test of the record, on real nodes. Each time, `site resume --reloaded` passed.

| how it showed | cause | fix |
| --- | --- | --- |
| A replayed full load kept users that its original had dropped, if earlier runs of the same two loads without ids had overlapped. | The note of an overlap names such loads by their lines, and so fitted every run. | A full load without an id notes when it kept the other load, and when it later dropped it. The newest of those verdicts counts, since that run undid the earlier ones. |
| It also kept them if a run of its lines was open at the backup, and never committed. | Any replay with those lines took that run's beginning. | The other sites get a note when a run of a full load is dropped. |
| A night, a readmission and the night's correction were replayed from the corrected files, and the readmitted user's rows were missing. | The correction had the lines of the first load, and passed for a repeat. | The other sites get a note of a correction that followed a readmission. With it, the replay loads the lines again. |

| considered | result |
| --- | --- |
| Number the runs | A replay that skips a run, or starts one too early, would drop acknowledged rows. |
| Keep an open run's beginning only if a note says that it committed | A missing note proves nothing, and rows would be dropped. |
| Take a run with another `as_of` for dead | Built, and removed. An independent test replayed with the current date, and lost the load that had overlapped it. |
| Load again after every readmission | A plain rerun would bring back lines that its original left out. |

So a replay changes its course only for a note that it finds.

**Test.** `tests/jobs/test_replayed_runs.py`, and one in `tests/inputs/test_repeats.py`.

**Cost.** There are a few more notes among the last 4,000, in the same messages. These replays exit with 75 while no site
can answer. The last two cases begin with a new command in the site log, at which a node of 0.9.0 stops until it is
upgraded. It would have ignored a new field, and kept other rows than its peers.

**What is left.** Without a note, all three remain: at a lone site, after a time when the site was cut off, or if all sites
were restored. `tests/known/test_loads.py` has the dead run.

# `add` missed an earlier load that was far larger, or far smaller

**Found by** an independent, model-run test of loading (the first case), and in the project's own records.

**How it showed.** With exit 0, lines counted twice:
- unchanged files of a backfill of 720, when a day's folder was then added alone (four of seven days);
- an earlier load's lines in a rewritten file, if they were under four, or under a thousandth of the new ones.

**Cause.** A site kept 16 hashes of a load's files. A load sent only its 4,096 lowest lines, which have few of a small load's. And under four lines were put down to chance.

**Fix.**
- A site keeps the hashes of all files. Those of a file under four lines include its path, so that thousands of tiny files refuse no later load by chance.
- The loader gets the samples of the day's 1,000 smallest additions, and looks for those lines among all of its own.
- Under four lines count if that load was the last from the same path: a file that only grows has its last state.
- Releases up to 0.2.0 left no sample, so a file of theirs that was rewritten counted twice too. So the loader sends its rows with the lowest hashes, and the site compares them with
  the rows that it stores. A load that has seven eighths of those entries, with sums as large, is refused.

**Test.** `tests/inputs/test_added_among_many.py` and `test_unsampled.py`.

**Cost.** 16 bytes a file in the site's table, up to 8 MiB a dataset, after which the oldest loads fall back to 16 hashes. A load of over 32,768 files is known by a share of them. An addition fetches up to 0.6 MB of samples.
The first one after an upgrade from 0.2.0 also sends up to 524,288 entries, for which the site reads about 1 MiB.

## What stays open

Each has a test in `tests/known/test_clients.py`.

- **A new load that repeats nearly all lines of an earlier one** has the same bytes as a cumulative export that has lost a few lines, say to an erasure. One must be added and the other must not.
  The site refuses, since that loses nothing, and `--id` says which it is. Going by the path would double every export with a date in its name.
- **An interrupted addition whose file was rewritten** with more lines. The site has no line of the unsent batches, and only a 64-bit sum of all. Which of the new file's lines were the old ones is a subset sum with countless solutions.
  Keeping the lines at the loader would leave rows on its disk that no erasure reaches. The load is refused, and nothing counts twice.
  Taking the saved batches back would be another way on. It was not built: compaction sums them with other rows, and would have to keep every unfinished addition apart.

What earlier releases did not record has [its own entry](bug-additions-of-earlier-releases.md).

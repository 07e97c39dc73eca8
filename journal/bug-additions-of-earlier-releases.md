# `add` counted lines again that an earlier release had added

**Found in** the project's own records.

**How it showed.** With exit 0, lines counted twice: a rewritten file whose lines 0.2.0 had added beside other loads, and some files of an addition of over 8 that 0.3.0 had made, when they were added alone.

**Cause.** Those releases kept no sample of lines, or only 16 hashes of files. The stored rows were asked only whether a load had nearly all of the dataset.

**Fix.** The rows are sums over all loads, so they cannot prove a repeat. But they can rule one out, and an unnamed addition that they do not clear is refused.
- For an addition without a sample, the site knows its size. A load is cleared if fewer than seven eighths of that many entries are stored. A large one is cleared by a range of its keys, if that would have
  500 of the earlier load's rows, and has under half of the entries that a repeat would put there.
- For unknown files, up to 96 lines of each new file are looked up, more of them near its start. It is refused if nearly all are stored, or if its first ones are, beyond what the others make likely.

The warning that a load could not be compared is gone.

**Test.** `tests/inputs/test_unsampled.py`. One older case took a load with half of the stored lines for new, though each of three earlier loads had a third. It now expects the refusal, and the right rows with an `--id`.

**Cost.** Where users repeat themselves, or an addition of 0.2.0 was small, sound additions need an `--id` until a `--full` load, or on days with such an addition. On those datasets an unnamed addition reads
the stored rows of up to 524,288 of its entries. The site tells the loader only a count, or which file it doubts.

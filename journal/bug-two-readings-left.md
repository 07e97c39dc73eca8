# A sorted table's file, and three lesser faults

**Found in** the project's own records.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The file of a sorted Arrow table numbered its users by the new order. | It keeps a frame's `RangeIndex` as a note. | Such a file is refused if its rows are in the order of any column, as a sort leaves them. Other files with that index load as before. | `tests/inputs/test_doubtful.py` |
| Durations in microseconds under a name like `play_time` were refused as times. | Over half of them lay where Unix's times do. | They load if a twentieth as many distinct values lie elsewhere. Times from 1989 on are now refused, and not only from 2001. | `tests/inputs/test_doubtful.py` |
| A bz2 file with an empty stream was refused. | Arrow's reader fails there. | Python's decompressor reads it stream by stream. `bz2.open` would pass over a damaged later stream. | `tests/inputs/test_whole_files.py` |
| `ingest --seal` said nothing when a dead load held the label. | It did not look. | It says so, with the ways on. `Loaded.seal_held` has it too. The exit code stays 0, since the other load may be running. | `tests/inputs/test_seals.py` |

**Cost.** A sound file with a `RangeIndex` that happens to be in the order of another column must be written again.

**What stays open** is in `tests/known/test_clients.py`. A table that was shuffled, or sorted by a column that was then dropped, has the bytes of a sound frame's file, and refusing all of those would break every
saved `RangeIndex`.
A transposed matrix from before the last items were added is also a sound older matrix. Refusing those with as many rows as the dataset may once have had items was built, and undone:
older matrices are promised to score.

# Sound text files were refused as cut, and cut ones loaded

**Found by** an independent review of 0.8.0's reader. The cut files were known issues.

**How it showed.** 0.8.0 refused any text file beside `_SUCCESS` whose last line had no end, and Spark's own empty part in a full load. Yet a part that was cut at a line's end loaded, as did an emptied part without `--full`, and any cut file without the marker.

**Cause.** The marker alone decided. It says that a writer finished, but not which writer, nor what became of the files since.

**Fix.** `inputs/truncation.py` asks what the writer has left.

- Hadoop's `.NAME.crc` and the sizes in Redshift's manifest say where a file ends. They find a cut anywhere, and they clear a sound file.
- Without them, an unended line is refused on two signs of a job: the marker, a part's name, or other parts that end their lines. Spark's full name counts twice. A compressed file checks itself.
- Spark's data frames write an empty file only for task 0, and with headers that file has one. MapReduce and RDDs write one for any task. We checked this against Spark's `FileFormatWriter`, and against folders that Spark wrote.

**What cannot be fixed.** Without such evidence, the bytes of `ann,jazz,123` cut by two are those of a sound file, and RFC 4180 lets a last line go without an end. No reader can load the one and refuse the other. The same holds for an emptied first part of an export that has neither headers nor checksums.

**Test.** `tests/inputs/test_truncation.py`.

**Cost.** Two short reads for each file that has checksums. A file that is edited by hand is refused until its `.crc` is removed, as Hadoop refuses it.

**What a review found.** A cut `eu.csv` loaded beside a whole `us.csv` and `_SUCCESS`, since only names of one series counted as other parts. Under a marker, every file of that ending now counts. An emptied first part dropped its users from a full load without a word. Spark's own has the same bytes, so it still loads, but with a warning.

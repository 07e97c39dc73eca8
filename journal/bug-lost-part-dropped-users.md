# A full load that lacked a part dropped its users

**Found by** an independent test of the libraries' real output. The loss of up to a tenth was a stated limit.

**How it showed.** A Spark task's first file was lost with its `.crc`, and a quarter of the users went, with exit code 0. Any bare export could lose a tenth, and an earlier loader any number.

**Cause.** Checksums counted as a list of the files, though each speaks only of its own. Up to a tenth of the users were taken to have left. Only the loader checked either.

**Fix.** [Files drop nobody unless they are known to be whole](judging-loads.md#dropped-users), and the nodes check that too.

**Test.** `tests/inputs/test_missing_parts.py` and `test_random_exports.py`.

**Cost.** A cron line that drops users from bare files needs `--assume-whole` or `--parts`.

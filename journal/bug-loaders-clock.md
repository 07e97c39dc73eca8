# A loader's wrong clock misdated a store's files

- **Found by** an independent, model-run test of erasures.
- **It showed** with a loader five minutes behind, whose file from before an erasure brought the user back. One that was ahead left her new lines out.
- **Cause.** Every file's time was shifted by the difference between the site's clocks and the loader's, which is right only if the loader's machine dated the file.
- **Fix.** A store's files are refused if the clocks differ and an erasure lies near enough to their times for that to matter.
- **Undone.** Taking a store's times as they are misdated them when the site's clocks were the wrong ones.
- **Test.** `test_a_stores_files_are_not_dated_by_clocks_that_differ` in tests/inputs/test_erasing_loads.py.
- **Later,** a network disk, which looks like a local one, got [the same rule](bug-copied-files-undid-erasures.md).

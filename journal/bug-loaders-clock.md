# A loader's wrong clock misdated a store's files

- **Found by** an independent, model-run test of erasures.
- **It showed** with a loader five minutes behind, whose file from before an erasure brought the user back. One that was ahead left her new lines out.
- **Cause.** Every file's time was shifted by the difference between the site's clocks and the loader's, which is right only if the loader's machine dated the file.
- **Fix.** The times of a load that lies wholly in object stores are not shifted.
- **Test.** `test_a_loaders_clock_does_not_date_a_stores_files` in tests/inputs/test_erasing_loads.py.
- **Still open.** A network disk looks like a local one, so its times are shifted (tests/known/test_rows.py). Reading its server's clock would take a write to the input's folder.
  Refusing wherever the two readings differ would stop sound loads from local disks. `--as-of` avoids it.

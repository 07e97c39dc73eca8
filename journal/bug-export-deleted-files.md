# An export deleted files that it had not written

**Found by** an independent, model-run test of readers.

**How it showed.** `farspan fit --out . items.parquet other.parquet` exited 0, and its own input was gone. So was a user's `items.json`, also after
`version export`. A user's `manifest.json` or `mean.npy` would have been overwritten.

**Cause.** To leave nothing of an earlier version behind, an export unlinked every name that any export might have written.

**Fix.** The manifest lists the SHA-256 of each file. An export replaces or removes only files that still match, refuses if another file is in its way, and leaves the rest.
`Model.load` reads only listed files. While files are moved in there is no manifest, so `.farspan-export` holds both lists meanwhile; else a killed export would block its own rerun.
Manifests up to 0.2.0 have no list, so there a file counts as written if its shape, names or columns fit the manifest.

**Test.** `tests/client/test_own_files.py`.

**Cost.** The old and the new files are read once more, to hash them. An export that has been edited or damaged must be removed by hand.

## What a test of these fixes found

It was independent and model-run. The tests are in `tests/client/test_own_files.py`.

- Two exports to one folder failed with "No such file", since each moved the other's files aside. They now take turns, by a lock on the folder.
- Beside a Parquet export of 0.2.0, a user's `items.json` with the same names was removed, since it fitted the manifest. Only the files of one format now count as written.

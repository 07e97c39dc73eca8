# Release 0.6.0 opened the data folders of 0.7.0

**Found by** an independent test of restores.

**How it showed.** After the package was rolled back, the nodes of 0.6.0 became ready. That release knows nothing of `tiles/`, so an erasure was reported as done with 1.27 MB of its rows still there.

**Cause.** 0.7.0 added `tiles/` and left the data folder's version at 6.

**Fix.** The version is now 7, which both releases refuse. Nothing can be done for a folder that only 0.7.0 has opened.

**Cost.** None.

**Test.** `test_an_older_folder_is_taken_over[6]` in `tests/node/test_folder.py`.

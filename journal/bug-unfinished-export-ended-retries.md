# An export that was still being written ended the retries

**Found by** two independent tests, of the connectors and of the manual.

**How it showed.** Spark makes a night's folder when it begins to write. `nightly` then exited with 2, so Airflow and Kubernetes gave up, and the night's job was refused at every site.

**Cause.** Every refusal of files was bad input, even those whose message said to wait.

**Fix.** Whatever more files could mend is `Unfinished`, with exit code 75: a writer's or copier's scratch files, a folder without files, missing shards, a part that a manifest or its checksums name, a file shorter than its manifest says, and fewer files than `--parts`. It is still a `BadInput`, so programs that catch that keep working. `fit`, which no scheduler runs again, keeps exit code 2.

pandas, DuckDB and a shell's `>` write in place, so their file is empty or lacks its end until they finish. A fault in a local file therefore exits with 75 too while a program has it open for writing, which Linux tells by refusing a read lease. The lease is asked for only after a fault: NFS may refuse every one, and a program may rightly load a file that it still holds. The file's age was the other option, and would call every fresh, damaged file unfinished. A writer on another machine, or under another user, goes unseen.

**Test.** `tests/inputs/test_unfinished.py`.

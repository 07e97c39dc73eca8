# `--out s3://...` wrote to a local folder

**Found by** an independent test of the clients.

**How it showed.** `version export`, `version axes` and `fit` exited with 0, and left their files in a folder named `s3:`. So did `score` for `S3://`.

**Cause.** They took the URL for a path, and URLs were known only in lower case.

**Fix.** They refuse a URL, and a scheme may have capitals.

**Test.** `tests/client/test_as_loaded.py`.

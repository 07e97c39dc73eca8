# A copy that the store dropped left scores without a part

**Found by** an independent test of the clients, through a proxy before SeaweedFS.

**How it showed.** `score` exited with 0 and wrote `_SUCCESS`, though a part was missing.

**Cause.** S3 sends its status before it copies, and Arrow takes an answer that then breaks off for success.

**Fix.** The folder is listed, and its description is read back, before its markers go and again after `_SUCCESS`.

**Test.** `tests/scores/test_folder.py`.

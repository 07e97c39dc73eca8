# A model with a long name could have no nights

**Found by** an independent, model-run test that followed the manual. Every `nightly` exited with 2
if the name had over 53 characters.

**Cause.** Only the id of the partial job was shortened.

**Fix.** Both are, with a digest of the whole name, so that two models with a common beginning get
different ids.

**Test.** `tests/jobs/test_nights.py`.

# nightly.sh sealed half of a night

**Found by** an independent, model-run test of loading.

**How it showed.** The script was killed while it saved, and at its rerun the night's folder was away. It took that for a night without files, and the job committed a quarter of the night's rows, with exit 0.

**Cause.** That branch ran `rows seal`, which is the operator's word, and overrules a load that is half done.

**Fix.** It runs `rows seal --if-whole`, which seals as the end of a load does, and exits with 2 and the way on if the label is still held.

**Test.** `tests/inputs/test_quiet_night.py`, and for the script `tests/scenarios/test_withdrawn_night.py`.

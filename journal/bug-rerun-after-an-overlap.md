# A load that another had overlapped did nothing when it was run again

**Found by** an independent, model-run test of the core.

**How it showed.** Load B landed between the batches of load A. Running A again exited with 0, also with `--full`, and left 961 of B's rows.

**Cause.** A rerun counted as the same load if the newest receipt was that load's.

**Fix.** It does only if no other batch has come since the load's first.

**Test.** `test_a_load_that_another_overlapped_wins_when_it_is_run_again`.

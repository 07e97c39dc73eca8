# A signal could cost `fit` its earlier result, or go unheeded

**Found by** an independent, model-run test of clients.

**How it showed.** SIGTERM while the result was moved in left `--out` with neither the old result nor the new. And Ctrl-C while the files were read took effect only once all had been.

**Cause.** The old files were unlinked first, and the clean-up then removed the new ones. And leaving a pool of threads waits for their work.

**Fix.** The old files are moved aside, and every move is undone after an error or a signal. An interrupted pool does not wait.

**Test.** `test_an_interrupted_export_leaves_the_earlier_one` and `test_ctrl_c_does_not_wait_for_other_files`.

**Cost.** None. SIGKILL or a power cut during the moves still leaves no manifest until the command is run again.

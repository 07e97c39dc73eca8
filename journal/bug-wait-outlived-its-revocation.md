# A waiting read outlived its revocation

**Found by** an independent test of the operator's tools.

**How it showed.** A reader waited for the next version, was revoked, and still got the manifest of a job that was submitted afterwards.

**Cause.** The certificate was checked only before a request was handled.

**Fix.** A read is checked again before its answer is sent. A write is not, since it has happened and its caller should know. An answer that is already being sent goes on to its end.

**Test.** `test_a_read_that_waited_through_its_revocation_gets_no_answer` in `tests/transport/test_changing_keys.py`. The fix costs one lookup in a table for each read.

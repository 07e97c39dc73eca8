# A link that returned for seconds left readers without a version

**Found by** an independent, model-run test of absent sites. The site heard of a newer version, was
cut off again, and answered "not ready" for the rest of its outage.

**Cause.** Nothing ended the refusal but the copy itself.

**Fix.** Once no site can send the version, the leader logs that, and readers get the last one until
the copy is done. Serving it during every copy would have had a restarted site, with all links up,
hand out a version that it knows to be old.

**Test.** `tests/jobs/test_outages.py`.

# Private nights failed with "internal error (TypeError)"

**Found by** runs of realistic nights on real nodes, where it ended 8 and 9 of 14, and by an independent test of the stated figures.

**How it showed.** A night computed its result and then failed three times, so the model got no further version without `--cold`.

**Cause.** A look for trends returned its exposure as a `numpy.float64`, which became `quality.exposure`. msgspec cannot encode that type, though mypy takes it for a `float`.
Jobs in one process never encoded their result, so the accuracy tests passed.
NaN and infinity were a worse case of the same kind. The site log takes them, but JSON writes them as null, so a job would have committed a version that no client could read.

**Fix.** `publish.readable` passes every solution through JSON and back, in one process as on real nodes, so the job ends with exactly what a client will read.
An optional figure that is not finite becomes "not measured". Any other refuses the job, and the refusal names it. A forecast or cost that is no number counts as 100% against the job's limit.
Commands to the site log, calls between sites, the rounds' decisions and clients' requests now accept numpy's values (`plain.py`).
A job in one process also compares the sites' encoded results, as real sites do before the commit.

A `float(...)` at the one place that failed was the first fix. It left the same trap at every other figure.

**Cost.** One more encoding and decoding of the solution on each node.

**Tests.** `tests/algorithm/test_readable.py`.

# The reader's distribution, and a model away from its site

A reader installed 44 packages and 828 MB. Its 13 exact pins could not be resolved beside MLflow or Streamlit, which want an
older pyarrow. The model held a TLS context, and so could not be pickled.

**Packaging.** `reader/pyproject.toml` builds the same `src/` with three dependencies: 221 MB installed, nearly all numpy and
scipy. A separate client package would have needed a second import name, or `farspan` to depend on something unpublished.
A test imports the client with every other library refused. The lower bounds were found by running tests on the oldest releases
that they allow: five first guesses were too low (aiohttp, cryptography, prometheus-client, msgspec and Faiss).

**The fingerprint.** With ranges, one release no longer means one compiler. A probe job would let more nodes work together, but
could not reach every path of every kernel. So the fingerprint hashes the text of the modules that compute, and the releases of
numba, llvmlite and zstandard. numpy is still probed by its results. The cost is that even a changed comment in a kernel needs all
nodes to be upgraded together. Hashing syntax trees would avoid that, but they differ between Pythons.

**Pickles** hold the whole version. A reference to the site would be small, but every worker would need keys, and a model that was
logged a week ago would name a retired version. The cost is 4 x D x (k + 1) bytes for each copy.

**Saving** reuses the export folder, so `farspan fit`'s result opens too. Encoding its arrays into blocks again gives
digests that its manifest lists, so damage is found. The item names have one of their own.

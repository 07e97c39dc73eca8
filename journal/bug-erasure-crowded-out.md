# An erasure was "done" while a node that was off had the row

**Found by** an independent, model-run test of the core.

**How it showed.** One node was off, and over 1,000 erasures followed. `rows erase --wait-s` then called the first one done, and `rows erasures` did not list it.

**Cause.** The list kept the last 1,000 erasures whose files were rewritten, confirmed or not. The command takes one that is not listed for long done.

**Fix.** An erasure leaves the list only once every member has confirmed it.

**Cost.** The list grows while a node is off.

**Test.** `tests/rows/test_unconfirmed.py`.

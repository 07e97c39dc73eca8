# A retried stream without an id loaded no rows

**Found by** an independent test of the clients.

**How it showed.** After an error, the same Arrow stream gave a load of no rows. One that had broken off gave only its
rest.

**Cause.** A spent stream looks like an empty one, and the failed call had left no trace at the site.

**Fix.** The process remembers the streams of its failed loads. It refuses them, and from then on any stream without
rows for that dataset. Refusing every empty stream would have broken programs that work.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** A new reader around a half-read iterator cannot be recognised.

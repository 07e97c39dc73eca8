# Printed lists became items, and keys printed as floats erased nobody

**Found by** an independent test of the clients.

**How it showed.** With `--unknown-items add`, each user's list in a CSV went to every site as an item's name. `rows erase` took `8.0`, exited with 0, and left user 8.

**Cause.** The check for damaged ids knew no lists, and keys to erase did not go through it.

**Fix.** It refuses lists of quoted texts or of several numbers, and the commands check keys with it. Bare words in brackets may be titles, and still pass.

**Test.** `tests/inputs/test_programs.py`.

**Cost.** Real ids of those forms need `--verbatim-ids`, or a `.json` list of keys.

# A loader could keep a row's old entries in use

- **Found in** the project's own records.
- **It showed** as two versions of a long row with one identity, so that a job reused the tiles of the old one.
- **Cause.** A row's digest was a public function of its entries. An entry whose value had the bits of its column's term added nothing to it.
- **Fix.** The terms depend on a 128-bit key that the leader draws and the site log keeps. No digest leaves the nodes, so a loader has nothing to fit a collision to.
- **Test.** `test_a_crafted_entry_changes_its_row_s_identity` and `test_identities_differ_between_sites` in tests/rows/test_counts.py.
- **Cost.** One more mixing step an entry when stubs are made.
- **Since then,** [the change between two cuts](folding-days.md#the-change-between-two-cuts) has replaced the digests, and those tests went with them.

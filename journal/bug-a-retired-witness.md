# Retiring the only witness of an erasure went unrecorded

**Found by** an independent test of the operator's tools.

**How it showed.** A restored site retired the site that had the note. `site resume` passed, the user was back, and the manifest said that no erasure was lost.

**Cause.** A change of sites replaced the list of those to ask. A witness that was wiped had the same effect.

**Fix.** The recovery records who has answered, and whether each still had its notes. Without one, the admin must pass `--accept-lost-erasures`.

**Cost.** That option is needed even if the witness knew nothing more, since nobody can tell.

**Test.** `test_going_on_without_a_witness_must_be_accepted` in `tests/backup/test_recovery.py`.

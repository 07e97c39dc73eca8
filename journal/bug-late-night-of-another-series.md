# A late night of another series replaced newer rows, or counted twice

**Found by** independent tests of the clients.

**How it showed.** `delta-6` after `full-7`, `DAY` after `DAY-2`, and `week-50` after a first night `week-02` replaced
newer rows. A late night with `--op add` was added to the later `--full` night that already had its lines.

**Cause.** Names were compared only [as far as they are spelled alike](bug-late-night-passed-for-the-next-cycle.md),
because `web-6` after `app-107` must load. Weeks had no cycle, and additions were never late.

**Fix.** The names alone cannot decide, but the site knows two more things.

- It knows whose rows the night would replace. If the two nights share no user, their order does not matter.
- It knows how the two series have alternated so far. If the last night of this one was out of step too, or the other did
  not go on from its number, they are numbered apart.

Otherwise the night is refused, and its label is left as it was. Weeks now go round as months do. An addition is refused
if the last full load is a later night, since that would have dropped it had it come in time.

**Test.** The last five in `tests/inputs/test_nightly.py`.

**Cost.** Two series of the same users with their own numbers may need `--any-day` once. So does a gap of over 35 weeks.

**What is left.** `day-360` after a first night `day-002` is the same request as a counter that has skipped ahead, and
`carnival` after `easter` states no order. Refusing those would stop every program that skips a night or names nights
by words. Series that are numbered apart have no order between them either. `tests/known/test_loads.py` has two cases.

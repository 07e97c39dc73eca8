# A connection could outlive the server that accepted it

**Found by** CI: `test_a_retirement_sums_no_rival_catalogues` timed out once.

**How it showed.** Site c dialled all three nodes of site b just as they stopped. Once b was back, no call of c's reached it. The test's first steps, repeated on a busy machine, hung in 9 of 16 runs of up to 12 tries.

**Cause.** `Server.close` left two kinds of connection open. One whose task was cancelled before its first step never entered `with sock`. And the accepting loop, which a supervisor cancels a step late, could take one more.
A dialler keeps an attempt that hangs, and makes no other to that node. A real node exits after closing, and its kernel hangs up, so only nodes that share a process were stranded.

**Fix.** A socket is closed when its task ends, however it ends, and `close` cancels until no task is left. The same steps then passed 144 of 144 times. The test that timed out is unchanged.

**Test.** `tests/transport/test_closing.py` closes the server at each of 16 steps of accepting. Steps 1 and 2 hung before.

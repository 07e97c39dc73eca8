# New items made every user an outlier

**Found by** an independent test of the clients.

**How it showed.** A site's rows had only items that were newer than the version. All 2,000 honest users got an anomaly of 9.8, for "too many items: 15, where 1 is usual", and `--quarantine` left them out.

**Cause.** A sampled row that lacked one signal was dropped from all four norms. If none was left, the medians were zero.

**Fix.** Each norm takes the rows that have its signal. A signal that no row has makes none unusual.

**Test.** `tests/scores/test_odd_rows.py`.

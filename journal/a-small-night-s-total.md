# A small night's total variance

**Problem.** The reproducer of an earlier bug showed again with the new solver. On 2,000 rows of 12 dense columns, 24 nights on real nodes stated a `total_variance` that was 4.4% off at the median, and 20% at worst.
Release 0.10.0 had 0.7% and 11%. No stated error was false, but a version could claim to explain 100% where it explained 91%.

The total is one sum of squares, released at the start with a hundredth of the job's exposure. Its relative noise falls with the number of rows, so that share is ample for the data on which the solver was tuned.

| option | root mean square error, in one process | what it costs |
| --- | --- | --- |
| As it was | 3.0% over 60 nights; worst 9.3% | |
| A tenth of the exposure, at the start | 0.8% over 30 nights, for 2.7% | Every job's rounds get less, however many rows it has. The median stated cost rose from 0.041 to 0.051%. |
| **A second release at the end, if the first is over 1% in doubt** | 0.75% over 60 nights; worst 2.0% | Such a job spends as much again as on its variances. The mean exposure of these nights was 0.23, for 0.24 before, so other draws hide it. |

We chose the last. The first release's noise is known, so the job can tell whether it needs the second. Jobs with a clear total keep their bits, and both releases are pooled by their precision.

**What it does not mend.** One of the 24 nights also missed 0.87% and stated 0.17%. The rounds do not use the second release, so that can still happen, and is a known issue.

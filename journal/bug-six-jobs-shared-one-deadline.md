# Six jobs of the fault campaign shared one deadline

**Found by** CI, which failed with "site2 never came to progress of campaign1-j6".

**How it showed.** The campaign gave up on its sixth job 9 s after submitting it. The job was sending a message at least every 2 s, and later committed.

**Cause.** The test was wrong. It allows 120 s for the work under each fault, but its first five faults never started that clock again. The set-up and six jobs therefore shared one deadline. On a moderately busy machine they took 101 s at 0.7.0, 113 s at 0.8.0 and 119 s after that. Most of the growth is in the sixth job, which runs until it meets a byte cap that has grown from 6 to 11 MB with the estimate. In CI, which starts its heaviest tests together, the first job took 44 s and not 22.

The same failure had shown twice on a very busy machine. It was put down to the load, and nobody measured how little room was left without it.

**Fix.** Each fault starts the clock, as the later ones always did. The shared deadline also caught any stall of over about 20 s in those jobs. The validator of healing keeps that: no 20 s may pass there without a submission, the end of a fault or a new message.

The end of the campaign had the same flaw. Up to 11 jobs, most of them begun after the last fault, shared 120 s, and used 55 and 92 s in two runs. Each now has that time from the end of the one before. The sites must still have mended 120 s after the faults, and silences of over 20 s may add up to 40 s there. The old deadline caught one of 28 to 65 s.

In eight runs on a busy machine, the longest silence was 9 s in the first part and 5 s in the last.

**Review.** An independent, model-run review accepted the first change. It found the second less strict: the old limit on the whole ending was meant, and had not failed. On its advice the check became a validator, covers the final reads, and sums the stalls.

**Cost.** Jobs that get evenly slower, or often hang for under 20 s, fail the campaign only once 120 s pass without any of them ending.

**Tests.** `heals` in `tests/campaign/validators.py`. A falsified record in `test_campaign.py` shows that it catches a silence of 21 s.

# Masked sums send their low bits first

## Problem

A masked integer is random, so it takes as many bits as its total may need. A private pass allowed for a line that turns by twice its largest value. A `secure` residual allowed for one entry that is as long as its whole column.
Masked words were two thirds of a private night's bytes, and three quarters of a cold secure job's.

The trials ran in one process at six sites, with `Layout.small` turned off. The rows are those of `benchmarks/night.py` at a quarter of its rows, columns, tastes and k, which [keeps the cost of noise](large-private-jobs.md#winning-back-the-accuracy): 250,000 x 50,000 at k = 50.

| bits a value | allowed | that a line's largest total needed, on average |
| --- | --- | --- |
| a private night | 6.7 | 4.2 |
| a cold private job's three full passes | 11.1, 7.1, 7.1 | 7.0, 4.8, 4.6 |
| `secure`, cold | 13.7 to 14.5 | 6.7, and 4.4 to 5.4 without the last columns, which have the scouts |

## Options

| option | verdict |
| --- | --- |
| Allow less | A total that wraps around looks like noise, so a trend along one direction would be lost without notice. |
| First a few random sums of each line, which tell its size | It also takes a round trip, and so rough a size needs about two bits of margin (estimate). Not built. |
| Parity over the lines' high bits, which mends some lines with no round trip | When more lines wrap than it can mend, it needs the round trip after all. Not built. |
| **The low bits and a checksum of each line, and then the high bits of the lines that fail** | Chosen, for large jobs. No total changes. |

A checksum is a sum of the high bits of the line's masked integers times public odd numbers. So it shows no more than the masked integers would, and the privacy proof stands as it is.
A line has three of 16 bits. With only one, [wrapped lines passed](bug-wrapped-line-passed-its-checksum.md).

For `secure`, only the owner could take off the expected value before masking, and so spare a mix. But a message would then depend on who owns the strip, and one mask could cover two values. So the owner takes it off the total.

## How many bits go first

These are bits a value in both messages together, without checksums, computed from recorded totals. A private line always gets the four that its noise needs.

| private: the first message has | night | cold: first full pass | second | third |
| --- | --- | --- | --- | --- |
| all, as before | 6.7 | 11.1 | 7.1 | 7.1 |
| only what the noise needs | 4.6 | 11.1 | 6.3 | 5.7 |
| 2 fewer than the line's narrowest span | 4.6 | 9.1 | 5.3 | 5.0 |
| **3 fewer** | 4.3 | 8.1 | 5.9 | 5.4 |
| 4 fewer | 4.5 | 8.1 | 6.2 | 5.7 |

Under `secure`, the coordinator's decision has each column's residual and its allowed error, which give a usual value in steps. Room for 4 times that let 11 to 40% of the lines wrap, and room for 8 times at most 7%. It is 7 times.

## Result

In bits per entry, for the whole job. The private figures are of three secrets, and differ by under 0.3.

| | before | now | of which masked words, before and now |
| --- | --- | --- | --- |
| private night | 13.9 | 10.5 | 9.4, 6.0 |
| private cold job | 58.5 | 49.5 | 38.6, 29.5 |
| secure night | 36.1 | 27.3 | 21.9, 13.0 |
| secure cold job | 121.1 | 68.9 | 94.2, 41.9 |

Half a bit of the private night's gain has another cause: the scouts' values used to cross twice, once with the components' width and once with their own.
At the benchmark's full size on real nodes, in one run, a night sent 9.6 bits for 13.1, and a cold job 54.2 for 59.7.

**It costs** one more round trip in each round, and masks of 32 bits for 16. A holder keeps the high bits of a strip until its owner has answered.
The secure jobs had the same captured variance to seven digits, and a test compares their bits. They took 14.8 and 11.3 CPU s for 12.3 and 10.6, in one pair of runs on a busy machine.

## The limit

The goal of 6 bits a night is missed, and no coding reaches it. A pass at k = 200 has 1.33 values an entry. Six sites' noise alone takes 4 bits of each on the way to the owner, and the answer takes 1.8.
That is 7.7 bits before any small sum. Less needs a pass over fewer directions, or one without masks, which has five times the noise's variance.

A cold job's 30 is missed for the same reason. Its three full passes cannot take under 23 bits, and the first of them has a signal far above its noise.

Not built: each site sends its whole Gram matrices to all others, which is 1.1 bits of the night above and 6.0 of the cold job. Through owners that would be about a third, for one more crossing each time.

# A wrapped line passed its checksum

**Found by** a review of the known issues against the sizes of a real job.

**How it showed.** In a large masked sum, sites send the [low bits first](low-bits-first.md), and the owner asks for the high bits of the lines that fail a checksum.
A line with two or more wrapped values passed once in 32,768 times, and so did every line whose values had wrapped around a multiple of 65,536 times. Its item then got a wrong step in that round.
At 8M items, where up to a third of the lines wrap, that is dozens of items in each round.

**Cause.** The one checksum had 16 bits beyond the low ones.

| option | verdict |
| --- | --- |
| One checksum of 64 bits | Masks cancel only within their word, so all would need 64 bits, which doubles the key stream. |
| One strong checksum for each strip | It tells that some line is wrong, and mending that takes a third round trip. |
| Three of the old kind | Each repeats the low bits, which the owner already has: 63 bits a line for 21. |
| **Three checksums of only the high bits** | Chosen: 48 bits a line. |

**Fix.** The owner knows the sum of the sites' low fields with its carries, so it knows what their high bits must add up to if nothing has wrapped. A checksum is as wide as the line's high bits, and at least 16 bits.
So a single wrapped value always fails, and several pass with a chance of 2^-45. The widest job has about 2^30 lines in all its rounds.

**Cost.** A strip of 8,192 x 266 values with five low bits grew from 1,383,457 to 1,411,105 bytes, or 2%. Splitting it took 38 ms for 30 to 39, and checking it 29 to 36 ms for 31 to 37, in two pairs of runs on a busy machine.

**Test.** `test_none_of_a_million_wrapped_lines_passes_its_checksums` in `tests/algorithm/test_low_first.py`.

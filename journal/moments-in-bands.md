# The moments in bands

**Problem.** At 8M columns, on 8 four-core nodes a site, pooling the moments took 9.5 s with the cores 30% busy and
the links idle. Each of 977 strips took a call to every node and two stored messages, and then every node fetched
every answer.

A strip is sized for 254 values a column, and the moments have three. So they travel in bands of up to 65,536
columns, the most that 16-bit items allow: 123 parts. Sums of counts go as narrow integers, less the count where
they are near it, and noised spreads as multiples of their unit. With 500 ones a column over six sites:

| policy | bits a column, to the owner | and back | a site's CPU seconds | and at each node |
| --- | --- | --- | --- | --- |
| open | 5.3 | 9.6 | 0.5 | 0.1 to 0.4 |
| private | 13.5 | 16.1 | 1.7, of which the noise is 1.1 | 0.2 to 0.4 |

These are ten bands in one process, times 12.3. They leave out calls, disks and counting the shards' entries.

**Long binary rows.** Sorting a shard's entries by strip copied all of them, and summed into 24 bytes a column.
A row's columns ascend, so a cursor for each row can walk one band at a time with no copy. Counters are bytes, which
keeps a band in the cache, and each overflow is listed. That takes 1.9 ns an entry on a busy core (1,200 rows of
80,000 entries), and keeps one byte a column. Shards with other values still sort a copy.

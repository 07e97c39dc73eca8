# Checksums of scratch files

## The problem

Beyond its memory budget, a node keeps a job's arrays in mapped files. Only the tiles that last between jobs had a checksum, and only the next job looked at it.
So a disk that damaged a file while a job ran could change the committed version, and nothing said so. An expected-failure test showed it: one byte written into a spilled file came back from `Scratch.get`.

A checksum alone does not end this. Arrays are mapped, so a kernel reads the disk at any time, and what it made has soon spread to other nodes' caches and into messages, which are written once.

## Options

| option | why not |
| --- | --- |
| Check a file each time that it is handed out. | Scores are handed out once for each strip. And a reader keeps its array, so damage after the check still passes. |
| Check all files before each message leaves. | Rigorous, but it reads the scratch once more for each round at the least, and stops the strips from overlapping the links. |
| On a mismatch, compute only that part again. | Nothing says whether the part was read before the damage or after it. If after, the result is wrong. |
| On a mismatch, refuse the job. | Right, but 45 of the 54 jobs below would have been refused for nothing. |
| **On a mismatch, start over and compare the messages.** | Chosen. |

## The design

- A file gets a CRC-32 when it is written. An allocated array gets one after each change, and is checked before the next (`Site.changing`).
- It is checked before its first use in each phase. That read also brings its pages in, so it costs no second read of the disk, and most damage is found before anything is made from it.
- It is checked after its last use: before the file is used again or closed, and else before the site holds the version. So every read has a later check.
- A node that finds damage raises a count in the site log. Every node then gives up all its scratch, lasting tiles too, since tiles by column are made from other nodes' tiles by row.
- A job that began under a lower count makes all of the site's messages again. Bits repeat, and the border already refuses other bytes under a used name.
  So the job goes on if they are the same, and is refused only if a wrong message was really stored.
- A node that finds damage twice in ten minutes is left out of the next attempt, so a bad disk cannot hold a job in a loop.
- `farspan fit` keeps its only copy of messages in scratch, so it ends with an error that names the disk.

The lasting tiles' own checksum went, as this covers them.

## Results

One bit was flipped in every scratch file of one worker, at nine moments of a job, under both policies, three times each (`tests/engine/test_damage.py` with more shares).
45 jobs committed the bits of a job without faults, 9 were refused with the cause, and none gave another result.

A job that fits in memory pays one call to each node. The worst case was timed with a budget of 1 MB, so that everything spills: 200,000 x 100,000, 100 entries a row, k = 64, three rounds,
two sites, on a busy machine. Old and new ran alternately, three times each with two jobs: 19.4 to 22.1 CPU seconds before, and 23.7 to 27.9 after. CRC-32 ran at 3.3 to 3.9 GB/s there.

| check | GB a job | CPU seconds |
| --- | --- | --- |
| of scores, around each range of columns | 13.1 | 3.4 |
| before the first use in a phase | 2.3 | 0.7 |
| before a file is used again or closed | 1.2 | 0.3 |
| before the version is held | 1.0 | 0.3 |

The first line is large because so small a budget cuts a pass into 13 ranges. The last is the only extra read of the disk, and is on the critical path.

## A node that dies before its check

The first trial flipped 100 bytes of each file. In 1 of 18 jobs, the worker made a wrong message, and then crashed on a damaged tile before any check.
Its files have no names and went with it, so the others carried on. The comparison of the sites' hashes happened to stop that job, but it need not.

So damage could pass if it appeared after a phase's check, at a node that died before the next one. We first listed that as an open bug, since each fix costs something.

| option | cost |
| --- | --- |
| Every message waits for a check of all files. | Every job that spills reads its disks at least twice as much. |
| Read each value into memory, and check it there before its use. | Nothing in principle, and a damaged file would be a plain miss of the cache. But the tiles by column are read a strip at a time from all shards at once, so it needs another layout. |
| **Files that are lost with their node count as damaged.** | A job that spills and loses a node makes its site's messages again, in place of resuming from its checkpoint. Nothing crosses the links twice. |

We chose the last, since only a job with a fault pays for it. A node says in the site log that it has files, before it reads the first, and withdraws that once all have passed their last check.
The leader counts a finding if a listed node is down when an attempt begins, or does not answer the last check. A restarted node counts one if the log lists its earlier process.
A job that fits in memory logs nothing, and resumes as before.

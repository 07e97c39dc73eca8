# A flipped header bit kept a node down, and two hung disks stalled a site

**Found in** the project's own records, and shown on real processes by an independent, model-run test.

**The header.** SQLite's header has no checksum. A flipped bit in its write version made the file read-only, so the node never became ready. One in its user version looked like a later
format, so the node exited at each start. Both now count as damage, and the log is copied afresh. A format that is one bit from ours is safe to take for damage, because a later release also changes the
folder's label. Trying a write at the start was the first idea, but it cannot tell such a header from a disk that is mounted read-only.
`test_after_any_flipped_bit_of_the_header_the_log_takes_writes` shows it.

**Hung disks.** Only a lone hung disk was left out, since several suggest load. With two of five hung, a job ran past a minute. Now any number under half is left out.
`tests/sitelog/test_hung_disks.py` shows it.

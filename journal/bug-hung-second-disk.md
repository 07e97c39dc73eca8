# A second disk that hung stalled every job

**Found by** two independent, model-run tests, of the core and of the operator's tools, with preloaded libraries below real nodes.

**How it showed.** `scratch` and `tiles` were links to a second disk, which hung. At a follower, each job that spilled waited until its deadline. At the leader, every job did, since planning asks for
that disk's free space. `status` called the site healthy.

**Cause.** [The watch](stragglers.md#a-hung-disk) tried a small write only after a durable write had taken long, and only on the first disk. Nothing on a second disk is durable.

**Fix.** Each of the two folders that is a link or a mount point gets a trial every 2 s: one byte, synced, in a file without a name. If that takes over 6 s, the node counts as down, as for its first
disk, and its message names the folder. A node with one disk does no more than before.

**Timing every call** on the second disk was the other way. But the two tests had already hung on different calls (`pwrite`, `statvfs`, `open`), and each later call would have to remember it. A
standing trial also finds the disk before a job does.

**Test.** `test_a_node_is_left_out_while_its_second_disk_hangs`.

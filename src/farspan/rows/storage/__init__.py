"""Files on the nodes' disks: their copies, repair, compaction and removal."""

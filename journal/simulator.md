# One proxy process for all links, and nodes forked from one parent

## Problem

Every test and benchmark needs 18 or more real processes behind 30 capped links, without root, on as
few as two cores. The emulation must not be what gets measured, and nothing may be left running.

## Links

A proxy that sleeps between writes loses bandwidth whenever the machine is busy, which is exactly
when a job runs. So each link books slots on its own clock: a slice starts when it arrived or when the
wire fell free, whichever is later. As long as the proxy is late by less than the link's delay, 40 ms
or more, the receiver cannot tell.

With 25 MB on each of 30 links at once, which takes 4.0 s at the cap plus up to 0.375 s of handshake and
delay, transfers ended after 4.13 to 4.41 s. The proxy used 43% of one core. Uncapped, it carries 500 MB/s.
One process was enough, and it makes a shared uplink a plain variable.

A cut holds bytes rather than dropping them. Dropping them from a stream that stays open is a fault
that TCP cannot have.

**Wrong at first:** only the accepted socket had a small receive buffer. Bulk data flows back from the
dialled node, so the kernel queued up to 6 MB there, a second's worth, in front of small answers.

## Processes

Each node imports numba and loads its kernels. A nursery process does that once and forks the nodes,
so six sites of three are ready in about 3 s, and a restart costs no import. A node that needs other
environment variables, such as another BLAS kernel, is started afresh.

The nursery and the proxy read requests from a pipe, and stop when it ends. That covers `kill -9` of
their owner, which no signal handler can, and paused nodes, which cannot watch a pipe themselves.

Ports are bound, but not listened on, for the federation's whole life. Picking a free port and
releasing it would race with other test processes, above all while a node is down.

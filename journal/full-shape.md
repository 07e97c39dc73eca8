# Running 40M x 8M x 200

The figures that stand are in `docs/performance.md`. This is how they came about. Every line is one run.

## Zipf: 437 s at the first try, with three faults

- The network inside a site was the bottleneck, not the links: 103 s of the local SVD's 127 s had
  transfers pending. Each node sends its part of X'Z for nearly every column, about 6 GB a pass.
  Ordinary rounds now use a fixed point that resolves 11 bits below the size that chance gives a product,
  so most rows of a part fit into int16. The gain was not isolated, since the later runs had other data.
- Nodes peaked at 2,280 MiB on a 2 GiB budget that was split in quarters. Fifths gave 2,229 MiB at the
  gateways, with dense loadings. Sixths gave 1,983 MiB.
- Nine nodes or more were called slow while they mostly waited, and each call cost a replay. A node must
  now also be busy for half of the wall time.

## Equal popularity: abandoned at 1,040 s, then 983 s

The first run lost its largest site's leader in round 2, on purpose. That round took about 130 s
instead of 92. By round 5 the messages came to 14 GB a site. All were on the gateway and on the one node
that took the copies, and both disks filled. The job went on, but each full node's work was replayed
elsewhere, round 5 took 204 s, and the run was stopped in round 6. Copies now go round the nodes, and the
gateway stops storing when it has 4 GiB left. Both runs had the same error estimate after round 4, to 16
digits, through different faults.

The second run's rounds were slower than the first's early ones: 99 to 127 s against 92 to 105. The cause
was not found. Smaller memory shares mean that each step is decoded more often, and spread copies add traffic.

Six rounds are probably two too many. The captured share was 0.070249, 0.070287, 0.070292 and 0.070293
after rounds 2 to 5, so round 3 was within about 0.01% of where it ended. The stop rule held on because
eigenvalues k to m are close, where it distrusts small residuals, and the same closeness makes the
rounding finer: 51 bits an entry. Loosening it is what missed 0.46% on near-ties, so it was left alone.

## More nodes

At 1% fill, 3, 6 and 12 nodes a site took 85, 76 and 49 s. An earlier commit on one-core machines took
135 s with 3. The input was too small to keep compute the limit, and nothing was tried to improve it.
Shards move off a node only when it is 2x slower than its site's others, so a slow machine that carries a
whole site, or half of one, sets everyone's pace.

## The cost model

The first form had free weights for arithmetic, streaming and set-up. It gave arithmetic a weight of
zero, which would have made the projection meaningless. The second fixes set-up at 80 ns an entry and frees
a cost for each pass; arithmetic then gets 1.04. That form was chosen after seeing all five runs, so its
held-out errors flatter it.

A shard of the full target has 800 rows, where the kernel does 11 GFLOP/s, against 22 at 3,200 rows.
Taller shards need a build that streams, since one already takes 4 GB.

## Next

1. Cut the traffic inside a site, with a two-dimensional grid or one local pass.
2. A stop rule that tells a smooth, slowly falling spectrum from a near-tie.
3. Checkpoints of the scores and W every few rounds, so that a late loss does not replay them all.

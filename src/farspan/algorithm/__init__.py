"""The numerical method: a loop of products with a site's rows and sums across the sites.

It does no I/O and reads no clock. Start at `solve` and `loop`; docs/algorithm.md has the overview.
X stands for the centred rows, C for X'X, S for some directions, and Z for their scores X S.

The code uses these names:

- A *shard* is a range of rows, a *strip* a range of columns, and a *band* a wider range of columns.
- *Tiles* are a shard as the kernels read it. A *crowded* shard is dense enough for one copy of its
  tiles to serve both X S and X'Z.
- *Spares* are the oversampling directions beyond the k components.
- *Scouts* are directions that search for components which the first estimate lacks.
- *Probes* are fixed random directions, which estimate lengths by random projection.
- A site's *summary* is its truncated SVD.
- A *night* is a warm job, which starts from its parent version.
"""

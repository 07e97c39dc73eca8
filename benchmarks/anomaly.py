"""How well the anomaly tells made-up bots from honest rows, when the job has seen both.

python -m benchmarks.anomaly [ROWS.npz | tastes | zipf | equal | faint] [--k 64] [--policy open]

Each kind of bot is a quarter of a percent of the rows. `fraud_score` is shown beside it.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import scipy.sparse as sp

from farspan.inputs.generate import Recipe, matrix
from farspan.scores.api import OUTLIER_ANOMALY
from farspan.specs import Weighting
from tests.scores.bots import areas, bots_among, labelled
from tests.scores.support import read, sites_in, users

GENERATED = {
    "tastes": lambda: users(60_000, 10_000, tastes=20),
    "zipf": lambda: matrix(Recipe(60_000, 50_000, 100, sites=1), 0),
    "equal": lambda: matrix(Recipe(60_000, 5000, 50, "equal", sites=1, tastes=40), 0),
    "faint": lambda: matrix(Recipe(30_000, 3000, 80, "equal", sites=1, seed=43, tastes=24), 0),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("rows")
    parser.add_argument("--k", type=int, default=64)
    parser.add_argument("--policy", default="open")
    options = parser.parse_args()
    honest = GENERATED.get(options.rows, lambda: sp.csr_array(sp.load_npz(options.rows)))()
    keys, rows = labelled(honest, bots_among(honest, max(25, honest.shape[0] // 400)))
    with tempfile.TemporaryDirectory() as name, sites_in(name, options.policy) as sites:
        sites.declare("d", rows.shape[1])
        for site, client in enumerate([sites.here, sites.there]):
            sites.put("d", keys[site::2], rows[site::2], client)
        model = sites.fit("m", "d", options.k, weighting=Weighting(values="log1p"))
        lines = {}
        for client in sites.here, sites.there:
            client.model("m", wait_s=60)
            client.scores.write("m", out := Path(name, "scores"))
            lines |= read(out)
        anomalies = np.array([lines[key]["anomaly"] for key in keys])
        for what, values in ("anomaly", anomalies), ("fraud_score", model.fraud_score(rows)):
            print(what, ", ".join(f"{kind} {auc:.3f}" for kind, auc in areas(keys, values).items()))
    kinds = np.array([key.partition("-")[0] for key in keys])
    listed = {kind: np.mean(anomalies[kinds == kind] >= OUTLIER_ANOMALY) for kind in {*kinds}}
    print("listed:", ", ".join(f"{kind} {share:.2%}" for kind, share in sorted(listed.items())))


if __name__ == "__main__":
    main()

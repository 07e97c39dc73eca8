"""Made-up bots among some honest rows."""

import numpy as np
import scipy.sparse as sp

FARM_PLAYS, CRAWLER_LENGTHS = 2000, 20


def bots_among(honest, count, seed=0):
    """By kind, so many rows of each. Random ones are as long as honest ones, with their values."""
    rng, width, lengths = np.random.default_rng(seed), honest.shape[1], np.diff(honest.indptr)
    counts = np.bincount(honest.indices, minlength=width)

    def rows(columns, values):
        indptr = np.cumsum([0, *map(len, columns)])
        data = np.broadcast_to(values(indptr[-1]), indptr[-1]).astype("f4")
        return sp.csr_array(
            (data, np.concatenate(columns), indptr), (count, width)
        ).sorted_indices()

    def random(chances):
        sizes = rng.choice(lengths[lengths > 0], count)
        columns = [rng.choice(width, size, replace=False, p=chances) for size in sizes]
        return rows(columns, lambda size: rng.choice(honest.data, size))

    liked = (honest[[row]].indices for row in rng.choice(np.flatnonzero(lengths >= 3), count))
    crawled = min(width // 2, int(CRAWLER_LENGTHS * lengths.mean()))
    return {
        "random": random(None),
        "popular": random(counts / counts.sum()),
        "farm": rows(
            [rng.choice(items, 3, replace=False) for items in liked], lambda _: FARM_PLAYS
        ),
        "crawler": rows([rng.choice(width, crawled, False) for _ in range(count)], lambda _: 1),
    }


def labelled(honest, bots):
    """The keys and rows of all. A key starts with its row's kind."""
    kinds = {"honest": honest, **bots}
    keys = [f"{kind}-{n}" for kind, rows in kinds.items() for n in range(rows.shape[0])]
    return keys, sp.csr_array(sp.vstack(list(kinds.values())))


def areas(keys, anomalies):
    """By kind of bot, the area under the ROC curve against the honest rows."""
    from sklearn.metrics import roc_auc_score

    kinds, anomalies = np.array([key.partition("-")[0] for key in keys]), np.asarray(anomalies)
    chosen = {kind: np.isin(kinds, [kind, "honest"]) for kind in sorted({*kinds} - {"honest"})}
    return {str(k): roc_auc_score(kinds[own] == k, anomalies[own]) for k, own in chosen.items()}

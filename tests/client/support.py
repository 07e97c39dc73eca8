"""Models that are fitted in this process, and need no site."""

import numpy as np

from farspan import Model
from farspan.client.items import LocalCatalogue
from farspan.client.local import LocalVersion
from farspan.parameters import Parameters
from farspan.versions.block import mean_products
from tests.versions.support import manifest_for


def model_of(loadings, mean, variance, names=None, **options):
    whole = Parameters(np.ascontiguousarray(loadings, "f4"), mean.astype("f4"))
    manifest = manifest_for(1, whole, [], 8192, explained_variance=variance.tolist())
    version = LocalVersion(manifest, whole, mean_products(whole))
    return Model(version, LocalCatalogue(names), **options)


def fitted(x, k, names=None, **options):
    """PCA of sparse float32 rows by subspace iteration, which is good enough for readers' tests."""
    mean = x.sum(axis=0) / x.shape[0]
    w = np.random.default_rng(0).standard_normal((x.shape[1], k + k // 8 + 2), "f4")
    for _ in range(6):
        w = x.T @ (x @ w - mean @ w)
        squares, axes = np.linalg.eigh((w.T @ w).astype("f8"))
        w = w @ (axes / np.sqrt(squares)).astype("f4")
    z = x @ w - mean @ w
    variance, axes = np.linalg.eigh((z.T @ z).astype("f8") / (x.shape[0] - 1))
    loadings = w @ axes[:, ::-1][:, :k].astype("f4")
    return model_of(loadings, mean, variance[::-1][:k], names, **options)

"""Users whose tastes and items change from night to night, and a label to learn about them."""

import numpy as np
import scipy.sparse

NIGHTS = 30
TASTES = 12


class Shop:
    """Each night, `new` items arrive and the `gone` oldest leave."""

    def __init__(self, items=600, new=10, gone=5, seed=0):
        self._rng = rng = np.random.default_rng(seed)
        self._items, self._new, self._gone = items, new, gone
        self._taste = rng.integers(TASTES, size=self.width(NIGHTS))
        self._appeal = rng.pareto(2, self.width(NIGHTS)).clip(max=10) + 0.3
        self._fashion = np.exp(np.cumsum(rng.normal(0, 0.08, (NIGHTS + 1, TASTES)), axis=0))
        self._effect = rng.normal(size=TASTES)

    def width(self, night):
        return self._items + night * self._new

    def users(self, count, night):
        """Their rows (count, width), and their labels."""
        rng, width = self._rng, self.width(night)
        tastes = rng.dirichlet(2 * self._fashion[night] / self._fashion[night].sum(), count)
        appeal = self._appeal[:width] * (np.arange(width) >= night * self._gone)
        picks = (self._taste[:width] == np.arange(TASTES)[:, None]) * appeal
        chances = 20 * tastes @ (picks / picks.sum(axis=1, keepdims=True))
        rows = scipy.sparse.csr_array((rng.random(chances.shape) < chances).astype(np.float32))
        return rows, 4 * tastes @ (self._effect - self._effect.mean()) + rng.logistic(
            size=count
        ) > 0

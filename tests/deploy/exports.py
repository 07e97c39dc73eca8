"""A night's export, with two tastes."""

import numpy as np

ITEMS = [f"item-{number}" for number in range(40)]
USERS = 300


def write_night(folder, night, site):
    rng = np.random.default_rng(list(f"{site}{night}".encode()))
    tastes = np.random.default_rng(0).random((2, len(ITEMS))) ** 4 * [[9], [4]]
    clicks = np.rint(rng.uniform(0.2, 1, (USERS, 2)) @ tastes).astype(int)
    lines = (f"{site}-{u},{ITEMS[i]},{clicks[u, i]}\n" for u, i in np.argwhere(clicks))
    (folder / night).mkdir(parents=True, exist_ok=True)
    (folder / night / "clicks.csv").write_text("user,item,count\n" + "".join(lines))

"""A copy of an export that broke off is not a model."""

import shutil

import pytest

from farspan import Model
from farspan.errors import BadInput
from tests.scores.support import keys, sites_in, users


def test_the_rotation_of_another_version_is_refused(tmp_path):
    with sites_in(tmp_path / "sim") as sites:
        sites.fill("d", users(500))
        sites.fit("d")
        for seed, name in enumerate(["old", "new"], 1):
            sites.put("d", keys(500), users(500, seed=seed))
            sites.fit("d").save(tmp_path / name)
    assert Model.load(tmp_path / "new").rotation_ is not None
    shutil.copy(tmp_path / "old" / "rotation.npy", tmp_path / "new")
    with pytest.raises(BadInput, match=r"rotation\.npy was changed"):
        Model.load(tmp_path / "new")

"""A node whose files have lost their content mends them before it counts as made good."""

import shutil

import pytest

from tests.jobs.stage import on_stage
from tests.jobs.test_restores import noted
from tests.support.site import eventually


@pytest.mark.parametrize("moved", [False, True])
@on_stage()
async def test_files_that_a_power_cut_has_emptied_are_copied_again(stage, moved):
    await stage.commit("j")
    await noted(stage, "b")
    site = stage.cluster["b"]
    (file,) = stage.services("b").rows.store.state.files.values()
    (held,) = stage.services("b").versions._table.state.every()
    node = min(file.copies.keys() & held.holders[0])
    folder = site.data_dir(node)
    await site.stop(node)
    if moved:
        folder.rename(old := folder.with_suffix(".old"))
        shutil.copytree(old, folder)
    for path in (folder / "rows" / file.copies[node], folder / "versions" / held.files()[0]):
        path.write_bytes(bytes(path.stat().st_size if moved else 0))
    await site.restart(node)
    services = site.services[node]
    await eventually(lambda: not (services.rows.sweeper.chore() or services.versions.chore()))
    (file,) = services.rows.store.state.files.values()
    rows = [site.data_dir(each) / "rows" / copy for each, copy in file.copies.items()]
    blocks = [site.data_dir(each) / "versions" / held.files()[0] for each in site.nodes]
    for paths in (rows, blocks):
        assert sum(path.exists() and any(path.read_bytes()) for path in paths) >= 2

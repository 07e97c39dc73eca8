"""Open bugs of loads and erasures that are run again. Each test fails until its bug is fixed."""

import asyncio
from contextlib import suppress

import pytest

from farspan.client import loading
from farspan.errors import Conflict
from farspan.jobs.api import Resume
from tests.inputs import test_reruns
from tests.inputs.test_grown import write_csv
from tests.inputs.test_late_erasures import destroy, erase, row_files, to_repeat
from tests.inputs.test_old_files import ANN, BO, aged
from tests.jobs.stage import on_stage
from tests.jobs.test_repeats_after_a_restore import load, loss
from tests.jobs.test_restores import noted

at_a_site = test_reruns.at_a_site


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


def export(folder, old, new):
    """An undated folder, with a file of 8 days ago and one of 3 days ago."""
    folder.mkdir()
    for days, lines in (8, old), (3, new):
        aged(write_csv(folder / f"{days}.csv", lines), days * 86_400)
    return folder


@known("a batch whose load was lost is refused only if the site made the load's id")
@on_stage()
async def test_a_named_loader_that_outlives_a_restore_loses_no_rows(stage, monkeypatch):
    loop, send = asyncio.get_running_loop(), loading._send

    def after_a_restore(*arguments):
        monkeypatch.setattr(loading, "_send", send)
        asyncio.run_coroutine_threadsafe(stage.lose("b"), loop).result()
        return send(*arguments)

    await noted(stage, "b")
    await stage.back_up("b")
    await load(stage, 1, load_id="monday")
    monkeypatch.setattr(loading, "_send", after_a_restore)
    with suppress(Conflict):
        await load(stage, 4, load_id="tuesday")
    await loss(stage)
    await load(stage, 1, load_id="monday")
    await load(stage, 4, load_id="tuesday")
    await stage.operator["b"].resume(Resume(rows="reloaded"))
    version = (await stage.commit("j")).version
    assert (await stage.services("a").versions.items("m", version, 2, 3)).mean.tolist() == [4]


@known("the site dates all lines of a load by its newest file")
def test_a_day_mended_forward_erases_the_users_of_a_folder_s_old_file(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        folder = export(tmp_path / "export", [ANN], [BO])
        erase(site, 10)
        loading.ingest(site.connection, "d", folder, load_id="export")
        try:
            erase(site, 5)
        except Conflict:  # the documented answer where a user may have newer lines
            return
        site.check([BO])


@known("a loader that knows every item neither sends the list nor looks for its earlier run")
def test_a_rerun_for_a_lost_list_undoes_no_later_load_once_its_item_is_added(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        before = row_files(site)
        site.client.await_items("d", ["new"])
        files, lines = row_files(site) - before, [("ann", "a", 1), ("ann", "new", 2)]
        site.load(lines, unknown_items="skip")
        site.load([("ann", "a", 4)], op="add")
        site.client.add_items("d", ["new"])
        destroy(site, files, 1)
        site.load(lines, unknown_items="skip")
        site.check([*lines, ("ann", "a", 4)])


@known("after the first rerun, the site cannot work out what the batch first held")
def test_a_folder_can_be_loaded_again_after_each_of_two_mended_erasures(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        users, back = ["ann", "cy"], [("ann", 1, 4), ("cy", 1, 8)]
        folder = export(tmp_path / "export", [ANN, BO, ("cy", 0, 2)], back)
        for user in users:
            erase(site, 0, [user], user)
        loading.ingest(site.connection, "d", folder, load_id="export")
        for user in users:
            erase(site, 5, [user], user)
            with suppress(Conflict):
                loading.ingest(site.connection, "d", folder, load_id="export")
            assert not to_repeat(site), f"the rerun for {user} was refused"
        site.check([BO, *back])

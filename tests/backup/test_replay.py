"""Between a restore and `site resume`, a site takes only what it has lost."""

import pytest

from farspan.client import loading
from farspan.errors import Conflict, NotReady
from farspan.rows.batch import Batch
from tests.backup.staged import backups, resume, wipe
from tests.backup.support import ROWS, SITE, matrix, site_in
from tests.jobs.stage import SITES, on_stage
from tests.support.site import eventually


def test_a_loader_that_outlives_a_restore_is_refused(tmp_path, monkeypatch):
    def restore_before_the_commit(rows, *arguments):
        monkeypatch.undo()
        site.backups.back_up(store)  # so the backup has the load, staged
        site.federation.wipe(SITE)
        site.federation.wait_ready()
        assert site.backups.restore(store).datasets["d"].loads == ["load-0"]
        return rows.commit_load(*arguments)

    store = tmp_path / "store"
    with site_in(tmp_path / "site") as site:
        site.declare()
        site.load(0)
        monkeypatch.setattr(loading.RowsClient, "commit_load", restore_before_the_commit)
        with pytest.raises(Conflict, match="or the site was restored"):
            site.load(1)
        with pytest.raises(NotReady, match="--replay"):
            site.load(1)
        batch = Batch.from_matrix([f"2-{row}" for row in range(ROWS)], matrix(2))
        with pytest.raises(NotReady, match="--replay"):
            site.client.rows.put("d", "program", batch)
        site.load(1, replay=True)
        site.client.rows.put("d", "program", batch, replay=True)
        site.resume()
        site.load(3)
        site.check_has(range(4))


def test_a_lone_site_must_repeat_the_erasures_of_a_later_backup(tmp_path):
    store, keys = tmp_path / "store", [f"1-{row}" for row in range(ROWS)]
    with site_in(tmp_path / "site") as site:
        site.declare()
        site.load(0)
        site.load(1)
        older = site.backups.back_up(store).backup
        assert site.client.rows.erase("d", keys, batch_id="request").found == ROWS
        site.backups.back_up(store)
        site.federation.wipe(SITE)
        site.federation.wait_ready()
        assert site.backups.restore(store, backup=older.name).datasets["d"].last_bar is None
        with pytest.raises(Conflict, match=f"erasure request of {ROWS} keys"):
            site.resume()
        site.client.rows.erase("d", keys)
        site.resume()
        site.check_has([0])


@on_stage()
async def test_an_erasure_after_the_backup_must_be_repeated(stage, store):
    await stage.put("b", "kept")
    await backups(stage, "b").back_up(store)
    await stage.rows["b"].erase("d", ["first"], batch_id="request")
    notes = stage.services("a").jobs.site.host.log._replica.machine.table("erasure_notes")
    await eventually(lambda: notes.state.heard.get("b"))
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    with pytest.raises(Conflict, match="erasure request of 1 key"):
        await resume(stage, "b")
    with pytest.raises(NotReady, match="--replay"):
        await stage.put("b", "new")
    await stage.rows["b"].erase("d", ["first"])
    await resume(stage, "b")
    assert (await stage.commit("j")).solution.rows == len(SITES)

"""This release restores the backups of every release before it, on new machines with new keys."""

import shutil
from functools import partial
from pathlib import Path

import pytest

from farspan import Client
from farspan.backup.api import Reached
from farspan.client.operator import OperatorClient
from farspan.errors import BadInput
from farspan.jobs.api import Resume
from farspan.sim.federation import Federation
from tests.backup.stored.__main__ import ERASED, ITEMS, SITES, USERS, fit, lines
from tests.support.waiting import until

ARCHIVES = sorted((Path(__file__).parent / "stored").glob("*.tar.xz"))
UNSIGNED = {"4a727ce.tar.xz", "9357f75.tar.xz", "f1e2299.tar.xz"}
YEAR_S = 365 * 86_400


@pytest.mark.parametrize("years", [-5, 20])
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_stored_backup_is_restored_whole(archive, years, tmp_path):
    shutil.unpack_archive(archive, store := tmp_path / "store", filter="data")
    with Federation(tmp_path / "new", SITES, wan=None, policy="open", threads=1) as federation:
        reached, clients = {}, [Client(federation.connect(site)) for site in SITES]
        for site, client in zip(SITES, clients, strict=True):
            federation.skew_clock(site, offset_s=years * YEAR_S)
            restore = partial(client.backups.restore, store, key_file=store / f"{site}.key")
            if unsigned := archive.name in UNSIGNED:
                with pytest.raises(BadInput, match=r"is not signed.*--trusted"):
                    restore()
            reached[site] = restore(trusted=unsigned).datasets
        east = clients[0]
        assert east.rows.catalogue("d") == ITEMS
        assert reached["east"] == {"d": Reached(["monday", "tuesday"], None, "request")}
        assert east.model("m", 1).n_samples_ == 3 * USERS
        assert any(line.job for line in east.audit.crossings())
        for client in clients:
            operator = OperatorClient(client.connection)
            until(lambda: not operator.sites().catching_up_with)  # noqa: B023
            operator.resume(Resume(rows="reloaded"))
        east.ingest("d", lines("monday"), load_id="monday")  # it is known, and revives nobody
        east.ingest("d", lines("wednesday"), load_id="wednesday")
        model = fit(east)
        sums = [4 * (USERS + sum(range(USERS)) * (item + 1)) - 1 for item in range(len(ITEMS))]
        assert (model.manifest.parent, model.n_samples_) == (1, 4 * USERS - len([ERASED]))
        assert (model.mean_ * model.n_samples_).round().tolist() == sums

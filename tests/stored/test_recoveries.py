"""This release finishes a recovery that an earlier one began, and forgets nothing that is owed."""

import shutil
from datetime import datetime

import pytest

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.errors import Conflict
from farspan.jobs.api import Resume
from farspan.sim.federation import Federation
from tests.stored.folders import FORMS, PATIENCE_S, start_from
from tests.stored.recovery import (
    DAY,
    EAST,
    FOLDER,
    WEST,
    catch_up,
    erase_a_list,
    load_in_full,
    load_late,
    put,
    spent,
)
from tests.stored.survey import SITES
from tests.support.waiting import until

ONLY_THE_LOST_ERASURE = r"^[^:;]*dataset d: erasure lost of 1 key, made at \S+\. (?!.* erasure )"


def start_at_its_own_time(federation, folder):
    """A day later, the open erasure would be dropped as idle."""
    backed_up = max(folder.glob("store/*/manifests/*")).name.partition("-")[2]
    start_from(federation, folder, datetime.fromisoformat(backed_up).timestamp() + 600)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("archive", sorted(FOLDER.glob("*.tar.xz")), ids=lambda path: path.name)
def test_a_recovery_that_was_under_way_ends_right(archive, form, tmp_path):
    shutil.unpack_archive(archive, tmp_path, filter="data")
    with Federation(tmp_path / "sites", SITES, wan=None, threads=1) as federation:
        start_at_its_own_time(federation, tmp_path / form)
        east = Client(federation.connect(EAST))
        operator, rows = OperatorClient(east.connection), east.rows
        catch_up(east)
        with pytest.raises(Conflict, match=ONLY_THE_LOST_ERASURE):
            operator.resume(Resume(rows="reloaded"))
        rows.erase("d", ["bo"], batch_id="lost")
        with pytest.raises(Conflict, match=r"dropped load new.*a robot.*listed load old"):
            operator.resume(Resume(rows="reloaded"))
        put(east, "dropped", "new", replay=True), put(east, "listed", "old", replay=True)
        rows.quarantine("dropped", "new")
        erased = erase_a_list(east)
        assert erased.found == 200 and erased.batches_found == erased.batches > 1
        load_in_full(east, replay=True)
        assert [rows.erase("full", [key]).found for key in ("old", "meanwhile")] == [0, 1]
        if archive.name not in ("0.9.0.tar.xz", "0.10.0.tar.xz"):  # which kept no notes of loads
            with pytest.raises(Conflict, match="dataset d: load late"):
                operator.resume(Resume(rows="reloaded"))
            load_late(east, replay=True)
        losses = operator.resume(Resume(rows="reloaded"))

        rows.erase("d", ["ann"], batch_id="new")
        # The first recovery repeated it under another id.
        rows.readmit("d", ["ann"], DAY, "back", purged=True)
        assert put(east, "d", "ann", as_of=DAY).erased_rows == 1
        assert not east.backups.back_up(tmp_path / form / "store").backup.unsettled
        assert operator.losses() == list(losses)

        federation.wipe(EAST)  # so that only the other site knows of its renewal
        federation.wait_ready(EAST)
        until(lambda: any(not loss.settlement for loss in operator.losses()), PATIENCE_S)
        catch_up(east)
        operator.resume(Resume(rows="lost", accept_lost_erasures=True))
        assert (now := spent(east))[EAST] == 0 < now[WEST]

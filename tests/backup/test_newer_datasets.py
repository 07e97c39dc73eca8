"""A restore of an older backup asks for the erasures of datasets that only later ones have."""

import pytest

from farspan.errors import Conflict
from tests.backup.support import SITE, site_in


def test_a_lone_site_must_repeat_the_erasures_of_a_dataset_that_is_newer_than_its_backup(tmp_path):
    store = tmp_path / "store"
    with site_in(tmp_path / "site") as site:
        older = site.backups.back_up(store).backup
        site.declare()
        site.load(0)
        site.client.rows.erase("d", ["0-1"])
        site.backups.back_up(store)
        site.federation.wipe(SITE)
        site.federation.wait_ready()
        site.backups.restore(store, backup=older.name)
        with pytest.raises(Conflict, match="lost erasures or readmissions of dataset d"):
            site.resume()
        site.declare()
        site.load(0, replay=True)
        with pytest.raises(Conflict, match="lost erasures or readmissions of dataset d"):
            site.resume()
        site.client.rows.erase("d", ["0-1"])
        site.resume()
        assert site.client.rows.erase("d", ["0-1"]).found == 0

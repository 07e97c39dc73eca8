"""Open bugs of backups."""

from contextlib import suppress

import pytest

from farspan.errors import Conflict
from tests.backup.support import SITE, site_in


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a later backup's erasures go by the dataset's id, and one declared again has another",
)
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
        site.declare()
        left_out = site.load(0, replay=True).erased_rows
        with suppress(Conflict):
            site.resume()
            assert left_out == 1

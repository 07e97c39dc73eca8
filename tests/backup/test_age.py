"""The metric of the newest backup's age."""

import re
import time

import pytest

from farspan.errors import FarspanError
from tests.backup.support import SITE, site_in
from tests.support.waiting import until


def age_s(site, node):
    address = site.federation.address(SITE, node)
    text = bytes(site.client.connection.request("GET", "/metrics", address=address).body).decode()
    found = re.search(r"^farspan_backup_age_seconds (.*)", text, re.MULTILINE)
    return found and float(found[1])


def all_count_from(site, backup):
    def counts_from(node):
        before_s, age, after_s = time.time(), age_s(site, node), time.time()
        return age is not None and before_s <= backup.time_us / 1e6 + age <= after_s

    return all(map(counts_from, site.federation.nodes(SITE)))


def test_only_a_finished_backup_counts_and_its_time_outlasts_a_restart_and_a_restore(tmp_path):
    store, broken = tmp_path / "store", tmp_path / "broken"
    (broken / SITE).mkdir(parents=True)
    (broken / SITE / "manifests").symlink_to("nowhere")
    with site_in(tmp_path / "old") as site:
        site.declare()
        site.load(0)
        with pytest.raises(FarspanError):
            site.backups.back_up(broken)
        assert list((broken / SITE / "files").iterdir()) and age_s(site, "n0") is None
        first = site.backups.back_up(store).backup
        until(lambda: all_count_from(site, first))
        second = site.backups.back_up(store).backup
        site.federation.restart(SITE)
        until(lambda: all_count_from(site, second))
    with site_in(tmp_path / "new", keys_from=tmp_path / "old") as site:
        site.backups.restore(store)
        until(lambda: all_count_from(site, second))

"""Backups and restores on real nodes, under load and while nodes die."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from farspan.errors import NotFound, Unavailable
from farspan.failpoints import Trap
from tests.backup.support import SITE, manifests, site_in
from tests.support.waiting import until


def follower(site):
    federation = site.federation
    return next(node for node in federation.nodes(SITE) if node != federation.leader(SITE))


def has_died(site, node):
    return site.federation.state(SITE, node).pid is None


@pytest.fixture(scope="module")
def backed_up(tmp_path_factory):
    """The site's folder, a store with its backup of loads 0 to 11, and its one version."""
    folder, store = tmp_path_factory.mktemp("old"), tmp_path_factory.mktemp("store")
    with site_in(folder) as site:
        site.declare()
        for number in range(12):
            site.load(number)
        components = site.fit().components_
        site.backups.back_up(store)
    return folder, store, components


@pytest.mark.parametrize(("victim", "nodes"), [("follower", 3), ("leader", 5)])
def test_a_backup_under_load_outlasts_a_node_and_restores_elsewhere(tmp_path, victim, nodes):
    store, saved, done = tmp_path / "store", [], threading.Event()

    def keep_loading():
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            site.load(number)
            saved.append(number)

    def keep_fitting():
        while not done.is_set():
            site.fit()

    with site_in(tmp_path / "old") as site, ThreadPoolExecutor() as pool:
        site.declare()
        work = [pool.submit(keep_loading)]
        try:
            until(lambda: len(saved) >= 12)
            first = site.fit()
            version, components = first.manifest.version, first.components_
            work.append(pool.submit(keep_fitting))
            node = site.federation.leader(SITE) if victim == "leader" else follower(site)
            site.federation.arm(SITE, node, {"backup.before_upload": Trap("crash", at_hit=2)})
            before = len(saved)
            site.backups.back_up(store)
            assert has_died(site, node)
        finally:
            done.set()
        for each in work:
            each.result()

    with site_in(tmp_path / "new", nodes, keys_from=tmp_path / "old") as site:
        site.backups.restore(store)
        loads = site.loads()
        assert loads == saved[: len(loads)] and len(loads) >= before
        np.testing.assert_array_equal(site.client.model("m", version).components_, components)
        holdings = site.client.rows.holdings("d")
        assert (holdings.short_of_copies, holdings.unreadable) == (0, 0)
        until(lambda: all(job.ended for job in site.client.jobs.jobs()))
        site.federation.kill(SITE, "n0")  # every file has another copy
        site.resume()
        site.check_has(loads)


def test_a_backup_without_its_manifest_is_not_restored_and_is_taken_up_again(tmp_path):
    store = tmp_path / "store"
    with site_in(tmp_path / "old") as site:
        site.declare()
        site.load(0)
        for node in site.federation.nodes(SITE):
            site.federation.arm(SITE, node, {"backup.before_manifest": Trap("raise", times=None)})
        with pytest.raises(Unavailable, match=r"backup\.before_manifest"):
            site.backups.back_up(store)
        assert not manifests(store) and not site.backups.stored(store)
        with pytest.raises(NotFound, match="no finished backup"):
            site.backups.restore(store)
        for node in site.federation.nodes(SITE):
            traps = {"backup.before_manifest": None, "backup.before_upload": Trap("crash")}
            site.federation.arm(SITE, node, traps)  # no row is uploaded again
        site.backups.back_up(store)
        assert len(manifests(store)) == 1
        assert not any(has_died(site, node) for node in site.federation.nodes(SITE))


@pytest.mark.parametrize(
    ("victim", "step"),
    [("follower", "before_download"), ("leader", "before_replace"), ("leader", "after_replace")],
)
def test_a_restore_outlasts_a_node(tmp_path, backed_up, victim, step):
    folder, store, components = backed_up
    with site_in(tmp_path, keys_from=folder) as site:
        node = site.federation.leader(SITE) if victim == "leader" else follower(site)
        site.federation.arm(SITE, node, {f"backup.{step}": Trap("crash")})
        site.backups.restore(store)
        assert has_died(site, node)
        assert len(site.operator.losses()) == 1
        np.testing.assert_array_equal(site.client.model("m").components_, components)
        site.resume()
        site.check_has(range(12))


def test_an_interrupted_restore_stops_the_site_until_it_is_run_again(tmp_path, backed_up):
    folder, store, _ = backed_up
    with site_in(tmp_path, keys_from=folder) as site:
        federation = site.federation
        for node in federation.nodes(SITE):
            federation.arm(SITE, node, {"backup.before_replace": Trap("raise", times=None)})
        with pytest.raises(Unavailable, match=r"backup\.before_replace"):
            site.backups.restore(store)
        federation.restart(SITE)
        federation.wait_ready()
        with pytest.raises(Unavailable, match="run `farspan site restore` again"):
            site.client.connection.request("PUT", "/v1/datasets/e", json={"columns": 3}, retry_s=0)
        assert site.backups.restore(store).moved_files == 0  # the nodes have kept them
        federation.restart(SITE)  # the log that replaced the tables is read from the disks
        federation.wait_ready()
        assert site.backups.restore(store).notes == ["the site already has this backup"]
        site.resume()
        site.check_has(range(12))


def test_a_restore_follows_the_new_site_s_zones_and_copies(tmp_path, backed_up):
    folder, store, _ = backed_up
    with site_in(tmp_path, 6, keys_from=folder, zones=3, copies=3) as site:
        site.backups.restore(store)
        zones = [f"data/{SITE}/n[{zone}{zone + 3}]" for zone in range(3)]
        held = [
            {
                path.read_bytes()
                for kind in ("rows", "versions")
                for path in tmp_path.glob(f"{zone}/{kind}/*")
            }
            for zone in zones
        ]
        assert len(held[0]) > 12 and held[0] == held[1] == held[2]


def test_a_backup_outlasts_a_leader_that_freezes_and_wakes(tmp_path):
    store = tmp_path / "store"
    with site_in(tmp_path / "site") as site:
        federation = site.federation
        site.declare()
        site.load(0)
        frozen = federation.leader(SITE)
        federation.arm(SITE, frozen, {"backup.before_prune": Trap("pause")})
        site.backups.back_up(store, keep_days=0)
        site.load(1)
        site.backups.back_up(store, keep_days=0)
        federation.resume(SITE, frozen)  # with its old list of the files that nothing needs
        federation.wait_ready()
        assert federation.arm(SITE, frozen).fired == {"backup.before_prune": 1}
        federation.wipe(SITE)
        federation.wait_ready()
        site.backups.restore(store)
        site.resume()
        site.check_has([0, 1])


def test_a_leap_of_all_clocks_prunes_only_what_later_days_backups_have_replaced(tmp_path):
    store = tmp_path / "store"
    with site_in(tmp_path / "site") as site:
        site.declare()
        site.load(0)
        before = [site.backups.back_up(store, keep_days=3).backup.name for _ in range(2)]
        pruned = []
        for day in 100, 101, 102:
            site.federation.skew_clock(SITE, offset_s=day * 86_400)
            pruned.append(site.backups.back_up(store, keep_days=3).pruned)
        assert not pruned[0] and before[1] in pruned[2] and pruned[1] + pruned[2] == before

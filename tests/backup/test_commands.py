"""The commands, as an operator types them."""

import json
import shutil
import subprocess

import pytest

from farspan.errors import NotReady
from farspan.failpoints import Trap
from farspan.jobs import restores
from tests.backup.support import SITE, site_in
from tests.scenarios.commands import FARSPAN
from tests.support.waiting import until


def farspan(*words, code=0, cwd=None):
    done = subprocess.run([*FARSPAN, *map(str, words)], capture_output=True, text=True, cwd=cwd)
    assert done.returncode == code, done.stderr
    return done.stdout + done.stderr


def test_a_wiped_site_is_restored_by_the_plain_commands(tmp_path, monkeypatch):
    with site_in(tmp_path / "site") as site:
        federation = site.federation
        monkeypatch.setenv("FARSPAN_PROFILE", str(federation.profile(SITE)))
        site.declare()
        site.load(0)
        assert "there is no backup" in farspan("site", "backups", "my backups", cwd=tmp_path)
        assert "keys/eu/" in farspan("site", "backup", "my backups", cwd=tmp_path)
        store = tmp_path / "my backups"
        site.load(1)
        second = json.loads(farspan("site", "backup", store.as_uri(), "--json"))
        assert 0 < second["moved_files"] < second["backup"]["files"]
        assert second["backup"]["name"] in farspan("site", "backups", store).splitlines()[2]
        site.load(2)
        assert "needs empty nodes" in farspan("site", "restore", store, code=2)
        assert "either the URL" in farspan("site", "restore", code=2)
        loader = federation.profile(SITE, "loader")
        assert "admin" in farspan("site", "backup", store, "--profile", loader, code=77)

        federation.wipe(SITE)
        federation.wait_ready()
        assert "was wiped" in farspan("site", "backup", store, "--keep-days", 0, code=2)
        for node in federation.nodes(SITE):
            federation.arm(SITE, node, {"backup.before_download": Trap("enospc", times=None)})
        assert "No space left" in farspan("site", "restore", store, code=75)
        assert "run `farspan site restore` again" in farspan("status", code=75).lower()
        for node in federation.nodes(SITE):
            federation.arm(SITE, node, {"backup.before_download": None})
        assert "dataset d has 2 loads, ending with load-0, load-1\n" in farspan(
            "site", "restore", store
        )
        assert "restored from a backup" in farspan("status", code=75)
        with pytest.raises(NotReady, match="--replay"):
            site.load(3)
        site.load(2, replay=True)
        farspan("site", "resume", "--reloaded")
        site.load(3)
        site.check_has(range(4))


def test_all_folders_move_at_once_and_are_adopted(tmp_path):
    with site_in(tmp_path) as site:
        federation = site.federation
        folders = {node: federation.data_dir(SITE, node) for node in federation.nodes(SITE)}
        adopt = "node", "adopt", federation.layout.config_file, SITE
        site.declare()
        site.load(0)
        until(lambda: all((folder / restores.NOTE_FILE).exists() for folder in folders.values()))
        assert "another node is running" in farspan(*adopt, "n0", code=75)
        federation.kill(SITE)
        for node, folder in folders.items():
            old = folder.rename(folder.with_suffix(".old"))
            if node == "n0":
                assert "has no site log" in farspan(*adopt, node, code=2)
            shutil.copytree(old, folder)
            farspan(*adopt, node)
        federation.start(SITE)
        federation.wait_ready()
        site.check_has([0])
        assert not site.operator.losses()

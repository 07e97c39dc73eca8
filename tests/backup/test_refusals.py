"""What a restore refuses, by its cause, and leaves as it was."""

import re
import shutil
from copy import copy
from pathlib import Path

import pytest
from msgspec import structs

from farspan.backup import signing
from farspan.backup.manifest import Manifest
from farspan.errors import BadInput, Conflict, NotFound
from farspan.transport import keys
from tests.backup.support import SITE, flip_a_bit, manifests, site_in, stored_files


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    """A running site with two loads, and the store with its backup."""
    store = tmp_path_factory.mktemp("store")
    with site_in(tmp_path_factory.mktemp("old")) as site:
        site.declare()
        site.load(0)
        site.load(1)
        site.fit()
        site.backups.back_up(store)
        yield site, store


@pytest.fixture(scope="module")
def stranger(tmp_path_factory):
    """Empty nodes under a new authority."""
    with site_in(tmp_path_factory.mktemp("new")) as site:
        yield site


@pytest.fixture
def store(old, tmp_path):
    return shutil.copytree(old[1], tmp_path / "store")


@pytest.fixture
def key(old):
    return old[0].federation.layout.authority(SITE).key_file


def test_a_site_with_rows_is_not_restored(old, store):
    with pytest.raises(Conflict, match=r"needs empty nodes.*dataset d"):
        old[0].backups.restore(store)
    assert old[0].loads() == [0, 1] and not old[0].operator.losses()


def test_a_wrong_key_is_named(stranger, store, tmp_path):
    with pytest.raises(BadInput, match=r"no key of these nodes opens.*--key"):
        stranger.backups.restore(store)
    own = stranger.federation.layout.authority(SITE)
    with pytest.raises(BadInput, match="is the wrong key for backup 000001"):
        stranger.backups.restore(store, key_file=own.key_file)
    with pytest.raises(BadInput, match="is not the key file"):
        stranger.backups.restore(store, key_file=own.ca_file)
    with pytest.raises(BadInput, match="cannot read"):
        stranger.backups.restore(store, key_file=tmp_path / "none")


def test_damage_to_any_file_is_found(stranger, store, key):
    damaged, kinds = set(stored_files(store)), set()
    for path in damaged:
        flip_a_bit(path)
    while damaged:
        with pytest.raises(BadInput) as refusal:
            stranger.backups.restore(store, key_file=key)
        path, kind = re.fullmatch(
            "(.*), which holds (.*), is damaged: .*", str(refusal.value)
        ).groups()
        damaged.remove(Path(path))
        kinds.add(kind)
        flip_a_bit(Path(path))
    assert len(kinds) == 3  # a lone site has no ledger
    assert not stranger.client.rows.datasets() and not stranger.operator.losses()


def test_a_missing_or_short_file_is_named(stranger, store, key):
    path = stored_files(store)[3]
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(BadInput, match=f"{path} is damaged: it has"):
        stranger.backups.restore(store, key_file=key)
    path.unlink()
    with pytest.raises(BadInput, match=f"lacks 1 of its .* {path} is missing"):
        stranger.backups.restore(store, key_file=key)


def test_a_damaged_or_newer_manifest_is_named(stranger, store, key):
    (path,) = manifests(store)
    sound = path.read_bytes()
    flip_a_bit(path)
    with pytest.raises(BadInput, match=f"manifest of backup {path.name} is damaged"):
        stranger.backups.restore(store, key_file=key)
    assert "is damaged" in stranger.backups.stored(store)[0].trouble
    path.write_bytes(sound.replace(b"farspan-backup 1 ", b"farspan-backup 2 "))
    with pytest.raises(BadInput, match="has format 2"):
        stranger.backups.restore(store, key_file=key)


def test_a_backup_that_is_not_there_is_named(stranger, store, tmp_path):
    with pytest.raises(NotFound, match="has no backup 7; the newest is 000001"):
        stranger.backups.restore(store, backup="7")
    with pytest.raises(NotFound, match="no finished backup of site eu"):
        stranger.backups.restore(tmp_path / "nowhere")
    (store / SITE).rename(store / "us")
    with pytest.raises(NotFound, match="only of site us"):
        stranger.backups.restore(store)
    assert not (tmp_path / "nowhere").exists()


def test_a_place_that_cannot_hold_backups_is_named(old, tmp_path):
    site = old[0]
    (tmp_path / "file").touch()
    with pytest.raises(BadInput, match=f"cannot write to {tmp_path}/file"):
        site.backups.back_up(tmp_path / "file")
    with pytest.raises(BadInput, match="inside a node's data folder"):
        site.backups.back_up(site.federation.data_dir(SITE, site.federation.leader(SITE)) / "b")
    with pytest.raises(BadInput, match="a folder, or to s3://"):
        site.backups.back_up("ftp://host/folder")


def test_a_new_backup_replaces_damaged_files(old, store):
    def damage(paths):
        before = {path: path.read_bytes() for path in paths}
        return lambda: [path for path in paths if path.read_bytes() == before[path]]

    site, largest = old[0], sorted(stored_files(store), key=lambda path: -path.stat().st_size)
    largest[0].write_bytes(b"short")
    flip_a_bit(largest[1])
    unchanged = damage(largest[:2])
    site.backups.back_up(store)
    assert unchanged() == [largest[1]]
    site.backups.back_up(store, verify=True)
    assert not unchanged()


def test_no_file_counts_as_whole_because_the_newest_manifest_is_damaged(old, store):
    largest = max(stored_files(store), key=lambda path: path.stat().st_size)
    size_bytes = largest.stat().st_size
    for path in largest, manifests(store)[-1]:
        path.write_bytes(path.read_bytes()[:100])
    old[0].backups.back_up(store)
    assert largest.stat().st_size == size_bytes


@pytest.mark.parametrize("signer", ["nobody", "a copy", "a loader", "another authority's node"])
def test_a_backup_that_the_site_did_not_make_is_refused(
    old, stranger, store, key, signer, tmp_path
):
    (path,) = manifests(store)
    real, private = Manifest.parse(path.name, path.read_bytes()), keys.load_private(key)
    own_key, signature = bytes(keys.KEY_BYTES), real.head.signature if signer == "a copy" else None
    if signer not in ("nobody", "a copy"):
        authority, role = old[0].federation.layout.authority(SITE), "loader"
        if signer != "a loader":
            authority, role = copy(authority), "node"
            authority.key_file, authority.ca_file = tmp_path / "key", tmp_path / "ca"
            authority.rotate()
        (tmp_path / "signer").write_bytes(authority.issue("n0", [role], 1))
        signature = signing.sign(tmp_path / "signer", own_key)
    slot = keys.slot_for("the authority", keys.public_bytes(private.public_key()), own_key)
    head = structs.replace(real.head, slots=[slot], signature=signature)
    body = real.body(keys.open_slot(real.head.slots, private))
    path.write_bytes(Manifest.of(path.name, head, body, own_key).stored())
    with pytest.raises(BadInput, match="is not signed"):
        stranger.backups.restore(store, key_file=key)


@pytest.mark.parametrize("upgraded", [False, True])
def test_an_earlier_release_s_backup_during_a_loss_is_not_the_default(
    stranger, store, key, upgraded
):
    (path,) = manifests(store)
    real = Manifest.parse(path.name, path.read_bytes())
    own_key = keys.open_slot(real.head.slots, keys.load_private(key))
    for serial, signature in enumerate([None] + [real.head.signature] * upgraded, 2):
        head = structs.replace(real.head, unsettled=True, signature=signature)
        name = path.name.replace("000001", f"{serial:06}", 1)
        later = Manifest.of(name, head, real.body(own_key), own_key)
        path.with_name(name).write_bytes(later.stored())
    with pytest.raises(BadInput, match="an earlier one may have more"):
        stranger.backups.restore(store, key_file=key, trusted=True)


def test_the_store_shows_no_secret_and_no_name(old, store):
    stored = b"".join(path.read_bytes() for path in stored_files(store) + manifests(store))
    data_dir = old[0].federation.data_dir(SITE, "n0")
    pieces = [p.read_bytes()[-32:] for p in data_dir.glob("versions/*.block")]
    pieces += [p.read_bytes()[:32] for p in data_dir.glob("rows/*")]
    assert pieces and not [each for each in [*pieces, b"load-0", b"ledgers"] if each in stored]


def test_after_every_refusal_the_authority_s_key_restores_new_machines(stranger, store, key):
    assert not stranger.backups.restore(store, key_file=key).notes
    stranger.resume()
    stranger.check_has([0, 1])

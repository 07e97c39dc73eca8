"""A node's claim on its data folder."""

import asyncio
import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from farspan.config import NodeConfig
from farspan.disk import make_folder, remove_leftovers, sync_path, write_durably
from farspan.errors import BadInput, Unavailable

# An older folder needs only its label changed, which keeps older releases out of it.
FORMAT_VERSION = 10
LABEL_FILE, SPARE_LABEL_FILE = "node.json", "node.spare.json"
RELABEL_S = 1.0
OWN_FOLDERS = "sitelog", "rows", "versions", "audit", "messages", "scratch", "tiles", "tap"


class _Versioned(Struct, frozen=True):
    """All that the labels of different releases have in common."""

    version: int


class Label(_Versioned, frozen=True):
    """Whose data a folder holds."""

    site: str
    node: str


def check_label(config: NodeConfig) -> bool:
    """Whether the folder has this node's label, of this version. Another node's is an error.

    So is none, if there is data: the node would delete what its own log does not name.
    """
    folder = config.data_dir
    own = None
    with suppress(OSError):  # as of a bad sector, for which there is the spare
        own = None if _has_flipped_bit(config) else _read_label(folder / LABEL_FILE)
    if not (label := own or _read_label(folder / SPARE_LABEL_FILE)):
        if found := [name for name in OWN_FOLDERS if (folder / name).exists()]:
            text = msgspec.json.encode(Label(1, config.site, config.node)).decode()
            raise BadInput(
                f"{folder} has {found[0]}/, but no readable {LABEL_FILE} to say whose it is; empty "
                f"the folder, or if it is surely this node's, write {text} into that file"
            )
        return False
    if (label.site, label.node) != (config.site, config.node):
        raise BadInput(
            f"{config.data_dir} holds the data of node {label.node} of site {label.site}, "
            f"not of node {config.node} of site {config.site}"
        )
    return own is not None and own.version == FORMAT_VERSION


def _has_flipped_bit(config: NodeConfig) -> bool:
    """Whether the spare is this node's, and the label is but for one bit. It may still parse."""
    folder = config.data_dir
    try:
        own, spare = ((folder / name).read_bytes() for name in (LABEL_FILE, SPARE_LABEL_FILE))
    except OSError:
        return False
    flips = (int.from_bytes(own) ^ int.from_bytes(spare)).bit_count()
    return flips == 1 and spare == _label_text(config)


def _holds(path: Path, text: bytes) -> bool:
    with suppress(OSError):
        return path.read_bytes() == text
    return False


def _label_text(config: NodeConfig) -> bytes:
    return msgspec.json.encode(Label(FORMAT_VERSION, config.site, config.node))


def _read_label(path: Path) -> Label | None:
    try:
        text = path.read_bytes()
        version = msgspec.json.decode(text, type=_Versioned).version
        if not 1 <= version <= FORMAT_VERSION:
            raise BadInput(
                f"{path} has version {version}; this release reads up to {FORMAT_VERSION}"
            )
        return msgspec.json.decode(text, type=Label)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


async def keep_labelled(config: NodeConfig) -> None:
    """A running node fills a folder again that was emptied, and must still be let into it."""

    def relabel() -> None:
        for path in (config.data_dir / name for name in (LABEL_FILE, SPARE_LABEL_FILE)):
            with suppress(Unavailable, OSError):
                if not path.exists():
                    write_durably(path, _label_text(config))

    while True:
        await asyncio.sleep(RELABEL_S)
        await asyncio.to_thread(relabel)


@contextmanager
def claimed(config: NodeConfig) -> Iterator[None]:
    """Keep every other process out of the data folder."""
    folder = config.data_dir
    try:
        make_folder(folder)
        sync_path(folder)  # a killed node may have made a folder in it, and not synced it
        descriptor = os.open(folder, os.O_RDONLY)
    except OSError as error:
        raise Unavailable(f"cannot open the data folder {folder}: {error.strerror}") from error
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Unavailable(f"another node is running in {folder}") from None
        text = _label_text(config)
        spare = folder / SPARE_LABEL_FILE
        if not check_label(config):
            write_durably(folder / LABEL_FILE, text)
        if not _holds(spare, text):
            with suppress(Unavailable, OSError):  # a full disk must not keep the node down
                spare.unlink(missing_ok=True)  # an older release would trust its own over the label
                write_durably(spare, text)
        remove_leftovers(folder)
        yield
    finally:
        os.close(descriptor)

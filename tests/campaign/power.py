"""Simulated power loss: a node that was killed starts again without what it had not synced.

It needs a C compiler, and a file system whose inodes have generations, such as ext4 or XFS.
"""

import fcntl
import os
import random
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from unittest.mock import patch

from farspan.failpoints import Trap
from farspan.jobs.restores import NOTE_FILE
from farspan.sim.federation import Federation
from farspan.sim.processes import Nodes

FS_IOC_GETVERSION = 0x80087601

Tree = dict[str, "Tree | bytes"]


class PowerlessFederation(Federation):
    """Its folder must be called "federation". Steady clocks run on, as they would not in a boot."""

    def __init__(self, folder: Path, *arguments, **settings) -> None:
        library, source = folder.absolute().parent / "synced.so", Path(__file__).parent / "synced.c"
        subprocess.run(["cc", "-O2", "-w", "-shared", "-fPIC", "-o", library, source], check=True)
        with patch.dict(os.environ, LD_PRELOAD=str(library)):
            nursery = Nodes()
        self.tally: Counter[str] = Counter()
        self._chance = random.Random(0)
        self._disks: dict[tuple[str, str], str] = {}  # the name of each data folder's copy
        super().__init__(folder, *arguments, nursery=nursery, **settings)

    def start(
        self,
        site: str,
        node: str | None = None,
        traps: Mapping[str, Trap] = {},
        environment: Mapping[str, str] = {},
    ) -> None:
        for name in self._select(site, node):
            if self.state(site, name).pid is None:
                self._boot(site, name)
                super().start(site, name, traps, environment)

    def _boot(self, site: str, node: str) -> None:
        """A disk that was wiped or put back is taken as it is."""
        data, copies = self.data_dir(site, node), self.folder / "synced" / site / node
        data.mkdir(parents=True, exist_ok=True)
        tree = _read(data)
        if self._disks.get((site, node)) == (root := _copy_name(data)):
            luck = self._chance.choice([0, 0.5])
            left = self._left(copies, root, _paths(data), luck)
            self.tally.update(["power losses", *["that changed the disk"] * (left != tree)])
            tree = left
            tree.pop(NOTE_FILE, None)  # the files are written anew, and yet it is the same disk
        for folder in (data, copies):
            shutil.rmtree(folder, ignore_errors=True)
        copies.mkdir(parents=True)
        self._disks[site, node] = _write(data, tree, copies)

    def _left(self, copies: Path, name: str, present: dict[str, Path], luck: float) -> Tree:
        """A folder after the cut. Each change that was not synced has this chance to be there."""
        chance, copy = self._chance, copies / name
        synced = _parse(copy.read_text() if copy.exists() else "")
        now = _parse(_listing(present[name])) if name in present else {}
        tree: Tree = {}
        for entry in sorted(synced | now):
            kind, child = (now if chance.random() < luck else synced).get(entry, ("", ""))
            if kind == "d":
                tree[entry] = self._left(copies, child, present, luck)
            elif kind == "f":
                content = (copies / child).read_bytes() if (copies / child).exists() else b""
                if child in present and chance.random() < luck:
                    written = present[child].read_bytes()
                    end = chance.choice([len(written), chance.randint(0, len(written))])
                    content = written[:end] + content[end:]
                tree[entry] = content
        return tree


def _copy_name(path: Path) -> str:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        generation = fcntl.ioctl(descriptor, FS_IOC_GETVERSION, bytes(8))
        return f"{os.fstat(descriptor).st_ino}-{int.from_bytes(generation[:4], sys.byteorder)}"
    finally:
        os.close(descriptor)


def _paths(folder: Path) -> dict[str, Path]:
    return {_copy_name(path): path for path in [folder, *folder.rglob("*")]}


def _listing(folder: Path) -> str:
    return "".join(f"{'fd'[p.is_dir()]} {_copy_name(p)} {p.name}\n" for p in folder.iterdir())


def _parse(listing: str) -> dict[str, tuple[str, str]]:
    lines = (line.split(" ", 2) for line in listing.splitlines())
    return {entry: (kind, name) for kind, name, entry in lines}


def _read(folder: Path) -> Tree:
    return {p.name: _read(p) if p.is_dir() else p.read_bytes() for p in folder.iterdir()}


def _write(path: Path, content: Tree | bytes, copies: Path) -> str:
    """Write it as if it were all synced, and return the name of its copy."""
    if isinstance(content, bytes):
        path.write_bytes(content)
    else:
        path.mkdir()
        for name, child in content.items():
            _write(path / name, child, copies)
        content = _listing(path).encode()
    (copies / _copy_name(path)).write_bytes(content)
    return _copy_name(path)

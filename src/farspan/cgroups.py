"""The limits that Linux control groups, of version 1 or 2, put on this process.

Containers and systemd's ``MemoryMax`` and ``CPUQuota`` all work through them. A group is also held
to the limits of the groups above it.
"""

import math
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

PROCESS = Path("/proc/self")


def memory_limit_bytes() -> float:
    """Past this the kernel throttles or kills the process. Infinite if there is no limit."""
    names = ("memory.max", "memory.high", "memory.limit_in_bytes")
    words = [word for group in _groups("memory") for name in names for word in _words(group / name)]
    return min((int(word) for word in words if word.isdigit()), default=math.inf)


def core_limit() -> float:
    """The CPU quota in cores. Infinite if there is none."""
    cores = math.inf
    for group in _groups("cpu"):
        names = ("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        match [word for name in names for word in _words(group / name)]:
            case [quota, period] if quota.isdigit():  # else "max" or -1
                cores = min(cores, int(quota) / int(period))
    return cores


def _groups(controller: str) -> Iterator[Path]:
    """The folders of this process's groups, and of those above them that it can see."""
    own: dict[str, PurePosixPath] = {}  # by type of file system
    for line in _text(PROCESS / "cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            own["cgroup" if controllers else "cgroup2"] = PurePosixPath(path)
    for line in _text(PROCESS / "mountinfo").splitlines():
        fields = line.split(" ")
        root, mount, kind, options = fields[3], fields[4], fields[-3], fields[-1].split(",")
        if kind in own and (kind == "cgroup2" or controller in options):
            # A container may have only its own group mounted.
            below = own[kind].relative_to(root) if own[kind].is_relative_to(root) else Path()
            yield from (Path(mount, folder) for folder in (below, *below.parents))


def _words(path: Path) -> list[str]:
    return _text(path).split()


def _text(path: Path) -> str:
    try:
        return path.read_text(errors="surrogateescape")
    except OSError:
        return ""

"""Notes how far a node's log has got, in two places that restoring its folder leaves alone.

One is in the name of an attribute of the log's file, which a copy over that file does not remove.
The other is in the machine's cache folder, which a snapshot of the data's disk does not have.
Neither is synced or required: a note that is lost or late only shows less.
"""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

ATTRIBUTE = "user.farspan.reached."


class Tidemark:
    """It blocks. The log's file is named by its path, since closing it would release its lock."""

    def __init__(self, log_file: Path, is_new: bool = False) -> None:
        self._log_file = log_file
        name = hashlib.sha256(os.fsencode(log_file.absolute())).hexdigest()[:32]
        self._outside = _cache_folder() / f"reached-{name}"
        times, self._era = self._read_outside()
        self._began_us, self._is_new = times.start, is_new

    def read(self) -> range:
        """The times that the log is known to have passed. Earlier ones are another log's."""
        if self._is_new:
            return range(0)
        times = [self._read_outside()[0].stop]
        with suppress(OSError, ValueError):
            times += [int(name.removeprefix(ATTRIBUTE)) for name in self._attributes()]
        return range(self._began_us, max(times))

    def write(self, time_us: int, eras: tuple[int, ...]) -> None:
        """An emptied node that has copied the same history back still knows all of its past."""
        eras = eras or (0,)  # of a site that has not restarted since releases without them
        if self._is_new and self._era not in eras:
            self._began_us = time_us
        self._began_us, self._is_new = min(self._began_us, time_us), False
        with suppress(OSError):
            os.setxattr(self._log_file, new := f"{ATTRIBUTE}{time_us}", b"")
            for name in set(self._attributes()) - {new}:
                os.removexattr(self._log_file, name)
        with suppress(OSError):
            self._outside.parent.mkdir(parents=True, exist_ok=True)
            with open(os.open(self._outside, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                note = self._began_us, time_us, eras[-1]
                file.write(b"%020d %020d %020d" % note)  # a kill leaves old or new

    def _read_outside(self) -> tuple[range, int | None]:
        with suppress(OSError, ValueError):
            began_us, reached_us, era = map(int, self._outside.read_bytes().split())
            return range(began_us, reached_us), era
        return range(1, 1), None

    def _attributes(self) -> list[str]:
        return [name for name in os.listxattr(self._log_file) if name.startswith(ATTRIBUTE)]


def lasting_folder() -> Path | None:
    """A cache folder that is meant to last, as systemd gives one. A home may be a container's."""
    return Path(folder) if (folder := os.environ.get("CACHE_DIRECTORY")) else None


def _cache_folder() -> Path:
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return lasting_folder() or Path(home, "farspan")

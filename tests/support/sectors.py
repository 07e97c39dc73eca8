"""Files and folders that the disk cannot read."""

import errno
import os
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest.mock import patch


@contextmanager
def _failing(fails, *calls):
    def guarded(real):
        def call(path, *args, **keywords):
            if fails(path):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return real(path, *args, **keywords)

        return call

    with ExitStack() as stack:
        for owner, name in calls:
            stack.enter_context(patch.object(owner, name, guarded(getattr(owner, name))))
        yield


@contextmanager
def bad_sectors(*paths):
    """Opening these files fails. A file that takes the place of one is sound."""

    def is_bad(path):
        return os.path.exists(path) and any(os.path.samestat(os.stat(path), each) for each in bad)

    with ExitStack() as stack:  # while they are open, no other file gets their inodes
        bad = [os.fstat(stack.enter_context(path.open("rb")).fileno()) for path in paths]
        with _failing(is_bad, (Path, "open")):
            yield


def dead_folder(folder):
    """The folder cannot be listed, and nothing in it can be opened or looked at."""

    def is_within(path):
        return isinstance(path, Path) and path.is_relative_to(folder)

    return _failing(is_within, (Path, "open"), (Path, "stat"), (os, "listdir"), (os, "scandir"))


def bad_inode(path):
    """The file is listed, but cannot be opened or looked at."""
    return _failing(path.__eq__, (Path, "open"), (Path, "stat"))

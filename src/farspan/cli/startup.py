"""Settings for a process that is one command, and reads large files."""

import atexit
import gc
import importlib
import sys

from farspan.heap import keep_freed_memory

_OBJECTS_A_COLLECTION = 100_000  # imports make many that stay


class _NoPandas:
    """Arrow imports pandas if it can, only to ask whether something is a data frame."""

    def find_spec(self, name: str, *_: object) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("this command does not use pandas", name=name)


def tune_for_files() -> None:
    """Call it before numpy is imported."""
    gc.set_threshold(_OBJECTS_A_COLLECTION)
    atexit.register(gc.freeze)  # or the interpreter would look at them all once more
    importlib.import_module("farspan.node.pinning")
    keep_freed_memory()
    sys.meta_path.insert(0, _NoPandas())
    arrow = importlib.import_module("pyarrow")
    arrow.set_memory_pool(arrow.system_memory_pool())

"""Compiled kernels on disk, each in one checksummed file.

numba's own files are neither synced nor checked, so a power cut can leave one that fails at every
start. They are also numbered through an index that nothing locks, so two processes that compile at
once can leave one signature's code under another's number.
"""

import hashlib
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any

import llvmlite.binding
import numba
from numba.core import event
from numba.core.caching import (
    CompileResultCacheImpl,
    FunctionCache,
    IndexDataCacheFile,
    InTreeCacheLocator,
)

DIGEST_BYTES = 32


class _ReadOnly(InTreeCacheLocator):  # type: ignore[misc]
    """The folder beside the source, which numba passes over if it cannot be written."""

    def ensure_cache_path(self) -> None:
        """Reading needs no check."""


class _Contents(CompileResultCacheImpl):  # type: ignore[misc]
    """numba's own, less what only the compiler or an object-mode function would read.

    Those parts take two thirds of the time to load a kernel.
    """

    _locator_classes = (*CompileResultCacheImpl._locator_classes, _ReadOnly)

    def reduce(self, compiled: Any) -> tuple[Any, ...]:
        *kept, _environments_of_callees = super().reduce(compiled)
        return *kept, ()

    def rebuild(self, context: Any, contents: tuple[Any, ...]) -> Any:
        (name, kind, (machine_code, bitcode)), function, *rest = contents
        context.codegen()._engine._defined_symbols.add(function.llvm_cpython_wrapper_name)
        library = name, kind, (machine_code, _no_bitcode())
        compiled = super().rebuild(context, (library, function, *rest))
        compiled.library._get_module_for_linking = cache(
            partial(llvmlite.binding.parse_bitcode, bitcode)
        )
        return compiled


@cache
def _no_bitcode() -> bytes:
    return bytes(llvmlite.binding.parse_assembly("").as_bitcode())


class KernelCache(FunctionCache):  # type: ignore[misc]
    """numba picks the folder to write to, and raises RuntimeError if the source has no file.

    The folder beside the source is read too, since it has what a read-only image was built with.
    """

    _impl_class = _Contents

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        # numba's stamp covers the function's own file only, not what it imports.
        package = Path(function.__code__.co_filename).parent
        own = self._impl.locator.get_source_stamp()
        stamp = (numba.__version__, llvmlite.__version__, own, sources_checksum(package))
        folder, built = Path(self.cache_path), package / "__pycache__"
        self._cache_file = _Files(folder, self._impl.filename_base, stamp, built)

    def load_overload(self, signature: object, context: object) -> Any:
        """numba's own first imports all that compiling needs, which takes half a second."""
        return self._load_overload(signature, context)

    def save_overload(self, signature: object, compiled: object) -> None:
        with suppress(OSError):  # on a full disk, each process compiles for itself
            super().save_overload(signature, compiled)


class _Files(IndexDataCacheFile):  # type: ignore[misc]
    """One kernel's files: numba's content, then its digest. They are named by key, with no index.

    A key has the argument types, the CPU and a hash of the bytecode.
    """

    def __init__(self, folder: Path, name: str, stamp: object, built: Path) -> None:
        """What the folder lacks is looked for in `built`."""
        super().__init__(folder, name, stamp)
        self._built = None if built == folder else _Files(built, name, stamp, built)

    def load(self, key: object) -> Any:
        name = self._name(key)
        with suppress(OSError):
            content = Path(self._data_path(name)).read_bytes()
            if content[-DIGEST_BYTES:] == hashlib.sha256(content[:-DIGEST_BYTES]).digest():
                return self._load_data(name)
        return self._built and self._built.load(key)

    def save(self, key: object, compiled: object) -> None:
        content = self._dump(compiled)
        with self._open_for_write(self._data_path(self._name(key))) as file:
            file.write(content + hashlib.sha256(content).digest())

    def _name(self, key: object) -> str:
        digest = hashlib.sha256(repr((self._source_stamp, key)).encode()).digest()
        return str(self._data_name(int.from_bytes(digest[:8])))


class _NotCached(Exception):
    pass


class _RefuseToCompile(event.Listener):  # type: ignore[misc]
    def on_start(self, _: object) -> None:
        raise _NotCached

    def on_end(self, _: object) -> None:
        """Never reached."""


def runs_from_cache(work: Callable[[], None]) -> bool:
    """Run `work`, but only until it would compile something."""
    with suppress(_NotCached), event.install_listener("numba:compile", _RefuseToCompile()):
        work()
        return True
    return False


@cache
def sources_checksum(package: Path) -> int:
    """Covers all that a package's kernels can call: this package, and its own compiled modules."""
    shared = [path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py"))]
    own = [path.read_bytes() for path in sorted(package.glob("*.py"))]
    return zlib.crc32(b"".join([*shared, *(text for text in own if b"farspan.kernels" in text)]))

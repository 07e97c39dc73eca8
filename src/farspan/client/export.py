"""Writes a version to a folder, a block at a time."""

import signal
import tempfile
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO, Literal

import msgspec
import numpy as np

from farspan.client.own_files import file_digest, move_in
from farspan.client.saved import ARRAYS_DIGESTS, FILES, MANIFEST, NAMES_DIGEST, names_digest
from farspan.disk import writing_to
from farspan.errors import BadInput
from farspan.parameters import Parameters
from farspan.versions.block import digest_of, encode

if TYPE_CHECKING:
    from farspan.client.model import Model

Format = Literal["npy", "parquet"]
Blocks = Iterator[tuple[int, Parameters]]


def export(
    model: "Model",
    folder: str | Path,
    format: Format = "npy",
    extra: Mapping[str, object] | None = None,
) -> None:
    """Write `model` into `folder`. The manifest, which `extra` adds to, appears last of all.

    It takes the place of an earlier export, and leaves all other files alone.
    """
    writers = {"npy": _write_npy, "parquet": _write_parquet}
    if format not in writers:
        raise BadInput(f"the format is {format!r}, but must be npy or parquet")
    folder, digests = Path(folder), list[str]()

    def blocks() -> Blocks:
        for start, block in model.blocks():
            digests.append(digest_of(encode(len(digests), block)))
            yield start, block

    with writing_to(folder):
        make_output_folder(folder)
        with (
            _cleaning_up_first() as defer_signals,
            tempfile.TemporaryDirectory(prefix=".export-", dir=folder) as name,
        ):
            draft = Path(name)
            names = model.feature_names_in_
            writers[format](model, blocks(), names, draft)
            np.save(draft / "explained_variance.npy", model.explained_variance_)
            if model.rotation_ is not None:
                np.save(draft / "rotation.npy", model.rotation_)
            files = {path.name: file_digest(path) for path in sorted(draft.iterdir())}
            checks = {ARRAYS_DIGESTS: digests, NAMES_DIGEST: names_digest(names), FILES: files}
            (draft / MANIFEST).write_bytes(_manifest(model, {**checks, **(extra or {})}))
            defer_signals()
            move_in(draft, files, folder)


@contextmanager
def _cleaning_up_first() -> Iterator[Callable[[], None]]:
    """A signal that would end the process at once does so at the end. Until the yielded function
    is called, it also stops the work. Python lets only the main thread catch one.
    """
    received: list[int] = []
    deferred = threading.Event()

    def stop(number: int, _: object) -> None:
        received.append(number)
        if not deferred.is_set():
            deferred.set()
            raise SystemExit(128 + number)

    try:
        with ExitStack() as stack:
            for number in signal.SIGTERM, signal.SIGHUP:
                is_main = threading.current_thread() is threading.main_thread()
                if is_main and signal.getsignal(number) == signal.SIG_DFL:
                    stack.callback(signal.signal, number, signal.signal(number, stop))
            yield deferred.set
    finally:
        if received:
            signal.raise_signal(received[0])


def make_output_folder(folder: Path) -> None:
    """A path that can never be a folder is bad input, which a scheduler should not retry."""
    try:
        folder.mkdir(parents=True, exist_ok=True)
    except (FileExistsError, NotADirectoryError, PermissionError) as error:
        raise BadInput(f"cannot make the folder {folder}: {error.strerror}") from None


def _manifest(model: "Model", extra: Mapping[str, object]) -> bytes:
    """The manifest with its solution's fields at the top level."""
    fields = msgspec.to_builtins(model.manifest)
    solution = fields.pop("solution")
    del solution["rotation"], solution["overlap"], solution["gram"], solution["sketch"]
    return msgspec.json.format(msgspec.json.encode({**solution, **fields, **extra})) + b"\n"


def _write_npy(model: "Model", blocks: Blocks, names: list[str] | None, folder: Path) -> None:
    k, columns = model.n_components_, model.n_features_in_
    with ExitStack() as stack:

        def begin(name: str, *shape: int) -> BinaryIO:
            file = stack.enter_context((folder / name).open("wb"))
            header = {"descr": "<f4", "fortran_order": False, "shape": shape}
            np.lib.format.write_array_header_1_0(file, header)
            return file

        components, vectors = begin("components.npy", k, columns), dict[str, BinaryIO]()
        header_bytes = components.tell()
        for start, block in blocks:
            for component, values in enumerate(np.ascontiguousarray(block.components.T)):
                components.seek(header_bytes + 4 * (component * columns + start))
                components.write(values.data)
            for name, part in block.vectors.items():
                if part is not None:
                    vectors[name] = vectors.get(name) or begin(f"{name}.npy", columns)
                    vectors[name].write(part.tobytes())
    if names is not None:
        (folder / "items.json").write_bytes(msgspec.json.encode(names))


def _write_parquet(model: "Model", blocks: Blocks, names: list[str] | None, folder: Path) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    writer = None
    with ExitStack() as stack:
        for start, block in blocks:
            stop = start + len(block.mean)
            loadings = pa.FixedSizeListArray.from_arrays(
                block.components.ravel(), model.n_components_
            )
            fields = {
                "column": np.arange(start, stop, dtype=np.int32),
                "item": names and pa.array(names[start:stop], pa.string()),
                **block.vectors,
                "loadings": loadings,
            }
            table = pa.table({name: field for name, field in fields.items() if field is not None})
            writer = writer or stack.enter_context(
                pq.ParquetWriter(folder / "items.parquet", table.schema, use_dictionary=False)
            )
            writer.write_table(table)

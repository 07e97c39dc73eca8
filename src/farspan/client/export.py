"""Writes a version to a folder, a block at a time."""

import signal
import tempfile
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from itertools import chain
from pathlib import Path
from typing import BinaryIO, Literal, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from farspan import compatible
from farspan.client.estimator import Doubles
from farspan.client.fitted import Fitted, VectorRuns
from farspan.client.own_files import file_digest, move_in
from farspan.client.package import check_full_package
from farspan.client.saved import (
    ARRAYS_DIGESTS,
    FILES,
    MANIFEST,
    NAMES_DIGEST,
    VECTORS,
    names_digest,
)
from farspan.disk import check_local, writing_to
from farspan.errors import BadInput
from farspan.parameters import Floats
from farspan.versions.api import figures
from farspan.versions.block import digest_of, encode

Format = Literal["npy", "parquet"]
Blocks = Iterator[tuple[NDArray[np.intp], dict[str, Floats | None]]]
"""Runs of items: their columns, and a number or a row for each item under some names."""
_LOADINGS = "loadings"


class OtherAxes(Protocol):
    """What an export needs of `axes.Aligned`."""

    axes_version: int

    @property
    def explained_variance_(self) -> Doubles: ...
    @property
    def kept_(self) -> Doubles: ...
    @property
    def offset_(self) -> Doubles: ...
    def of_loadings(self, loadings: Floats) -> Floats: ...


def export(
    model: Fitted,
    folder: str | Path,
    format: Format = "npy",
    extra: Mapping[str, object] | None = None,
    aligned: OtherAxes | None = None,
    resolved_only: bool = False,
    vectors: VectorRuns | None = None,
) -> None:
    """Write `model` into `folder`. The manifest, which `extra` adds to, appears last of all.

    It takes the place of an earlier export, and leaves all other files alone. With `aligned` or
    `resolved_only`, it has item vectors for other programs, and is no model that can be loaded.
    Nor is it with `vectors` of the resolved items, which are written in place of all their figures.
    """
    if format not in ("npy", "parquet"):
        raise BadInput(f"the format is {format!r}, but must be npy or parquet")
    if format == "parquet":
        check_full_package("A Parquet export")
    folder, digests = Path(folder), list[str]()
    resolved_only |= vectors is not None

    def blocks() -> Blocks:
        if vectors is not None:
            k = len(aligned.offset_) if aligned else model.n_components_
            none = (
                np.empty(0, np.intp),
                np.empty((0, k + 1), np.float32),
            )  # gives any file its shape
            for columns, own in chain([none], vectors):
                yield columns, {"vector": own}
            return
        for start, block in model.blocks():
            digests.append(digest_of(encode(len(digests), block)))
            if aligned:
                block = block._replace(components=aligned.of_loadings(block.components))
            kept = np.flatnonzero(block.resolved | (not resolved_only))
            block = block.take(kept) if resolved_only else block
            yield start + kept, {**figures(model.manifest, block), _LOADINGS: block.components}

    with writing_to(folder):
        make_output_folder(folder)
        with (
            _cleaning_up_first() as defer_signals,
            tempfile.TemporaryDirectory(prefix=".export-", dir=folder) as name,
        ):
            draft = Path(name)
            names = model.names.all()
            if format == "parquet":
                _write_parquet(blocks(), names, draft)
            else:
                _write_npy(blocks(), _chosen_columns(model, resolved_only, names, draft), draft)
            variance = aligned.explained_variance_ if aligned else model.explained_variance_
            np.save(draft / "explained_variance.npy", variance)
            if model.rotation_ is not None and not aligned:
                np.save(draft / "rotation.npy", model.rotation_)
            files = {path.name: file_digest(path) for path in sorted(draft.iterdir())}
            checks: dict[str, object] = {ARRAYS_DIGESTS: digests, FILES: files}
            checks[NAMES_DIGEST] = names_digest(names)
            if aligned or resolved_only:
                checks[VECTORS] = _about_vectors(aligned, resolved_only)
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
    check_local(folder)
    try:
        folder.mkdir(parents=True, exist_ok=True)
    except (FileExistsError, NotADirectoryError, PermissionError) as error:
        raise BadInput(f"cannot make the folder {folder}: {error.strerror}") from None


def _manifest(model: Fitted, extra: Mapping[str, object]) -> bytes:
    """The manifest with its solution's fields at the top level."""
    fields = msgspec.json.decode(compatible.encode(model.manifest))
    solution = fields.pop("solution")
    del solution["rotation"], solution["overlap"], solution["gram"], solution["sketch"]
    return msgspec.json.format(msgspec.json.encode({**solution, **fields, **extra})) + b"\n"


def _about_vectors(aligned: OtherAxes | None, resolved_only: bool) -> dict[str, object]:
    axes = aligned and {
        "version": aligned.axes_version,
        "kept": aligned.kept_.tolist(),
        "offset": aligned.offset_.tolist(),
    }
    return {"aligned_to": axes, "resolved_only": resolved_only}


def _chosen_columns(
    model: Fitted, resolved_only: bool, names: list[str] | None, folder: Path
) -> int:
    """Write which items the arrays will have, and return their number."""
    count = model.n_features_in_
    if resolved_only:
        runs = [np.empty(0, np.intp), *(columns for columns, _, _ in model.resolved_items())]
        np.save(folder / "columns.npy", columns := np.concatenate(runs).astype(np.int32))
        count, names = len(columns), names and [names[column] for column in columns]
    if names is not None:
        (folder / "items.json").write_bytes(msgspec.json.encode(names))
    return count


def _write_npy(blocks: Blocks, count: int, folder: Path) -> None:
    with ExitStack() as stack:

        def begin(name: str, *shape: int) -> BinaryIO:
            file = stack.enter_context((folder / name).open("wb"))
            header = {"descr": "<f4", "fortran_order": False, "shape": shape}
            np.lib.format.write_array_header_1_0(file, header)
            return file

        files, header_bytes, start = dict[str, BinaryIO](), 0, 0
        for columns, own in blocks:
            if (loadings := own.pop(_LOADINGS, None)) is not None:
                if not header_bytes:
                    components = begin("components.npy", loadings.shape[1], count)
                    header_bytes = components.tell()
                for component, values in enumerate(np.ascontiguousarray(loadings.T)):
                    components.seek(header_bytes + 4 * (component * count + start))
                    components.write(values.data)
            for name, part in own.items():
                if part is not None:
                    files[name] = files.get(name) or begin(f"{name}.npy", count, *part.shape[1:])
                    files[name].write(part.tobytes())
            start += len(columns)


def _write_parquet(blocks: Blocks, names: list[str] | None, folder: Path) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    def column(part: Floats) -> object:
        return (
            pa.FixedSizeListArray.from_arrays(part.ravel(), part.shape[1])
            if part.ndim > 1
            else part
        )

    writer = None
    with ExitStack() as stack:
        for columns, own in blocks:
            fields = {
                "column": columns.astype(np.int32),
                "item": names and pa.array([names[x] for x in columns.tolist()], pa.string()),
                **{name: column(part) for name, part in own.items() if part is not None},
            }
            table = pa.table({name: field for name, field in fields.items() if field is not None})
            writer = writer or stack.enter_context(
                pq.ParquetWriter(folder / "items.parquet", table.schema, use_dictionary=False)
            )
            writer.write_table(table)

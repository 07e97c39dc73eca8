"""Opens the folder that `export` or `farspan fit` wrote, and checks it against its manifest."""

import hashlib
import io
import os
from collections.abc import Collection
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from farspan import compatible
from farspan.client.local import LocalVersion
from farspan.client.package import check_full_package
from farspan.errors import BadInput
from farspan.parameters import Parameters
from farspan.versions.api import Manifest
from farspan.versions.block import digest_of, encode, mean_products

MANIFEST = "manifest.json"
NAMES_DIGEST = "items_digest"  # in the manifest: null if the items have no names
ARRAYS_DIGESTS = "arrays_digests"  # of the blocks without their spares, which a folder lacks
VECTORS = "vectors"  # only if the files have other axes or fewer items than the model
FILES = "files"  # the SHA-256 of each other file that was written, by its name


def read_manifest(folder: Path) -> tuple[Manifest, dict[str, Any]]:
    """The manifest without its rotation, and all that the file says."""
    fields = msgspec.json.decode((folder / MANIFEST).read_bytes(), type=dict[str, Any])
    nested = msgspec.json.encode({**fields, "solution": fields})
    return compatible.decode_answer(nested, Manifest), fields


def read_folder(folder: Path) -> tuple[LocalVersion, list[str] | None]:
    """The version, and its items' names. Files that the manifest does not list are not read."""
    try:
        manifest, fields = read_manifest(folder)
        if VECTORS in fields:
            raise BadInput(
                f"{folder} has item vectors, not a whole model; export the version again "
                "without --aligned-to and --resolved-only"
            )
        files = fields.get(FILES) or os.listdir(folder)
        if "rotation.npy" in files:
            rotation = _read_rotation(folder / "rotation.npy", files)
            manifest = replace(manifest, solution=replace(manifest.solution, rotation=rotation))
        if "items.parquet" in files:
            whole, names = _read_parquet(folder, manifest)
        else:
            whole, names = _read_npy(folder, manifest, files)
    except BadInput:
        raise
    except (OSError, EOFError, ValueError, KeyError, msgspec.DecodeError) as error:
        raise BadInput(f"cannot open the model in {folder}: {error}") from error
    columns, k = manifest.solution.columns, manifest.solution.k
    if whole.components.shape != (columns, k) or any(
        part is not None and part.shape != (columns,) for part in whole[1:]
    ):
        raise BadInput(f"the arrays in {folder} are not of {columns} items and {k} components")
    digest = names_digest(names)
    if fields.get(NAMES_DIGEST, digest) != digest or (names is not None and len(names) != columns):
        raise BadInput(f"the item names in {folder} are missing, or do not match its manifest")
    version = LocalVersion(manifest, whole, [])
    blocks = [block for _, block in version.blocks()]
    digests = [digest_of(encode(i, block)) for i, block in enumerate(blocks)]
    expected = fields.get(ARRAYS_DIGESTS, manifest.digests)
    if digests != expected or whole.components.any(where=~whole.resolved[:, None]):
        raise BadInput(f"the arrays in {folder} were changed: they do not match its manifest")
    version.mean_products = np.sum([mean_products(block) for block in blocks], axis=0).tolist()
    return version, names


def names_digest(names: list[str] | None) -> str | None:
    """What a folder's manifest says of its items' names."""
    return None if names is None else digest_of(msgspec.json.encode(names))


def _read_rotation(path: Path, files: Collection[str]) -> bytes:
    """Early releases wrote no digests of their files."""
    content = path.read_bytes()
    if isinstance(files, dict) and files[path.name] != hashlib.sha256(content).hexdigest():
        raise BadInput(f"{path} was changed: it does not match its folder's manifest")
    return bytes(np.load(io.BytesIO(content)).astype("<f4").tobytes())


def _read_npy(
    folder: Path, manifest: Manifest, files: Collection[str]
) -> tuple[Parameters, list[str] | None]:
    components = np.load(folder / "components.npy", mmap_mode="r")
    idf = np.load(folder / "idf.npy") if manifest.model.weighting.counts_items else None
    reliability = np.load(folder / "reliability.npy") if "reliability.npy" in files else None
    whole = Parameters(
        np.array(components.T, order="C"), np.load(folder / "mean.npy"), idf, reliability
    )
    if "items.json" not in files:
        return whole, None
    return whole, msgspec.json.decode((folder / "items.json").read_bytes(), type=list[str])


def _read_parquet(folder: Path, manifest: Manifest) -> tuple[Parameters, list[str] | None]:
    check_full_package("Loading a Parquet export")
    import pyarrow.parquet as pq

    table = pq.read_table(folder / "items.parquet")
    loadings = np.concatenate([chunk.flatten().to_numpy() for chunk in table["loadings"].chunks])
    idf = table["idf"].to_numpy() if manifest.model.weighting.counts_items else None
    reliability = table["reliability"].to_numpy() if "reliability" in table.column_names else None
    whole = Parameters(loadings.reshape(len(table), -1), table["mean"].to_numpy(), idf, reliability)
    return whole, table["item"].to_pylist() if "item" in table.column_names else None

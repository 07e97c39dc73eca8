"""Reads a batch in JSON row by row, so that its entries are never all Python objects at once."""

from array import array

import msgspec
import numpy as np
from msgspec import Raw, Struct

from farspan.errors import BadInput, TooLarge
from farspan.rows.api import JsonRow
from farspan.rows.batch import MAX_BATCH_ROWS, Batch, Op
from farspan.specs import Spec

MAX_ROW_BYTES = 4 * 2**20


class _AnyObject(Struct, gc=False):
    pass


class _Outline(Spec, frozen=True, kw_only=True):
    op: Op = "replace"
    rows: list[_AnyObject]


class _Texts(Struct):
    rows: list[Raw]


_decode_row = msgspec.json.Decoder(JsonRow).decode


def decode(body: bytes) -> Batch:
    """Check and read ``{"op": ..., "rows": [{"key": ..., "columns": ..., "values": ...}]}``."""
    if body.count(b"{") > MAX_BATCH_ROWS + 1:
        raise TooLarge(f"the batch has over {MAX_BATCH_ROWS} rows or braces; split it")
    keys: list[str] = []
    indptr, columns, values = array("q", [0]), array("i"), array("d")
    where = "request body"
    try:
        op = msgspec.json.decode(body, type=_Outline).op  # so the braces bound the rows
        for text in msgspec.json.decode(body, type=_Texts).rows:
            where = f"row {len(keys)}"
            if len(text) > MAX_ROW_BYTES:
                raise TooLarge(f"{where} has over {MAX_ROW_BYTES} bytes; send it in binary")
            row = _decode_row(text)
            if len(row.columns) != len(row.values):
                raise BadInput(
                    f"{where} has {len(row.columns)} columns and {len(row.values)} values"
                )
            keys.append(str(row.key))
            columns.fromlist(row.columns)
            values.fromlist(row.values)
            indptr.append(len(columns))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadInput(f"bad {where}: {error!s:.500}") from error
    return Batch(keys, np.asarray(indptr), np.asarray(columns), np.asarray(values), op)

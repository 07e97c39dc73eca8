"""Values as parts: one msgpack body, then the bytes of each array in it, uncopied."""

import math
from collections.abc import Sequence
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from msgspec import Meta, Struct

from farspan.errors import BadInput

ARRAY_CODE = 1

Dtype = Literal["|b1", "|i1", "|u1", "<i2", "<u2", "<i4", "<u4", "<i8", "<u8", "<f2", "<f4", "<f8"]


class _ArrayHeader(Struct, array_like=True):
    part: Annotated[int, Meta(ge=1)]
    dtype: Dtype
    shape: Annotated[list[Annotated[int, Meta(ge=0)]], Meta(max_length=8)]


_decode_header = msgspec.msgpack.Decoder(_ArrayHeader).decode


def to_parts(value: object) -> list[memoryview]:
    """Encode a value. The parts share memory with its contiguous arrays."""
    arrays: list[memoryview] = []

    def encode_other(other: object) -> object:
        if isinstance(other, np.generic):
            return other.item()
        if not isinstance(other, np.ndarray) or other.dtype.kind not in "biuf":
            raise NotImplementedError(f"cannot send a {getattr(other, 'dtype', type(other))}")
        arrays.append(np.ascontiguousarray(other).reshape(-1).view(np.uint8).data)
        header = (len(arrays), other.dtype.str, other.shape)
        return msgspec.msgpack.Ext(ARRAY_CODE, msgspec.msgpack.encode(header))

    return [memoryview(msgspec.msgpack.encode(value, enc_hook=encode_other)), *arrays]


def from_parts(parts: Sequence[memoryview], kind: Any) -> Any:
    """Decode and check a value. Its arrays are aligned and writable."""

    def decode_array(code: int, data: memoryview) -> np.ndarray:
        header = _decode_header(data)
        if code != ARRAY_CODE or header.part >= len(parts):
            raise ValueError(f"extension {code} names part {header.part} of {len(parts)}")
        part = parts[header.part]
        if math.prod(header.shape) * np.dtype(header.dtype).itemsize != part.nbytes:
            raise ValueError(f"{part.nbytes} bytes are not {header.shape} of {header.dtype}")
        array = np.frombuffer(part, header.dtype).reshape(header.shape)
        return array if array.flags.writeable and array.flags.aligned else array.copy()

    try:
        return msgspec.msgpack.decode(
            parts[0], type=kind, ext_hook=decode_array, dec_hook=lambda _, value: value
        )
    except (msgspec.DecodeError, ValueError, IndexError, RecursionError) as error:
        raise BadInput(f"malformed message: {error}") from error

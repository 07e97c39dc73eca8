"""Turns computed figures into the plain values that messages and manifests can hold.

A type checker takes `numpy.float64` for a `float`, but msgspec does not. And JSON has no NaN or
infinity: it writes them as null, which a reader accepts only where a figure may be missing.
"""

from typing import Any, TypeVar

import msgspec

T = TypeVar("T")


def builtin(value: Any) -> Any:
    """An `enc_hook` for numpy's scalars and arrays. Clients use it, so it does not import numpy."""
    if not hasattr(value, "tolist"):
        raise TypeError(f"a value of type {type(value).__name__} cannot be encoded")
    return value.tolist()


def packed(value: object) -> bytes:
    """As msgpack."""
    return msgspec.msgpack.encode(value, enc_hook=builtin)


def as_read(value: T) -> T:
    """A struct as a client gets it, where an optional figure that is not finite is None.

    Any other such figure raises `msgspec.ValidationError`, which names it.
    """
    return msgspec.json.decode(msgspec.json.encode(value, enc_hook=builtin), type=type(value))

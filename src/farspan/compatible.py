"""The JSON between clients and nodes, which may be of different releases.

A `Spec` refuses unknown fields, since people write it. But answers repeat specs, as a manifest
does its model's. So a client drops what it does not know of an answer, and both sides leave out a
field that is marked `ADDED` until it is set. The same goes for exported and pickled manifests.
"""

from functools import cache, reduce
from typing import Any, get_args

import msgspec
from msgspec import UNSET, Struct, inspect
from msgspec.structs import fields, replace

from farspan.plain import builtin
from farspan.specs import ADDED


def encode(value: object) -> bytes:
    """A request or an answer."""
    return msgspec.json.encode(_without_unset(value), enc_hook=builtin)


def decode_answer(body: bytes, kind: Any) -> Any:
    """Like `msgspec.json.decode`, but unknown fields are ignored even in a `Spec`."""
    if not (shape := _strict_shape(kind)):
        return msgspec.json.decode(body, type=kind)
    return msgspec.convert(_without_unknown(msgspec.json.decode(body), shape), kind, str_keys=True)


def _without_unset(value: Any) -> Any:
    if isinstance(value, Struct):
        nested, added = _fields_to_visit(type(value))
        changes = {name: _without_unset(getattr(value, name)) for name in nested}
        changes |= {name: UNSET for name in added if getattr(value, name) == added[name]}
        return replace(value, **changes) if changes else value
    if isinstance(value, dict):
        return {key: _without_unset(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_without_unset, value))
    return value


def _without_unknown(value: Any, shape: inspect.Type) -> Any:
    if not _is_strict(shape):
        return value
    match shape, value:
        case inspect.StructType(), dict():
            known = {field.encode_name: field.type for field in shape.fields}
            return {key: _without_unknown(value[key], known[key]) for key in known if key in value}
        case inspect.DictType(), dict():
            return {key: _without_unknown(each, shape.value_type) for key, each in value.items()}
        case inspect.CollectionType(), list():
            return [_without_unknown(each, shape.item_type) for each in value]
        case inspect.UnionType(), _:
            return reduce(_without_unknown, shape.types, value)
    return value


@cache
def _fields_to_visit(kind: Any) -> tuple[list[str], dict[str, Any]]:
    """A struct's fields that hold specs, and the defaults of those that are marked `ADDED`."""
    return (
        [field.name for field in fields(kind) if _strict_shape(field.type)],
        {field.name: field.default for field in fields(kind) if ADDED in get_args(field.type)},
    )


@cache
def _strict_shape(kind: Any) -> inspect.Type | None:
    """None if nothing in the type refuses unknown fields."""
    shape = inspect.type_info(kind)
    return shape if _is_strict(shape) else None


def _is_strict(shape: inspect.Type) -> bool:
    match shape:
        case inspect.StructType():
            return shape.forbid_unknown_fields or any(_is_strict(f.type) for f in shape.fields)
        case inspect.DictType():
            return _is_strict(shape.value_type)
        case inspect.CollectionType():
            return _is_strict(shape.item_type)
        case inspect.UnionType():
            return any(map(_is_strict, shape.types))
    return False

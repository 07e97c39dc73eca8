"""A frame's `RangeIndex` is no column in Arrow, but a note, which a sort leaves as it is."""

from collections.abc import Collection, Iterable, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from farspan.errors import BadInput


def sortable(schema: pa.Schema) -> list[str]:
    """The columns that a table may have been sorted by."""
    unique = (field for field in schema if schema.names.count(field.name) == 1)
    return [field.name for field in unique if not pa.types.is_nested(field.type)]


def check_unsorted(
    name: str, ranged: Collection[str], columns: Sequence[str], batches: Iterable[pa.RecordBatch]
) -> None:
    """Raise BadInput if a file's rows are in the order of one of its columns."""
    steps = {column: set[bool]() for column in columns}  # whether it rises, wherever it changes
    last: dict[str, pa.Array] = {}
    for batch in batches:
        for column, seen in list(steps.items()):
            try:
                values = _comparable(batch[column])
                values = pa.concat_arrays([last.get(column, values[:0]), values])
                before, after = values[:-1], values[1:]
                rises = pc.less(before, after).filter(pc.not_equal(before, after))
                seen.update(rises.unique().to_pylist())
                last[column] = values[-1:]
            except pa.ArrowNotImplementedError:  # it has no order
                seen.update([False, True])
            if len(seen) > 1:
                del steps[column]
        if not steps:
            return
    for column in filter(steps.get, steps):
        raise BadInput(
            f"{name} has {min(ranged)!r} only as the range of a frame's index, and is in the order "
            f"of {column!r}; if it was sorted as an Arrow table, that range is wrong; write it "
            "again from the frame, after `reset_index()`"
        )


def _comparable(values: pa.Array) -> pa.Array:
    """Without what a sort puts at either end."""
    if pa.types.is_dictionary(values.type):
        values = values.dictionary_decode()
    values = getattr(values, "storage", values)
    return values.filter(pc.invert(pc.is_null(values, nan_is_null=True)))

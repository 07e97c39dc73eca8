"""An Arrow stream can be read only once, and then looks like an empty one, or a shorter one."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import pyarrow as pa

from farspan.client.rows import RowsClient
from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.sources import flattened
from farspan.rows.api import Dataset

KEPT_STREAMS = 100  # a dataset
SPENT = "may have been read before"

_unsaved: dict[tuple[str, str], list[pa.RecordBatchReader]] = {}
"""By a dataset's name and id: the last streams of this process whose loads have failed."""


@contextmanager
def watching(dataset: Dataset, data: Any) -> Iterator[None]:
    """Around a load. If it fails, the rest of its streams will not pass for all of them."""
    given, key = list(flattened(data)), (dataset.name, dataset.id)
    streams = [each for each in given if isinstance(each, pa.RecordBatchReader)]
    if any(each in _unsaved.get(key, ()) for each in streams):
        raise _spent("this stream was given to a load that failed, and")
    try:
        yield
    except BaseException as error:
        if len(given) > 1 or SPENT not in str(error):  # else this load has taken no row from it
            _unsaved[key] = [*_unsaved.get(key, ()), *streams][-KEPT_STREAMS:]
        raise


def check_not_spent(
    client: RowsClient, dataset: Dataset, sources: Sequence[Source], lasts: bool
) -> None:
    """Refuse a stream without rows if that has an effect which `lasts`, or if it may be a retry."""
    spent = next((each.name for each in sources if each.maybe_spent), None)
    doubtful = lasts or len(sources) > 1 or _unsaved.get((dataset.name, dataset.id))
    if spent and (doubtful or not all(load.committed for load in client.loads(dataset.name))):
        raise _spent(f"{spent} is a stream without rows, which")


def _spent(subject: str) -> BadInput:
    return BadInput(
        f"{subject} {SPENT}; "
        "open its input again, or if there really are no rows, pass an empty table"
    )

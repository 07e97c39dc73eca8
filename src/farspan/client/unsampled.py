"""Compares an addition with the site's rows, where earlier releases left no sample of lines."""

from datetime import date

import numpy as np

from farspan.client.rows import RowsClient
from farspan.errors import Conflict
from farspan.inputs.staging import Staged
from farspan.rows.batch import Batch
from farspan.rows.texts import Texts, offsets_of

SENT_ENTRIES = 2**19


def check_not_grown(client: RowsClient, dataset: str, day: date | None, staged: Staged) -> None:
    """Raise Conflict if the load has nearly all that the dataset, or its day, has so far."""
    from farspan.rows.holding import first_rows  # only this needs the nodes' kernels
    from farspan.rows.records import SLOTS

    if client.holdings(dataset).unreadable:  # this may be the load that brings them back
        return
    kept, stop = Batch([], [0], [], [], "add"), SLOTS
    for batch in map(staged.batch, range(len(staged))):
        kept, stop = first_rows(_joined(kept, batch), stop, SENT_ENTRIES)
    if client.is_held(dataset, day, kept, stop):
        raise Conflict(
            f"this load has nearly all lines that an earlier release added to dataset {dataset}; "
            "name only what is new, or to add all of it again, give the load an --id"
        )


def _joined(*batches: Batch) -> Batch:
    return Batch(
        Texts.join([batch.keys for batch in batches]),
        offsets_of(np.concatenate([np.diff(batch.indptr) for batch in batches])),
        np.concatenate([batch.indices for batch in batches]),
        np.concatenate([batch.values for batch in batches]),
        "add",
    )

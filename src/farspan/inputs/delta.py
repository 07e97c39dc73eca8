"""Delta tables, as their log says they are now."""

from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow as pa

from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.files import File
from farspan.inputs.options import ReadOptions
from farspan.inputs.roles import is_period
from farspan.inputs.tables import open_batches


def open_delta(folder: File, options: ReadOptions) -> Source:
    """The latest version. It stays the same one however often the source is read."""
    from deltalake import DeltaTable
    from deltalake.exceptions import DeltaError

    if folder.url_has_settings:  # deltalake would ignore them, and go to another server
        raise BadInput(
            f"{folder} is a Delta table, which takes no keys or settings from its URL; "
            "set them in the environment, such as AWS_ENDPOINT_URL and AWS_REGION"
        )

    @contextmanager
    def naming_faults() -> Iterator[None]:
        try:
            yield
        except DeltaError as error:
            raise BadInput(f"{folder} cannot be read as a Delta table: {error}") from None

    def batches(columns: list[str]) -> Iterator[tuple[pa.RecordBatch, float]]:
        # One partition gives one order, which a rerun needs to recognise its batches.
        with naming_faults():
            scan = table.scan(columns, session_config={"datafusion.execution.target_partitions": 1})
            rows, seen = max(1, table.count()), 0
        for batch in pa.RecordBatchReader.from_stream(scan):
            seen += len(batch)
            yield batch, min(1.0, seen / rows)

    with naming_faults():
        table = DeltaTable(folder.url)
    periods = list(filter(is_period, table.metadata().partition_columns))
    name = f"{folder} (version {table.version()})"
    schema = pa.schema(table.schema().to_arrow())
    return open_batches(name, schema, batches, options, folder.partitions, periods)

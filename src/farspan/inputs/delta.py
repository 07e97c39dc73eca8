"""Delta tables, as their log says they are now."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace

import pyarrow as pa
import pyarrow.fs

from farspan.errors import BadInput
from farspan.inputs.delta_log import open_table
from farspan.inputs.entries import Source
from farspan.inputs.files import File
from farspan.inputs.folders import check_plain
from farspan.inputs.options import ReadOptions
from farspan.inputs.roles import is_period
from farspan.inputs.tables import open_batches


@contextmanager
def _naming_faults() -> Iterator[None]:
    from deltalake.exceptions import DeltaError

    try:
        yield
    except DeltaError as error:
        raise ValueError(str(error)) from None


@_naming_faults()
def open_delta(folder: File, options: ReadOptions, chosen: Mapping[str, str | None]) -> Source:
    """The chosen partitions of the latest version. The whole load keeps to that one."""
    if folder.url_has_settings:  # deltalake would ignore them, and go to another server
        raise BadInput(
            f"{folder} is a Delta table, which takes no keys or settings from its URL; "
            "set them in the environment, such as AWS_ENDPOINT_URL and AWS_REGION"
        )

    def batches(columns: list[str]) -> Iterator[tuple[pa.RecordBatch, float]]:
        # One partition gives one order, so a message names the same row each time.
        settings = {"datafusion.execution.target_partitions": 1}
        with _naming_faults():
            where = " AND ".join(_equals(schema.field(key), text) for key, text in chosen.items())
            scan = table.scan(columns, where or None, settings)
            rows, seen = max(1, table.count()), 0
        for batch in pa.RecordBatchReader.from_stream(scan):
            seen += len(batch)
            yield batch, min(1.0, seen / rows)

    table, counted = open_table(folder, options.trust_files)
    metadata = table.metadata()
    # Another format's log beside it may be the newer one, unless the table itself writes that.
    mirrors = metadata.configuration.get("delta.universalFormat.enabledFormats", "")
    check_plain(folder, folder.list(), but=mirrors)
    held = table.partitions() if metadata.partition_columns else []
    held = [values for values in held if chosen.items() <= values.items()]
    name = "/".join([str(folder), *(f"{column}={value}" for column, value in chosen.items())])
    if chosen and (not held or None in chosen.values()):
        raise BadInput(f"{name} is not a partition of the Delta table {folder} as it is now")
    periods = list(filter(is_period, metadata.partition_columns))
    name, schema = f"{name} (version {table.version()})", pa.schema(table.schema().to_arrow())
    source = open_batches(name, schema, batches, options, folder.partitions, periods)
    return replace(source, partitions=held, listed=counted and not chosen, checks_itself=counted)


def _equals(field: pa.Field, text: str | None) -> str:
    """In SQL, which takes quoted text for a value of any type but a boolean."""
    column, value = field.name.replace('"', '""'), str(text).replace("'", "''")
    cast = "::BOOLEAN" if pa.types.is_boolean(field.type) else ""
    return f"\"{column}\" = '{value}'{cast}"

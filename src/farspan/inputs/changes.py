"""Change feeds, whose updates and deletions would add up to no state of the table."""

import pyarrow as pa
import pyarrow.compute as pc

from farspan.inputs.entries import Where, reject
from farspan.inputs.markers import change_pattern, why_refused


def check_no_change(name: str, column: pa.Array, where: Where) -> None:
    """Raise BadInput for the first line that a marker shows to be an update or a deletion."""
    texts = column.cast(pa.large_string())
    changed = pc.match_substring_regex(texts, f"^({change_pattern(name)})$", ignore_case=True)
    reject(
        changed.fill_null(False).to_numpy(zero_copy_only=False),
        where,
        lambda line: why_refused(name, texts[line].as_py()),
    )

"""The columns that mark a change feed. Readers need them too, and lack Arrow."""

import re
from collections.abc import Sequence

# The column that a tool adds, and its values on a line that is not a plain new one.
MARKERS = {
    # Delta, Iceberg, BigQuery, Snowflake, Hudi, Debezium, Flink, SQL Server, GoldenGate
    r"_change_type|metadata\$action|_hoodie_operation|__op|_row_?kind|sys_change_operation": (
        r"[+-]?[ud]|delete.*|update.*|upsert"
    ),
    r"op|op_type": r"[+-]?[ud]",  # AWS DMS. Other tables have such a column too, with words in it.
    r"__\$operation": r"[134]",
    # A leading underscore or `dbt_` marks a column as a tool's own, and not the table's.
    r"(_|dbt_)(.*_)?deleted": r"true|t|1",
    r"(_|dbt_)(.*_)?(active|current)": r"false|f|0",
    # A version that still holds may end on a day such as 9999-12-31.
    r"(_|dbt_)(.*_)?(deleted_at|valid_to|end_at)": (
        r"\d{1,7}|(1\d|20[0-8])\d.*|\d\d?\W\w+\W(19\d|20[0-8]|[0-8])\d(\D.*)?"
    ),
}


def markers_among(names: Sequence[str]) -> list[int]:
    """The positions of the columns that say what kind of change each line is."""
    return [at for at, name in enumerate(names) if change_pattern(name)]


def change_pattern(name: str) -> str | None:
    return next((MARKERS[each] for each in MARKERS if re.fullmatch(each, name.lower())), None)


def why_refused(name: str, value: str) -> str:
    return (
        f"{name} is {value!r}, so this is a change feed, whose updated and "
        "deleted lines would be summed with the others; export the table's present rows, or "
        "if every line is one of those, leave that column out"
    )

"""Lines in the middle of a CSV file that parse well, and yet may not be what they parse as."""

import re
from collections.abc import Sequence
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from farspan.errors import BadInput
from farspan.inputs.choice import Choice
from farspan.inputs.dialect import RULE, Dialect, is_number, is_rule, stem
from farspan.inputs.entries import Where, reject
from farspan.inputs.fields import Syntax
from farspan.inputs.lines import LineBlock
from farspan.inputs.roles import KNOWN_NAMES, is_time, role_of

_ID_NAMES = "^({})$".format("|".join([*KNOWN_NAMES["user"], *KNOWN_NAMES["item"]]))


def check_not_the_header(equal: pa.Array, dialect: Dialect, where: Where) -> None:
    """Under pandas' header `0,1,2`, the same line may be data, or start a second export."""
    cause = (
        "this line equals the header, and may be data or a second header; remove it, or if it is "
        f"data, pass --no-header, --skip-lines {dialect.skipped_lines} and the columns' positions"
    )
    reject(equal.to_numpy(zero_copy_only=False), where, lambda _: cause)


def check_no_other_header(columns: Sequence[pa.Array], dialect: Dialect, where: Where) -> None:
    """Raise BadInput for a line of columns' names, below which the order may be another."""
    names = pa.array(dialect.names if dialect.has_header else [], pa.large_string())
    if not all(pc.ascii_is_decimal(column).false_count for column in columns):
        return

    def names_an_id(column: pa.Array) -> pa.Array:
        known = pc.match_substring_regex(column, _ID_NAMES, ignore_case=True)
        return pc.or_(known, pc.is_in(column, names))

    plain = [reduce(lambda c, gap: pc.replace_substring(c, gap, ""), "_ -", c) for c in columns]
    suspects = reduce(pc.or_, map(names_an_id, [*columns, *plain]))
    for line in np.flatnonzero(suspects.to_numpy(zero_copy_only=False)):
        fields = [column[line].as_py() for column in columns]
        if all(role_of(text) or is_time(text) or text in names.to_pylist() for text in fields):
            raise BadInput(
                f"{where(int(line))}: the header changes here; load the parts as files of their "
                f"own, or if {fields[0]!r} and {fields[1]!r} are ids, pass --verbatim-ids"
            )


def check_no_rule(ids: Sequence[pa.Array], where: Where) -> None:
    """Raise BadInput for a line of dashes other than that below the header."""
    drawn = reduce(pc.and_, (pc.match_substring_regex(column, f"^{RULE}$") for column in ids))
    for line in np.flatnonzero(drawn.to_numpy(zero_copy_only=False)):
        if is_rule(fields := [column[line].as_py() for column in ids]):
            raise BadInput(
                f"{where(int(line))}: {fields!r:.80} is a line drawn across the table; remove it, "
                "or if these are ids, pass --verbatim-ids"
            )


def check_no_escape(ids: pa.Array, role: str, syntax: Syntax, where: Where) -> None:
    r"""Raise BadInput if every backslash in a column begins an escape, as in `AC\\DC` or `a\tb`.

    One that begins none, as in `CORP\ann`, shows that the writer takes them for text.
    """
    letters = "|[tnr]" * (syntax.delimiter == "\t" or syntax.quoting == "backslash")
    marks = re.escape(syntax.delimiter[0] + "\\\"'\n")
    escape = rf"\\([{marks}]|$|[0-3][0-7]{{2}}|x[\da-fA-F]{{2}}|u[\da-fA-F]{{4}}{letters})"
    marked = pc.match_substring(ids, "\\")
    rest = pc.replace_substring_regex(ids.filter(marked), escape, "")
    if not pc.match_substring(rest, "\\").true_count:
        reject(
            marked.to_numpy(zero_copy_only=False),
            where,
            lambda line: (
                f"the {role} {ids[line].as_py():.80} has an escape that is not understood; "
                "export plain CSV or Parquet, or if backslashes are just text, pass --verbatim-ids"
            ),
        )


def check_no_comment(block: LineBlock, dialect: Dialect) -> None:
    """A footer such as `# exported today, 5 rows` has as many fields as a line without a value."""
    if "#" not in block.text or not re.search(r"(?m)^#+ ", block.text):
        return
    texts = block.text.split("\n")
    for line, fields in dialect.syntax.records(block):
        if re.match(r"#+ ", texts[line]) and fields != dialect.names:
            raise BadInput(
                f"{block.place(line)}: {texts[line]!r:.80} may be a comment; remove it, or if it "
                "is data, quote its first field or pass --verbatim-ids"
            )


def _forms(key: str) -> set[str]:
    """What keys from one generator have in common. Hashes have no stem."""
    return {stem(key), ""} if re.fullmatch(r"[\da-fA-F-]{6,}|\d+", key) else {stem(key)}


def check_no_stray_quote(block: LineBlock, dialect: Dialect, choice: Choice, records: int) -> None:
    """Raise BadInput if a quoted field spans lines that would each be a record without quotes."""
    if block.text.rstrip("\n").count("\n") < records:
        return
    text, separator = block.text, dialect.syntax.separator
    user, *others = choice.positions
    sample = dialect.sample if user in choice.stored else []
    users = {form for fields in sample for form in _forms(fields[user])}
    value = next((at for at in others[1:] if at in choice.stored), None)
    for quoted in re.finditer(f'"(?<![^{re.escape(separator)}\n]")(?:[^"]++|"")*+"', text):
        if "\n" not in quoted[0]:
            continue
        start, stop = text.rfind("\n", 0, quoted.start()) + 1, text.find("\n", quoted.end())
        first, *rest = (
            [field.strip(' "') for field in line.split(separator)]
            for line in filter(None, text[start : stop if stop >= 0 else None].split("\n"))
        )
        if not rest or any(len(fields) != len(dialect.names) for fields in [first, *rest]):
            continue
        if not all(fields[at] for fields in rest for at in choice.stored):
            continue
        if value is None:
            fit = len(rest) > 1 or not users or not users.isdisjoint(_forms(rest[0][user]))
        else:
            fit = all(is_number(fields[value]) for fields in rest)
        if fit:
            place = block.place(text.count("\n", 0, start))
            raise BadInput(
                f"{place}: a quote here is closed only {len(rest)} lines on, but "
                "those look like records. If the file's quotes are just text, pass --quoting none, "
                "and if one field does span those lines, --quoting double"
            )

"""How a CSV file is laid out: its delimiter, title and header.

Each is taken from an option, or from the file where only one reading explains its first lines.
Otherwise the file is refused with the option that settles it.
"""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import TypeAlias

from farspan.errors import BadInput
from farspan.inputs.fields import Syntax, name_delimiter, parse_delimiter
from farspan.inputs.lines import LineBlock
from farspan.inputs.options import ReadOptions, UsersOnly
from farspan.inputs.roles import asked_columns, role_of

DELIMITERS = ("\t", ";", ",", "|")
ONLY_BY_OPTION = ("::", "\x01", ":", " ")  # names hold these too often for a file to prove them
SAMPLE_LINES = 1000
COMMENT = r"[#%]+\s.*|sep=.?"
DATE = r"\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4}"
RULE = r"[-=]+"  # a field of a line that is drawn across a table
WORDS = r"[^\W\d]{2}[^\d@]*(\d{1,3}([_ -]\D*)?)?"  # as in `isbn10`, or `ga360_id`
NUMBER = r"(?i)[+-]?([.,]?\d([\d.,]|[ '\xa0\u202f]\d{3})*(e[+-]?\d+)?|nan|inf(inity)?)"

Sample: TypeAlias = Sequence[tuple[int, list[str]]]
"""The first records that are not blank, each with its line in the block."""


@dataclass(frozen=True)
class Dialect:
    syntax: Syntax
    names: list[str]  # the header, or "1", "2", ... without one
    has_header: bool
    title_lines: int
    skipped_lines: int  # the title and the header
    sample: list[list[str]]  # the first records

    def describe(self) -> str:
        title = f", from line {self.title_lines + 1} on" if self.title_lines else ""
        header = "a header" if self.has_header else "no header"
        return f"split at {name_delimiter(self.syntax.delimiter)}, with {header}{title}"


def sniff(head: LineBlock, options: ReadOptions) -> Dialect:
    """The dialect of a file. `head` is its first block with anything in it."""
    asked = options.delimiter
    delimiter = _find_delimiter(head, options) if asked is None else parse_delimiter(asked)
    syntax = Syntax(delimiter, options.quoting)
    sample = _sample(head, syntax)
    start = _named_header(sample, options)
    has_header = True if start is not None else options.header
    if isinstance(options, UsersOnly) and {len(fields) for _, fields in sample} == {1}:
        start = 0
        _check_one_name(head, sample[0][0], delimiter)
    if start is None:
        texts = head.text.split("\n")
        start = next(
            (at for at, (n, fields) in enumerate(sample) if not _is_title(fields, texts[n])), None
        )
    if start is None:
        raise _no_delimiter(head, f"{name_delimiter(delimiter)} does not split it")
    line, first = sample[start]
    below = [fields for _, fields in sample[start + 1 :] if fields != first]
    is_underlined = has_header is not False and any(
        is_rule(fields) for _, fields in sample[start + 1 : start + 2]
    )
    below = below[is_underlined:]
    rest = [fields for fields in below if len(fields) == len(first)]
    if has_header is None:
        has_header = _is_header(head.place(line), first, rest, options)
        if has_header and len(first) == 1:  # one odd key among the users to erase looks the same
            raise _header_in_doubt(head.place(line), first)
    title_lines = head.first_line - 1 + line
    _check_title(head, sample[:start], first, rest, has_header, title_lines, options)
    if not has_header:
        names = [str(at + 1) for at in range(len(first))]
        return Dialect(syntax, names, False, title_lines, title_lines, [first, *rest])
    skipped_lines = title_lines + 1 + "".join(first).count("\n")
    if is_underlined:
        skipped_lines = head.first_line + sample[start + 1][0]
    if below and all(len(fields) == len(first) + 1 for fields in below):
        raise BadInput(
            f"{head.place(sample[start + 1][0])}: expected {len(first)} fields, but each line has "
            "one more than the header. If those are R's row names, write the file with "
            f"row.names = FALSE. Or pass --skip-lines {skipped_lines}, and the columns' positions"
        )
    return Dialect(syntax, first, True, title_lines, skipped_lines, rest)


def _sample(head: LineBlock, syntax: Syntax) -> Sample:
    records = syntax.records(syntax.standard(head))
    return list(islice((record for record in records if any(record[1])), SAMPLE_LINES))


def _find_delimiter(head: LineBlock, options: ReadOptions) -> str:
    """The only delimiter that gives a header, or else values, or else pairs."""

    def most(sample: Sample, holds: Callable[[list[str]], bool]) -> bool:
        records = [fields for _, fields in sample if not re.fullmatch(COMMENT, fields[0])]
        return 2 * sum(map(holds, records)) >= max(1, len(records))

    def has_header(sample: Sample) -> bool:
        at = _named_header(sample, options)
        return at is not None and len(sample[at][1]) > 1

    def has_values(sample: Sample) -> bool:
        return most(sample, lambda fields: any(map(is_number, fields[2:])))

    def has_pairs(sample: Sample) -> bool:
        return most(sample, lambda fields: len(fields) > 1)

    def those(delimiters: Sequence[str], *tests: Callable[[Sample], bool]) -> list[str]:
        samples = {each: _sample(head, Syntax(each, options.quoting)) for each in delimiters}
        passing = ([each for each in delimiters if test(samples[each])] for test in tests)
        return next(filter(None, passing), [])

    if isinstance(options, UsersOnly) and _is_one_column(head):
        return ","  # a list of users
    found = those(DELIMITERS, has_header)
    if not found and len(found := those(DELIMITERS, has_values)) == 1 and found != ["\t"]:
        # Ids often hold a pipe, as in `auth0|17`, and never a tab.
        found += [
            each for each in "\t;," if each not in found and _splits_too(head, each, found[0])
        ]
    if not found:
        if others := those(ONLY_BY_OPTION, has_header, has_values):
            raise _no_delimiter(head, "no tab, semicolon, comma or pipe explains it", others[0])
        found = those(DELIMITERS, has_pairs)
        if found == ["|"] and isinstance(options, UsersOnly):
            raise _no_delimiter(head, "the pipe may be part of a key to erase", ",")
    if not found:
        raise _no_delimiter(head, "no tab, semicolon, comma or pipe splits most lines")
    if len(found) > 1:
        raise _no_delimiter(
            head, f"{' and '.join(map(name_delimiter, found))} each split it", found[0]
        )
    return found[0]


def _is_one_column(head: LineBlock) -> bool:
    """Whether nothing could split a line. A header such as `User ID` is one name."""
    lines = [line.strip(" ") for line in head.text.split("\n")]
    is_named = role_of(lines[0]) == "user" and not any(each in lines[0] for each in DELIMITERS)
    for at, line in list(enumerate(lines))[is_named:]:
        if any(each in line for each in (*DELIMITERS, *ONLY_BY_OPTION)):
            unused = [each for each in DELIMITERS if each not in head.text]
            if not (is_named and unused):
                return False
            raise BadInput(
                f"{head.place(at)}: {line!r:.80} may be several fields, under a header of one; "
                "leave only the key on each line, or if it is one key, pass --delimiter "
                + name_delimiter(unused[0])
            )
    return True


def _check_one_name(head: LineBlock, line: int, delimiter: str) -> None:
    """Names are matched by their letters, so all of `,user_id` would pass for one."""
    text = head.text.split("\n")[line]
    if role_of(text) == "user":
        for other in (each for each in DELIMITERS if each != delimiter and each in text):
            raise _no_delimiter(head, f"{name_delimiter(delimiter)} does not split it", other)


def _splits_too(head: LineBlock, rival: str, delimiter: str) -> bool:
    """Whether every line has it equally often, apart from quotes, numbers and prose."""
    lines = re.sub('"[^"]*"', "x", head.text).split("\n")[:SAMPLE_LINES]
    counts = {
        sum(
            re.sub("[,;] ", "", field).strip().count(rival)
            for field in line.split(delimiter)
            if not is_number(field.strip())
        )
        for line in lines
        if line.strip() and not re.fullmatch(COMMENT, line)
    }
    return len(counts) == 1 and counts != {0}


def _no_delimiter(head: LineBlock, cause: str, example: str = ";") -> BadInput:
    line, text = next(line for line in enumerate(head.text.split("\n")) if line[1].strip())
    return BadInput(
        f"{head.place(line)}: expected a user, an item and perhaps a value, not {text!r:.80}; "
        f"{cause}. Name the separator, as in --delimiter {name_delimiter(example)}"
    )


def known_names(fields: Sequence[str], options: ReadOptions) -> int:
    """How many roles the fields name."""
    return len(_named_roles(fields, options))


def _named_roles(fields: Sequence[str], options: ReadOptions) -> set[str | None]:
    asked = {n: role for role, n in asked_columns(options).items() if n and not n.isdecimal()}
    return {asked.get(field) or role_of(field) for field in fields} - {None}


def _named_header(sample: Sample, options: ReadOptions) -> int | None:
    """The first record that names two roles. Below the first line, one with numbers is data."""
    for at, (_, fields) in enumerate(sample if options.header is not False else []):
        if not (at and any(map(is_number, fields))) and known_names(fields, options) >= 2:
            return at
        is_first = not (at or any(map(is_number, fields)))
        if is_first and isinstance(options, UsersOnly) and "user" in _named_roles(fields, options):
            return at
    return None


def _is_title(fields: Sequence[str], text: str) -> bool:
    is_comment = re.fullmatch(COMMENT, fields[0]) is not None and not text.startswith('"')
    return sum(map(bool, fields)) < 2 or is_comment


def _check_title(
    head: LineBlock,
    title: Sample,
    first: list[str],
    rest: list[list[str]],
    has_header: bool,
    lines: int,
    options: ReadOptions,
) -> None:
    """No line that could be a record is skipped without an option."""
    texts, width = head.text.split("\n"), len(first)
    for line, fields in title:
        kinds = [[(bool(text), is_number(text)) for text in each[1:]] for each in (fields, first)]
        is_comment = re.fullmatch(COMMENT, fields[0]) and (has_header or kinds[0] != kinds[1])
        if has_header:
            fits = len(fields) == width and sum(map(bool, fields)) >= min(width, 3)
        else:
            fits = any(texts[line].count(delimiter) == width - 1 for delimiter in DELIMITERS)
        if isinstance(options, UsersOnly):  # where one key is a whole record
            fits |= not has_header or " " not in "".join(fields)
        if not is_comment and (fits or _reads_as_data(texts[line], rest)):
            raise BadInput(
                f"{head.place(line)}: {texts[line]!r:.80} may be data, but the table seems to "
                f"start at line {lines + 1}; if it does, pass --skip-lines {lines}"
                + (", and if that line is data too, --no-header" if has_header else "")
                + (", and if not, quote its first field" if texts[line][:1] in ("#", "%") else "")
            )


def _reads_as_data(line: str, table: list[list[str]]) -> bool:
    """Whether a delimiter splits it into two ids, of any width. A title is prose or a label."""
    ids = {stem(text) for fields in table for text in fields if not is_number(text)}
    for delimiter in DELIMITERS:
        fields = [
            text for each in re.split(rf"[{delimiter}](?! )", line) if (text := each.strip(' "'))
        ]
        if len(fields) < 2 or fields[0].endswith(":"):
            continue
        is_label = " " in fields[0] and stem(fields[0]) not in ids
        undated = [text for text in fields if not re.match(DATE, text)]
        if any(map(is_number, fields[2:])) or (len(undated) > 1 and not is_label):
            return True
    return False


def is_rule(fields: Sequence[str]) -> bool:
    """Whether it is a line such as sqlcmd prints below the header. A lone `-` may be an id."""
    return all(re.fullmatch(RULE, text) for text in fields) and max(map(len, fields)) > 2


def is_number(text: str) -> bool:
    return re.fullmatch(NUMBER, text) is not None


def _is_header(place: str, first: list[str], rest: list[list[str]], options: ReadOptions) -> bool:
    """Whether a first record that names fewer than two roles is a header all the same."""
    columns = [(name, {fields[at] for fields in rest}) for at, name in enumerate(first) if name]
    digits = max(sum(map(str.isdigit, name)) for name in first)
    roles = {role_of(name) for name, below in columns if name not in below} - {None}
    if any(map(is_number, first)):
        # pandas calls unnamed columns 0, 1, 2, and a pivot's items may be numbers.
        from_pandas = first == [*map(str, range(len(first)))]
        if first[0] and not from_pandas and "user" not in {*roles, role_of(first[0])}:
            return False
    elif any(stem(name) in map(stem, below) for name, below in columns):
        if "user" not in roles:
            return False
    elif any(name in asked_columns(options).values() for name in first) or any(
        below and all(is_number(text) if digits else stem(text) != text for text in below)
        for _, below in columns
    ):
        return True
    elif digits > 1 or (digits and not rest):  # `col1` may be a name, but `B001E4` is not
        may_be_names = roles or all(re.fullmatch(WORDS, name) for name in first)
        if not (rest and may_be_names):
            return False
    raise _header_in_doubt(place, first)


def _header_in_doubt(place: str, first: list[str]) -> BadInput:
    return BadInput(f"{place}: is {first!r:.80} a header? Say so with --header or --no-header")


def stem(text: str) -> str:
    """`u17` and `u203` have the same one."""
    return re.sub(r"\d+", "#", text)

"""Where a CSV file's fields start and end: its delimiter and its quotes.

Arrow takes any text for well quoted: after a quote that is left open, it reads the following lines
as part of that field, and it drops the quotes from `"odd" trio`. Its regular expressions check the
text first, since they take linear time and release the GIL.
"""

import csv
import io
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc

from farspan.errors import BadInput
from farspan.inputs.lines import LineBlock
from farspan.inputs.options import Quoting

WORDS = {"tab": "\t", "space": " ", "comma": ",", "semicolon": ";", "pipe": "|"}
ESCAPE = r"\\(t|[0-7]{1,3}|x[\da-fA-F]{2}|u[\da-fA-F]{4})"
QUOTED = '"(?:[^"]|"")*"'
LONGEST_FIELD = 2**20  # characters that are searched for the end of a quoted one
STAND_IN = "\x1f"  # for a delimiter that is not one byte, which Arrow needs
QUOTING_HINT = (
    'inside quotes, a quote is written twice, as in """Heroes"" live". If this file writes \\", '
    "pass --quoting backslash. If its quotes are just text, pass --quoting none"
)


def parse_delimiter(option: str) -> str:
    r"""The delimiter that an option means, as the text itself, a word, or an escape like `\001`."""
    delimiter = WORDS.get(option.lower()) or re.sub(
        ESCAPE, lambda escape: escape[0].encode().decode("unicode_escape"), option
    )
    if not delimiter or re.search(r'[A-Za-z0-9"\r\n]', delimiter):
        raise BadInput(
            f"the delimiter is {option!r}; it must be punctuation, an escape such as \\001, "
            f"or one of {', '.join(WORDS)}"
        )
    return delimiter


def name_delimiter(delimiter: str) -> str:
    """As `--delimiter` takes it in a shell."""
    return next((word for word, text in WORDS.items() if text == delimiter), repr(delimiter))


@dataclass(frozen=True)
class Syntax:
    """A space as the delimiter stands for any number of spaces."""

    delimiter: str
    quoting: Quoting | None  # None is "double", unless a quote may be stray

    @property
    def separator(self) -> str:
        """What stands between the fields of a standard block."""
        plain = len(self.delimiter.encode()) == 1 and self.delimiter not in " \0"
        return self.delimiter if plain else STAND_IN

    def whole_records(self, blocks: Iterable[LineBlock]) -> Iterator[LineBlock]:
        """The same lines, in blocks that do not end inside a quoted field."""
        ends = re.escape(self.delimiter[-1]) + "\n"
        inside = r'(?:[^"\\]|\\.|"")*' if self.quoting == "backslash" else '(?:[^"]|"")*'
        closed = f'{inside}"(?:[^"{ends}][^{ends}]*)?'
        field = f' *(?:"{closed}|[^" {ends}][^{ends}]*)?'
        left_open = f'(?s)^(?:{field}[{ends}])* *"{inside}$'
        rest = re.compile(f"(?s){closed}(?:{ends[:-1]}{field})*(?:\n|$)")
        held = None
        for block in blocks:
            stop = block.text.find("\n", LONGEST_FIELD) + 1 or len(block.text)
            if held and (found := rest.match(block.text, 0, stop)):
                held = replace(held, text=held.text + found[0])
                first_line = block.first_line + found[0].count("\n")
                block = replace(block, text=block.text[found.end() :], first_line=first_line)
            if held:
                yield held
            quoted = self.quoting != "none" and '"' in block.text
            is_open = quoted and pc.match_substring_regex(_scalar(block.text), left_open).as_py()
            held = block if is_open else None
            if block.text and not is_open:
                yield block
        if held:
            yield held

    def standard(self, block: LineBlock, backslash: str = "\\") -> LineBlock:
        """The same lines with `separator` between fields, and with quotes doubled inside quotes.

        An escaped backslash becomes `backslash`.
        """
        text = block.text
        if self.quoting == "backslash":
            start = rf"(?:^|(?<={re.escape(self.delimiter)})) *"
            text = re.sub(
                rf'(?ms){start}"(?:[^"\\]|\\.)*"', partial(self._unescape, backslash), text
            )
        if self.separator != self.delimiter:
            quoted = "" if self.quoting == "none" else f"(?:{QUOTED})?"
            between = " +" if self.delimiter == " " else re.escape(self.delimiter)
            field = rf" *({quoted}[^\n]*?)(?: *(\n)|{between})"
            ended = pc.replace_substring_regex(_scalar(text), field, rf"\1{STAND_IN}\2")
            text = ended.as_py().replace(f"{STAND_IN}\n", "\n")[:-1]
        return replace(block, text=text)

    def _unescape(self, backslash: str, field: re.Match[str]) -> str:
        meant = {"\\": backslash, '"': '""', "\n": "\n", self.delimiter[0]: self.delimiter[0]}
        return re.sub(r"(?s)\\(.)", lambda escape: meant.get(escape[1], escape[0]), field[0])

    def records(self, block: LineBlock) -> Iterator[tuple[int, list[str]]]:
        """Each record of a standard block, with its line. Slow: it serves samples and errors."""
        reader = csv.reader(
            io.StringIO(block.text),
            delimiter=self.separator,
            skipinitialspace=True,
            quoting=csv.QUOTE_NONE if self.quoting == "none" else csv.QUOTE_MINIMAL,
        )
        line = 0
        try:
            for fields in reader:
                if fields:
                    yield line, [field.strip() for field in fields]
                line = reader.line_num
        except csv.Error as error:
            raise BadInput(f"{block.place(line)}: {error}; is a quote left open?") from None

    def well_quoted(self, block: LineBlock, positions: Sequence[int]) -> LineBlock:
        """A standard block without spaces before opening quotes.

        Raises BadInput if a quote is left open, or if text follows a closing quote in one of the
        columns at `positions`. In other columns that harms nothing, unless it spans lines.
        """
        if self.quoting == "none" or '"' not in block.text:
            return block
        between = re.escape(self.separator)
        ends = between + "\n"
        rest = f"[^{ends}]*"
        sound = f' *(?:[^" {ends}]{rest})?|{QUOTED} *'
        run_on = f'"(?:[^"\n]|"")*"(?: +[^ {ends}]|[^" {ends}])'
        text = _scalar(block.text)
        if pc.match_substring_regex(text, f"^(?:(?:{sound})[{ends}])*$").as_py():
            return block
        text = pc.replace_substring_regex(text, f" *({QUOTED}{rest})|([^{ends}]+)", r"\1\2")
        field = f"(?:{sound}|{run_on}{rest})"
        fields = f"(?:{field}[{ends}])*"
        before = "|".join(f"(?:{field}{between}){{{at}}}" for at in positions)
        if pc.match_substring_regex(text, f"^{fields}$").as_py():
            wrong = f"^(?P<sound>(?:(?:{field}{between})*{field}\n)*?)(?:{before}){run_on}"
            if not pc.match_substring_regex(text, wrong).as_py():
                return replace(block, text=text.as_py()[:-1])
            cause = "a field goes on after its closing quote"
        else:
            wrong, cause = f"^(?P<sound>{fields})", "a field starts with a quote that is left open"
        line = pc.extract_regex(text, wrong)["sound"].as_py().count("\n")
        raise BadInput(f"{block.place(line)}: {cause}; {QUOTING_HINT}")


def _scalar(text: str) -> pa.Scalar:
    return pa.scalar(text + "\n", pa.large_string())

"""Text files, compressed or not, as blocks of whole lines."""

import codecs
import io
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.entries import Where
from farspan.inputs.files import File
from farspan.inputs.truncation import check_unended

BLOCK_CHARACTERS = 2**23
MAX_QUOTED_LINES = 1000
MARK = "\ufeff"  # of the byte order
MARKED = {codecs.BOM_UTF8: "utf-8", codecs.BOM_UTF16_LE: "utf-16", codecs.BOM_UTF16_BE: "utf-16"}
HOLE = "\0" * 512  # a disk's sector that was never written


@dataclass(frozen=True)
class LineBlock:
    """Whole lines, each ending in a line feed alone."""

    file: str
    text: str
    first_line: int
    done: float

    def lines(self) -> pa.Array:
        return pc.split_pattern(pa.array([self.text], pa.large_string()), "\n").values

    def place(self, line: int) -> str:
        """Name a line of the block, counted from 0."""
        return f"{self.file}, line {self.first_line + line}"


def read_blocks(
    file: File, encoding: str, characters: int = BLOCK_CHARACTERS, skip_lines: int = 0
) -> Iterator[LineBlock]:
    """Read a file in blocks of about this size. A block does not end inside double quotes."""
    with file.open() as raw:
        try:
            _check_mark(file, encoding)
            lines = io.TextIOWrapper(file.unpacked(raw, characters), encoding)
            line = 1 + sum(1 for _ in islice(iter(lines.readline, ""), skip_lines))
            while text := lines.read(characters):
                text += lines.readline()
                if '"' in text and text.count('"') % 2:
                    text += _rest_of_quote(lines)
                if MARK in text:  # most codecs keep it, and files that were joined have several
                    text = text.removeprefix(MARK).replace(f"\n{MARK}", "\n")
                if "\0" in text and (at := text.find(HOLE)) >= 0:
                    line += text.count("\n", 0, at)
                    raise BadInput(
                        f"{file}, line {line}: here it has only zero bytes, as a failed copy "
                        "leaves; copy it again"
                    )
                yield LineBlock(file.name, text, line, raw.tell() / raw.size())
                line += text.count("\n")
                if text.rpartition("\n")[2].strip(" \t\x1a"):
                    check_unended(file, line)
        except (UnicodeError, LookupError) as error:
            raise BadInput(
                f"{file} cannot be read as {encoding} ({error}); "
                "name its encoding with --encoding, such as utf-16 or cp1252"
            ) from None


def _check_mark(file: File, encoding: str) -> None:
    """A code page reads nearly any bytes, even those of a file that is marked as Unicode."""
    if codecs.lookup(encoding).name.startswith("utf"):
        return
    with file.open() as raw:
        start = file.unpacked(raw).read(len(codecs.BOM_UTF8))
    for mark, name in MARKED.items():
        if start.startswith(mark):
            raise BadInput(f"{file} is marked as {name}, not {encoding}; pass --encoding {name}")


def _rest_of_quote(file: io.TextIOWrapper) -> str:
    lines = []
    for _ in range(MAX_QUOTED_LINES):
        lines.append(file.readline())
        if lines[-1].count('"') % 2:
            break
    return "".join(lines)


def split_words(block: LineBlock, comment: str) -> tuple[pa.Array, NDArray[Any]]:
    """The words of a block without its comments, and the line of the block that each is on."""
    lines = block.lines()
    if comment in block.text:
        lines = pc.list_element(pc.split_pattern(lines, comment, max_splits=1), 0)
    words = pc.ascii_split_whitespace(lines)
    real = pc.greater(pc.binary_length(words.values), 0)
    return words.values.filter(real), pc.list_parent_indices(words).filter(real).to_numpy()


def on_lines(block: LineBlock, lines: NDArray[np.integer[Any]]) -> Where:
    """Locate entries, given the line of the block that each is on."""
    return lambda entry: block.place(int(lines[entry]))

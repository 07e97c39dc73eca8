"""Text files, compressed or not, as blocks of whole lines."""

import io
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.entries import Where

COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
BLOCK_CHARACTERS = 2**23
MAX_QUOTED_LINES = 1000


@dataclass(frozen=True)
class Block:
    """Whole lines, each ending in a line feed alone."""

    path: Path
    text: str
    first_line: int
    done: float

    def place(self, line: int) -> str:
        """Name a line of the block, counted from 0."""
        return f"{self.path}, line {self.first_line + line}"

    def below(self, lines: int) -> "Block":
        """Without the file's first lines, which must be in its first block."""
        if self.first_line > 1:
            return self
        parts = self.text.split("\n", lines)
        rest = parts[lines] if lines < len(parts) else ""
        return Block(self.path, rest, self.first_line + lines, self.done)


def read_blocks(path: Path, encoding: str, characters: int = BLOCK_CHARACTERS) -> Iterator[Block]:
    """Read a file in blocks of about this size. A block does not end inside double quotes."""
    with pa.OSFile(str(path)) as raw:
        stream = pa.input_stream(raw, compression=COMPRESSIONS.get(path.suffix.lower()))
        try:
            file, line = io.TextIOWrapper(stream, encoding), 1
            while text := file.read(characters):
                text += file.readline()
                if '"' in text and text.count('"') % 2:
                    text += _rest_of_quote(file)
                yield Block(path, text, line, raw.tell() / raw.size())
                line += text.count("\n")
        except (UnicodeError, LookupError) as error:
            raise BadInput(
                f"{path} cannot be read as {encoding} ({error}); "
                "name its encoding with --encoding, such as utf-16 or cp1252"
            ) from None


def _rest_of_quote(file: io.TextIOWrapper) -> str:
    lines = []
    for _ in range(MAX_QUOTED_LINES):
        lines.append(file.readline())
        if lines[-1].count('"') % 2:
            break
    return "".join(lines)


def split_words(block: Block, comment: str) -> tuple[pa.Array, NDArray[Any]]:
    """The words of a block without its comments, and the line of the block that each is on."""
    lines = pc.split_pattern(pa.array([block.text], pa.large_string()), "\n").values
    if comment in block.text:
        lines = pc.list_element(pc.split_pattern(lines, comment, max_splits=1), 0)
    words = pc.ascii_split_whitespace(lines)
    real = pc.greater(pc.binary_length(words.values), 0)
    return words.values.filter(real), pc.list_parent_indices(words).filter(real).to_numpy()


def on_lines(block: Block, lines: NDArray[np.integer[Any]]) -> Where:
    """Locate entries, given the line of the block that each is on."""
    return lambda entry: block.place(int(lines[entry]))

"""svmlight files: one row a line, as `label index:value ...`. Labels and `qid` are ignored."""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from farspan.inputs.entries import Entries, Source, convert, reject
from farspan.inputs.lines import Block, on_lines, read_blocks, split_words
from farspan.inputs.options import ReadOptions
from farspan.inputs.threads import map_ahead


def open_svmlight(path: Path, options: ReadOptions) -> Source:
    return Source(str(path), "svmlight", partial(_read, path, options.encoding))


def _read(path: Path, encoding: str) -> Iterator[Entries]:
    first_row = 0
    for entries in map_ahead(_parse, read_blocks(path, encoding)):
        yield replace(entries, keys=pc.add(entries.keys, first_row))
        first_row += len(entries.keys)


def _parse(block: Block) -> Entries:
    words, lines = split_words(block, "#")
    starts_row = np.diff(lines, prepend=-1) > 0
    pairs = pc.split_pattern(words, ":", max_splits=1)
    offsets = pairs.offsets.to_numpy()
    is_pair = np.diff(offsets) == 2
    reject(
        ~(is_pair | starts_row),
        on_lines(block, lines),
        lambda i: f"expected index:value, not {words[i].as_py()!r:.80}",
    )
    if "qid:" in block.text:
        is_pair &= ~pc.starts_with(words, "qid:").to_numpy(zero_copy_only=False)
    where, at = on_lines(block, lines[is_pair]), offsets[:-1][is_pair]
    return Entries(
        keys=pa.array(np.arange(np.count_nonzero(starts_row))),
        rows=np.cumsum(starts_row)[is_pair] - 1,
        items=convert(pairs.values.take(at), pa.int64(), where, "index"),
        values=convert(pairs.values.take(at + 1), pa.float64(), where, "value").to_numpy(),
        where=where,
        done=block.done,
    )

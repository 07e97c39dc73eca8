"""svmlight files: one row a line, as `label index:value ...`. Labels and `qid` are ignored."""

import re
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.entries import (
    Entries,
    Source,
    Where,
    check_position,
    convert,
    matrix_source,
    reject,
)
from farspan.inputs.files import File
from farspan.inputs.lines import LineBlock, on_lines, read_blocks, split_words
from farspan.inputs.options import ReadOptions
from farspan.inputs.threads import map_ahead
from farspan.rows.texts import offsets_of

SIZE_LINE = r"(\d+) +(\d+) +\d+ *\n"  # rows, features and labels, in multi-label data sets
WORD = r"[^\d.,:eE+-]"
TITLE = "this word is neither a row nor a comment; put # before it"
WEIGHT = (
    "the first pair may be a label and its weight, or an entry; "
    "pass --labels to ignore it, or --no-labels to read it"
)
BLANK_LINE = (
    "this blank line may be an empty row, as rows here have no labels; write 0 or remove it"
)


def open_svmlight(file: File, options: ReadOptions) -> Source:
    head = next(read_blocks(file, options.encoding, 2**10), None)
    if not (head and (size := re.match(SIZE_LINE, head.text))):
        read = partial(_read, file, options, 0)
        return Source(file.name, "svmlight", read, reading="one row a line")
    rows, columns, base = int(size[1]), int(size[2]), options.index_base or 0

    def read_sized() -> Iterator[Entries]:
        seen = 0
        for entries in _read(file, options, 1):
            check_position(entries.items.to_numpy(), base, columns, "column", entries.where)
            seen += len(entries.keys)
            yield replace(entries, items=pc.subtract(entries.items, base))
        if seen != rows:
            raise BadInput(f"{file}, line 1: it promises {rows} rows, but the file has {seen}")

    return replace(matrix_source(file.name, columns, read_sized), counts_from_0=True)


def _read(file: File, options: ReadOptions, skip_lines: int) -> Iterator[Entries]:
    first_row, blocks = 0, read_blocks(file, options.encoding, skip_lines=skip_lines)
    for entries in map_ahead(partial(_parse, options.labels), blocks):
        yield replace(entries, keys=pc.add(entries.keys, first_row))
        first_row += len(entries.keys)


def _parse(has_labels: bool | None, block: LineBlock) -> Entries:
    words, lines = split_words(block, "#")
    starts_row = np.diff(lines, prepend=-1) > 0
    pairs = pc.split_pattern(words, ":", max_splits=1)
    offsets = pairs.offsets.to_numpy()
    is_pair = np.diff(offsets) == 2
    if has_labels:
        is_pair &= ~starts_row
    reject(
        ~(is_pair | starts_row),
        on_lines(block, lines),
        lambda i: f"expected index:value, not {words[i].as_py()!r:.80}",
    )
    labels = np.flatnonzero(~is_pair)
    is_word = pc.match_substring_regex(words.take(labels), WORD).to_numpy(zero_copy_only=False)
    if np.append(starts_row, True)[labels[is_word] + 1].all():  # no row has a word as its label
        reject(is_word, on_lines(block, lines[labels]), lambda _: TITLE)
    texts = block.lines()
    # scikit-learn writes a row with neither labels nor entries as one space.
    is_row = pc.equal(texts, " ").to_numpy(zero_copy_only=False).copy()
    is_row[lines] = True
    if len(lines) and is_pair.all():
        blank = pc.equal(texts[: lines[-1]], "").to_numpy(zero_copy_only=False)
        reject(blank, block.place, lambda _: BLANK_LINE)
    is_first = is_pair & starts_row
    if "qid:" in block.text:
        is_query = pc.starts_with(words, "qid:").to_numpy(zero_copy_only=False)
        follows_pair = is_first[:-1] & (is_query & ~starts_row)[1:]
        reject(follows_pair, on_lines(block, lines), lambda _: WEIGHT)
        is_pair &= ~is_query
    where, at = on_lines(block, lines[is_pair]), offsets[:-1][is_pair]
    items = convert(pairs.values.take(at), pa.int64(), where, "index")
    if has_labels is None and is_first.any():
        _check_no_weights(items.to_numpy(), lines[is_pair], is_first[is_pair], where)
        # scikit-learn leaves a space where a row has no label.
        unspaced = pc.starts_with(texts.take(lines[is_first]), " ").false_count
        firsts = pairs.values.take(offsets[:-1][starts_row])
        if block.first_line == 1 and unspaced and _are_classes(firsts):
            reject(is_first, on_lines(block, lines), lambda _: WEIGHT)
    return Entries(
        keys=pa.array(np.arange(np.count_nonzero(is_row))),
        indptr=offsets_of(np.bincount(lines[is_pair], minlength=len(is_row))[is_row]),
        items=items,
        values=convert(pairs.values.take(at + 1), pa.float64(), where, "value").to_numpy(),
        where=where,
        done=block.done,
    )


def _are_classes(firsts: pa.Array) -> bool:
    """Whether the numbers that start the lines count from 0 or 1 without a gap, as labels do."""
    found = set(firsts.unique().to_pylist())
    return any(found == {*map(str, range(base, base + len(found)))} for base in (0, 1))


def _check_no_weights(
    items: NDArray[Any], lines: NDArray[Any], is_first: NDArray[np.bool_], where: Where
) -> None:
    """If only the pairs that start a line break the order of the indices, those are no entries."""
    falls = (np.diff(items) <= 0) & (np.diff(lines) == 0)
    if not (falls & ~is_first[:-1]).any():
        reject(falls, where, lambda _: WEIGHT)

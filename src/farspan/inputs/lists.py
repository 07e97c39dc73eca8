"""Lists of items in one field, such as `jazz|soul`.

Read as a name, a user's whole row would go to every site. But titles and composite ids have the
same marks. What tells a list is that its pieces are items themselves, or that its file has the
shape of one row on each line.
"""

import re
from collections import Counter
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from farspan.inputs.ids import as_texts
from farspan.inputs.names import Names

MARKS = "|;,"
TITLE = r"\w[^,]*, [^,]*"  # as `Paris, Texas`; one such name proves nothing
SAMPLE = 2000  # names of each chunk, for each mark


def lists_among(items: pa.Array, known: Names, may_be_rows: bool) -> Iterator[str]:
    """For each mark that mostly joins items in these distinct names, one that is such a list.

    Lines `may_be_rows` if they have no values, and no user has two.
    """
    used = np.bincount(as_texts(items).data, minlength=128)
    for mark in MARKS:
        if used[ord(mark)] and (found := _lists_with(mark, items, known, may_be_rows)):
            yield found[0]


def _lists_with(mark: str, items: pa.Array, known: Names, may_be_rows: bool) -> list[str]:
    marked = items.filter(pc.match_substring(items, mark))[:SAMPLE]
    new = marked.filter(known.find(Names.of(marked)) < 0).to_pylist()
    if not new:
        return []
    split = {name: _pieces(name, mark) for name in new}
    pieces = pa.array(list({each for own in split.values() for each in own}), pa.large_string())
    alone = pc.or_(pa.array(known.find(Names.of(pieces)) >= 0), pc.is_in(pieces, items))
    # The pieces of composite ids keep their places or their count. Only numbers meet by chance.
    vary = len({len(own) for own in split.values()}) > 1 or len(marked) < min(len(items), SAMPLE)
    places = {(each, at > 0) for own in split.values() for at, each in enumerate(own)}
    moving = Counter(each for each, _ in places if vary and not each.isdecimal())
    are_items = {*pieces.filter(alone).to_pylist(), *(p for p, n in moving.items() if n > 1)}
    may_be_names = _is_used(mark, known) or all(" " in name for name in new)
    if may_be_rows and (vary or len(new) == 1) and not may_be_names:
        are_items = set(pieces.to_pylist())
    found = [name for name, own in split.items() if _is_list(own, are_items)]
    if len(found) == 1 and re.fullmatch(TITLE, found[0]):
        return []
    has_titles = bool(found) and _is_used(mark, known)
    return found if 2 * len(found) > len(marked) + has_titles else []


def _is_used(mark: str, known: Names) -> bool:
    return bool(pc.match_substring(known.texts, mark).true_count)


def _is_list(pieces: list[str], items: set[str]) -> bool:
    """A list may have a few items that no other has. A path such as `a|b|c` has many."""
    count = sum(each in items for each in pieces)
    return count > 1 and 2 * count > len(pieces)


def _pieces(name: str, mark: str) -> list[str]:
    pieces = (each.strip(" '\"") for each in name.strip("[]{}()").split(mark))
    return [*dict.fromkeys(filter(None, pieces))]

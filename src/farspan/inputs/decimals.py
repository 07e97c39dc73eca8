"""Numbers in CSV files, with either decimal mark, and with or without groups of thousands."""

import re
from contextlib import suppress

import pyarrow as pa
import pyarrow.compute as pc

from farspan.errors import BadInput
from farspan.inputs.entries import Where, convert

SPACED_GROUP = "(\\d)[ '\xa0\u202f](\\d{3})\\b"
HINT = "name the decimal mark with --decimal . or --decimal ,"
ASSUMED = "a point, by custom"
WHOLE = "no mark"
USUAL, QUOTED = "a point between commas", "a comma between commas"
PERHAPS_THOUSANDS = r"^[+-]?[1-9]\d{0,2}[.,]\d{3}$"


class Numbers:
    """Reads one file's values. The first value that only one decimal mark explains decides it.

    `marks` is shared by the files of a load, and says where each way of deciding was used.
    """

    def __init__(self, delimiter: str, decimal: str | None, marks: dict[str, str]) -> None:
        self._decimal = decimal
        self._delimiter = delimiter
        self._marks = marks
        self._in_doubt = decimal is None and delimiter != ","

    def parse(self, texts: pa.Array, where: Where) -> pa.Array:
        """Integers stay as they are."""
        if self._in_doubt and len(texts):
            self._note_whole(texts, where)
        if texts.type == pa.int64():
            return texts
        if self._decimal == "." or not (self._decimal or _any(pc.match_substring(texts, "."))):
            with suppress(pa.ArrowInvalid):
                return texts.cast(pa.float64())
        if _any(pc.match_substring_regex(texts, SPACED_GROUP)):
            for _ in range(2):  # the matches of one pass cannot overlap
                texts = pc.replace_substring_regex(texts, SPACED_GROUP, r"\1\2")
        self._decimal = self._decimal or self._decide(texts, where)
        return convert(self._standardise(texts, where), pa.float64(), where, "value")

    def _note_whole(self, texts: pa.Array, where: Where) -> None:
        """A fixed format has no whole numbers, in any block or file of the load."""
        first = 0
        if texts.type != pa.int64():
            marked = pc.match_substring_regex(texts, "[.,]")
            unclear = pc.match_substring_regex(texts, PERHAPS_THOUSANDS)
            self._in_doubt = marked.true_count == unclear.true_count
            first = pc.index(marked, False).as_py()
        if self._in_doubt and first >= 0 and WHOLE not in self._marks:
            self._note(WHOLE, where(first))

    def _decide(self, texts: pa.Array, where: Where) -> str | None:
        marked = pc.match_substring_regex(texts, "[.,]")
        if not _any(marked):
            return None
        unclear = pc.match_substring_regex(texts, PERHAPS_THOUSANDS)
        clear = texts.filter(pc.and_not(marked, unclear))
        if len(clear):
            marks = re.findall("[.,]", clear[0].as_py())
            only_groups = len(marks) > 1 and len(set(marks)) == 1
            mark = _other(marks[-1]) if only_groups else str(marks[-1])
            self._note(mark, place := where(pc.index(texts, clear[0]).as_py()))
            if mark == self._delimiter:
                self._note(QUOTED, place)
            return mark
        first = pc.index(unclear, True).as_py()
        doubt = f"{where(first)}: {texts[first].as_py()!r} may be a fraction or thousands"
        # A fixed format gives every value its three decimals.
        is_usual = self._delimiter == "," or (self._delimiter != ";" and not unclear.false_count)
        if not is_usual or _any(pc.match_substring(texts, ",")):
            raise BadInput(f"{doubt}; {HINT}")
        self._note(USUAL if self._delimiter == "," else ASSUMED, doubt)
        return "."

    def _note(self, way: str, place: str) -> None:
        marks = self._marks
        marks.setdefault(way, place)
        for point, comma in (ASSUMED, ","), (USUAL, QUOTED):
            if {point, comma} <= marks.keys():
                raise BadInput(f"{marks[point]}, since {marks[comma]} has a decimal comma; {HINT}")
        if {ASSUMED, WHOLE} <= marks.keys():
            raise BadInput(f"{marks[ASSUMED]}, since {marks[WHOLE]} has a whole number; {HINT}")

    def _standardise(self, texts: pa.Array, where: Where) -> pa.Array:
        decimal = self._decimal or "."
        group = _other(decimal)
        if _any(has_groups := pc.match_substring(texts, group)):
            grouped = rf"^[+-]?[1-9]\d{{0,2}}([{group}]\d{{3}})+([{decimal}]\d*)?$"
            wrong = pc.and_not(has_groups, pc.match_substring_regex(texts, grouped))
            if (first := pc.index(wrong, True).as_py()) >= 0:
                raise BadInput(
                    f"{where(first)}: the value {texts[first].as_py()!r:.80} is not a number "
                    f"with the decimal mark {decimal!r}, which this file uses"
                )
            texts = pc.replace_substring(texts, group, "")
        return pc.replace_substring(texts, ",", ".")


def _other(mark: str) -> str:
    return "." if mark == "," else ","


def _any(flags: pa.Array) -> bool:
    return bool(flags.true_count)

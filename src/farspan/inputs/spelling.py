"""Ids that an export has damaged. Ids are text, so `7.0` would not match another night's `7`."""

import logging
import re
import unicodedata

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from farspan.errors import BadInput
from farspan.inputs.entries import Where
from farspan.inputs.ids import as_texts
from farspan.inputs.options import ReadOptions, UsersOnly
from farspan.rows.texts import Texts

MISSING = "is missing"
REWRITTEN = "is a number as a spreadsheet or float prints it, and would not match the plain one"
RETYPED = "has digits other than 0 to 9, such as wide ones, and would not match the plain one"
PADDED = "is padded with spaces, and would not match the same id in a CSV file or an erasure"
STRAY = "has a space or a line break around it, and would not match the plain one"
INVISIBLE = "has a null, no-break or zero-width character, and would not match one that looks alike"
DECOMPOSED = "is not in Unicode's composed form (NFC), and would not match one that looks alike"
WRAPPED = "is wrapped as Python prints a value or a spreadsheet a formula, unlike the plain one"
LISTED = "is a printed list, which must be exploded into one line for each user and item"
NUMBER = r"^[+-]?\d[\d.,' ]*$"
HASH = r"^[0-9a-fA-F-]{16,}$"  # or a UUID
GAP = r"^(?i:na|n/a|nan|null|none|nil|undefined)$"
ANYWHERE = {
    r"^(\\{1,2}N|NULL|#(N/A|DIV/0!|VALUE!|REF!|NAME\?|NUM!|NULL!)|<NA>|\(null\))$": MISSING,
    r"^[+-]?\d+([.,]\d+[eE][+-]?|[eE][+-])\d+$": REWRITTEN,  # `12e345` may be hexadecimal
    r"[\x00\x1b\x{a0}\x{200b}\x{202f}\x{feff}]": INVISIBLE,
    r"""^(b'.*'|=".*")$""": WRAPPED,
    r"""^[\[{]\s*(['"](?s:.*)['"\d]|\d+([,\s]+\d+)+)[\]}]$""": LISTED,
}
WHOLE_FLOAT = r"^[+-]?(\d+[.,]0*|\d{1,3}([, ']\d{3})+)$"  # among words, it is a name
# With points between thousands, or in India's groups.
LOCAL_NUMBER = r"^([1-9]\d{0,2}([.\x{2019}]\d{3})+|\d\d?(,\d\d)+,\d{3})$"
_PLAIN = r"[\x00-\x7f\x{ff01}-\x{ff5e}\p{Nd}]*"  # ASCII in either width, and any digits
OTHER_DIGITS = rf"^{_PLAIN}[^\P{{Nd}}0-9]{_PLAIN}$"
ADDRESS = r"^((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)\.){3}(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)$"
QUOTED = r"^'.*'$"
POWER = r"^\d[eE]\d\d?$"  # which may be an item's name
# Latin letters are composed.
SUSPECT = "|".join([*ANYWHERE, GAP, WHOLE_FLOAT, LOCAL_NUMBER, POWER, QUOTED, r"[^\x00-\x{2ff}]"])
_OPENS_A_PATTERN = np.isin(np.arange(128), list(b"0123456789+-\\#<(=nN[{'"))
_OPENINGS = ("b'", "undef", "Undef", "UNDEF")
TOTAL = r"(?i)(grand )?totals?:?|sum|summe|gesamt(ergebnis)?"
TWIN_SAMPLE = 10_000  # ids of each block

logger = logging.getLogger(__name__)


class Spelling:
    """Checks one column of one file, block by block."""

    def __init__(self, role: str, erasing: bool = False) -> None:
        self._role = role
        self._erasing = erasing
        self._warned = False

    def check(self, ids: pa.Array, where: Where) -> None:
        """Raise BadInput for the first id that stands for a gap, or for another id."""
        if not pc.ascii_is_decimal(ids).false_count:
            return
        if self._role == "user" and re.fullmatch(TOTAL, last := ids[-1].as_py()):
            raise BadInput(
                f"{where(len(ids) - 1)}: the user {last!r} looks like a spreadsheet's total; "
                "remove that line, or take ids as they are written with --verbatim-ids"
            )
        damage = first_doubtful_key(ids) if self._erasing else first_damage(ids, self._role)
        if found := damage or (self._role == "user" and _padding(ids)):
            first, what = found
            raise BadInput(
                f"{where(first)}: the {self._role} {what}; correct the export, or take ids as they "
                "are written with --verbatim-ids"
            )
        if not self._warned and (twins := _twins(ids[:TWIN_SAMPLE].unique())):
            self._warned = True
            logger.warning(
                "%s: warning: %.80r and %.80r differ only in case, width or a final period, "
                "but are two %ss",
                where(pc.index(ids, twins[1]).as_py()),
                *twins,
                self._role,
            )


def spellings_for(options: ReadOptions) -> list[Spelling]:
    """For one file's users and items."""
    users = Spelling("user", erasing=isinstance(options, UsersOnly))
    return [] if options.verbatim_ids else [users, Spelling("item")]


def first_doubtful_key(keys: pa.Array) -> tuple[int, str] | None:
    """As `first_damage`, for keys to erase. A stray character leaves the right user behind."""
    first = pc.index(pc.not_equal(pc.utf8_trim_whitespace(keys), keys), True).as_py()
    stray = None if first < 0 else (first, f"{keys[first].as_py()!a:.80} {STRAY}")
    return first_damage(keys) or stray


def doubt_about_keys(keys: Texts) -> str | None:
    """What is wrong with the first of them that may stand for another."""
    doubt = first_doubtful_key(pa.array(list(keys), pa.large_string()))
    return f"the key {doubt[1]}" if doubt else None


def first_damage(ids: pa.Array, role: str = "user") -> tuple[int, str] | None:
    """The position of the first id that stands for a gap or for another id, and what is wrong."""
    suspect = _may_be_suspect(ids) and pc.match_substring_regex(ids, SUSPECT).true_count
    if not (suspect and (damaged := _damaged(ids.unique(), role))):
        return None
    first = pc.index(pc.is_in(ids, pa.array(list(damaged), ids.type)), True).as_py()
    cause = damaged[text := ids[first].as_py()]
    return first, f"{cause} ({text})" if cause == MISSING else f"{text!a:.80} {cause}"


def _padding(ids: pa.Array) -> tuple[int, str] | None:
    """A database fills a CHAR(n) column's texts with spaces, to so many characters or bytes."""
    padded = pc.or_(pc.starts_with(ids, " "), pc.ends_with(ids, " "))
    if not padded.true_count:
        return None
    lengths = pc.utf8_length(ids), pc.binary_length(ids)
    padded = pc.and_(padded, pc.or_(*(pc.equal(each, pc.max(each)) for each in lengths)))
    has_twin = pc.is_in(pc.utf8_trim(ids, " "), ids)  # so the spaces tell two users apart
    if (first := pc.index(pc.and_not(padded, has_twin), True).as_py()) < 0:
        return None
    return first, f"{ids[first].as_py()!a:.80} {PADDED}"


def _may_be_suspect(ids: pa.Array) -> bool:
    """Far quicker than a pattern. In ASCII, few characters begin one."""
    texts = as_texts(ids)
    if not len(texts.data) or not 0x1B < texts.data.min() <= texts.data.max() < 128:
        return True
    firsts = texts.data.take(texts.offsets[:-1], mode="clip")
    return bool(_OPENS_A_PATTERN.take(firsts).any()) or any(
        pc.starts_with(ids, opening).true_count
        for opening in _OPENINGS
        if ord(opening[0]) in firsts
    )


def _damaged(distinct: pa.Array, role: str) -> dict[str, str]:
    """The first id with each kind of damage, and that kind."""
    others = distinct.filter(pc.invert(pc.match_substring_regex(distinct, GAP)))
    # An item may have any name. Users' ids come from one generator, but for a few such as `guest`.
    enough = len(others) // 2 + 1 if role == "user" else max(len(others), 1)
    patterns = dict(ANYWHERE)
    if len(_matching(others, NUMBER)) >= enough:
        patterns[WHOLE_FLOAT] = REWRITTEN
    if role == "user" and len(_matching(others, f"{NUMBER}|{POWER}")) >= enough:
        patterns[POWER] = REWRITTEN
    if role == "user":  # a title may be in quotes, or have any digits
        patterns |= {QUOTED: WRAPPED, OTHER_DIGITS: RETYPED}
    elif 0 < len(_matching(others, NUMBER)) == len(others) - len(_matching(others, OTHER_DIGITS)):
        patterns[OTHER_DIGITS] = RETYPED
    if role == "user" and not _has_other_points(others):
        patterns[LOCAL_NUMBER] = REWRITTEN
    if len(others) < len(distinct):
        has_no_word = role == "user" and len(_matching(others, r"[\d@]|^\S{16,}$")) == len(others)
        if has_no_word or len(_matching(others, f"{NUMBER}|{HASH}")) >= enough:
            patterns[GAP] = MISSING
    found = {
        text: cause
        for pattern, cause in patterns.items()
        for text in _matching(distinct, pattern)[:1].to_pylist()
    }
    for text in distinct.filter(pc.invert(pc.string_is_ascii(distinct))).to_pylist():
        if not unicodedata.is_normalized("NFC", text):
            return found | {text: DECOMPOSED}
    return found


def _has_other_points(ids: pa.Array) -> bool:
    """Whether points belong to these ids, as to IP addresses or `1234567.1700000000`."""
    pointed = _matching(ids, r"^\d+(\.\d+)+$")
    are_addresses = 0 < len(pointed) == len(_matching(pointed, ADDRESS))
    return are_addresses or len(_matching(pointed, LOCAL_NUMBER)) < len(pointed)


def _twins(distinct: pa.Array) -> list[str]:
    """Two ids that may be one, typed twice. Codes often differ just so, so this is no error."""
    folded = pc.utf8_rtrim(pc.utf8_lower(pc.utf8_normalize(distinct, "NFKD")), ".")
    counts = folded.value_counts()
    repeated = counts.field("values").filter(pc.greater(counts.field("counts"), 1))
    if not len(repeated):
        return []
    return list(distinct.filter(pc.equal(folded, repeated[0]))[:2].to_pylist())


def _matching(texts: pa.Array, pattern: str) -> pa.Array:
    return texts.filter(pc.match_substring_regex(texts, pattern))

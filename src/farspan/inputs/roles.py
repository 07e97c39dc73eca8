"""Which columns of a table hold the user, the item and the value.

Options come first, then known names. Order decides only where nothing speaks against it, and under
a header it never decides the value. A folder's name gets only a role that no column could have.
"""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.options import NO_COLUMN, ReadOptions

ROLES = ("user", "item", "value")

_USERS = "user|customer|account|member|visitor"
_ITEMS = "item|product|article|movie|track|feature|col|column"
_ID = "(id|key|name|no|nr|num|number|code|idx|index|uuid)?s?"
_ACTS = "(play|listen|click|view|visit|purchase|checkin)"
# These match a name's letters and digits. A role's second pattern has the rarer names.
KNOWN_NAMES = {
    "user": (
        rf"({_USERS})(id|key|name)?|uid",
        rf"({_USERS}|client|listener|viewer|reviewer|buyer|shopper|kunden?|utilisateur|usuario){_ID}",
    ),
    "item": (
        rf"({_ITEMS})(id|name)?|iid|sku",
        rf"({_ITEMS}|sku|asin|isbn|song|film|video|book|term|word|artikel|produit|producto){_ID}",
    ),
    "value": (
        r"(value|count|rating|weight|amount|quantity|score|play|click)s?|qty|data",
        rf"n|cnt|val|tf|freq|frequency|stars|units|(n|num|total)?{_ACTS}s|{_ACTS}(count|cnt)"
        r"|(play|watch|view|dwell|listen|read)(ing)?time(forever|ms|s|secs?|seconds|minutes|hours)?"
        r"|time(spent|s?played)|menge|anzahl|quantité|cantidad",
    ),
}
# These match a name's words, joined as in `created_at`.
MOMENT = (
    r"(.*_)?(timestamp|tstamp|datetime|(?<!to_)date|ts|epoch)(_(utc|ms|us|s|added|created))?"
    r"|((event|click|order|purchase|review|rating|start|end|created?|updated?|unix|utc|local)_?)*time"
    r"|.*ed_(at|on)|(.*_)?(created|updated)|date_?(added|created)"
)
PERIOD = r"(.*_)?(year|month|week|day|night|hour|dt|ds)"  # as the name of a partition
SETTING = r"n|data|val|tf|cnt|count|freq|frequency|units|weight|score"  # as in `trials/n=1000`
MAYBE_TIME = r".*time|data"  # as the name of a value; the second is Italian for a date
TIMES = 6e8, 2.2e9  # in Unix's seconds: 1989 to 2039
DATES, DIGITS = (1989_0101, 2040_0101), (1e6, 1e9)  # as in 20270105120000
DEFAULT_TIMES = 4  # such as 1 and 9999999999, which stand for none
UNITS = (1, 1e3, 1e6, 1e9)  # in a second
# Names of people's addresses, which must not leave the site as items.
PERSONAL = r"(.*_)?(e_?mail|mail|phone|login|msisdn)(_?address|_(id|number|hash|sha\d+|md5))?"
AN_ID = r".+(id|_(key|no|nr|num|number|code))"
# Such an id is of something that many users and items share, or of the line itself.
OTHER_ID = (
    r"(.*_)?(order|invoice|transaction|txn|line|row|event|session|request|visit|review|rating"
    r"|store|shop|category|campaign|region|country|zip|postal|currency|status)_?[a-z]+"
    r"|(.*_)?(paid|valid)|(is|has)_.*"
)
LINE_NUMBER = r"index|unnamed_0|level_0|index_level_\d+"


def role_of(name: str) -> str | None:
    """The role that a column of this name usually has."""
    letters = _letters(name)
    return next((r for r in ROLES if any(re.fullmatch(p, letters) for p in KNOWN_NAMES[r])), None)


def is_period(name: str) -> bool:
    return re.fullmatch(PERIOD, "_".join(_words(name))) is not None


def is_time(name: str) -> bool:
    return is_period(name) or _is(MOMENT, name)


def pandas_index(schema: Any) -> tuple[list[str], list[str]]:
    """The Arrow columns that were a frame's index, and those of them that are a mere range."""
    index, ranges = [], []
    for level in (getattr(schema, "pandas_metadata", None) or {}).get("index_columns", []):
        if isinstance(level, str):
            index += [level] if level in schema.names else []
        elif level["name"] is not None and str(level["name"]) not in schema.names:
            index.append(str(level["name"]))
            ranges.append(index[-1])
    return index, ranges


def check_stored(name: str, chosen: Sequence[str], ranges: Collection[str]) -> None:
    """Arrow keeps a frame's `RangeIndex` as a note, which stays the same when rows are moved."""
    for column in (each for each in chosen if each in ranges):
        raise BadInput(
            f"{name} has {column!r} only as the range of a frame's index, which is wrong if the "
            "rows were moved since; call the frame's `reset_index()` before you write or convert it"
        )


def check_no_times(
    name: str, roles: Sequence[str], values: NDArray[Any], options: ReadOptions
) -> None:
    """`view_time` may be how long, or when. Unix's times lie close together, in any unit.

    Durations in a fine unit may lie among them, but also all around. A few others may be defaults.
    """
    if len(roles) < 3 or options.value_column or not re.fullmatch(MAYBE_TIME, _letters(roles[2])):
        return
    spans = [*(np.multiply(TIMES, n) for n in UNITS), *(np.multiply(DATES, n) for n in DIGITS)]
    spans += [np.array(DATES)] * (_letters(roles[2]) == "data")
    are_times = np.any([(first <= values) & (values < last) for first, last in spans], axis=0)
    if 2 * np.count_nonzero(are_times) <= len(values):
        return
    others = len(np.unique(values[~are_times & (values > 0)]))
    if others <= max(DEFAULT_TIMES, len(np.unique(values[are_times])) / 20):
        raise BadInput(
            f"{name}: the column {roles[2]!r} holds what may be times, such as {values.max():.0f}; "
            f"count lines with --value-column {NO_COLUMN}, or name the value with that option"
        )


def asked_columns(options: ReadOptions) -> dict[str, str | None]:
    return {"user": options.user_column, "item": options.item_column, "value": options.value_column}


@dataclass(frozen=True)
class Layout:
    """What is known of a table's columns besides their names, by position."""

    numbered: int = 0  # this many have no header
    index: Sequence[int] = ()  # a data frame's index, which is stored last but stands first
    partitions: Collection[int] = ()  # these come from folders' names, and so have no order
    outside: Collection[int] = ()  # those of them that may be no part of the table
    not_values: Collection[int] = ()
    idle: Collection[int] = ()  # these can have no role, such as timestamps


class _Doubt(Exception):
    """Why names and order do not settle the roles."""


def choose_columns(
    file: str,
    names: Sequence[str],
    options: ReadOptions,
    layout: Layout = Layout(),
) -> list[int]:
    """The positions of the user, the item and, if there is one, the value."""
    given = {
        role: asked
        for role, asked in asked_columns(options).items()
        if asked is not None and (role, asked) != ("value", NO_COLUMN)
    }
    by_name = "0" in given.values()  # which is no position
    chosen = {role: find_column(file, names, role, asked, by_name) for role, asked in given.items()}
    if len(set(chosen.values())) < len(chosen):
        raise BadInput(f"{file}: the user, the item and the value must be different columns")
    roles = ROLES[:2] if options.value_column == NO_COLUMN else ROLES
    try:
        for role in roles:
            if role not in chosen:
                chosen |= _by_name(role, names, [*chosen.values(), *layout.partitions])
        spare = [
            at
            for at in dict.fromkeys([*layout.index, *range(len(names))])
            if at not in chosen.values() and at not in layout.idle and not _is(MOMENT, names[at])
        ]
        chosen |= _by_folder([role for role in roles if role not in chosen], spare, names, layout)
        open_roles = [role for role in roles if role not in chosen]
        spare = [at for at in spare if at not in chosen.values()]
        if layout.numbered:
            chosen |= _by_position(open_roles, spare, layout)
        elif open_roles:
            chosen |= _by_order(open_roles, spare, names, chosen, layout)
        left = [names[at] for at in spare if at not in [*chosen.values(), *layout.partitions]]
        ids = [name for name in left if _may_be_an_id(name)]
        for role in ROLES[:2]:  # namesakes would be one, where an id beside them tells them apart
            rivals = [name for name in ids if role_of(name) in (role, None)]
            if rivals and role not in given and _is(".*name", names[chosen[role]]):
                raise _Doubt(f"{[names[chosen.pop(role)], *rivals]} could each be the {role}")
    except _Doubt as doubt:
        unsettled = [role for role in roles if role not in chosen]
        counting = f"; --value-column {NO_COLUMN} counts lines" if "value" in unsettled else ""
        raise BadInput(
            f"{file} has the columns {list(names)!r:.300}, and {doubt}; say which to read with "
            + ", ".join(f"--{role}-column" for role in unsettled)
            + f" (a name or a position from 1{counting})"
        ) from None
    return [chosen[role] for role in roles if role in chosen]


def user_column(
    file: str, names: Sequence[str], options: ReadOptions, layout: Layout
) -> int | None:
    """The column to erase, or None if the table shows itself to be one of entries.

    An erasure cannot be undone, so under a header, order decides nothing.
    """
    if options.user_column is not None:
        return find_column(
            file, names, "user", options.user_column, "0" in asked_columns(options).values()
        )
    if layout.numbered:
        return 0 if layout.numbered == 1 and "user" not in map(role_of, names) else None
    roles = {*map(role_of, names), *(r for r, asked in asked_columns(options).items() if asked)}
    named = [name for name in names if role_of(name) == "user"]
    plain = [name for name in named if same_column(name, "user")]
    bare = [name for name in names if _is("id|key|pk", name)]  # in a table of users, their own
    if "user" in roles and roles & {"item", "value"} and (plain or not bare):
        return None
    if len(plain) == 1 or (named and len({*named, *bare, *filter(_may_be_an_id, names)}) == 1):
        return names.index((plain or named)[0])
    raise BadInput(
        f"{file} has the columns {list(names)!r:.300}, whose names do not settle which holds the "
        "users to erase; say so with --user-column"
    )


def same_column(name: str, other: str) -> bool:
    """Whether two names differ only as `user` and `userId` do."""
    return _letters(name).removesuffix("id") == _letters(other).removesuffix("id")


def _by_name(role: str, names: Sequence[str], taken: Collection[int]) -> dict[str, int]:
    """Only a column that is called by the role itself outranks others with a known name."""
    free = {at: _letters(name) for at, name in enumerate(names) if at not in taken}
    usual, rarer = ([at for at in free if re.fullmatch(p, free[at])] for p in KNOWN_NAMES[role])
    is_plain = any(free[at] in (role, f"{role}id") for at in usual)
    named = usual if is_plain else sorted({*usual, *rarer})
    if len(named) > 1:
        raise _Doubt(f"{[names[at] for at in named]} could each be the {role}")
    return {role: named[0]} if named else {}


def _by_folder(
    roles: list[str], spare: list[int], names: Sequence[str], layout: Layout
) -> dict[str, int]:
    others = [at for at in range(len(names)) if at not in spare or at not in layout.partitions]
    found = {role: at for each in roles for role, at in _by_name(each, names, others).items()}
    stored = [at for at in spare if at not in layout.partitions and not _is(LINE_NUMBER, names[at])]
    open_ids = len(set(roles) - {"value", *found})
    for role, at in found.items():
        rivals = [each for each in stored if role != "value" or not _is("id", names[each])]
        unsure = role == "value" and (
            at in layout.outside or re.fullmatch(SETTING, _letters(names[at]))
        )
        if unsure or len(rivals) > open_ids:
            raise _Doubt(f"the folder's {names[at]!r} may or may not be the {role}")
    return found


def _by_position(roles: list[str], spare: list[int], layout: Layout) -> dict[str, int]:
    """Without a header the order is user, item, value. More columns leave the value in doubt."""
    stored = [at for at in spare if at < layout.numbered]
    ids = len(set(roles) - {"value"})
    fits = "value" not in roles or len(stored) == len(roles) or len(spare) == ids
    if len(stored) < ids or not fits:
        raise _Doubt("no header")
    return dict(zip(roles, stored, strict=False))


def _by_order(
    roles: list[str], spare: list[int], names: Sequence[str], known: dict[str, int], layout: Layout
) -> dict[str, int]:
    """Under a header, the spare columns must be just the missing ids, or else hold no value."""
    if known:  # else the table may be a pivot, with its users in the unnamed column
        spare = [at for at in spare if not _is(LINE_NUMBER, names[at]) and (at or names[at])]
    ids = [role for role in roles if role != "value"]
    if not ids:
        others = [names[at] for at in spare if at not in layout.not_values]
        if doubtful := [repr(name) for name in others if not _is("id", name)]:
            listed = doubtful if len(doubtful) <= 5 else [*doubtful[:4], "another column"]
            raise _Doubt(f"{' or '.join(listed)} may or may not be the value")
        return {}
    if len(spare) != len(ids) or any(at in layout.partitions for at in spare):
        raise _Doubt(f"none has a known name for the {ids[0]}")
    found = dict(zip(ids, spare, strict=True))
    for role, at in found.items():
        if _speaks_against(names[at], role):
            raise _Doubt(f"{names[at]!r} does not look like the {role}")
    place = [*layout.index, *range(len(names))].index
    both = known | found
    if "value" not in both and place(both["item"]) < place(both["user"]):
        raise _Doubt("the item stands before what would be the user")
    return found


def _letters(name: str) -> str:
    return "".join(_words(name))


def _words(name: str) -> list[str]:
    untyped = re.sub(r":(token|float)$", "", name)  # as in RecBole's `user_id:token`
    return re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?=[A-Z])", "_", untyped).lower())


def _is(pattern: str, name: str) -> bool:
    return re.fullmatch(pattern, "_".join(_words(name))) is not None


def _may_be_an_id(name: str) -> bool:
    """Of the user or the item."""
    return _is(AN_ID, name) and not _is(OTHER_ID, name)


def _speaks_against(name: str, role: str) -> bool:
    """Whether the name is blank, or mentions another role, a person, a line number or a period."""
    others = {role_of(word) for word in [name, *_words(name)]} - {role, None}
    if role == "item" and _is(PERSONAL, name):
        return True
    return bool(others) or _is(f"{LINE_NUMBER}|", name) or is_period(name)


def find_column(
    file: str, names: Sequence[str], role: str, asked: str, by_name: bool = False
) -> int:
    """`name:1` and `position:1` say which is meant, where columns are named by numbers."""
    spelt = None if asked in names else re.fullmatch(r"(name|position):(\d+)", asked)
    way, text = spelt.groups() if spelt else (None, asked)
    named = [at for at, name in enumerate(names) if name == text and way != "position"]
    is_position = way != "name" and text.isdecimal() and 1 <= int(text) <= len(names)
    if len(named) > 1:
        raise BadInput(f"{file} has several columns named {text!r}")
    if named and is_position and named[0] != int(text) - 1 and not by_name:
        raise BadInput(
            f"{file}: the {role} column {text} could be the one named {text!r}, or the one at that "
            f"position, which is named {names[int(text) - 1]!r}; write --{role}-column name:{text} "
            f"or position:{text}"
        )
    if named or is_position:
        return named[0] if named else int(text) - 1
    raise BadInput(f"{file} has no {role} column {asked!r}; its columns are {list(names)!r:.300}")

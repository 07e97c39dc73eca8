"""Which columns of a table hold the user, the item and the value."""

import re
from collections.abc import Sequence

from farspan.errors import BadInput
from farspan.inputs.options import NO_COLUMN, ReadOptions

USUAL_NAMES = {
    "user": r"(user|customer|account|member|visitor|row)(id|key|name)?|uid|key",
    "item": r"(item|product|article|movie|track|feature|col|column)(id|name)?|iid|sku",
    "value": r"(value|count|rating|weight|amount|quantity|score|play|click)s?|qty|data",
}
NEVER_A_VALUE = r".*(time|date).*|ts|id|index.*|unnamed.*|"  # taken only when asked for


def _plain(name: str) -> str:
    return re.sub(r"[\W_]", "", name).lower()


def role_of(name: str) -> str | None:
    """The role that a column of this name usually has."""
    return next((r for r, usual in USUAL_NAMES.items() if re.fullmatch(usual, _plain(name))), None)


def asked_columns(options: ReadOptions) -> dict[str, str | None]:
    return {"user": options.user_column, "item": options.item_column, "value": options.value_column}


def choose_columns(file: str, names: Sequence[str], options: ReadOptions) -> list[int]:
    """The positions of the user, the item and, if there is one, the value.

    Options come first, then usual names. Order decides only when no column would be left over.
    """
    chosen = {
        role: None if asked == NO_COLUMN and role == "value" else _find(file, names, role, asked)
        for role, asked in asked_columns(options).items()
        if asked is not None
    }
    for role in USUAL_NAMES:
        named = [i for i, n in enumerate(names) if role_of(n) == role and i not in chosen.values()]
        if role not in chosen and len(named) == 1:
            chosen[role] = named[0]
    open_roles = [role for role in USUAL_NAMES if role not in chosen]
    spare = [
        i
        for i, name in enumerate(names)
        if i not in chosen.values() and not re.fullmatch(NEVER_A_VALUE, _plain(name))
    ]
    if "value" in chosen and names[0] == "1":  # no header, and the one doubt is settled
        spare = spare[: len(open_roles)]
    needed = len(set(open_roles) - {"value"})
    if open_roles and not needed <= len(spare) <= len(open_roles):
        raise BadInput(
            f"{file} has the columns {list(names)!r:.300}; say which to read with "
            + ", ".join(f"--{role}-column" for role in open_roles)
            + f" (a name or a position from 1; --value-column {NO_COLUMN} counts lines)"
        )
    chosen.update(zip(open_roles, spare, strict=False))
    positions = [at for role in USUAL_NAMES if (at := chosen.get(role)) is not None]
    if len(set(positions)) < len(positions):
        raise BadInput(f"{file}: the user, the item and the value must be different columns")
    return positions


def _find(file: str, names: Sequence[str], role: str, asked: str) -> int:
    if asked in names:
        return names.index(asked)
    if asked.isdecimal() and 1 <= int(asked) <= len(names):
        return int(asked) - 1
    raise BadInput(f"{file} has no {role} column {asked!r}; its columns are {list(names)!r:.300}")

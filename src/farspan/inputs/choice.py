"""The columns that are read from one table, of which some may come from its folders' names."""

import re
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import combinations, product

import pyarrow as pa

from farspan.errors import BadInput
from farspan.inputs.changes import check_no_change
from farspan.inputs.days import Days, days_of
from farspan.inputs.entries import Heading, Source, Where
from farspan.inputs.markers import markers_among
from farspan.inputs.options import NO_COLUMN, ReadOptions, UsersOnly
from farspan.inputs.partitions import Partition, check_id
from farspan.inputs.roles import (
    ROLES,
    Layout,
    asked_columns,
    choose_columns,
    find_column,
    is_period,
    role_of,
    same_column,
    user_column,
)


@dataclass(frozen=True)
class Choice:
    """Each field is in the order user, item and perhaps value."""

    names: tuple[str, ...]
    positions: list[int]
    constants: Mapping[int, str | None]  # by position, the value of each partition column
    heading: Heading
    markers: Mapping[int, str]  # by position, the stored columns that may show a change feed
    day: int | None  # the position of the column of days

    @property
    def stored(self) -> list[int]:
        """The positions of those that are in the file."""
        return [at for at in self.positions if at not in self.constants]

    def columns(self, stored: Sequence[pa.Array], rows: int) -> list[pa.Array]:
        """All chosen columns, given those that are in the file."""
        found = iter(stored)
        return [
            pa.repeat(pa.scalar(self.constants[at], pa.large_string()), rows)
            if at in self.constants
            else next(found)
            for at in self.positions
        ]

    def days(self, stored: Callable[[int], pa.Array], rows: int, where: Where) -> Days | None:
        """Each line's day, if a column was named. `stored` gives a column of the file."""
        if self.day is None:
            return None
        if self.day in self.constants:
            return days_of(pa.array([self.constants[self.day]], pa.string()), where).repeat(rows)
        return days_of(stored(self.day), where)

    def describe(self) -> str:
        named = [f"{role} from column {n!r}" for role, n in zip(ROLES, self.names, strict=False)]
        if self.names[1] == NO_COLUMN:
            return named[0]
        return ", ".join([*named, "each line counts 1"][:3])


def choose(
    name: str,
    names: Sequence[str],
    options: ReadOptions,
    partitions: Mapping[str, Partition],
    has_header: bool = True,
    *,
    index: Sequence[int] = (),
    idle: Collection[int] = (),
) -> Choice:
    """`index` and `idle` are as in `Layout`. A column in the file hides a partition's."""
    added = {key: value for key, value in partitions.items() if key not in names}
    constants = {at: each.value for at, each in enumerate(added.values(), len(names))}
    every = [*names, *added]
    markers, periods = markers_among(every), [at for at in constants if is_period(every[at])]
    day = find_column(name, every, "day", options.day_column) if options.day_column else None
    layout = Layout(
        numbered=0 if has_header else len(names),
        index=index,
        partitions=constants,
        outside=[at for at in constants if added[every[at]].outside],
        not_values=[at for at, v in constants.items() if not re.fullmatch(r"-?[\d.]*", v or "")],
        idle=[*idle, *markers, *periods, *([] if day is None else [day])],
    )
    user = user_column(name, every, options, layout) if isinstance(options, UsersOnly) else None
    if user is None or user in constants:
        positions = choose_columns(name, every, options, layout)
    else:  # a constant stands in for the item
        positions, constants[len(every)] = [user, len(every)], "0"
        every.append(NO_COLUMN)
    chosen, order = (
        tuple(every[at] for at in positions),
        [*dict.fromkeys([*index, *range(len(names))])],
    )
    asked = asked_columns(options)
    heading = Heading(
        tuple(names),
        tuple(None if at in constants else order.index(at) for at in positions),
        by_order=all(
            asked[r] is None and role_of(n) != r for r, n in zip(ROLES[:2], chosen, strict=False)
        ),
    )
    markers = [at for at in markers if at not in positions]
    for at in constants.keys() & markers:
        check_no_change(every[at], pa.array([constants[at]], pa.string()), lambda _: name)
    stored_markers = {at: every[at] for at in markers if at not in constants}
    choice = Choice(chosen, positions, constants, heading, stored_markers, day)
    if day in positions:
        raise BadInput(
            f"{name}: the day must be another column than the user, the item and the value"
        )
    if not choice.stored:
        raise BadInput(f"{name}: the user or the item must be a column in the file")
    for role, at in zip(ROLES[:2], positions, strict=False):
        if at in constants and not options.verbatim_ids:
            check_id(name, role, every[at], constants[at])
    return choice


def check_same_roles(sources: Sequence[Source]) -> None:
    """Raise BadInput if one name is read in two roles, as when tables differ in their order."""
    seen: dict[str, tuple[str, str]] = {}
    for source in sources:
        for role, name in zip(ROLES, source.roles, strict=False):
            earlier, other = seen.setdefault(name, (role, source.name))
            if earlier != role and not name.isdecimal():
                raise BadInput(
                    f"the column {name!r} would be the {earlier} in {other}, but the {role} in "
                    f"{source.name}; name the columns with --user-column and --item-column"
                )
    _check_same_order(sources)


def _check_same_order(sources: Sequence[Source]) -> None:
    """A file without a header may be a later part of one with a header, as `split` leaves it."""
    headings = {source.heading: source.name for source in reversed(sources) if source.heading}
    bare = [heading for heading in headings if heading.header == "none"]
    for part, other in product(bare, headings):
        if other.header == "none":
            continue
        places = [at for at in other.places if at is not None]
        if len(part.names) == len(other.names):
            agree = all(a == b for a, b in zip(part.places, other.places, strict=False))
        else:
            agree = not part.by_order or places == sorted(places)
        if not agree:
            raise BadInput(
                f"{headings[part]} has no header, and would be read in another order than "
                f"{headings[other]}, which has the columns {list(other.names)!r:.300}; if they are "
                "parts of one table, give positions with --user-column, --item-column and "
                "--value-column, and otherwise give each a header"
            )


def check_same_columns(sources: Sequence[Source], options: ReadOptions) -> None:
    """Raise BadInput if the names in one load's tables lead to different columns for a role.

    Tables in memory may name a column differently, unless one has the other's column too.
    """
    asked = asked_columns(options)
    named = {(s.heading, s.roles): s for s in sources if s.heading and s.heading.header != "none"}
    for ((left, _), first), ((right, _), second) in combinations(named.items(), 2):
        for role, one, other in zip(ROLES, first.roles, second.roles, strict=False):
            if asked[role] is not None or same_column(one, other):
                continue
            if (first.identity and second.identity) or one in right.names or other in left.names:
                raise BadInput(
                    f"the {role} would be the column {one!r} in {first.name}, but {other!r} in "
                    f"{second.name}; give its name or position with --{role}-column, or load "
                    "them separately"
                )


def check_same_headers(sources: Sequence[Source]) -> None:
    """Raise BadInput if what is taken for one part's header may be its first line of data."""
    headings = {source.heading: source.name for source in reversed(sources) if source.heading}
    for part in (heading for heading in headings if heading.header == "unproven"):
        for other in headings:
            names = [[name.casefold() for name in each.names] for each in (part, other)]
            if len(other.names) == len(part.names) and names[0] != names[1]:
                raise BadInput(
                    f"{headings[part]} starts with {list(part.names)!r:.120}, which may be a "
                    f"header or data, since {headings[other]} does not; give all parts the same "
                    "header, or join them, or load them separately"
                )


def check_all_or_no_values(sources: Sequence[Source]) -> None:
    """Raise BadInput if some tables' lines would count 1 among the others' values."""
    widths = {len(source.roles): source for source in reversed(sources) if source.roles}
    if len(widths) > 1:
        raise BadInput(
            f"{widths[3].name} has the value column {widths[3].roles[2]!r}, but {widths[2].name} "
            "has none; load them separately, or count the lines of both with --value-column none"
        )

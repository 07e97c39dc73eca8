"""Files that lack a part look like a smaller export, so they drop users only if they are whole.

An export that lists its files may drop any number. On its caller's word, or as a single file that
would show a cut, it may drop a tenth. Other files drop nobody, and the site holds them to that.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import date
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from farspan.client.rows import RowsClient
from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.ids import key_hashes
from farspan.inputs.staging import Staged
from farspan.rows.api import BUCKETS, NO_LINES, KeyRange, Load

PAGE_KEYS = 2**15
MOST_DROPPED = 0.1  # of the users that the dataset has at this site, or in a window, in those days


class Drops(NamedTuple):
    allowed: bool  # the load's `may_drop`
    by_day: Mapping[date | None, int] = {}  # how many users' rows it would drop or take back


class _Count(NamedTuple):
    stored: int = 0  # users that have rows in the load's day
    dropped: int = 0
    lost: int = 0  # for a correction, less the users that it puts in the place of wrong ones


def has_files(sources: Sequence[Source]) -> bool:
    return any(each.identity for each in sources)


def check_drops(
    client: RowsClient,
    dataset: str,
    trials: Sequence[Load],
    lines_of: Callable[[Load], Staged],
    sources: Sequence[Source],
    allow_drop: bool,
) -> Drops:
    """Raises BadInput if the sources, which must have been read, may lack users by mistake."""
    loads = [load for load in trials if not load.committed and (load.full or load.corrects)]
    counts = {load.day: _count(client, dataset, load, lines_of(load)) for load in loads}
    dropped = {day: count.dropped for day, count in counts.items()}
    files = [each for each in sources if each.identity]
    is_whole = all(e.listed or e.stated_whole or (e.alone and e.checks_itself) for e in files)
    if allow_drop or not any(dropped.values()):
        return Drops(allow_drop or is_whole, dropped)
    if doubt := min(sources[0].doubts, default=None):
        raise BadInput(
            f"this load would drop stored rows, and {doubt}; copy it again, or if it is whole, "
            "pass --trust-files"
        )
    if all(each.listed for each in files) or all(load.content == NO_LINES for load in trials):
        return Drops(True, dropped)
    # One file cannot have lost a whole day, and its lines may move between days. Among several
    # files, a day that has grown says nothing of another.
    alone = files[0].alone
    days = [load.day for load in loads if not (alone and load.content == NO_LINES)]
    count = _Count(*map(sum, zip(*(counts[day] for day in days), strict=True)))
    if not alone:
        count = count._replace(lost=sum(max(0, counts[day].lost) for day in days))
    if count.lost > MOST_DROPPED * count.stored:
        raise _refusal(dataset, days, count, "if those rows should go, pass --allow-drop")
    if not (is_whole or _only_mends(loads, alone, count)):
        remedy = "give the number of files with --parts, or if none is missing, pass --assume-whole"
        raise _refusal(dataset, days, count, remedy)
    return Drops(True, dropped)


def _only_mends(loads: Sequence[Load], alone: bool, count: _Count) -> bool:
    """Whether it is a correction that shows no sign of a lost part.

    One that is not full takes back only its original's lines, and may be a file edited by hand.
    """
    if any(load.full for load in loads):
        return all(load.corrects for load in loads) and alone and count.lost <= 0
    return alone or count.lost <= 0


def _refusal(dataset: str, days: Sequence[date | None], count: _Count, remedy: str) -> BadInput:
    where = f"in these {len(days)} days" if days[1:] else f"on {days[0]}" if days[0] else "here"
    return BadInput(
        f"this load lacks {count.dropped:,} of the {count.stored:,} users that dataset {dataset} "
        f"has {where}, and would drop their rows; no manifest shows that it has all its files, so "
        f"look for a missing part, or {remedy}"
    )


def _count(client: RowsClient, dataset: str, load: Load, staged: Staged) -> _Count:
    own = stored = compared = dropped = least = 0
    for keys in _key_ranges(load, staged):
        found = client.count_lacking(dataset, keys)
        own, stored = own + len(keys.hashes), stored + found.stored
        compared, dropped = compared + found.compared, dropped + found.lacking
        least = max(least, found.least_saved)
    stored, compared, dropped = max(stored, least), max(compared, least), max(dropped, least - own)
    return _Count(stored, dropped, compared - own if load.corrects else dropped)


def _key_ranges(load: Load, staged: Staged) -> Iterator[KeyRange]:
    for number, (first, last) in enumerate(pairwise([0, *staged.bounds[1:-1], BUCKETS])):
        hashes = np.unique(key_hashes(staged.batch(number).keys))
        buckets = hashes // np.uint64(2**64 // BUCKETS)
        for start, stop in pairwise(sorted({first, *buckets[PAGE_KEYS::PAGE_KEYS].tolist(), last})):
            own = hashes[buckets.searchsorted(start) : buckets.searchsorted(stop)]
            yield KeyRange.of(load, (start, stop), own.tolist(), load.since_us)

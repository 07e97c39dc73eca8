"""Loaders that overlap, die and run again, under faults: python -m tests.campaign.loaders.

Each load has several batches. During each step one node's clock is wrong, by seconds, hours or days
in either direction. Every night's version must have exactly the rows that the loads amount to.
"""

import random
import secrets
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from functools import partial
from itertools import count, cycle
from pathlib import Path

from farspan.errors import Conflict
from tests.campaign.operations import NIGHT_ROWS, Operator, Rows, main

OFFSETS_S = (30, -13 * 3600, 3 * 86_400, -30, 13 * 3600, -3 * 86_400, 400 * 86_400)
FULL_DAYS_BACK = 25  # which no other step loads
FIRST_EXPORT_DAYS_BACK = 3000


class Loaders(Operator):
    steps = ("overlap", "addition", "late export", "full load", "correction", "erasure")

    def __init__(self, *arguments: object) -> None:
        self._offsets_s, self._exports_made = cycle(OFFSETS_S), count()
        super().__init__(*arguments)

    def _take(self, step: str, site: str) -> None:
        federation = self._federation
        node, offset_s = self._chance.choice(federation.nodes(site)), next(self._offsets_s)
        self.tally[f"steps with a clock {offset_s:+} s"] += 1
        with self.saboteur.only_leap(site, node, offset_s):
            super()._take(step, site)

    def _run(self, site: str, export: tuple[Path, Rows], **options: object) -> None:
        path, rows = export
        self.tally["batches"] += self._load(site, path, day=_day(rows), **options).batches

    def _die(self, site: str, export: tuple[Path, Rows], **options: object) -> None:
        share = random.Random(export[0].name).random() / 2

        def die(stage: str, done: float) -> None:
            if stage == "saving" and done > share:
                self.tally["deaths"] += 1
                raise InterruptedError

        with suppress(InterruptedError):
            self._run(site, export, on_progress=die, **options)

    def _overlap(self, site: str) -> None:
        """One export lands within another of the same users, which commits later, and so wins."""
        keys = _new_keys()
        first, second = (self._export_of(site, keys, 2) for _ in range(2))
        self._die(site, first)
        self._run(site, first, on_progress=_once(partial(self._run, site, second)))
        self._rows[site] |= first[1]
        self._night()

    def _addition(self, site: str) -> None:
        """Its loader dies, and then two run at once."""
        export = self._export(site, NIGHT_ROWS, NIGHT_ROWS, 2)
        options = {"op": "add", "load_id": secrets.token_hex(8)}
        self._die(site, export, **options)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda _: self._run(site, export, **options), range(2)))
        held = self._rows[site]
        held |= {at: held[at] + row if at in held else row for at, row in export[1].items()}
        self._night()

    def _late_export(self, site: str) -> None:
        """The next day's export overtakes it, and it must not win when it is run again."""
        if self._window:
            return
        keys, back = _new_keys(), FIRST_EXPORT_DAYS_BACK - 2 * next(self._exports_made)
        late, newer = (self._export_of(site, keys, 0) for _ in range(2))
        day = datetime.now(UTC).date() - timedelta(back)

        def overtake() -> None:
            self._die(site, newer, as_of=day + timedelta(1))
            self._run(site, newer, as_of=day + timedelta(1))

        self._die(site, late, as_of=day)
        with suppress(Conflict):
            self._run(site, late, as_of=day, on_progress=_once(overtake))
        overtake()
        with suppress(Conflict):
            self._run(site, late, as_of=day)
        self._rows[site] |= newer[1]
        self._night()

    def _full_load(self, site: str) -> None:
        """It dies. It drops a load from before it began, but not one that commits meanwhile."""
        keys = _new_keys() if self._window else sorted({key for key, _ in self._rows[site]})[10:]
        earlier, later, full = (
            self._export_of(site, each, FULL_DAYS_BACK) for each in (_new_keys(), _new_keys(), keys)
        )
        names = secrets.token_hex(8), secrets.token_hex(8)
        self._run(site, earlier)
        self._die(site, later, load_id=names[0])
        self._die(site, full, load_id=names[1], full=True)
        self._run(site, later, load_id=names[0])
        self._run(site, full, load_id=names[1], full=True)
        others = {at: row for at, row in self._rows[site].items() if at[1] != _day(full[1])}
        self._rows[site] = others | later[1] | full[1]
        self._night()


def _new_keys() -> list[str]:
    return [secrets.token_urlsafe(12) for _ in range(2 * NIGHT_ROWS)]


def _day(rows: Rows) -> date | None:
    return next(iter(rows))[1]


def _once(action: Callable[[], None]) -> Callable[[str, float], None]:
    """Does it when a loader has staged a batch."""
    left = [action]

    def on_progress(stage: str, _share: float) -> None:
        if stage == "saving" and left:
            left.pop()()

    return on_progress


if __name__ == "__main__":
    sys.exit(main("loaders", __doc__, Loaders))

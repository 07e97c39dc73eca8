"""Keeps a node's permanent loops running, and knows which of them are failing."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import NamedTuple, TypeAlias

from farspan.concurrency import race
from farspan.errors import Unavailable
from farspan.failpoints import pass_when_armed

FIRST_PAUSE_S = 0.25  # before a restart; doubles with each failure in a row
LONGEST_PAUSE_S = 10.0
UNAVAILABLE_PAUSE_S = 0.5
FORGET_AFTER_S = 300.0  # a failure after this long without one counts as the first
MAX_ESSENTIAL_FAILURES = 4

Loop: TypeAlias = Callable[[], Awaitable[object]]
"""Starts a loop from the top. It must be safe to do so after a failure at any `await`."""

logger = logging.getLogger(__name__)


class _Failures(NamedTuple):
    in_a_row: int
    last_at: float
    error: str

    @property
    def pause_s(self) -> float:
        return min(FIRST_PAUSE_S * 2.0 ** min(self.in_a_row - 1, 16), LONGEST_PAUSE_S)

    @property
    def trusted_at(self) -> float:
        """The more often a loop has failed, the longer it must run before it counts as mended."""
        return self.last_at + min(2.0 ** min(self.in_a_row, 16), FORGET_AFTER_S)


class _InjectedError(Exception):
    """Ends a loop whose failure is already noted."""


class Supervisor:
    """`on_give_up` is called when the node cannot go on, and should end its process."""

    def __init__(self) -> None:
        self.on_give_up: Callable[[], None] = lambda: None
        self.gave_up: str | None = None  # why
        self._failures: dict[str, _Failures] = {}

    async def run(self, name: str, loop: Loop, *, essential: bool = False) -> None:
        """Run `loop` until it returns, and start it again whenever it raises.

        `Unavailable` is another machine's fault, and is no failure. A node stops if an `essential`
        loop keeps failing. Other loops are tried for ever, because their cause may be in the
        site's data, and would then stop one node after another.

        The fail point ``loop.NAME`` ends the loop with an error, wherever it is waiting.
        """
        while True:
            try:
                return await race(loop(), self._inject_failure(name, essential))
            except* Unavailable as errors:
                logger.warning("loop %s starts again: %s", name, errors.exceptions[0])
                pause_s = UNAVAILABLE_PAUSE_S
            except* _InjectedError:
                pause_s = self._failures[name].pause_s
            except* Exception as errors:
                pause_s = self._note_failure(name, errors, essential)
            await asyncio.sleep(pause_s)

    def give_up(self, cause: str) -> None:
        self.gave_up = f"it stops, because {cause}"
        self.on_give_up()

    def trouble(self) -> str | None:
        """The loops that have failed, and have not run for long enough since."""
        failing = [
            f"its loop {name} failed with {failures.error} ({failures.in_a_row} in a row)"
            for name, failures in sorted(self._failures.items())
            if monotonic() < failures.trusted_at
        ]
        return self.gave_up or "; ".join(failing) or None

    def _note_failure(self, name: str, error: BaseException, essential: bool) -> float:
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        now, before = monotonic(), self._failures.get(name)
        earlier = before.in_a_row if before and now - before.last_at < FORGET_AFTER_S else 0
        # Only the error's type: health is shown to readers, and nobody has checked the text.
        failures = self._failures[name] = _Failures(earlier + 1, now, type(error).__name__)
        logger.error("loop %s failed and starts again", name, exc_info=error)
        if essential and failures.in_a_row >= MAX_ESSENTIAL_FAILURES:
            self.give_up(f"its loop {name} keeps failing with {failures.error}")
        return failures.pause_s

    async def _inject_failure(self, name: str, essential: bool) -> None:
        """It counts at once, as a real one does, however long the loop then takes to end."""
        try:
            await pass_when_armed(f"loop.{name}")
        except Unavailable as error:
            self._note_failure(name, RuntimeError(str(error)), essential)
            raise _InjectedError from None

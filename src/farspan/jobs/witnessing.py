"""Holds a change's acknowledgement back until another site has its note (journal/notes.md)."""

from collections.abc import Callable
from contextlib import suppress

from farspan.errors import FarspanError, NotReady, Unavailable
from farspan.jobs.change_memory import ChangeMemory
from farspan.jobs.erasure_memory import ErasureMemory
from farspan.jobs.reach import REACH_TIMEOUT_S
from farspan.jobs.site import SiteServices
from farspan.rows.api import Load, Quarantine, Readmission, Receipt
from farspan.transport.api import Method

WITNESS_S = 5.0  # for an erasure. The client then asks again, if some site is reachable.

ERASURES_NOTED: Method[None, bool] = Method("jobs.erasures_witnessed", None, bool)
LOAD_NOTED: Method[tuple[str, int], None] = Method("jobs.load_witnessed", tuple[str, int], None)


class Witnessing:
    """A program's batch does not wait, since each would then cost round trips between sites."""

    def __init__(self, site: SiteServices, erasures: ErasureMemory, changes: ChangeMemory) -> None:
        self._site, self._erasures, self._changes = site, erasures, changes
        site.rows.witnessed = self._witnessed
        site.host.rpc.serve(ERASURES_NOTED, self._await_erasures)
        site.host.rpc.serve(LOAD_NOTED, self._await_load)

    async def _witnessed(self, dataset: str, answer: object) -> None:
        site = self._site
        if not site.peers or site.name not in site.sites:
            return
        match answer:
            case Receipt(op="erase"):
                await self._require(f"erasure {answer.batch_id}")
            case Load(op="erase", committed=True):
                await self._require("the erasure")
            case Readmission():
                await self._require(f"readmission {answer.id}")
                await self._try_for_note(dataset, answer.time_us)
            case Load(committed=True) | Quarantine() | [*_]:
                if time_us := _stamp_of(answer):
                    await self._try_for_note(dataset, time_us)

    async def _try_for_note(self, dataset: str, time_us: int) -> None:
        with suppress(FarspanError):  # a site that is cut off must still save rows
            await self._site.ask_leader(LOAD_NOTED, (dataset, time_us))

    async def _require(self, what: str) -> None:
        if not await self._site.ask_leader(ERASURES_NOTED, None):
            raise NotReady(
                f"{what} has taken effect, but site {self._site.name} reaches no other site that "
                "could keep a note of it, so a restore would forget it; send it again, under the "
                "same id, once `farspan status` shows another site"
            )

    async def _await_erasures(self, _: None) -> bool:
        site = self._site
        await site.host.log.sync()
        if await self._until(self._erasures.witnesses_all_so_far(), lambda: False, WITNESS_S):
            return True
        if set(site.peers).difference(site.unreachable()):
            raise Unavailable("the request has taken effect, but no other site has its note yet")
        return False

    async def _await_load(self, stamped: tuple[str, int]) -> None:
        await self._until(
            lambda peer: self._changes.is_noted(peer, *stamped),
            self._site.is_cut_off,
            REACH_TIMEOUT_S,
        )

    async def _until(
        self, has_note: Callable[[str], bool], in_vain: Callable[[], bool], timeout_s: float
    ) -> bool:
        site = self._site
        site.awaiting_notes += 1
        try:
            site.changed.fire()
            await site.until(lambda: any(map(has_note, site.peers)) or in_vain(), timeout_s)
        finally:
            site.awaiting_notes -= 1
        return any(map(has_note, site.peers))


def _stamp_of(answer: object) -> int:
    """0 unless it says that a load, all days of a history or a quarantine are saved."""
    match answer:
        case Quarantine():
            return answer.until_us or answer.from_us
        case Load():
            return answer.time_us
        case [*days] if all(map(_stamp_of, days)):
            return max(map(_stamp_of, days), default=0)
    return 0

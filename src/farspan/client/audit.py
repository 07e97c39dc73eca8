"""Reads a site's audit ledger. It needs the admin role."""

from collections.abc import Iterable, Iterator

import msgspec

from farspan.border.api import LEDGER_HEADER, READABLE_LEDGER_HEADERS, Crossing, TapSetting, Total
from farspan.client.connection import Connection, url
from farspan.errors import BadInput

_decode_lines = msgspec.json.Decoder(Crossing).decode_lines


class AuditClient:
    """What crossed one site's border."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def crossings(
        self, job: str | None = None, since_us: int = 0, until_us: int | None = None
    ) -> Iterator[Crossing]:
        """The ledger's lines, in each gateway's own order, from `since_us` up to `until_us`."""
        submitters: dict[str | None, str] = {}
        for segment in self._connection.call("GET", url("audit", "segments"), list[str]):
            lines = self._segment(segment)
            # A job's first call arrives before the site knows who submitted it.
            submitters.update({line.job: line.submitter for line in lines if line.submitter})
            for line in lines:
                in_time = since_us <= line.time_us and (until_us is None or line.time_us < until_us)
                if in_time and job in (None, line.job):
                    submitter = line.submitter or submitters.get(line.job)
                    yield msgspec.structs.replace(line, submitter=submitter)

    def gaps(self) -> list[tuple[int, int]]:
        """From and until when lines may be missing, since a wipe or a restore has lost them."""
        return self._connection.call("GET", url("audit", "gaps"), list[tuple[int, int]])

    def with_gaps(
        self, job: str | None = None, since_us: int = 0, until_us: int | None = None
    ) -> Iterator[Crossing]:
        """The `crossings`, and then both ends of each gap in which more of them may have been."""
        gaps, times_us = self.gaps(), []
        for line in self.crossings(job, since_us, until_us):
            times_us += [line.time_us] * bool(job)
            yield line
        for gap in gaps:
            if min(times_us, default=since_us) <= gap[1] and (
                until_us is None or gap[0] < until_us
            ):
                for kind, time_us in zip(("gap:from", "gap:until"), gap, strict=True):
                    yield Crossing(time_us=time_us, direction="lost", peer="", kind=kind, bytes=0)

    def tap(self, on: bool) -> None:
        """Keep every payload that leaves from now on. Turning it off deletes them."""
        self._connection.request("PUT", url("audit", "tap"), json=TapSetting(on))

    def payload(self, sha256: str) -> bytes:
        """The very bytes behind a line of the ledger, if they left while the tap was on."""
        return self._connection.request("GET", url("audit", "payloads", sha256)).body

    def _segment(self, segment: str) -> list[Crossing]:
        text = self._connection.request("GET", url("audit", "segments", segment)).body
        if not text.startswith(READABLE_LEDGER_HEADERS):
            raise BadInput(
                f"ledger segment {segment} begins with {text[: len(LEDGER_HEADER)]!r}; "
                f"this release reads {LEDGER_HEADER!r}"
            )
        try:
            return _decode_lines(text[len(LEDGER_HEADER) :])
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise BadInput(
                f"a copy of ledger segment {segment} is damaged ({error}); compare the keepers' "
                f"files audit/{segment}.jsonl, and delete the odd one"
            ) from error


def totals(crossings: Iterable[Crossing]) -> list[Total]:
    """Sums by job, peer, kind and direction, in that order."""
    sums: dict[tuple[str, str, str, str], Total] = {}
    for line in crossings:
        key = (line.job or "", line.peer, line.kind, line.direction)
        if key not in sums:
            sums[key] = Total(
                job=line.job, peer=line.peer, kind=line.kind, direction=line.direction
            )
        total = sums[key]
        total.submitter = total.submitter or line.submitter
        total.crossings += 1
        total.bytes += line.bytes
    return [sums[key] for key in sorted(sums)]

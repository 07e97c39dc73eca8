"""What several validators need to know of a record, worked out once."""

from bisect import bisect_right
from functools import cached_property

from scipy import sparse

from farspan.jobs.api import JobStatus
from farspan.rows.api import Receipt
from farspan.versions.api import Manifest
from tests.campaign.data import History, Rows, make_rows
from tests.campaign.record import Cancel, Content, Poll, Put, Recall, Record, Submit


class Facts:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.setup = record.setup

    @cached_property
    def receipts(self) -> dict[str, dict[int, Receipt]]:
        """Each site's saved batches by number, in the order of their receipts.

        A request that failed may have been saved or lost. The healed site's word decides which,
        and every version must then agree with it.
        """
        found: dict[str, dict[int, Receipt]] = {site: {} for site in self.setup.sites}
        for event in [*self.record.of(Put), *self.record.of(Recall)]:
            if event.receipt:
                found[event.site].setdefault(event.number, event.receipt)
        return {
            site: dict(sorted(receipts.items(), key=lambda pair: pair[1].time_us))
            for site, receipts in found.items()
        }

    @cached_property
    def statuses(self) -> list[Submit | Poll | Cancel]:
        """Every answer that carries a job's status, in order of arrival."""
        events = [event for kind in (Submit, Poll, Cancel) for event in self.record.of(kind)]
        return sorted((event for event in events if event.status), key=lambda event: event.end_s)

    @cached_property
    def endings(self) -> dict[str, JobStatus]:
        """Each job's last known status, preferably its home's."""
        events = sorted(self.statuses, key=lambda event: event.site == event.status.home)
        return {event.job: event.status for event in events}

    @cached_property
    def submissions(self) -> dict[str, tuple[float, float]]:
        """When each job was first sent, and when its submission first succeeded."""
        first_s, spans = {}, {}
        for submit in self.record.of(Submit):
            first_s.setdefault(submit.job, submit.start_s)
            if submit.status:
                spans.setdefault(submit.job, (first_s[submit.job], submit.end_s))
        return spans

    @cached_property
    def versions(self) -> dict[tuple[str, int], Content]:
        """Each version as it was first read, by model and number, oldest first."""
        found: dict[tuple[str, int], Content] = {}
        for content in self.record.of(Content):
            found.setdefault((content.manifest.model.name, content.manifest.version), content)
        return dict(sorted(found.items()))

    def snapshot(self, manifest: Manifest) -> dict[str, Rows]:
        """The rows that the manifest's cuts stand for."""
        rows = {}
        for site, receipts in self.receipts.items():
            cutoff_us = manifest.cuts[site].cutoff_us if site in manifest.cuts else 0
            times_us = [receipt.time_us for receipt in receipts.values()]
            rows[site] = self._histories[site].after(bisect_right(times_us, cutoff_us))
        return rows

    def pooled(self, manifest: Manifest) -> sparse.csr_array:
        return sparse.vstack([rows.matrix for rows in self.snapshot(manifest).values()])

    @cached_property
    def _histories(self) -> dict[str, History]:
        return {
            site: History([make_rows(self.setup.seed, index, n) for n in self.receipts[site]])
            for index, site in enumerate(self.setup.sites)
        }

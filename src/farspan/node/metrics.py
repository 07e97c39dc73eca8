"""Prometheus metrics at ``/metrics``: the process's own, and those of its site."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import get_args

from aiohttp import web
from prometheus_client import CollectorRegistry, Histogram, Metric, ProcessCollector
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from prometheus_client.metrics_core import CounterMetricFamily, GaugeMetricFamily

from farspan.backup.service import BackupService
from farspan.node.api import Health
from farspan.node.process import Process
from farspan.node.status import Status
from farspan.node.status_api import NodeState, SiteStatus
from farspan.runtime.service import Engine
from farspan.sitelog.host import Host
from farspan.transport.api import ANY_CLIENT
from farspan.transport.http import Route

BUCKETS_S = (0.001, 0.005, 0.02, 0.05, 0.2, 1.0, 5.0, 30.0)
LAG_PERIOD_S = 1.0
LINKS_WITHIN_S = 60.0

# Fields of the status that are metrics as they stand: name, field, meaning.
LINK_FIELDS = [
    ("link_up", "reachable", "1 if the last attempt reached that site"),
    ("link_round_trip_seconds", "round_trip_s", "As last measured"),
    ("link_bytes_per_second", "bytes_per_s", "From that site, as last measured"),
    ("link_silent_seconds", "silent_s", "How long an answer has been overdue"),
]
DATASET_FIELDS = [
    ("dataset_batches", "batches", "Receipts given"),
    ("dataset_stored_bytes", "stored_bytes", "Of one copy"),
    ("dataset_files_short_of_copies", "short_of_copies", "In too few live nodes or zones"),
    ("dataset_files_unreadable", "unreadable", "With no copy on a live node"),
]
EXPOSURE_FIELDS = [
    ("exposure_spent", "spent", "Of the dataset's privacy budget at this site"),
    ("exposure_limit", "limit", "The site's setting"),
    ("epsilon_spent", "epsilon_spent", "For a whole row, of the jobs that still count"),
    ("epsilon_limit", "epsilon_limit", "The site's setting, if it has one"),
    ("exposure_nights_left", "nights_left", "Absent while the window renews the budget"),
]
MODEL_FIELDS = [
    ("model_latest_version", "version", "What readers get at this site"),
    ("model_missed_estimate", "missed_estimate", "Share of the best variance that it misses"),
    ("model_copies", "copies", "Of its least copied block, on live nodes"),
]


class Metrics:
    def __init__(
        self, host: Host, process: Process, status: Status, engine: Engine, backups: BackupService
    ) -> None:
        self._host = host
        self._process = process
        self._status = status
        self._engine = engine
        self._backups = backups.site.table
        self._registry = CollectorRegistry()
        ProcessCollector(registry=self._registry)
        self._requests = self._histogram("http_request", "Answer time", "verb", "route", "status")
        self._lag = self._histogram("loop_lag", "How late the event loop woke a sleeper")
        host.api.observe = self._observe
        host.api.route("GET", "/metrics", ANY_CLIENT, self._scrape)
        host.keep_running("node.measure_lag", self._measure_lag)

    def _histogram(self, name: str, meaning: str, *labels: str) -> Histogram:
        name = f"farspan_{name}_seconds"
        return Histogram(name, meaning, labels, buckets=BUCKETS_S, registry=self._registry)

    def _observe(self, route: Route, status: int, seconds: float) -> None:
        self._requests.labels(route.verb, route.path, status).observe(seconds)

    async def _scrape(self, request: web.Request) -> web.Response:
        health, site = await asyncio.gather(
            self._process.health(), self._status.gather(LINKS_WITHIN_S, shared=True)
        )
        reading = _Reading(self._host, health, site, self._engine, self._backups.state.backed_up_us)
        body = generate_latest(self._registry) + generate_latest(reading)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def _measure_lag(self) -> None:
        while True:
            due_s = time.monotonic() + LAG_PERIOD_S
            await asyncio.sleep(LAG_PERIOD_S)
            self._lag.observe(max(0.0, time.monotonic() - due_s))


@dataclass
class _Reading:
    """One scrape's values, as a Prometheus collector."""

    host: Host
    health: Health
    site: SiteStatus
    engine: Engine
    backed_up_us: int  # 0 if the site has made no backup

    def collect(self) -> list[Metric]:
        return [*self._of_node(), *self._of_site(), *self._of_models()]

    def _of_node(self) -> Iterator[Metric]:
        health, log, rpc = self.health, self.host.log, self.host.rpc
        for name, meaning, value in [
            ("ready", "1 if this node serves its site", health.ready),
            ("leader", "1 if this node leads its site", log.is_leader),
            ("log_index", "The last site log entry applied here", log.applied_index),
            ("disk_free_bytes", "In the data folder", health.free_disk_bytes),
            ("certificate_expiry_seconds", "In Unix time", health.certificate_expires_s),
        ]:
            yield GaugeMetricFamily(f"farspan_{name}", meaning, float(value))
        yield _family("rpc_calls_total", "Served for the site's nodes", "method", rpc.calls)
        yield _family("rpc_sent_bytes_total", "Sent inside the site", "method", rpc.sent_bytes)
        tiles, scratch = self.engine.tiles, self.engine.scratch
        yield _family("tile_rows_total", "Of shards whose tiles last", "how", tiles.counts)
        yield _family("tile_rows_kept", "For the next job", "dataset", tiles.kept_rows())
        moved = {"read": scratch.files.read_bytes, "written": scratch.files.written_bytes}
        yield _family("scratch_bytes_total", "Of jobs' files beyond the memory", "how", moved)
        meaning = "Values that failed their checksum, and were made again"
        yield CounterMetricFamily("farspan_scratch_damaged_total", meaning, scratch.damaged)

    def _of_site(self) -> Iterator[Metric]:
        site = self.site
        states = [node.state for node in site.nodes]
        nodes = {state: states.count(state) for state in get_args(NodeState)}
        yield _family("nodes", "Members of this site", "state", nodes)
        severities = [problem.severity for problem in site.problems]
        problems = {severity: severities.count(severity) for severity in ("critical", "warning")}
        yield _family("problems", "As `farspan status` lists them", "severity", problems)
        if survival := site.survival:
            for name, meaning, value in [
                ("survives_disks", "How many the site could lose now", survival.now.disks),
                ("survives_zone", "1 if the site could lose any zone now", survival.now.zone),
                ("files_short_of_copies", "Of rows and versions", survival.short_of_copies),
            ]:
                yield GaugeMetricFamily(f"farspan_{name}", meaning, float(value))
        if self.backed_up_us:
            age_s = (site.now_us - self.backed_up_us) / 1e6
            meaning = "Since the moment that the newest finished backup holds"
            yield GaugeMetricFamily("farspan_backup_age_seconds", meaning, age_s)
        yield _family("jobs", "Recent jobs", "state", Counter(job.state for job in site.jobs))
        yield from _fields(LINK_FIELDS, "peer", site.links)
        yield from _fields(DATASET_FIELDS, "dataset", {each.name: each for each in site.datasets})
        overdue = {each.name: 0 for each in site.datasets}
        overdue |= {name: len(erasures) for name, erasures in site.overdue_erasures.items()}
        yield _family("dataset_erasures_overdue", "Not done by their deadline", "dataset", overdue)
        budgets = {each.name: each.exposure for each in site.datasets if each.exposure}
        yield from _fields(EXPOSURE_FIELDS, "dataset", budgets)

    def _of_models(self) -> Iterator[Metric]:
        latest = {model: version for model, version in self.site.models.items() if version}
        yield from _fields(MODEL_FIELDS, "model", latest)
        ages = {model: (self.site.now_us - v.cutoff_us) / 1e6 for model, v in latest.items()}
        yield _family("model_age_seconds", "Since the latest version's cutoff", "model", ages)
        running = {job.request.model: job for job in self.site.jobs if job.state == "running"}
        rounds = {model: job.progress.round for model, job in running.items() if job.progress}
        yield _family("job_round", "Of the running job", "model", rounds)
        sent = {model: job.sent_bytes for model, job in running.items()}
        yield _family("job_sent_bytes", "By this site, for the running job", "model", sent)


def _fields(
    fields: list[tuple[str, str, str]], label: str, subjects: Mapping[str, object]
) -> Iterator[Metric]:
    for name, field, meaning in fields:
        yield _family(name, meaning, label, {k: getattr(v, field) for k, v in subjects.items()})


def _family(name: str, meaning: str, label: str, values: Mapping[str, float | None]) -> Metric:
    """Counters if the name ends in ``_total``, else gauges. A value of None is left out."""
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"farspan_{name}", meaning, labels=[label])
    for key, value in values.items():
        if value is not None:
            family.add_metric([key], float(value))
    return family

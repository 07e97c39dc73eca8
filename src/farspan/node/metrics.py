"""Prometheus metrics at ``/metrics``. Each node reports its own view."""

import asyncio
import time
from collections.abc import Callable, Mapping

from aiohttp import web
from prometheus_client import CollectorRegistry, Histogram, Metric, ProcessCollector
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from prometheus_client.metrics_core import CounterMetricFamily, GaugeMetricFamily

from farspan.node.process import Process
from farspan.sitelog.host import Host
from farspan.transport.api import ANY_CLIENT
from farspan.transport.http import Route

BUCKETS_S = (0.001, 0.005, 0.02, 0.05, 0.2, 1.0, 5.0, 30.0)
LAG_PERIOD_S = 1.0

Samples = Mapping[str, float | None]
"""Values by label. One that is None is left out."""


class Metrics:
    """Samples are read on the event loop, at each scrape."""

    def __init__(self, host: Host, process: Process) -> None:
        self._process = process
        self._readers: list[Callable[[], Metric]] = []
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        registry.register(self)
        self._requests = Histogram(
            "farspan_http_request_seconds",
            "Time to answer a request",
            ["verb", "route", "status"],
            buckets=BUCKETS_S,
            registry=registry,
        )
        self._lag = Histogram(
            "farspan_loop_lag_seconds",
            "How late the event loop woke a sleeper",
            buckets=BUCKETS_S,
            registry=registry,
        )
        log, rpc = host.log, host.rpc
        self.gauge("ready", "1 if this node serves its site", lambda: self._health.ready)
        self.gauge("leader", "1 if this node leads its site", lambda: log.is_leader)
        self.gauge("members", "Nodes of this site", lambda: len(log.members()))
        self.gauge("live_members", "Nodes heard from lately", lambda: len(log.live()))
        self.gauge("log_index", "The last site log entry applied here", lambda: log.applied_index)
        self.gauge("disk_free_bytes", "In the data folder", lambda: self._health.free_disk_bytes)
        self.gauge(
            "certificate_expiry_seconds",
            "When this node's certificate expires, in Unix time",
            lambda: self._health.certificate_expires_s,
        )
        self.labelled("rpc_calls_total", "Calls served for the site", "method", lambda: rpc.calls)
        self.labelled(
            "rpc_sent_bytes_total", "Sent inside the site", "method", lambda: rpc.sent_bytes
        )
        host.api.observe = self._observe
        host.api.route("GET", "/metrics", ANY_CLIENT, self._scrape)
        host.spawn(self._measure_lag())

    def gauge(self, name: str, meaning: str, read: Callable[[], float]) -> None:
        self._readers.append(lambda: GaugeMetricFamily(f"farspan_{name}", meaning, float(read())))

    def labelled(self, name: str, meaning: str, label: str, read: Callable[[], Samples]) -> None:
        """A family with one label: of counters if the name ends in ``_total``, else of gauges."""
        kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily

        def family() -> Metric:
            metric = kind(f"farspan_{name}", meaning, labels=[label])
            for key, value in read().items():
                if value is not None:
                    metric.add_metric([key], float(value))
            return metric

        self._readers.append(family)

    def collect(self) -> list[Metric]:
        return [read() for read in self._readers]

    def _observe(self, route: Route, status: int, seconds: float) -> None:
        self._requests.labels(route.verb, route.path, status).observe(seconds)

    async def _scrape(self, request: web.Request) -> web.Response:
        self._health = await self._process.health()
        body = generate_latest(self._registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def _measure_lag(self) -> None:
        while True:
            due_s = time.monotonic() + LAG_PERIOD_S
            await asyncio.sleep(LAG_PERIOD_S)
            self._lag.observe(max(0.0, time.monotonic() - due_s))

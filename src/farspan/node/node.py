"""One node: its port, its site log and every service."""

import socket

from farspan.backup.service import BackupService
from farspan.border.service import Border
from farspan.config import NodeConfig
from farspan.jobs.service import JobService
from farspan.node import arithmetic, folder
from farspan.node.credentials import Credentials
from farspan.node.device import open_device
from farspan.node.members import Members
from farspan.node.metrics import Metrics
from farspan.node.process import RELEASE, Process
from farspan.node.speed import Speedometer
from farspan.node.status import Status
from farspan.rows.routes import serve_rows
from farspan.runtime.service import Engine
from farspan.scores.farm_watch import FarmWatch
from farspan.scores.service import ScoreService
from farspan.sitelog.host import Host
from farspan.transport.server import Server
from farspan.versions.service import VersionService


class Node:
    """Build it inside the event loop. Each service registers its own routes, tables and tasks."""

    def __init__(self, config: NodeConfig) -> None:
        device = open_device(config.device)
        self.server = server = Server(config)
        speed = arithmetic.peak_speed()
        self.host = host = Host(
            config,
            server.rpc,
            server.api,
            arithmetic.fingerprint(),
            speed,
            arithmetic.hardware(speed),
        )
        host.keep_running("node.measure_speed", Speedometer(host).run)
        self.process = Process(host, device)
        self.rows = serve_rows(host)
        self.versions = VersionService(host)
        self.border = Border(host)
        self.engine = Engine(host, self.rows, self.versions, device)
        self.jobs = JobService(host, self.rows, self.versions, self.border, self.engine)
        scores = ScoreService(
            host, self.rows, self.versions.reads, lambda: self.jobs.site.state.history.losses
        )
        self.engine.taken_bytes = lambda: scores.cache.size_bytes() + host.log.memory_bytes()
        self.backups = BackupService(self.jobs.site, RELEASE, folder.FORMAT_VERSION)
        farms = FarmWatch(host, scores.sample, self.versions.reads, self.engine.is_busy)
        status = Status(host, self.process, self.rows, self.versions, self.border, self.jobs, farms)
        Metrics(host, self.process, status, self.engine, self.backups)
        Credentials(host, self.rows.store.reserves.release_where_full)
        Members(host, self._needed_for, self.rows.outdate_copies)
        self.process.chores += [
            host.log.backlog,
            self._copying_ledger,
            self.rows.sweeper.chore,
            self.versions.chore,
            self.engine.tiles.chore,
        ]

    async def start(self, listener: socket.socket | None = None) -> None:
        await self.host.start()
        await self.server.start(listener, self.host.supervisor)

    async def stop(self) -> None:
        await self.server.close()
        await self.host.stop()

    async def _needed_for(self, node: str) -> int:
        """Counting the ledger's segments takes a call to every node, so it waits for a drain."""
        member = self.host.log.members().get(node)
        segments = await self.border.segments.needing(node) if member and member.draining else 0
        return segments + self.rows.batches_needing(node) + self.versions.blocks_needing(node)

    def _copying_ledger(self) -> str | None:
        return "it is copying the audit ledger" if self.border.segments.is_copying else None

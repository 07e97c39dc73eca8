"""The operator's requests to one process: its health, a restart and, in tests, faults."""

import asyncio
import logging
import shutil
from collections.abc import Callable
from importlib import metadata

from aiohttp import web

from farspan import failpoints
from farspan.kernels.device import Device
from farspan.node.api import Health, Restart
from farspan.sitelog.host import Host
from farspan.sitelog.restoring import REPLACED
from farspan.transport.api import ANY_CLIENT
from farspan.transport.http import caller, json_response, read_json

RELEASE = metadata.version("farspan")
ANSWER_GRACE_S = 0.1

logger = logging.getLogger(__name__)


class Process:
    """``stopping`` is set when the node should end, and ``restart`` if it should come back."""

    def __init__(self, host: Host, device: Device) -> None:
        self._host = host
        self._device = device
        self._started_us = host.now_us()
        self.stopping = asyncio.Event()
        self.restart = False
        self.chores: list[Callable[[], str | None]] = []
        """Each says what the node must still make good before it is ready."""
        host.supervisor.on_give_up = self.stopping.set
        host.api.route("GET", "/v1/health", ANY_CLIENT, self._health)
        host.api.route("POST", "/v1/restart", "admin", self._restart)
        if host.config.failpoints:
            logger.warning("fail points are on: an admin can crash this node")
            host.api.route("POST", "/v1/faults", "admin", self._arm)

    async def health(self) -> Health:
        host, log = self._host, self._host.log
        disk = await host.io(shutil.disk_usage, host.config.data_dir)
        troubles = log.trouble(), host.supervisor.trouble(), host.rpc.identity.trouble
        chores = [chore() for chore in self.chores]
        trouble = "; ".join(filter(None, [*troubles, *chores])) or None
        replaced = log.restoring.state.attempt == REPLACED
        return Health(
            site=host.config.site,
            node=host.config.node,
            release=RELEASE,
            ready=log.caught_up and not trouble and host.config.node in log.live(),
            trouble=trouble,
            leader=log.leader,
            started_us=self._started_us,
            now_us=host.now_us(),
            free_disk_bytes=disk.free,
            certificate_serial=host.rpc.identity.me.serial,
            certificate_expires_s=host.rpc.identity.me.expires_s,
            arithmetic=log.info.arithmetic,
            device=self._device.name,
            device_trouble=self._device.trouble,
            restoring=log.frozen and not replaced,
            replaced=replaced,
        )

    async def _health(self, request: web.Request) -> web.Response:
        return json_response(await self.health())

    async def _restart(self, request: web.Request) -> web.Response:
        if (await read_json(request, Restart)).started_us == self._started_us:
            logger.info("restarting", extra={"by": caller(request).name})
            self.restart = True
            asyncio.get_running_loop().call_later(ANSWER_GRACE_S, self.stopping.set)
        return json_response({"restarting": self.restart})

    async def _arm(self, request: web.Request) -> web.Response:
        failpoints.arm(await read_json(request, failpoints.Faults))
        return json_response(failpoints.report())

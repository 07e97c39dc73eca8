"""``python -m farspan.node CONFIG SITE NODE``. Importing this starts no thread and no loop."""

import farspan.node.pinning  # noqa: F401

# isort: split
import argparse
import asyncio
import logging
import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import uvloop

from farspan import failpoints
from farspan.config import NodeConfig, load_node
from farspan.errors import FarspanError, Unavailable
from farspan.node import folder, lag, logs, warm
from farspan.node.launch import become_node
from farspan.node.node import Node
from farspan.node.probes import Probes
from farspan.node.tuning import tune_process

STOP_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)


def main(arguments: list[str] | None = None) -> NoReturn:
    """Run a node until SIGTERM or SIGINT, then end the process."""
    parser = argparse.ArgumentParser("python -m farspan.node", description="Run one node.")
    parser.add_argument("config", type=Path)
    parser.add_argument("site")
    parser.add_argument("node")
    parser.add_argument("--zone")
    options = parser.parse_args(arguments)
    logs.configure(options.site, options.node)
    try:
        config = load_node(options.config, options.site, options.node, options.zone)
        logger.info("loading kernels, which the first start of a release has to compile")
        warm.compile_all()
        tune_process()
        with folder.claimed(config):
            faults = options.config.parent / "faults" / config.site / f"{config.node}.json"
            restart = uvloop.new_event_loop().run_until_complete(_run(config, faults))
            if restart:
                become_node(options.config, config.site, config.node, options.zone)
            os._exit(0)  # threads may be inside a kernel, and all that matters is on disk
    except FarspanError as error:
        logger.error("cannot run: %s", error)
        os._exit(error.exit_code)


async def _run(config: NodeConfig, faults_file: Path) -> bool:
    """Serve until told to stop. Returns whether to start again."""
    loop = asyncio.get_running_loop()
    if config.failpoints:
        _arm_from(faults_file)
        loop.add_signal_handler(signal.SIGUSR1, _arm_from, faults_file)
    node = Node(config)
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, node.process.stopping.set)
    lag.watch_loop()
    await node.start()
    if config.health_listen:
        await Probes(node.process.health).start(config.health_listen)
    node.host.keep_running("node.labels", lambda: folder.keep_labelled(config))
    logger.info("serving", extra={"address": config.listen, "threads": config.threads})
    await node.process.stopping.wait()
    logger.info("stopping")
    with suppress(TimeoutError):
        async with asyncio.timeout(STOP_TIMEOUT_S):
            await node.host.log.hand_over()
            await node.stop()
    if cause := node.host.supervisor.gave_up:
        raise Unavailable(cause)
    return node.process.restart


def _arm_from(path: Path) -> None:
    with suppress(FileNotFoundError):
        failpoints.arm(msgspec.json.decode(path.read_bytes(), type=failpoints.Faults))

"""A simulated federation's folder: its ports, its configuration file and its keys."""

import fcntl
import os
import shutil
import socket
from collections.abc import Mapping, Sequence
from itertools import permutations
from pathlib import Path
from typing import Any

import msgspec

from farspan.config import FederationConfig, read_file, split_address
from farspan.errors import BadInput
from farspan.sim.links import LOOPBACK, Links, Route
from farspan.transport.authority import Authority

CONFIG_FILE = "federation.json"


class Layout:
    """Holds each node's port, bound but not listening, so that nothing takes it between lives.

    A folder that was used before keeps its ports where they are free, since profiles name them.
    """

    def __init__(
        self,
        folder: Path,
        links: Links,
        settings: Mapping[str, dict[str, Any]],
        zones: int | None = None,
    ) -> None:
        self.folder = folder
        self.config_file = folder / CONFIG_FILE
        self.profiles = folder / "profiles"
        self.config: FederationConfig
        self.addresses: dict[str, dict[str, str]] = {site: {} for site in settings}
        self._links = links
        self._zones = zones
        self._settings = dict(settings)
        self._routes: dict[str, dict[str, dict[str, str]]] = {site: {} for site in settings}
        self._sockets: list[socket.socket] = []
        self._old_ports = self._read_ports() if self.config_file.exists() else {}
        self._lock = os.open(folder, os.O_RDONLY)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(self._lock)
            raise BadInput(f"a federation is already running in {folder}") from None

    def add(self, nodes: Sequence[tuple[str, str]]) -> None:
        """Give these nodes a port, a route from each other site, a key and an entry in the file."""
        if self._old_ports and not self._sockets and set(nodes) != set(self._old_ports):
            raise BadInput(f"{self.folder} holds a federation of other sites or nodes; use another")
        ports = {node: self._reserve(self._old_ports.get(node, 0)) for node in nodes}
        if any(self._old_ports.get(node, port) != port for node, port in ports.items()):
            shutil.rmtree(self.profiles, ignore_errors=True)
        for (site, node), port in ports.items():
            self.addresses[site][node] = f"{LOOPBACK}:{port}"
        ways = {
            (source, site, node): Route(source, site, split_address(address)[1])
            for source, site in permutations(self.addresses, 2)
            for node, address in self.addresses[site].items()
            if node not in self._routes[source].get(site, {})
        }
        proxies = self._links.open(list(ways.values()))
        for (source, site, node), port in zip(ways, proxies, strict=True):
            self._routes[source].setdefault(site, {})[node] = f"{LOOPBACK}:{port}"
        self._write()

    def add_site(self, site: str, nodes: Sequence[str], settings: dict[str, Any]) -> None:
        self._settings[site], self.addresses[site], self._routes[site] = settings, {}, {}
        self._links.connect(list(self.addresses))
        self.add([(site, node) for node in nodes])

    def authority(self, site: str) -> Authority:
        return Authority(self.config, self.folder, site)

    def close(self) -> None:
        for reserved in self._sockets:
            reserved.close()
        os.close(self._lock)

    def _write(self) -> None:
        sites = {
            site: {
                **self._settings[site],
                "nodes": {
                    node: {
                        "address": address,
                        **({"zone": f"z{index % self._zones}"} if self._zones else {}),
                        **self._settings[site].get("nodes", {}).get(node, {}),
                    }
                    for index, (node, address) in enumerate(addresses.items())
                },
                "routes": self._routes[site],
            }
            for site, addresses in self.addresses.items()
        }
        text = msgspec.json.encode({"sites": sites, "failpoints": True})
        try:
            self.config = msgspec.json.decode(text, type=FederationConfig)
        except msgspec.ValidationError as error:
            raise BadInput(f"cannot simulate this federation: {error}") from None
        self.config_file.write_bytes(msgspec.json.format(text))
        for site in sites:
            self.authority(site).set_up()

    def _read_ports(self) -> dict[tuple[str, str], int]:
        return {
            (site, node): split_address(entry.address)[1]
            for site, home in read_file(self.config_file, FederationConfig).sites.items()
            for node, entry in home.nodes.items()
        }

    def _reserve(self, port: int) -> int:
        self._sockets.append(reserved := socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            reserved.bind((LOOPBACK, port))
        except OSError:  # any outgoing connection on this machine may have been given it
            reserved.bind((LOOPBACK, 0))
        return int(reserved.getsockname()[1])

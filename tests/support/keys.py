"""A federation's configuration, keys and loopback sockets, for nodes that run inside a test."""

import socket
from collections.abc import Sequence
from pathlib import Path

from farspan.config import FederationConfig, NodeConfig, NodeEntry, SiteEntry
from farspan.transport.authority import Authority


class Layout:
    """Sites with nodes n0, n1, ... Extra keywords go to every `SiteEntry`."""

    def __init__(self, folder: Path, sites: Sequence[str] = ("a",), nodes: int = 3, **site_fields):
        self.folder = folder
        self.nodes = [f"n{index}" for index in range(nodes)]
        self._reserved = {(site, node): _bind(0) for site in sites for node in self.nodes}
        entries = {
            site: SiteEntry(
                nodes={node: NodeEntry(address=self.address(site, node)) for node in self.nodes},
                **{"threads": 2, **site_fields},
            )
            for site in sites
        }
        self.federation = FederationConfig(sites=entries, failpoints=True)
        for site in sites:
            self.authority(site).set_up()

    def authority(self, site: str) -> Authority:
        return Authority(self.federation, self.folder, site)

    def address(self, site: str, node: str) -> str:
        return f"127.0.0.1:{self._reserved[site, node].getsockname()[1]}"

    def config(self, site: str, node: str) -> NodeConfig:
        return self.federation.for_node(self.folder, site, node)

    def listener(self, site: str, node: str) -> socket.socket:
        """A new socket on the node's port, which stays reserved while the node is down."""
        return _bind(self._reserved[site, node].getsockname()[1])

    def profile(self, site: str, role: str = "admin") -> Path:
        path = self.folder / "profiles" / f"{site}-{role}.toml"
        return path if path.exists() else self.authority(site).issue_profile(path, role, [role])

    def close(self) -> None:
        for sock in self._reserved.values():
            sock.close()

    __del__ = close


def _bind(port: int) -> socket.socket:
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    sock.bind(("127.0.0.1", port))
    return sock

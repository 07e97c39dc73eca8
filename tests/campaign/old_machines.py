"""A site's nodes that run on from their folders, at addresses that no other site has."""

import json
import re
import shutil
import signal
import socket
import tempfile
from contextlib import ExitStack
from pathlib import Path

from farspan import Client
from farspan.client.connection import url
from farspan.node.api import Health
from farspan.sim.federation import Federation
from farspan.sim.processes import Signal, Start
from tests.campaign.patience import insist


class OldMachines(ExitStack):
    """They reach no site at first. The federation's own nodes are left stopped, with no folder."""

    def __init__(self, federation: Federation, site: str) -> None:
        super().__init__()
        self._fed, self._site, folder = federation, site, federation.folder
        self._addresses = {node: self._reserve() for node in federation.nodes(site)}
        federation.kill(site)
        self._data = Path(tempfile.mkdtemp(prefix="old-", dir=folder))
        (self._data / site).mkdir()
        for node in self._addresses:
            federation.data_dir(site, node).rename(self._data / site / node)
        self.callback(shutil.rmtree, self._data)
        self.callback(self._kill)
        self._start(nowhere=self._reserve())
        addresses, profile = json.dumps([*self._addresses.values()]), federation.profile(site)
        text = re.sub(r"addresses = \[[^]]*]", f"addresses = {addresses}", profile.read_text())
        (folder / "old.toml").write_text(text)
        self.client = self.enter_context(Client(folder / "old.toml"))

    def reconnect(self) -> None:
        """Returns once they know that they were replaced."""
        self._kill()
        self._start()
        call = self.client.connection.call
        insist("the news", lambda: call("GET", url("health"), Health).replaced)

    def _reserve(self) -> str:
        held = self.enter_context(socket.socket())
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{held.getsockname()[1]}"

    def _start(self, nowhere: str = "") -> None:
        fed, file = self._fed, self._fed.folder / "old.json"
        config = json.loads(fed.layout.config_file.read_text()) | {"data_dir": self._data.name}
        own = config["sites"][self._site]
        own["nodes"] = {node: {"address": address} for node, address in self._addresses.items()}
        for routes in own["routes"].values() if nowhere else ():
            routes |= dict.fromkeys(routes, nowhere)
        file.write_text(json.dumps(config))
        for node in self._addresses:
            log_file = str(fed.log_file(self._site, f"old-{node}"))
            fed._nodes.do(Start(f"old/{node}", [str(file), self._site, node], log_file, {}))

    def _kill(self) -> None:
        for node in self._addresses:
            self._fed._nodes.do(Signal(f"old/{node}", signal.SIGKILL))

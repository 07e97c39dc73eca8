"""Names that resolve late, move, or never get an answer."""

import asyncio
import socket
import threading
from collections import Counter

import pytest

from farspan.transport import sockets


class NameServer:
    """Names that start with `hung` wait for `answering`."""

    def __init__(self):
        self.hosts, self.asked, self.answering = {}, Counter(), threading.Event()

    def __call__(self, host, port, *_):
        self.asked[host] += 1
        if host.startswith("hung"):
            self.answering.wait()
        if host not in self.hosts:
            raise socket.gaierror(socket.EAI_NONAME, "unknown")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (self.hosts[host], port))]


@pytest.fixture
def names(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", server := NameServer())
    monkeypatch.setattr(sockets, "CONNECT_TIMEOUT_S", 60)
    return server


async def reached(name, listener):
    with await sockets.connect(f"{name}:{listener.getsockname()[1]}") as sock:
        return sock.getpeername() == listener.getsockname()


def test_a_name_is_looked_up_for_each_connection(names):
    with pytest.raises(socket.gaierror):
        asyncio.run(sockets.connect("pod.invalid:7400"))
    for host in ("127.0.0.2", "127.0.0.3"):
        names.hosts["pod.invalid"] = host
        with sockets.listen(f"{host}:0") as listener:
            assert asyncio.run(reached("pod.invalid", listener))


def test_names_that_hang_hold_up_no_other_and_are_asked_once_each(names):
    hung = [f"hung{number}.invalid" for number in range(40)]
    names.hosts = dict.fromkeys([*hung, "pod.invalid"], "127.0.0.1")

    async def main(listener):
        impatient, *waiting = (asyncio.create_task(reached(name, listener)) for name in hung * 2)
        try:
            assert await asyncio.create_task(reached("pod.invalid", listener))
            impatient.cancel()
            await asyncio.wait([impatient])
        finally:
            names.answering.set()
        assert all(await asyncio.gather(*waiting))

    with sockets.listen("127.0.0.1:0") as listener:
        asyncio.run(main(listener))
    assert set(names.asked.values()) == {1}

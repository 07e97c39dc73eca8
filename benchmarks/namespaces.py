"""Puts each site in a network namespace, and times bare TCP streams between two of them.

    python benchmarks/namespaces.py [--control cubic] [--streams 8] [--loss 0.001] [--bursts 8]

It needs root on Linux. Every packet between sites passes through TUN devices and one process, which
gives each directed link a rate, a queue, a delay and seeded loss. So TCP is the kernel's own, with
packets of 1,500 bytes. The namespaces inherit the host's TCP settings, and none is changed.
"""

import argparse
import ctypes
import fcntl
import math
import multiprocessing
import os
import random
import socket
import struct
import subprocess
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np

from farspan.sim.wan import SITE_NAMES, Wan

TUNSETIFF, IFF_TUN, IFF_NO_PI, CLONE_NEWNET = 0x400454CA, 0x1, 0x1000, 0x40000000
MTU = 1500
TICK_S = 0.001
SLOT_S, SLOTS = 0.05, 2**15  # of the record of what each link carried
BURST_BYTES, PAUSE_S = 5_200_000, 1.2


def add_link_options(parser):
    parser.add_argument("--mbit", type=float, default=50, help="of each directed link")
    parser.add_argument("--queue-ms", type=float, default=100, help="past this, packets are lost")
    parser.add_argument("--loss", type=float, default=0, help="the share lost, on every link")
    parser.add_argument("--loss-seed", type=int, default=0)


class Line:
    """One directed link. `carried` gets its bytes in each slot of time."""

    def __init__(self, source, target, delay_s, options, carried, seed):
        self.source, self.target, self.delay_s, self.carried = source, target, delay_s, carried
        self.byte_s, self.queue_s = 8e-6 / options.mbit, options.queue_ms / 1e3
        self.loss, self.random = options.loss, random.Random(seed)
        self.free_at, self.flying = 0.0, deque()

    def advance(self, now):
        with suppress(BlockingIOError):
            while True:
                packet = os.read(self.source, MTU)
                if self.free_at > now + self.queue_s or self.random.random() < self.loss:
                    continue
                self.free_at = max(self.free_at, now) + len(packet) * self.byte_s
                self.carried[int(self.free_at / SLOT_S) % SLOTS] += len(packet)
                self.flying.append((self.free_at + self.delay_s, packet))
        while self.flying and self.flying[0][0] <= now:
            os.write(self.target, self.flying.popleft()[1])


def carry(lines):
    owner = os.getppid()
    with suppress(PermissionError):
        os.nice(-20)
    while os.getppid() == owner:
        for line in lines:
            line.advance(time.monotonic())
        time.sleep(TICK_S)


class Network(ExitStack):
    """The namespaces and their links, until it is closed. Create it before any thread."""

    def __init__(self, count, options, wan):
        super().__init__()
        self.sites = list(SITE_NAMES[:count])
        self.hosts = {site: f"192.0.2.{place + 1}" for place, site in enumerate(self.sites)}
        self._names = {site: f"farspan-{os.getpid()}-{site}" for site in self.sites}
        self._slot_bytes = options.mbit / 8e-6 * SLOT_S
        links = wan.conditions(self.sites)
        self._carried = {link: multiprocessing.RawArray("I", SLOTS) for link in links}
        with ExitStack() as undo:
            for site, name in self._names.items():
                subprocess.run(["ip", "netns", "add", name], check=True)
                undo.callback(subprocess.run, ["ip", "netns", "delete", name])
                self._ip(site, f"address add {self.hosts[site]}/32 dev lo", "link set lo up")
            ends = {link: undo.enter_context(self._device(*link)).fileno() for link in links}
            lines = [
                Line(ends[a, b], ends[b, a], links[a, b].delay_ms / 1e3, options, carried, seed)
                for (a, b), carried in self._carried.items()
                for seed in [f"{options.loss_seed} {a} {b}"]
            ]
            carrier = multiprocessing.get_context("fork").Process(target=carry, args=(lines,))
            carrier.start()
            undo.callback(carrier.kill)
            self.enter_context(undo.pop_all())

    @contextmanager
    def inside(self, site):
        """The sockets, threads and processes that this thread starts meanwhile are the site's."""
        with (
            open("/proc/thread-self/ns/net") as before,
            open(f"/run/netns/{self._names[site]}") as namespace,
        ):
            _enter(namespace)
            try:
                yield
            finally:
                _enter(before)

    def default_control(self):
        with self.inside(self.sites[0]):
            return Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip()

    def use(self, since_s, until_s):
        """How full each link was, in each slot between two readings of `time.monotonic`."""
        slots = np.arange(int(since_s / SLOT_S), math.ceil(until_s / SLOT_S)) % SLOTS
        return {
            link: np.frombuffer(carried, np.uint32)[slots] / self._slot_bytes
            for link, carried in self._carried.items()
        }

    def _device(self, site, other):
        with self.inside(site):
            device = os.fdopen(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), "r+b", 0)
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", other.encode(), IFF_TUN | IFF_NO_PI))
        route = f"route add {self.hosts[other]} dev {other} src {self.hosts[site]}"
        self._ip(site, f"link set {other} mtu {MTU} txqueuelen 10000 up", route)
        return device

    def _ip(self, site, *commands):
        for command in commands:
            subprocess.run(["ip", "-n", self._names[site], *command.split()], check=True)


def _enter(namespace):
    if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), f"cannot enter {namespace.name}")


def connections(network, count, control, stack):
    """Pairs of sockets, from the first site to the second."""
    first, second = network.sites
    with network.inside(second):
        listener = stack.enter_context(socket.create_server((network.hosts[second], 0)))
    for _ in range(count):
        with network.inside(first):
            near = stack.enter_context(socket.create_connection(listener.getsockname()))
        far = stack.enter_context(listener.accept()[0])
        for sock in (near, far):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
        yield near, far


def transfer_s(pairs, size_bytes):
    """The seconds until each pair's second socket has its share of the bytes."""
    share, started = size_bytes // len(pairs), time.monotonic()
    with ThreadPoolExecutor(2 * len(pairs)) as pool:
        for sender, receiver in pairs:
            pool.submit(sender.sendall, bytes(share))
            pool.submit(receiver.recv, share, socket.MSG_WAITALL)
    return time.monotonic() - started


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_link_options(parser)
    parser.add_argument("--round-trip-ms", type=float, default=250)
    parser.add_argument("--control", default="bbr", help="the sockets' congestion control")
    parser.add_argument("--streams", type=int, default=1)
    parser.add_argument("--mb", type=float, default=60, help="of one long transfer")
    parser.add_argument("--bursts", type=int, default=0, help="in its place, both ways at once")
    options = parser.parse_args()
    wan = Wan(min_round_trip_ms=options.round_trip_ms, max_round_trip_ms=options.round_trip_ms)
    with Network(2, options, wan) as network:
        pairs = list(connections(network, options.streams, options.control, network))
        if not options.bursts:
            print(f"{8 * options.mb / transfer_s(pairs, int(options.mb * 1e6)):.1f} Mbit/s")
            return
        pairs += [pair[::-1] for pair in connections(network, len(pairs), options.control, network)]
        for _ in range(options.bursts):
            print(f"{transfer_s(pairs, 2 * BURST_BYTES):.2f}", end=" ", flush=True)
            time.sleep(PAUSE_S)
        print("seconds")


if __name__ == "__main__":
    main()

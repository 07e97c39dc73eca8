"""Acknowledged entries survive faults of real node processes, while writers keep writing."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from farspan.client.connection import Connection, url
from farspan.errors import Unavailable
from farspan.failpoints import Trap
from farspan.node.api import Revocation, Revoke
from farspan.sim.federation import Federation
from tests.support.waiting import until

SITE = "a"
CRASH_POINTS = ["sitelog.before_write", "sitelog.after_write", "sitelog.before_answer"]


def test_acknowledged_entries_survive_every_kind_of_fault_of_the_leader(tmp_path):
    acknowledged, serials, done = [], itertools.count(1), threading.Event()

    def write(connection):  # a revocation is one small entry that can be read back
        while not done.wait(0.01):
            revoke = Revoke(site=SITE, serial=f"{next(serials):x}")
            try:
                connection.request("POST", url("revocations"), json=revoke)
            except Unavailable:
                continue
            acknowledged.append(revoke.serial)

    def writes_go_on():
        wanted = len(acknowledged) + 20
        until(lambda: len(acknowledged) >= wanted)

    def leader_of_a_whole_site():
        federation.wait_ready()
        writes_go_on()
        return federation.leader(SITE)

    with Federation(tmp_path, [SITE], wan=None) as federation, ThreadPoolExecutor() as pool:
        connection = Connection(federation.profile(SITE), retry_s=1, timeout_s=1)
        federation.snapshot(SITE)
        writers = [pool.submit(write, connection) for _ in range(3)]
        try:
            for point in CRASH_POINTS:
                node = leader_of_a_whole_site()
                federation.arm(SITE, node, {point: Trap("crash", at_hit=10)})
                until(lambda node=node: federation.state(SITE, node).pid is None)
                federation.start(SITE, node)

            federation.pause(SITE, node := leader_of_a_whole_site())
            writes_go_on()
            federation.resume(SITE, node)

            federation.isolate(SITE, node := leader_of_a_whole_site(), one_way=True)
            writes_go_on()
            federation.isolate(SITE, node, isolated=False)

            for spoil in (federation.wipe, federation.roll_back):
                node = leader_of_a_whole_site()
                federation.kill(SITE)
                spoil(SITE, node)
                federation.start(SITE)
            leader_of_a_whole_site()
        finally:
            done.set()
        for writer in writers:
            writer.result()

        for node in federation.nodes(SITE):
            options = {"address": federation.address(SITE, node)}
            held = federation.connect(SITE).call(
                "GET", url("revocations"), list[Revocation], **options
            )
            assert set(acknowledged) <= {each.certificate.serial for each in held}

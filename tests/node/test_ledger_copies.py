"""No step that an operator is told is safe leaves the audit ledger short of copies."""

import asyncio
import os

import pytest

from farspan.border import segments
from farspan.client.connection import Connection
from farspan.client.operator import OperatorClient
from farspan.errors import Refused, Unavailable
from farspan.node.node import Node
from tests.border.world import ECHO, world
from tests.jobs.stage import Blocking
from tests.support.keys import Layout
from tests.support.site import eventually
from tests.support.syncs import recording_syncs


def test_lines_whose_sync_failed_are_written_again(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            host = w.cluster["a"].hosts["n0"]
            path = host.config.data_dir / "audit" / "s.jsonl"

            def append(offset):
                return host.rpc.call("n0", segments.APPEND, segments.Piece("s", offset, b"{}\n"))

            def drop_the_new_lines(synced):
                if synced == path:
                    os.truncate(path, 3)
                    os.truncate(path, 6)
                return synced == path

            await append(0)
            with recording_syncs(drop_the_new_lines), pytest.raises(Unavailable):
                await append(3)
            assert await append(3) == 6 and path.read_bytes() == b"{}\n{}\n"

    asyncio.run(scenario())


@pytest.mark.parametrize("before", [b'"bytes":', b',"che', b'{"farspan'])
def test_a_damaged_line_is_neither_read_nor_copied_and_is_replaced(tmp_path, before):
    async def scenario():
        async with world(tmp_path) as w:
            await (await w.border("a")).call("b", ECHO, b"")
            site = w.cluster["a"]
            await (await w.border("a"))._ledger.flush()
            keepers = [border.segments for border in site.services.values()]
            for keeper in keepers:
                await keeper.repair()
            (path,) = (site.data_dir("n2") / "audit").iterdir()
            sound = path.read_bytes()
            with path.open("r+b") as file:
                file.seek(at := sound.index(before) + len(before))
                file.write(b"2" if sound[at : at + 1] == b"1" else b"1")
            with pytest.raises(Unavailable, match="damaged"):
                await site.hosts["n0"].rpc.call("n2", segments.READ, segments.Piece(path.stem, 0))
            await keepers[2].repair()
            assert path.read_bytes().startswith(sound)
            await site.hosts["n0"].rpc.call("n2", segments.READ, segments.Piece(path.stem, 0))

    asyncio.run(scenario())


def test_lines_without_checksums_are_read_as_most_copies_have_them(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            site, sound = w.cluster["a"], b'{"bytes":1}\n{"bytes":2}\n'
            for node in site.nodes:
                lines = sound.replace(b"2", b"3") if node == "n2" else sound
                await site.hosts[node].rpc.call(
                    node, segments.APPEND, segments.Piece("s", 0, lines)
                )
            assert await site.services["n2"].segments.read("s") == sound
            await site.services["n2"].segments.repair()
            assert (site.data_dir("n2") / "audit" / "s.jsonl").read_bytes() == sound

    asyncio.run(scenario())


def test_a_node_is_needed_and_its_successor_unready_until_the_ledger_is_copied(
    tmp_path, monkeypatch
):
    async def scenario():
        layout, copying = Layout(tmp_path, nodes=4), asyncio.Event()
        nodes = {name: Node(layout.config("a", name)) for name in layout.nodes}
        repair = segments.Segments.repair

        async def held_up(self):
            if self._host.config.node == "n3":
                await copying.wait()
            await repair(self)

        monkeypatch.setattr(segments.Segments, "repair", held_up)
        for name in ("n0", "n1", "n2"):
            (folder := layout.config("a", name).data_dir / "audit").mkdir(parents=True)
            (folder / "old.jsonl").write_bytes(b"{}\n")
        try:
            for name, node in nodes.items():
                await node.start(layout.listener("a", name))
            log = nodes["n3"].host.log
            await eventually(lambda: len(log.live()) == 4)
            operator = Blocking(OperatorClient(Connection(layout.profile("a"))))
            for name in ("n0", "n1"):
                await operator.drain(name)
            await eventually(lambda: log.members()["n3"].keeper)
            assert "audit ledger" in (await nodes["n3"].process.health()).trouble
            with pytest.raises(Refused, match="not drained"):
                await operator.remove("n0")
            copying.set()
            await operator.wait_drained("n0", 60)
            assert (layout.config("a", "n3").data_dir / "audit" / "old.jsonl").exists()
        finally:
            await asyncio.gather(*(node.stop() for node in nodes.values()))

    asyncio.run(scenario())

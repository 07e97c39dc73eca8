"""The audit ledger: complete, equal to the meter, and still there when nodes are gone."""

import asyncio
import csv
import hashlib
import json
import shutil

import pytest
import uvloop
from typer.testing import CliRunner

from farspan.border import ledger, segments
from farspan.cli.audit import app
from farspan.client.audit import AuditClient, totals
from farspan.errors import Forbidden, NotFound, Unavailable
from tests.border.world import ECHO, collect, names, payload, publish, world
from tests.support.site import eventually
from tests.support.syncs import recording_syncs


async def lines(site, **filters):
    client = AuditClient(site.connect())
    return await asyncio.to_thread(lambda: list(client.crossings(**filters)))


def ledger_of(site, node):
    return {path.name: path.read_bytes() for path in site.data_dir(node).glob("audit/*")}


def test_both_ends_record_each_payload_and_the_total_is_the_meter(tmp_path, monkeypatch):
    monkeypatch.setattr(ledger, "SEGMENT_BYTES", 600)
    monkeypatch.setattr(ledger, "GATHER_S", 20)  # so that only the export itself flushes

    async def scenario():
        async with world(tmp_path) as w:
            a, b, which = await w.exchange("a"), await w.exchange("b"), names("a", 12)
            for name in which:
                await asyncio.gather(publish(a, [name], 500, "b"), collect(b, [name], 500))
            await (await w.border("a")).call("b", ECHO, b"no job")
            await w.quiet()
            hashes = {(n.part, hashlib.sha256(payload(n, 500)).hexdigest()) for n in which}
            for site, way, peer, exchange in [("a", "out", "b", a), ("b", "in", "a", b)]:
                found = await lines(w.cluster[site], job="j")
                messages = [line for line in found if line.kind == "residual"]
                assert len(messages) == 12 and {(m.part, m.sha256) for m in messages} == hashes
                assert {(m.direction, m.peer, m.submitter) for m in messages} == {
                    (way, peer, "ana")
                }
                sent = sum(t.bytes for t in totals(found) if t.direction == "out")
                assert sent == exchange.sent_bytes()[peer]
            kinds = {line.kind for line in await lines(w.cluster["a"]) if line.job is None}
            assert kinds == {"call:test.echo", "answer:test.echo"}
            assert await lines(w.cluster["a"], until_us=1) == []

    uvloop.run(scenario())


def test_what_left_is_on_record_after_the_gateway_is_destroyed(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, b, site = await w.exchange("a"), await w.exchange("b"), w.cluster["a"]
            which, gateway = names("a", 5), await site.leader()
            await asyncio.gather(publish(a, which, 500, "b"), collect(b, which, 500))
            await site.stop(gateway)
            shutil.rmtree(site.data_dir(gateway))
            await site.settled()
            assert sum(line.kind == "residual" for line in await lines(site)) == 5
            await site.restart(gateway)
            await eventually(lambda: any(ledger_of(site, gateway).values()))  # files start empty
            repaired = ledger_of(site, gateway)
            assert b"".join(repaired.values()).count(b'"residual"') == 5

            await site.stop(gateway)
            for name, text in repaired.items():  # as a power cut leaves it
                (site.data_dir(gateway) / "audit" / name).write_bytes(text[:-90] + bytes(5000))
            await site.restart(gateway)
            await eventually(lambda: repaired.items() <= ledger_of(site, gateway).items())

    uvloop.run(scenario())


def test_the_commands_export_total_and_show_tapped_bytes(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            site, (name,) = w.cluster["a"], names("a", 1)
            profile = ["--profile", str(w.cluster.layout.profile("a"))]

            async def run(*words):
                words = ["audit", *words, *profile]
                invoke = CliRunner().invoke
                return await asyncio.to_thread(invoke, app, words, catch_exceptions=False)

            await run("tap", "on")
            a, b = (await w.border("a")).exchange("j", "=ana", 10**9), await w.exchange("b")
            await asyncio.gather(publish(a, [name], 500, "b"), collect(b, [name], 500))
            rows = csv.DictReader(
                (await run("export", "--since", "2001-01-01")).stdout.splitlines()
            )
            (row,) = (row for row in rows if row["kind"] == "residual")
            assert (row["submitter"], row["peer"], row["part"]) == ("'=ana", "b", "0")
            assert (await run("payload", row["sha256"])).stdout_bytes == payload(name, 500)
            sums = json.loads((await run("total", "--job", "j", "--json")).stdout)
            assert [s["bytes"] for s in sums if s["kind"] == "residual"] == [int(row["bytes"])]
            assert "bytes out" in (await run("total")).stdout
            await run("tap", "off")
            await eventually(lambda: not any(tmp_path.glob("data/*/*/tap")))
            with pytest.raises(NotFound):
                await run("payload", row["sha256"])
            with pytest.raises(Forbidden):
                await asyncio.to_thread(list, AuditClient(site.connect("reader")).crossings())

    uvloop.run(scenario())


def test_a_long_torn_tail_does_not_take_the_synced_lines_with_it(tmp_path):
    path, synced = tmp_path / "segment.jsonl", b'{"line":1}\n' * 10
    path.write_bytes(synced + b'{"li' + bytes(2 * segments.TAIL_BYTES))
    assert segments._trim(path) == len(synced)
    assert path.read_bytes() == synced


def test_lines_are_confirmed_only_once_synced(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            host = w.cluster["a"].hosts["n0"]

            def append(name):
                return host.rpc.call("n0", segments.APPEND, segments.Piece(name, 0, b"{}\n"))

            with recording_syncs(fails=lambda path: path.stem == "bad") as synced:
                for _ in range(2):  # the second finds its lines written
                    with pytest.raises(Unavailable, match=r"bad\.jsonl"):
                        await append("bad")
                await append("good")
                folder = host.config.data_dir / "audit"
                assert {folder, folder / "good.jsonl"} <= set(synced)

    uvloop.run(scenario())

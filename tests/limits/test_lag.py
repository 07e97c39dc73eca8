"""A node's log says which step held its event loop, and its health whether it lags."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from farspan import Client
from farspan.client.connection import url
from farspan.sim.federation import Federation
from farspan.sitelog.log import FAR_BEHIND
from tests.support.waiting import until


def test_a_loop_that_stood_still_is_logged(tmp_path):
    with Federation(tmp_path, ["a"], wan=None, policy="open", threads=1) as site:
        leader = site.leader("a")
        site.pause("a", leader)
        time.sleep(1.2)
        site.resume("a", leader)

        def held():
            lines = site.log_file("a", leader).read_text().splitlines()
            return [json.loads(line) for line in lines if "the event loop was held" in line]

        until(lambda: any(line["held_s"] > 1 > line["cpu_s"] for line in held()))


def test_a_node_that_is_far_behind_its_site_s_log_is_not_ready(tmp_path):
    with Federation(tmp_path, ["a"], wan=None, policy="open", threads=1) as site:
        behind = next(node for node in site.nodes("a") if node != site.leader("a"))
        ask = partial(site.connect("a").request, address=site.address("a", site.leader("a")))
        Client(site.connect("a")).rows.create_dataset("d", columns=1)
        site.lag("a", behind)

        def declare(columns):
            ask("PUT", url("datasets", "d"), json={"columns": columns})

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(declare, [2] * (FAR_BEHIND + 1)))
        until(lambda: "entries behind" in (site.health("a", behind).trouble or ""))
        assert not site.health("a", behind).ready
        site.lag("a", behind, False)
        until(lambda: site.health("a", behind).ready)

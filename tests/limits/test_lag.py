"""A node's log says which step held its event loop."""

import json
import time

from farspan.sim.federation import Federation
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

"""Ages in the status and the metrics go by the site's time."""

import time

from farspan.node.status_api import SiteStatus
from farspan.sim.federation import Federation


def test_a_node_with_a_wrong_clock_states_the_site_s_time_and_blames_itself(tmp_path):
    with Federation(tmp_path, ["a"], wan=None, threads=1) as federation:
        connection, address = federation.connect("a"), federation.address("a", "n1")
        federation.skew_clock("a", "n1", offset_s=3600)
        deadline_s, blamed = time.monotonic() + 30, []
        while blamed != ["a/n1"] and time.monotonic() < deadline_s:
            status = connection.call("GET", "/v1/status", SiteStatus, address=address)
            blamed = [each.subject for each in status.problems if "has a clock" in each.cause]
        assert blamed == ["a/n1"]
        assert abs(status.now_us / 1e6 - time.time()) < 600

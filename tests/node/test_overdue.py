"""An erasure that passes its deadline is a critical problem, and a metric."""

from farspan import Client
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from tests.support.waiting import until


def test_status_and_metrics_show_an_erasure_that_a_dead_node_holds_up(tmp_path):
    with Federation(tmp_path, ["a"], 4, None, threads=1) as federation:
        connection = federation.connect("a")

        def problems():
            found = connection.call("GET", "/v1/status")["problems"]
            return [(p["severity"], p["cause"]) for p in found if "erasure" in p["cause"]]

        def has_metric(count):
            text = bytes(connection.request("GET", "/metrics").body).decode()
            return f'farspan_dataset_erasures_overdue{{dataset="d"}} {count}.0' in text

        rows = Client(connection).rows
        rows.create_dataset("d", 2)
        rows.put("d", "b", Batch(["ann", "bo"], [0, 1, 2], [0, 1], [1, 1]))
        dead = min(set(federation.nodes("a")) - {federation.leader("a")})
        federation.kill("a", dead)
        rows.erase("d", ["bo"], 3600, "in-time")
        assert not problems() and has_metric(0)
        rows.erase("d", ["ann"], 0, "late")
        until(lambda: any(f"disk of node {dead}" in cause for _, cause in problems()))
        ((severity, cause),) = problems()
        assert severity == "critical" and "erasure late of dataset d is overdue" in cause
        assert has_metric(1)
        federation.start("a", dead)
        until(lambda: not problems() and has_metric(0))


def test_deleting_the_dataset_leaves_its_erasure_due_on_every_disk(tmp_path):
    key = "a-user-who-has-left"
    with Federation(tmp_path, ["a"], 3, None, threads=1) as federation:
        connection = federation.connect("a")

        def overdue():
            problems = connection.call("GET", "/v1/status")["problems"]
            return [each for each in problems if "erasure late of dataset d" in each["cause"]]

        def has_row(node):
            files = (federation.data_dir("a", node) / "rows").glob("*-*")
            return any(key.encode() in file.read_bytes() for file in files)

        rows = Client(connection).rows
        rows.create_dataset("d", 2)
        rows.put("d", "b", Batch([key], [0, 1], [0], [1]))
        dead = next(filter(has_row, federation.nodes("a")))
        federation.kill("a", dead)
        rows.erase("d", [key], 0, "late")
        rows.delete_dataset("d")
        until(overdue, 30)
        federation.start("a", dead)
        federation.wait_ready()
        assert not has_row(dead)
        until(lambda: not overdue())

"""`farspan dataset delete` on real nodes, while a site is cut off."""

import subprocess
import sys

from farspan import Client
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from tests.support.waiting import until


def test_it_exits_with_75_can_be_withdrawn_and_succeeds_once_the_site_is_back(tmp_path):
    with Federation(tmp_path, ["a", "b"], wan=None, threads=1) as sites:

        def delete(option):
            command = [sys.executable, "-m", "farspan.cli", "dataset", "delete", "d", option]
            profile = ["--profile", sites.profile("a")]
            return subprocess.run([*command, *profile], capture_output=True, text=True, check=False)

        a, b = (Client(sites.connect(site)) for site in "ab")
        row = Batch(["u"], [0, 1], [0], [1])
        a.rows.create_dataset("d", 2)
        a.jobs.wait_dataset_declared("d")
        sites.cut("b")
        waiting = delete("--yes")
        assert waiting.returncode == 75 and "site b has yet to agree" in waiting.stderr
        assert delete("--withdraw").stdout == "dataset d is open\n"
        for site in a, b:
            site.rows.put("d", "kept", row)
        sites.heal()
        assert [site.rows.holdings("d").batches for site in (a, b)] == [1, 1]
        until(lambda: delete("--yes").returncode == 0)
        until(lambda: not a.rows.datasets() and not b.rows.datasets())

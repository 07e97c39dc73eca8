"""A week without the model's home, in which nothing runs but the manual's cron line."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import numpy as np

from farspan import Client
from farspan.report.accuracy import check
from farspan.sim.federation import Federation
from tests.scenarios.commands import TIMEOUT_S, Terminal
from tests.scenarios.cron import ITEMS, USERS, Cron

HOME, SCHEDULER, THIRD = SITES = "asia", "eu", "us"
TODAY = datetime.now(UTC).date()
NIGHTS = [str(TODAY - timedelta(back)) for back in reversed(range(9))]


class Week(Cron):
    def night(self, night, sites, options="", code=0):
        """The other sites' exports are on time, however slow this machine is."""
        for site in sites:
            self.export(site, night)
        with ThreadPoolExecutor() as pool:
            others = set(sites) - {SCHEDULER}
            list(pool.map(lambda site: self.run(site, night, model=""), others))
        return self.run(SCHEDULER, night, options, code=code)

    def check(self, reader, sites):
        with Client(self.federation.profile(reader, "reader")) as client:
            model = client.model("tastes", wait_s=TIMEOUT_S).download()
        assert model.absent_sites == sorted(set(SITES) - set(sites))
        rows = [each for site in sites for each in self.rows[site].values()]
        assert model.n_samples_ == USERS * len(rows)
        assert check(rows, model.components_, model.explained_variance_, model.mean_).passes
        return model


def test_a_week_without_the_home_needs_only_the_consents(tmp_path):
    with Federation(tmp_path / "sites", SITES, wan=None, policy="open", threads=1) as federation:
        admin = {site: Terminal(federation, site, "admin") for site in SITES}
        cron, present, hasty = Week(federation, tmp_path), [SCHEDULER, THIRD], "--deadline 1s"
        np.savetxt(items := tmp_path / "items.txt", np.arange(ITEMS), "song%d")
        admin[HOME]("dataset", "create", "clicks", "--items", items)
        admin[HOME]("model", "create", "tastes", "--dataset", "clicks", "-k", 4, "--min-sites", 2)
        cron.night(NIGHTS[0], SITES)
        federation.kill(HOME)

        admin[SCHEDULER]("site", "consent", "--without", HOME, "--for", "8d")
        refusal = cron.night(NIGHTS[1], present, hasty, code=3)
        assert f"site {THIRD} has not consented" in str(refusal)
        admin[THIRD]("site", "consent", "--without", HOME)
        cron.run(SCHEDULER, NIGHTS[1], hasty)
        for night in NIGHTS[2:-1]:
            job = cron.night(night, present, hasty)["job"]
            assert (job["job"], job["home"]) == (f"tastes-{night}-partial", SCHEDULER)
            assert cron.check(THIRD, present).manifest.warm
        assert cron.run(THIRD, NIGHTS[-2], hasty)["job"]["job"] == job["job"]
        problems = admin[THIRD]("status")["problems"]
        assert any(f"lacks the rows of site {HOME}" in each["cause"] for each in problems)

        federation.start(HOME)
        federation.wait_ready()
        assert admin[HOME]("version", "wait", "tastes", "--after", 1)["version"] == job["version"]
        assert cron.night(NIGHTS[-1], SITES)["job"]["parent"] == job["version"]
        assert cron.check(HOME, SITES).manifest.format == 1

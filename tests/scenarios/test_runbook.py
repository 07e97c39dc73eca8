"""The runbook's steps and the cron line, as they are written, on real nodes."""

import json
import os
import re
import shlex
import subprocess
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from farspan import Client
from farspan.sim.federation import Federation
from tests.scenarios.commands import FARSPAN, TIMEOUT_S, Terminal
from tests.scenarios.cron import ITEMS, LINE, MANUAL, SCHEDULE, USERS, Cron, finish, write_date
from tests.support.waiting import until

RUNBOOK = (MANUAL.parent / "runbook.md").read_text()
ASIA, EU, US = SITES = "asia", "eu", "us"
NIGHTS = [str(datetime.now(UTC).date() - timedelta(back)) for back in range(9, 0, -1)]


def steps(title):
    section = RUNBOOK.split(f"## {title}\n")[1].split("\n## ")[0]
    return re.findall(r"^ {4,}farspan (.*)$", section, re.MULTILINE)


class Sites(Cron):
    def type(self, site, step, night="", number="", code=0):
        line = step.replace("NIGHT", night).replace("NUMBER", str(number))
        words = shlex.split(line.replace("/data/clicks", str(self.folder / site)))
        line = [*FARSPAN, *words, "--profile", self.federation.profile(site)]
        done = subprocess.run(
            line, cwd=self.folder, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert done.returncode == code, done.stderr
        return done.stderr

    def load(self, night, sites):
        for site in sites:
            self.export(site, night)
            self.run(site, night, model="")

    def latest(self, site):
        with Client(self.federation.profile(site)) as client:
            return client.versions.open("tastes", wait_s=TIMEOUT_S).manifest


@pytest.fixture
def sites(tmp_path):
    with Federation(tmp_path / "sites", SITES, wan=None, policy="open", threads=1) as federation:
        admin, sites = Terminal(federation, EU, "admin"), Sites(federation, tmp_path)
        np.savetxt(items := tmp_path / "items.txt", np.arange(ITEMS), "song%d")
        admin("dataset", "create", "clicks", "--items", items)
        admin("model", "create", "tastes", "--dataset", "clicks", "-k", 4)
        sites.load(NIGHTS[0], SITES)
        sites.run(EU, NIGHTS[0])
        yield sites


def test_a_site_is_down(sites):
    consent, submit, report, promote, load = steps("A site is down")
    sites.federation.kill(ASIA)
    sites.load(night := NIGHTS[1], [EU, US])
    assert "deadline" in str(sites.run(EU, night, "--deadline 1s", code=3))
    assert "has not consented" in sites.type(US, submit, night, code=3)
    for site in EU, US:
        sites.type(site, consent)
    number = re.search(r"--version (\d+)", sites.type(US, submit, night, code=4))[1]
    sites.type(US, report, number=number)
    assert re.search(rf"ersion {number}\b", (sites.folder / "report.html").read_text())
    sites.type(US, promote, number=number)
    assert sites.latest(EU).absent_sites == [ASIA]

    (allow,) = steps("Before an outage")
    sites.type(EU, allow.replace("5", "2"))  # of three sites, and not of six
    sites.load(NIGHTS[2], [EU, US])
    assert sites.run(US, NIGHTS[2], "--deadline 1s")["job"]["job"].endswith("-partial")

    sites.federation.start(ASIA)
    for night in NIGHTS[1:3]:
        sites.export(ASIA, night)
        sites.type(ASIA, load, night)
    sites.load(NIGHTS[3], SITES)
    sites.run(ASIA, NIGHTS[3])
    assert sites.latest(ASIA).solution.rows == 4 * 3 * USERS


def test_an_export_is_late(sites):
    again, without = steps("An export is late")
    sites.load(night := NIGHTS[1], [EU, US])
    (sites.folder / ASIA / night / "_temporary").mkdir(parents=True)
    waiting = sites.start(ASIA, night, "--deadline 200s")
    assert "waiting for that" in waiting.stderr.readline()
    (sites.folder / ASIA / night / "_temporary").rmdir()
    sites.export(ASIA, night)
    code, printed, said = finish(waiting)
    assert not code and json.loads(printed)["job"]["version"] == 2, said

    sites.load(night := NIGHTS[2], [EU, US])
    sites.run(ASIA, night, "--deadline 1s", code=75)
    sites.run(EU, night, "--deadline 1s", code=3)
    sites.export(ASIA, night)
    sites.type(ASIA, again, night)
    assert sites.latest(US).solution.rows == 3 * 3 * USERS

    sites.load(night := NIGHTS[3], [EU, US])
    sites.type(ASIA, without, night)
    assert sites.latest(US).empty_sites == [ASIA]


def test_a_disk_is_lost(sites):
    admin = Terminal(sites.federation, EU, "admin")
    sites.federation.wipe(EU, "n1")
    sites.load(NIGHTS[1], SITES)
    sites.run(EU, NIGHTS[1])
    until(lambda: admin("status")["survival"]["now"]["disks"])
    assert sites.latest(EU).solution.rows == 2 * 3 * USERS


@pytest.mark.parametrize("zone", ["UTC", "JST-9", "IST-5:30", "PST8PDT,M3.2.0,M11.1.0", "X-14"])
def test_the_cron_line_names_the_same_finished_day_once_in_every_time_zone(tmp_path, zone):
    """Clocks go forward on that day in the fourth."""
    assert SCHEDULE == "0 * * * * "
    write_date(tmp_path)
    (command := tmp_path / "farspan").write_text('#!/bin/sh\necho "$4"\n')
    command.chmod(0o755)
    minute, environment = 30 * ("30" in zone), {"TZ": zone, "PATH": f"{tmp_path}:{os.defpath}"}
    named = [
        subprocess.check_output(LINE, shell=True, text=True, env=environment | {"NOW": now})
        for now in (f"2027-03-14 {hour}:{minute:02}Z" for hour in range(24))
    ]
    assert named == ["", "", "2027-03-13\n", *[""] * 21]

"""Runs the example with Airflow's own `dags test`, against a simulated federation.

    python -m tests.deploy.airflow_runs AIRFLOW FOLDER

AIRFLOW is that command, from an environment of its own. FOLDER is new, and gets the logs.
"""

import os
import sqlite3
import subprocess
import sys
from datetime import date, timedelta
from pathlib import Path

from farspan.sim.federation import Federation
from tests.deploy.exports import ITEMS, write_night
from tests.deploy.manifests import DEPLOY
from tests.scenarios.commands import Terminal
from tests.support.waiting import until

TASKS = "load_and_seal", "job", "scores", "backup"
DONE, FAILED, SPARED = ("success", 1), ("failed", 1), ("upstream_failed", 0)


def main(airflow, folder, federation):
    eu, us = (Terminal(federation, site, "admin") for site in federation.sites)
    (folder / "items.txt").write_text("\n".join(ITEMS))
    eu("dataset", "create", "clicks", "--items", folder / "items.txt")
    eu("model", "create", "tastes", "--dataset", "clicks", "-k", 2, "--max-row-change", 0.1)
    until(lambda: us("model", "list"))
    for role in ("loader", "submitter", "scorer"):
        federation.profile("eu", role)
    variables = os.environ | {
        "AIRFLOW_HOME": folder,
        "AIRFLOW__CORE__DAGS_FOLDER": DEPLOY / "airflow",
        "AIRFLOW__CORE__LOAD_EXAMPLES": "false",
        "FARSPAN_COMMAND": Path(sys.executable).with_name("farspan"),
        "FARSPAN_PROFILES": federation.profile("eu").with_name("eu-{role}.toml"),
        **{f"FARSPAN_{name.upper()}": folder / name for name in ("exports", "scores", "backups")},
    }
    subprocess.run([airflow, "db", "migrate"], env=variables, check=True, capture_output=True)
    database = sqlite3.connect(folder / "airflow.db")

    def start(night, users_at_us="us"):
        write_night(folder / "exports", night, "eu")
        write_night(folder / "us", night, users_at_us)
        us("nightly", "clicks", folder / "us", night)
        with open(folder / f"{night}.log", "w") as log:
            next_day = str(date.fromisoformat(night) + timedelta(1))
            command = [airflow, "dags", "test", "farspan_nightly", next_day]
            return subprocess.Popen(command, env=variables, stdout=log, stderr=log)

    def outcome():
        """The last run's state, and each task's with its number of tries."""
        *_, (run, state) = database.execute("select run_id, state from dag_run order by id")
        query = "select state, try_number from task_instance where run_id = ? and task_id = ?"
        return state, [row for task in TASKS for row in database.execute(query, (run, task))]

    def expect(what, process, *expected):
        process.wait()
        print(what, outcome(), flush=True)
        assert outcome() == expected

    expect("a sound night:", start("2027-01-02"), "success", [DONE] * 4)

    federation.kill("eu")
    waiting = start("2027-01-03")
    until(lambda: "trying again" in (folder / "2027-01-03.log").read_text(), patience_s=900)
    federation.start("eu")
    expect("a site that is down:", waiting, "success", [DONE] * 4)

    held_back = start("2027-01-04", users_at_us="new")
    expect("a version that is held back:", held_back, "failed", [DONE, FAILED, DONE, DONE])

    (broken := folder / "exports/2027-01-05").mkdir()
    (broken / "more.csv").write_text("user,item,count\nann,item-1,many\n")
    expect("a broken export:", start(broken.name), "failed", [FAILED, SPARED, DONE, DONE])


if __name__ == "__main__":
    home = Path(sys.argv[2]).absolute()
    with Federation(home / "sites", ["eu", "us"], wan=None, policy="open", threads=1) as sites:
        main(sys.argv[1], home, sites)

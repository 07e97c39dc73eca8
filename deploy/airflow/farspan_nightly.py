"""One site's night, for Airflow 3: load and seal, run the job, write scores, and back up.

Every step is safe to repeat. For a late or corrected export, clear `load_and_seal` and the tasks
after it. docs/platforms.md has the set-up.
"""

import os
import subprocess
from datetime import UTC, datetime, timedelta

from airflow.sdk import CronTriggerTimetable, dag, task
from airflow.sdk.exceptions import AirflowFailException

DATASET = "clicks"
MODEL = "tastes"
COMMAND = os.environ.get("FARSPAN_COMMAND", "/opt/farspan/bin/farspan")
PROFILES = os.environ.get("FARSPAN_PROFILES", "/etc/farspan/{role}.toml")
EXPORTS = os.environ.get("FARSPAN_EXPORTS", "/data/clicks")
SCORES = os.environ.get("FARSPAN_SCORES", "/data/scores")
BACKUPS = os.environ.get("FARSPAN_BACKUPS", "s3://backups/farspan")

DEADLINE = "--deadline=6h"  # for a late export, and then for late sites
EXIT_RETRY = 75
CAUSES = {
    2: "its input is bad",
    3: "it was refused",
    4: "the version is held back, so readers keep the last one",
    77: "its profile has expired, or lacks the role",
}


def farspan(role: str, *words: str) -> None:
    """Run a command. Airflow tries it again only after exit code 75, or a signal."""
    done = subprocess.run([COMMAND, *words, "--profile", PROFILES.format(role=role)])
    if done.returncode > 0 and done.returncode != EXIT_RETRY:
        cause = CAUSES.get(done.returncode, "see its output")
        raise AirflowFailException(f"farspan exited with {done.returncode}: {cause}")
    done.check_returncode()


def night_of(dag_run) -> str:
    """The last full day in UTC, for every try. A run that is started by hand may have no date."""
    due = (dag_run.logical_date or dag_run.run_after).astimezone(UTC)
    return (due.date() - timedelta(days=1)).isoformat()


@task(retries=1)
def load_and_seal(dag_run=None) -> None:
    """The seal commits with the load, so no job sees half a night."""
    farspan("loader", "nightly", DATASET, EXPORTS, night_of(dag_run), DEADLINE)


@task(retries=1, execution_timeout=timedelta(hours=13))  # a job without late sites may follow
def job(dag_run=None) -> None:
    """A retry, or another site's run, finds the same job."""
    farspan("submitter", "job", "night", MODEL, night_of(dag_run), DEADLINE)


@task(trigger_rule="all_done")
def scores() -> None:
    """Of the current rows, and even if the job has failed, so that erased users leave them."""
    farspan("scorer", "score", MODEL, f"--out={SCORES}", "--top=10", "--current")


@task(trigger_rule="all_done")
def backup() -> None:
    """The night's rows need it even if the job has failed."""
    farspan("admin", "site", "backup", BACKUPS, "--keep-days=7")


@task
def has_a_version() -> None:
    """Airflow judges a run by its last tasks. This one fails with the load or the job."""


@dag(
    schedule=CronTriggerTimetable("0 2 * * *", timezone="UTC"),
    start_date=datetime(2027, 1, 1, tzinfo=UTC),
    catchup=False,
    max_active_runs=1,
    default_args={
        "retries": 6,
        "retry_delay": timedelta(minutes=1),
        "execution_timeout": timedelta(hours=7),  # longer than the deadline
    },
)
def farspan_nightly() -> None:
    load_and_seal() >> job() >> [scores(), backup(), has_a_version()]


farspan_nightly()

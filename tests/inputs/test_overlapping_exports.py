"""Lines that may have happened again count again. These are the ways to say that they have not."""

import pyarrow.parquet as pq
import pytest

from farspan.client.history import ingest_any
from farspan.errors import Conflict
from tests.inputs.site import TODAY, USERS, YESTERDAY, with_and_without_days
from tests.inputs.test_history import history

ALL = [(user, "a", 1) for user in USERS]
LATER = [(user, "b", 1) for user in USERS[:100]]


def test_events_that_happen_again_count_again(site):
    site.declare()
    site.load(ALL, op="add", load_id="monday")
    site.load(ALL[:100], op="add", load_id="tuesday")
    site.check(ALL + ALL[:100])


@with_and_without_days
def test_a_growing_log_counts_once_under_one_id(site, day):
    site.declare(day)
    for lines in ALL, ALL + LATER:
        site.load(lines, op="add", load_id="log", correct=True, day=day)
        site.check(lines)


def test_a_growing_log_counts_once_if_it_replaces_its_days(site, tmp_path):
    site.declare(TODAY)
    first = [(*line, YESTERDAY) for line in ALL[:150]]
    rest = [(*line, YESTERDAY) for line in ALL[150:]] + [(*line, TODAY) for line in LATER]
    for night, lines in ("first", first), ("second", first + rest):
        pq.write_table(history(lines), path := tmp_path / f"{night}.parquet")
        ingest_any(site.connection, "d", path, day_column="at", full=True, load_id=night)
    site.check(ALL + LATER)


def test_a_full_load_of_a_day_takes_a_late_addition_back(site):
    site.declare(TODAY)
    site.load(ALL + LATER, day=TODAY, full=True, load_id="export")
    with pytest.raises(Conflict, match=r"may count twice.* full load export;.* --again"):
        site.load(LATER, op="add", day=TODAY, load_id="late")
    site.load(LATER, op="add", day=TODAY, load_id="late", again=True)
    site.check(ALL + LATER + LATER)
    site.load(ALL + LATER, day=TODAY, full=True, load_id="export-again")
    site.check(ALL + LATER)

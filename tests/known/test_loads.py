"""Open bugs of loads. Each is described in the README's known issues.

A test may fail only by the error that its mark names. Any other is another fault, and counts.
"""

from contextlib import suppress
from datetime import datetime, time
from types import SimpleNamespace

import numpy as np
import pytest

from farspan.client.loading import ingest
from farspan.errors import BadInput, Conflict
from farspan.inputs.staging import Staged
from tests.inputs.conftest import services, site  # noqa: F401
from tests.inputs.site import LINES, TODAY, USERS, YESTERDAY, Died, ago, table
from tests.inputs.test_history import history, load
from tests.inputs.test_nightly import run_night
from tests.rows.support import hash_of

# ruff: noqa: F811


def known(reason, raises=pytest.fail.Exception):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


@known("the two loads' rows of that day are not kept apart", raises=Conflict)
def test_a_night_is_corrected_in_a_day_that_it_shares_with_the_next(site):
    def night(name, item, value):
        load(site, history([("u", item, value, YESTERDAY)]), op="add", load_id=name, correct=True)

    site.declare(TODAY)
    with suppress(Conflict):  # which the check then reports
        night("monday", "a", 1), night("tuesday", "b", 1)
    site.check([("u", "a", 1), ("u", "b", 1)])
    night("monday", "a", 2)
    site.check([("u", "a", 2), ("u", "b", 1)])


@known("earlier releases stored no checksum")
def test_an_earlier_release_s_load_is_corrected_by_swapping_users_and_items(site, monkeypatch):
    site.declare()
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(Staged, "checksum", "")
        site.load([("a", "b", 1)], load_id="night")
    if not site.load([("b", "a", 1)], load_id="night", correct=True).corrected:
        pytest.fail("the correction was taken for a rerun")
    site.check([("b", "a", 1)])


@known("only a sample of the matrix's keys is looked up")
def test_a_large_matrix_does_not_replace_a_numbered_user_of_a_table(site):
    site.declare()
    site.load([("200", "b", 1)])
    with pytest.raises(Conflict, match="--same-users"):
        ingest(site.connection, "d", np.ones((300, 3)))


@known("each batch is an erasure of its own")
def test_a_load_that_erases_and_dies_has_erased_all_of_its_users_or_none(site):
    def die(stage, share):
        if stage == "saving":
            raise Died

    site.declare()
    site.load(LINES)
    with suppress(Died):
        site.load(LINES, op="erase", on_progress=die)
    if 0 < (left := len(site.rows())) < len(USERS):
        pytest.fail(f"{left} of {len(USERS)} users are left")


@known("an export's lines do not say how old they are")
def test_a_readmission_brings_back_no_line_from_before_the_erasure(site):
    old, new = ("ann", "a", 1), ("ann", "b", 1)
    site.declare()
    site.load([old], as_of=YESTERDAY)
    site.client.erase("d", ["ann"]), site.client.readmit("d", ["ann"], TODAY)
    site.load([old, new], as_of=TODAY)
    if site.rows() == {hash_of("ann"): {0: 1, 1: 1}}:
        pytest.fail("the erased line is back")
    site.check([new])


@known("it is the same request as a real repeat")
def test_an_export_that_is_added_again_under_a_new_id_counts_once(site):
    site.declare()
    for load_id in "monday", "monday-again":
        with suppress(Conflict):
            site.load([("ann", "a", 1)], op="add", load_id=load_id, as_of=TODAY)
    if site.rows() == {hash_of("ann"): {0: 2}}:
        pytest.fail("the line counts twice")
    site.check([("ann", "a", 1)])


@known("a spent stream looks like an empty one")
def test_a_stream_that_is_retried_without_an_id_is_refused(site):
    site.declare()
    stream = table([("ann", "new", 1)]).to_reader()
    with suppress(BadInput):
        ingest(site.connection, "d", stream)
    site.check([])
    with pytest.raises(BadInput, match="read before"):
        ingest(site.connection, "d", stream, unknown_items="add")


@known("a night is ordered only by the first whole date in its name")
@pytest.mark.parametrize("name", ["jan-{}", "20251201-2026010{}"])
def test_a_late_night_does_not_replace_a_later_one_whatever_its_name(site, tmp_path, name):
    site.declare()
    with pytest.raises((BadInput, Conflict), match="replace newer rows"):
        for day in 6, 5:
            run_night(site, tmp_path, name.format(day), [("ann", "a", day)])


@known("its oldest day leaves the window just before the load begins")
def test_a_history_that_begins_at_midnight_is_loaded(site, monkeypatch):
    evening = SimpleNamespace(now=lambda zone: datetime.combine(YESTERDAY, time(23, 59), zone))
    monkeypatch.setattr("farspan.client.history.datetime", evening)
    site.declare(TODAY)
    try:
        load(site, history([("u", "a", 1, ago(6)), ("u", "b", 1, YESTERDAY)]))
    except BadInput as error:
        assert "no job would see it" in str(error)
        pytest.fail(str(error))
    site.check([("u", "b", 1)])

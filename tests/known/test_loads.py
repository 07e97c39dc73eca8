"""Open bugs of loads. Each is described in the README's known issues.

A test may fail only by the error that its mark names. Any other is another fault, and counts.
"""

from contextlib import suppress

import pytest

from farspan.client.loading import ingest
from farspan.errors import BadInput, Conflict
from farspan.inputs.staging import Staged
from tests.inputs.conftest import services, site  # noqa: F401
from tests.inputs.site import LINES, TODAY, USERS, YESTERDAY, Died, table
from tests.rows.support import hash_of

# ruff: noqa: F811


def known(reason, raises=pytest.fail.Exception):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


@known("earlier releases stored no checksum")
def test_an_earlier_release_s_load_is_corrected_by_swapping_users_and_items(site, monkeypatch):
    site.declare()
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(Staged, "checksum", "")
        site.load([("a", "b", 1)], load_id="night")
    if not site.load([("b", "a", 1)], load_id="night", correct=True).corrected:
        pytest.fail("the correction was taken for a rerun")
    site.check([("b", "a", 1)])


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

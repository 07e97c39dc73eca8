"""A matrix replaces rows that have its row numbers only if the caller says so."""

import asyncio
import itertools

import numpy as np
import pytest

from farspan.client.loading import ingest
from farspan.errors import Conflict
from farspan.rows.writing.collisions import Collisions
from tests.inputs.site import TODAY, YESTERDAY, with_and_without_days


def load(site, rows, value, **options):
    return ingest(site.connection, "d", np.tile([value, 0.0, 0.0], (rows, 1)), **options)


def lines(rows, value, prefix=""):
    return [(f"{prefix}{row}", "a", value) for row in range(rows)]


@with_and_without_days
@pytest.mark.parametrize("prefix", ["", "eu-"])
def test_a_second_matrix_must_say_whose_rows_it_has(site, day, prefix):
    site.declare(day)
    for _ in range(2):
        load(site, 4, 1, day=day, key_prefix=prefix, seal="night")
    with pytest.raises(Conflict, match=r"--same-users.*--key-prefix"):
        load(site, 3, 2, day=day, key_prefix=prefix, seal="night")
    site.check(lines(4, 1, prefix))
    assert site.sealed("night")
    load(site, 3, 2, day=day, key_prefix="south-")
    load(site, 4, 3, day=day, key_prefix=prefix, same_users=True)
    site.check(lines(3, 2, "south-") + lines(4, 3, prefix))


def test_a_matrix_does_not_replace_the_numbered_users_of_a_table(site):
    site.declare()
    site.load(before := [("7", "b", 1)])
    with pytest.raises(Conflict, match="--same-users"):
        load(site, 9, 1)
    load(site, 7, 1)
    site.check(before + lines(7, 1))


def test_of_two_matrices_at_once_the_second_to_commit_is_refused(site, gate):
    site.declare()
    gate.before("commit", lambda: load(site, 3, 2))
    for _ in range(2):
        with pytest.raises(Conflict, match="--same-users"):
            load(site, 4, 1)
    site.check(lines(3, 2))


def test_other_options_say_what_is_meant(site):
    site.declare(TODAY)
    load(site, 3, 1, day=YESTERDAY)
    load(site, 3, 2, day=TODAY, load_id="today")
    load(site, 3, 3, day=TODAY, load_id="today", correct=True)
    load(site, 3, 40, day=TODAY, full=True)
    load(site, 3, 500, day=TODAY, load_id="more", op="add", again=True)
    site.check(lines(3, 541))


def test_only_the_last_matrix_with_those_keys_vouches_for_another(site):
    site.declare()
    load(site, 4, 1), load(site, 3, 2, load_id="south", key_prefix="south-")
    with pytest.raises(Conflict, match="--same-users"):
        load(site, 3, 3, load_id="south", correct=True)
    load(site, 3, 4, full=True)
    with pytest.raises(Conflict, match="--same-users"):
        load(site, 4, 1)
    site.check(lines(3, 4))


def test_an_export_of_a_later_date_has_the_same_users(site):
    site.declare()
    load(site, 3, 1, as_of=YESTERDAY)
    for options in {"as_of": YESTERDAY}, {"as_of": TODAY, "same_users": False}:
        with pytest.raises(Conflict, match="--same-users"):
            load(site, 3, 2, **options)
    load(site, 3, 2, as_of=TODAY)
    site.check(lines(3, 2))


def test_a_correction_that_forgets_its_prefix_is_no_later_export_of_other_users(site):
    site.declare()
    load(site, 4, 1, as_of=YESTERDAY)
    load(site, 3, 2, load_id="south", key_prefix="south-", as_of=TODAY)
    with pytest.raises(Conflict, match="--same-users"):
        load(site, 3, 3, load_id="south", correct=True, as_of=TODAY)
    site.check(lines(4, 1) + lines(3, 2, "south-"))


@pytest.mark.parametrize("search", [1, 2], ids=["of the request", "of a batch"])
def test_an_earlier_export_may_commit_during_a_later_one_s_search(site, monkeypatch, search):
    collide, searches = Collisions._collide, itertools.count(1)

    async def overtaken(*arguments):
        if next(searches) == search:
            await asyncio.to_thread(load, site, 3, 1, as_of=YESTERDAY)
        return await collide(*arguments)

    site.declare()
    monkeypatch.setattr(Collisions, "_collide", overtaken)
    load(site, 3, 2, as_of=TODAY)
    assert len(site.client.loads("d")) == 2
    site.check(lines(3, 2))

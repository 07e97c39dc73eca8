"""A name that one user has may be that user's row, so only an open site lets it leave."""

import numpy as np
import pytest

from farspan.client.history import ingest_history
from farspan.client.loading import ingest
from farspan.errors import BadInput
from farspan.rows import holders
from tests.inputs.site import TODAY, YESTERDAY, running, table, with_and_without_days
from tests.rows.support import quick_service

LIST = "Miles Davis|John Coltrane"  # a title looks the same
KNOWN = ["a", "b", "c"]


def add(site, lines, **options):
    return site.load(lines, unknown_items="add", **options)


@with_and_without_days
def test_one_user_s_name_stays_at_the_site_however_often_it_is_loaded(site, day):
    site.declare(day)
    shared = [("ann", "new", 1), ("bo", "new", 2), ("bo", "a", 1)]
    for later in day, day and TODAY:
        loaded = add(site, [*shared, ("ann", LIST, 1), ("ann", LIST, 2)], day=later, again=True)
        assert (loaded.entries, loaded.left_out) == (3, {LIST: 2})
    assert site.client.catalogue("d") == [*KNOWN, "new"]
    assert site.client.awaited_items("d") == [LIST]
    site.check(shared * (2 if day else 1))


@pytest.mark.parametrize("first", ["add", "skip"])
def test_a_second_user_in_a_later_load_adds_it_and_the_first_one_s_entry_counts(site, first):
    site.declare()
    site.load(lines := [("ann", "new", 3)], unknown_items=first)
    for node in site.nodes.nodes:
        site.call(site.nodes.stop(node))
        site.call(site.nodes.start(node))
    loaded = add(site, more := [("bo", "new", 4)])
    assert (loaded.columns_added, loaded.left_out) == (1, {})
    site.check(lines + more)


def test_an_erased_user_is_no_second_one(site):
    site.declare()
    site.client.erase("d", ["bo"])
    add(site, [("ann", "new", 1), ("bo", "new", 1)]), add(site, [("bo", "new", 1)])
    assert site.client.catalogue("d") == KNOWN


def test_a_history_counts_users_and_not_days(site):
    site.declare(TODAY)
    lines = [("ann", "own", 1), ("ann", "own", 1), ("ann", "new", 1), ("bo", "new", 1)]
    data = table(lines).append_column("at", [[YESTERDAY, TODAY] * 2])
    history = ingest_history(site.connection, "d", data, day_column="at", unknown_items="add")
    assert [each.left_out for each in history.loads] == [{"own": 1}] * 2
    assert site.client.catalogue("d") == [*KNOWN, "new"]
    site.client.add_items("d", ["own"])
    site.check(lines)


def test_an_open_site_adds_it_at_once(tmp_path):
    with running(tmp_path, quick_service(), policy="open") as site:
        site.declare()
        loaded = add(site, lines := [("ann", "new", 3)])
        assert (loaded.columns_added, loaded.left_out) == (1, {})
        site.check(lines)


def test_tags_never_take_one_user_for_two_and_seldom_two_for_one():
    first, second = np.random.default_rng(0).integers(2**64, size=(2, 50_000), dtype=np.uint64)
    first[:2] = 0, 2**64 - 1
    own, other = holders.tags_of(first, first), holders.tags_of(second, second)
    assert not np.isin(holders.joined(own, own), [holders.NOBODY, holders.SEVERAL]).any()
    assert (holders.joined(own, other) == holders.SEVERAL).mean() > 0.995


def test_an_empty_dataset_takes_an_empty_night_and_named_items_but_no_matrix(site, tmp_path):
    site.client.create_dataset("d", items=[])
    (tmp_path / "_SUCCESS").touch()
    assert ingest(site.connection, "d", tmp_path, load_id="quiet").rows == 0
    with pytest.raises(BadInput, match="has no items yet"):
        ingest(site.connection, "d", np.eye(2), unknown_items="add")
    with pytest.raises(BadInput, match="pass --unknown-items"):
        site.load(lines := [("ann", "a", 1), ("bo", "a", 2)])
    site.load(lines, unknown_items="add")
    assert site.client.create_dataset("d", items=[]).columns == 1
    site.check(lines)


@with_and_without_days
@pytest.mark.parametrize("how", ["corrected", "withdrawn", "dropped", "killed", "full"])
def test_a_load_that_no_longer_counts_leaves_no_user_behind(site, gate, day, how):
    first, second = {"load_id": "night", "day": day}, {"day": day}
    site.declare(day)
    if how == "killed":
        gate.die_before("commit", add, site, [("ann", LIST, 1)], **first)
    else:
        add(site, [("ann", LIST, 1)], **first)
    if how == "withdrawn":
        site.load([], correct=True, **first)
    if how == "dropped":
        site.load([("bo", "a", 1)], full=True, day=day)
    second |= {"corrected": first | {"correct": True}, "full": {"full": True}}.get(how, {})
    add(site, [("eu-ann", LIST, 1)], **second)
    assert site.client.catalogue("d") == KNOWN
    assert add(site, [("cy", LIST, 1)], day=day).columns_added == 1


def test_a_corrected_history_s_users_do_not_count_twice(site):
    def add_days(*users):
        data = table([(user, f"of-{user[-1]}", 1) for user in users])
        data = data.append_column("at", [[YESTERDAY, TODAY]])
        options = {"load_id": "log", "correct": True, "unknown_items": "add"}
        ingest_history(site.connection, "d", data, day_column="at", **options)

    site.declare(TODAY)
    add_days("u1", "u2"), add_days("u1", "eu-u2")
    assert site.client.catalogue("d") == KNOWN
    add(site, [("cy", "of-1", 1)], day=TODAY)
    assert site.client.catalogue("d") == [*KNOWN, "of-1"]


def test_loads_that_overlapped_both_count_for_the_next(site, gate):
    site.declare()
    gate.before("commit", lambda: add(site, [("bo", "new", 1)]))
    add(site, [("ann", "new", 1)])
    assert add(site, [("bo", "new", 2)]).columns_added == 1


def test_an_earlier_loader_s_users_are_joined_with_no_other_load_s(site):
    site.declare()
    add(site, [("ann", "new", 1)])
    for tag in 1, 2, holders.SEVERAL:
        asked = holders.Holders(np.array([tag], np.uint8), np.zeros(0, holders.MARK))
        assert site.client.shareable("d", ["new"], asked) == [tag == holders.SEVERAL]


@pytest.mark.parametrize("ended", [0, 1])
def test_a_user_still_counts_if_one_of_her_two_loads_ends(site, ended):
    nights = [{"load_id": str(day), "day": day} for day in (YESTERDAY, TODAY)]
    site.declare(TODAY)
    for value, night in enumerate(nights, 1):
        add(site, [("ann", "new", value)], **night)
    site.load([], correct=True, **nights[ended])
    assert add(site, [("bo", "new", 5)], day=TODAY).columns_added == 1

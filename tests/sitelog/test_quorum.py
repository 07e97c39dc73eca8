import pytest
from msgspec.msgpack import encode

from farspan.sitelog.journal import Journal, origin
from farspan.sitelog.keepers import first_roster
from farspan.sitelog.machine import ATTEMPTED
from farspan.sitelog.messages import Record
from farspan.sitelog.quorum import unchanged
from farspan.sitelog.restoring import RESTORING

ROSTER = first_roster({"n0": "a:1", "n1": "a:2", "n2": "a:3"})
OURS, OTHER = Record(5, 0, "versions"), Record(5, 0, "jobs")


def for_a_client(table):
    return Record(5, 0, ATTEMPTED, encode((table, b"command", b"attempt")))


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        ([OURS, OURS], True),
        ([OURS, OURS, OTHER, Record(6, 0)], True),
        ([OURS], True),  # it lags
        ([OURS, OURS, OTHER, OURS], False),
        ([OURS, OURS, for_a_client("versions")], False),
        ([OURS, OURS, for_a_client("jobs")], True),
        ([OURS, OURS, Record(5, 0, RESTORING)], False),
        ([OURS, OURS, Record(5, 0, roster=ROSTER)], False),
        ([OURS, Record(9, 0)], False),  # another history, after a recovery
        ([Record(9, 0)], False),
    ],
)
def test_a_keeper_vouches_only_if_nothing_later_touches_the_table(records, expected):
    journal = Journal(origin(ROSTER))
    for record in records:
        journal.append(record)
    assert unchanged(journal, "versions", term=5, applied=2) == expected


def test_entries_behind_a_checkpoint_may_have_been_anything():
    journal = Journal(origin(ROSTER))
    for record in (OURS, OURS, OURS, OTHER):
        journal.append(record)
    journal.commit_to(4)
    journal.compact(4, {}, keep=0)
    assert not unchanged(journal, "versions", term=5, applied=2)

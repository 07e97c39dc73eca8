"""A short run of the campaign of scheduled nights, and its checks against falsified records."""

import copy

import pytest
from msgspec.structs import replace

from tests.campaign.scheduled import run
from tests.campaign.scheduled_record import findings

SEED = 1


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    return run(tmp_path_factory.mktemp("scheduled"), ["cut", "too_late", "rerun"], SEED)


def test_every_night_has_the_right_version(record):
    assert not findings(record)
    assert any(night.absent for night in record.nights)


def test_nights_go_on_through_a_wipe_a_rollback_and_a_deletion(tmp_path):
    assert not findings(run(tmp_path, ["wiped", "rolled_back", "deleted"], SEED, models=1))


def served(**fields):
    def falsify(record):
        latest, site = record.nights[0].latest["m0"], record.sites[0]
        latest[site] = replace(latest[site], **fields)

    return falsify


def also_kept(**fields):
    return lambda record: record.versions["m0"].append(replace(record.versions["m0"][0], **fields))


@pytest.mark.parametrize(
    ("falsify", "finding"),
    [
        (served(number=99), "different latest versions"),
        (served(night="2020-01-01"), "of the night"),
        (served(absent=("x",)), "without ['x']"),
        (served(rows=1), "other rows"),
        (served(total=1.0), "other rows"),
        (lambda record: record.nights[0].latest["m0"].popitem(), "has no version"),
        (lambda record: record.nights[0].commands.append(("x", 75, 0, "")), "exited with 75"),
        (lambda record: record.unfinished.append("j"), "never ended"),
        (also_kept(job="other"), "two versions"),
        (also_kept(number=99), "computed 2 times"),
        (also_kept(number=99, absent=("x",)), "lacks one of its sites"),
    ],
)
def test_a_falsified_record_is_caught(record, falsify, finding):
    falsified = copy.deepcopy(record)
    falsify(falsified)
    assert any(finding in each for each in findings(falsified))

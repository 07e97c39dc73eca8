"""An export that is still being written asks for a retry, and so may a run that was killed."""

import json
from datetime import timedelta

import pytest

from farspan.client.loading import Run, save_nothing
from farspan.errors import EXIT_RETRY, BadInput, Unfinished
from tests.inputs.site import LINES, TODAY, YESTERDAY, with_and_without_days
from tests.inputs.support import read

TEXT = "user,item,value\nann,a,1\n"
NIGHT = str(YESTERDAY)


def manifest(**sizes):
    entries = [{"url": f"s3://b/{n}.csv", "meta": {"content_length": x}} for n, x in sizes.items()]
    return json.dumps({"entries": entries})


@pytest.mark.parametrize(
    ("files", "options", "code"),
    [
        ({"_temporary/0/part-0.csv": TEXT}, {}, EXIT_RETRY),
        ({"a.csv": TEXT, ".b.csv.Xy12Ab": TEXT}, {}, EXIT_RETRY),
        ({"plays-00000-of-00002.csv": TEXT}, {}, EXIT_RETRY),
        ({"a.csv": TEXT}, {"parts": 2}, EXIT_RETRY),
        ({"p0.csv": TEXT, "manifest": manifest(p0=len(TEXT), p1=9)}, {}, EXIT_RETRY),
        ({"p0.csv": TEXT, "manifest": manifest(p0=len(TEXT) + 9)}, {}, EXIT_RETRY),
        ({"a.csv": TEXT, "b.csv": TEXT}, {"parts": 1}, 2),
        ({"p0.csv": TEXT, "manifest": manifest(p0=9)}, {}, 2),
    ],
)
def test_only_what_waiting_may_mend_asks_for_a_retry(tmp_path, files, options, code):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    with pytest.raises(BadInput) as refusal:
        read(tmp_path, **options)
    assert refusal.value.exit_code == code


@pytest.mark.parametrize(
    ("name", "start"),
    [("a.csv", b""), ("a.parquet", b"PAR1" + bytes(99)), ("a.csv", TEXT.encode() + b"bo,")],
)
def test_a_file_that_is_written_in_place_is_damaged_only_once_it_is_closed(tmp_path, name, start):
    with (tmp_path / name).open("wb", buffering=0) as writer:
        writer.write(start)
        with pytest.raises(Unfinished, match="may still be writing"):
            read(tmp_path)
    with pytest.raises(BadInput) as refusal:
        read(tmp_path)
    assert refusal.value.exit_code == 2


@with_and_without_days
def test_an_empty_night_that_was_killed_can_be_run_again(site, gate, day):
    def declare_empty(day):
        save_nothing(site.client, "d", Run(op="add", load_id="empty", day=day, seal=NIGHT))

    site.declare(day)
    gate.die_before("commit", declare_empty, day)
    assert not site.sealed(NIGHT)
    declare_empty(day and day + timedelta(1))
    assert site.sealed(NIGHT) and not site.ledger.open_loads


@with_and_without_days
def test_an_empty_night_that_was_killed_does_not_hold_up_its_export(site, gate, day):
    site.declare(day)
    nothing = Run(op="add", load_id="empty", day=day and TODAY, seal=NIGHT)
    gate.die_before("commit", save_nothing, site.client, "d", nothing)
    assert not site.load(LINES, day=day, seal=NIGHT).seal_held
    site.check(LINES, site.cut(site.sealed(NIGHT).time_us))

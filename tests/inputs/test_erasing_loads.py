"""A load that erases is dated like any other erasure."""

import os
import time
from datetime import timedelta
from email.utils import formatdate
from types import SimpleNamespace

import pytest

from farspan.client import rows
from farspan.client.loading import ingest
from farspan.errors import BadInput
from tests.inputs.test_late_repairs import erase_now
from tests.inputs.test_outages import Bucket, store  # noqa: F401
from tests.inputs.test_reruns import TODAY, YESTERDAY, at_a_site  # noqa: F401


@pytest.mark.parametrize("load_id", ["request", None])
def test_running_it_again_mends_its_day(at_a_site, load_id):  # noqa: F811
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"], window_days=9)
        for day in TODAY - timedelta(3), TODAY:
            site.load([("ann", "a", 1)], op="erase", load_id=load_id, as_of=day)
        assert site.load([("ann", "a", 1)], day=YESTERDAY).erased_rows == 1


def test_a_list_that_is_run_again_is_a_new_erasure(at_a_site):  # noqa: F811
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"], window_days=9)
        site.load([("ann", "a", 1)], op="erase", as_of=TODAY - timedelta(3))
        site.load([("ann", "a", 1)], op="erase")
        assert site.load([("ann", "a", 1)], day=YESTERDAY).erased_rows == 1


def set_loaders_clock(monkeypatch, offset_s):
    clock = vars(time) | {"time_ns": lambda: time.time_ns() + offset_s * 10**9}
    monkeypatch.setattr(rows, "time", SimpleNamespace(**clock))


@pytest.mark.parametrize(("offset_s", "written_s"), [(-7200, -600), (7200, 600)])
def test_a_stores_files_are_not_dated_by_clocks_that_differ(
    at_a_site,  # noqa: F811
    store,  # noqa: F811
    monkeypatch,
    offset_s,
    written_s,
):
    stamp = formatdate(time.time() + written_s, usegmt=True)
    monkeypatch.setattr(Bucket, "date_time_string", lambda *_: stamp)
    set_loaders_clock(monkeypatch, offset_s)

    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        site.client.erase("d", ["u"])
        with pytest.raises(BadInput, match="set the clocks, or pass --as-of"):
            ingest(site.connection, "d", "s3://b/plain/a.parquet")
        set_loaders_clock(monkeypatch, 0)
        loaded = ingest(site.connection, "d", "s3://b/plain/a.parquet")
        assert loaded.erased_rows == (written_s < 0)


def test_an_export_of_only_erased_users_can_be_corrected_twice(at_a_site):  # noqa: F811
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b"])
        site.load(before := [("bo", "a", 1), ("cy", "a", 1)])
        site.client.erase("d", ["ann"])
        night = {"load_id": "night", "correct": True, "as_of": YESTERDAY}
        assert site.load([("ann", "a", 1)], **night).erased_rows == 1
        site.load([("bo", "b", 2), ("cy", "b", 2)], **night)
        erase_now(site, "nobody")
        site.load([("bo", "b", 3)], **night)
        site.check([("bo", "b", 3), before[1]])


def test_a_correction_may_have_a_users_new_lines(at_a_site, tmp_path):  # noqa: F811
    def export(user, written_s):
        (path := tmp_path / "night.csv").write_text(f"user,item,value\n{user},a,1\n")
        os.utime(path, (time.time() + written_s,) * 2)
        return path

    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        site.client.erase("d", ["ann"])
        for user, written_s in ("bo", -600), ("ann", 600):
            ingest(site.connection, "d", export(user, written_s), load_id="night", correct=True)
        site.check([("ann", "a", 1)])

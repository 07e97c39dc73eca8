"""This release ends an outage that began under an earlier one, and the next job is right."""

import json
import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest
import scipy.sparse as sp

from farspan import Client
from farspan.errors import Conflict, Refused
from farspan.report.accuracy import check
from farspan.sim.federation import Federation
from tests.stored.folders import FORMS, PATIENCE_S, start_from
from tests.stored.outage import (
    EAST,
    FOLDER,
    NORTH,
    SITES,
    USERS,
    WEST,
    add_to_ann,
    counts,
    lines,
    noted,
    run,
)
from tests.stored.survey import narrowed
from tests.support.waiting import outcome, until


def weighted_rows():
    raw = np.vstack([counts(site) for site in SITES])
    has = raw > 0
    degrees = has.sum(axis=1, keepdims=True) * (has.sum(axis=0) + 5)
    return sp.csr_array(np.log1p(raw) / np.sqrt(degrees))


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("archive", sorted(FOLDER.glob("*.tar.xz")), ids=lambda path: path.name)
def test_an_outage_that_was_under_way_ends_right(archive, form, tmp_path):
    shutil.unpack_archive(archive, tmp_path, filter="data")
    expected = json.loads((tmp_path / form / "expected.json").read_text())
    with Federation(tmp_path / "sites", SITES, wan=None, policy="secure", threads=1) as federation:
        start_from(federation, tmp_path / form, expected["time_s"] + 600, [NORTH, WEST])
        assert narrowed(noted(federation), expected["noted"]) == expected["noted"]
        federation.start(EAST)
        federation.wait_ready(EAST)
        east, west = (Client(federation.connect(site)) for site in (EAST, WEST))

        missed = east.model("m", after=3, wait_s=PATIENCE_S).manifest
        assert (missed.absent_sites, missed.empty_sites) == ([EAST], [NORTH])
        with pytest.raises(Refused, match=r"home moved|has arithmetic"):  # whichever it finds first
            outcome(east.jobs, "promised", PATIENCE_S)

        assert until(lambda: west.rows.catalogue("named"), PATIENCE_S) == ["jazz"]
        again = west.ingest("named", lines(("ann", "folk")), unknown_items="add")
        assert not (again.columns_added or again.waits_for_owner)  # it knows who had the item
        west.ingest("named", lines(("bo", "folk")), unknown_items="add")
        until(lambda: west.rows.catalogue("named") == ["jazz", "folk"], PATIENCE_S)
        with pytest.raises(Conflict, match="--again"):
            add_to_ann(west, "third", as_of="2020-01-06")
        with pytest.raises(Conflict, match="14:00"):
            add_to_ann(west, "early", as_of="2020-01-05T13:00", again=True)
        assert west.ingest("ordered", lines(("bo", 0)), as_of="2020-01-07").erased_rows == 1

        status = run(east, "whole")
        model = west.model("m", after=missed.version, wait_s=PATIENCE_S)
        assert (status.home, model.manifest.parent) == (NORTH, missed.version)
        accuracy = check(
            [weighted_rows()], model.components_, model.explained_variance_, model.mean_
        )
        assert accuracy.passes, accuracy

        scores = tmp_path / form / "scores"
        assert pq.read_table(scores)["version"].to_pylist() == [missed.version] * USERS
        west.scores.write("m", scores)
        assert pq.read_table(scores)["version"].to_pylist() == [model.version] * USERS

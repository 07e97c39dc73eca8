"""Odd rows, a lost majority and new nodes spoil nobody else's answers."""

import json
import pickle

import numpy as np
import pytest
import scipy.sparse as sp

from farspan import Client
from farspan.client.connection import Connection
from farspan.config import Profile, read_file
from farspan.jobs.api import JobRequest
from farspan.scores import anomaly
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, Weighting
from tests.scores.support import check, read, sites_in, users
from tests.support.waiting import outcome


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    with sites_in(tmp_path_factory.mktemp("sim")) as sites:
        yield sites


def test_a_negative_value_under_log1p_stops_no_run_of_scores(sites, tmp_path):
    row_keys = sites.fill("plays", x := users(300))
    model = sites.fit("logs", "plays", weighting=Weighting(values="log1p"))
    sites.put("plays", ["refunded"], sp.csr_array(2 * np.eye(1, 600) - np.eye(1, 600, 7)))
    sites.scores.write("logs", tmp_path / "out", current=True)
    rows = sp.vstack([x, sp.csr_array(2 * np.eye(1, 600))])
    check(read(tmp_path / "out"), model, [*row_keys, "refunded"], rows)


def test_rows_of_only_new_items_are_judged_by_the_signals_that_they_have():
    signals = np.zeros((500, len(anomaly.COLUMNS)))
    signals[:, anomaly.ITEMS], signals[:, anomaly.RARITY] = np.log(15), np.nan
    signals[0, anomaly.ITEMS], signals[:, anomaly.FRAUD] = np.log(1500), 0.5
    found = anomaly.anomalies(signals, anomaly.norms_of(signals))
    assert found[0] > 3 > found[1:].max()


def test_a_running_client_takes_up_the_new_addresses_in_its_profile(sites, tmp_path):
    profile = sites.federation.profile(sites.site)
    text, addresses = profile.read_text(), read_file(profile, Profile).addresses
    others = read_file(sites.federation.profile(sites.federation.sites[1]), Profile).addresses
    old = text
    for own, gone in zip(addresses, others, strict=True):  # which take none of this site's keys
        old = old.replace(json.dumps(own), json.dumps(gone))
    (path := tmp_path / "profile.toml").write_text(old)
    with Client(Connection(path, retry_s=5)) as client:
        assert client.connection.addresses == others
        path.write_text(text)
        client.rows.datasets()


def test_a_pinned_model_needs_no_keepers_for_its_names(tmp_path):
    names = [f"item {number}" for number in range(600)]
    with Federation(tmp_path, ["a", "b"], wan=None, policy="open", copies=3, threads=1) as fed:
        client = Client(Connection(fed.profile("a"), retry_s=20))
        client.rows.create_dataset("d", items=names)
        client.ingest("d", users(300), load_id="first")
        client.jobs.create_model(ModelSpec(name="m", dataset="d", k=3))
        client.jobs.wait_declared("m")
        outcome(client.jobs, client.jobs.submit(JobRequest(model="m")).job, 120)
        for address in client.connection.addresses:  # so that each node has caught up
            alone = Client(fed.profile("a"))
            alone.connection.addresses = [address]
            assert alone.model("m", wait_s=60).feature_names_in_.tolist() == names
        model = client.model("m")
        for node in fed.nodes("a")[1:]:
            fed.kill("a", node)
        assert pickle.loads(pickle.dumps(model)).feature_names_in_.tolist() == names

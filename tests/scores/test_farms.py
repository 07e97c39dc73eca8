"""A farm that has become a component is shown and quarantined, and the examples run."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.errors import BadInput
from farspan.jobs.api import JobRequest
from farspan.specs import Weighting
from tests.scenarios.commands import Terminal
from tests.scores.support import check, keys, read, sites_in, users
from tests.support.waiting import until

EXAMPLES = Path(__file__).parents[2] / "examples"
PUSHED = np.arange(400, 600, 8)
X = sp.vstack([sp.eye_array(600, format="csr", dtype="f4")[PUSHED], users(2975)], "csr")
BOTS = keys(60, "bot")
DEGREES = Weighting(values="binary", row_power=0.5, item_power=0.5)


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    with sites_in(tmp_path_factory.mktemp("open")) as sites:
        yield sites


def farm(count=60, extra=0):
    """Accounts that all have the pushed items, five hits, and `extra` random ones each."""
    rows, rng = np.zeros((count, 600), "f4"), np.random.default_rng(1)
    np.put_along_axis(rows, rng.integers(600, size=(count, extra)), 1, axis=1)
    rows[:, PUSHED] = rows[:, 10:15] = 2
    return sp.csr_array(rows)


def component_of_farm(model):
    return int(abs(model.components_[:, PUSHED].sum(axis=1)).argmax()) + 1


def status_after_a_look(client, model):
    def looked():
        status = client.connection.call("GET", "/v1/status", dict)
        return status["farms"].get(model, {}).get("found") is not None and status

    return until(looked)


def warnings(client, model):
    problems = status_after_a_look(client, model)["problems"]
    return [p for p in problems if p["subject"] == f"model {model}" and "identical" in p["cause"]]


def pushed_share(sites, model):
    """Of the picks of honest users who have met one of the pushed items."""
    found = sites.scores.lookup(model, keys(len(PUSHED)), top=10).rows
    return np.isin([row.picks for row in found], PUSHED).mean()


def run(example, *arguments):
    command = [sys.executable, EXAMPLES / example, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def test_the_fraud_job_quarantines_a_farm_and_the_next_night_is_clean(sites, tmp_path):
    sites.fill("plays", X)
    first = sites.fit("tastes", "plays", k=8, weighting=DEGREES)
    job = "fraud_job.py", sites.federation.profile(sites.site), "tastes", tmp_path
    assert run(*job) == "3000 users by version 1\n"
    clean = pushed_share(sites, "tastes")

    sites.put("plays", BOTS, farm())
    number = component_of_farm(sites.fit("tastes"))
    assert pushed_share(sites, "tastes") > clean + 0.2
    (warning,) = warnings(sites.here, "tastes")
    assert warning["cause"].startswith(
        f"component {number} of version 2 of model tastes rests on about 60 "
    )
    assert f"farspan rows outliers tastes --component {number} --version 2" in warning["advice"]
    assert not warnings(sites.there, "tastes")
    assert not sites.there.scores.outliers("tastes", component=number)
    for client in sites.here, sites.there:
        assert "bot" not in json.dumps(status_after_a_look(client, "tastes"))
    assert run(*job).endswith(f"quarantined 60 rows behind component {number}\n")
    assert sites.scores.lookup("tastes", BOTS).rows == [None] * 60
    assert warnings(sites.here, "tastes")  # readers still get that version

    night = sites.fit("tastes")
    assert night.n_samples_ == first.n_samples_ and not warnings(sites.here, "tastes")
    assert pushed_share(sites, "tastes") <= clean + 0.02
    assert run(*job) == "3000 users by version 3\n"
    check(read(tmp_path / "features"), night.aligned_to(first), keys(3000), X)


def test_the_command_lists_a_disguised_farm_of_two_sites_behind_a_held_version(sites):
    sites.fill("split", X)
    sites.fit("held", "split", k=8, weighting=Weighting(values="log1p"), max_row_change=0.01)
    rows = farm(150, extra=5)
    sites.put("split", keys(145, "bot"), rows[:145])
    sites.put("split", keys(5, "farbot"), rows[145:], sites.there)
    status = sites.here.jobs.wait(sites.here.jobs.submit(JobRequest(model="held")).job)
    number = component_of_farm(sites.here.model("held", status.version))
    assert status.held_back and len(warnings(sites.here, "held")) == 1

    listing = "rows", "outliers", "held", "--version", status.version, "--component", number
    here, there = (Terminal(sites.federation, site, "admin") for site in sites.federation.sites)
    assert len(here(*listing)) == 100
    assert sorted(row["key"] for row in there(*listing)) == keys(5, "farbot")
    listed = here(*listing, "--limit", 500, "--quarantine")
    assert sorted(row["key"] for row in listed) == sorted(keys(145, "bot"))
    assert listed[0]["reason"].startswith(f"component {number}: holds 0.")
    assert len(sites.here.rows.quarantines("split")) == 145 and not here(*listing)
    sites.here.versions.promote("held")
    assert "held" not in sites.here.connection.call("GET", "/v1/status", dict)["farms"]
    for wrong in 0, 9:
        with pytest.raises(BadInput, match=f"component is {wrong}, but must be from 1 to 8"):
            sites.scores.outliers("held", component=wrong)


def test_a_second_job_hides_no_farm_but_an_accepted_one_is_no_longer_new(sites):
    """Each account also has five items of its own, which outweigh the others."""
    own = sp.kron(sp.eye_array(60), np.ones((1, 5)))
    sites.fill("stays", sp.hstack([X, sp.csr_array((3000, 300))], "csr"))
    sites.fit("aged", "stays", k=8, weighting=DEGREES)
    sites.put("stays", BOTS, sp.hstack([farm(), own], "csr"))
    for _ in range(2):
        sites.fit("aged").close()
        assert len(warnings(sites.here, "aged")) == 1
    sites.here.versions.promote("aged")
    sites.fit("aged")
    assert not warnings(sites.here, "aged")


def test_few_rows_that_differ_carry_a_component_without_a_warning(sites):
    """They all play one item very often, and nothing else makes them alike."""
    rows = X.tolil()
    rows[-20:, 599] = 100
    sites.fill("fans", sp.csr_array(rows))
    assert abs(sites.fit("fans").components_[0, 599]) > 0.99
    assert sorted(row.key for row in sites.scores.outliers("fans", component=1)) == keys(3000)[-20:]
    assert not warnings(sites.here, "fans")


def test_a_private_site_finds_a_farm_in_a_first_version(tmp_path):
    with sites_in(tmp_path, "private") as sites:
        sites.fill("plays", X)
        sites.put("plays", keys(150, "bot"), farm(150))
        model = sites.fit("tastes", "plays", k=8, weighting=DEGREES)
        deviations = abs(model.transform(farm(1))[0]) / np.sqrt(model.explained_variance_)
        number = int(deviations.argmax()) + 1  # the one that rests most on the farm's rows
        named = [int(each["cause"].split()[1]) for each in warnings(sites.here, "tastes")]
        assert number in named  # usually beside another, which has about as much of the farm
        for component in named:
            found = sites.scores.outliers("tastes", component=component, limit=500)
            assert sorted(row.key for row in found) == sorted(keys(150, "bot"))


def test_the_faiss_example_gives_the_picks_of_the_model(sites):
    sites.fill("songs", X, columns=None, items=[f"song {n}" for n in range(600)])
    model = sites.fit("radio", "songs", weighting=DEGREES)
    profile = sites.federation.profile(sites.site, "scorer")
    said = run("faiss_index.py", profile, "radio", "u0", "nobody", "u1").splitlines()
    ranked = map(dict, model.recommend(X[:2], 600, exclude_seen=False))
    for line, key, values in zip(map(json.loads, said), keys(2), ranked, strict=True):
        found = [values[item] for item in line["picks"]]
        np.testing.assert_allclose(found, sorted(values.values())[:-51:-1], 1e-4)
        assert line["key"] == key

"""`farspan fit` and `farspan demo`, run as a user runs them."""

import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
import scipy.io
import scipy.sparse as sp
from sklearn.datasets import dump_svmlight_file

from farspan import Model
from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import check
from farspan.sim.control import command

FARSPAN = [sys.executable, "-m", "farspan.cli"]
RECIPE = Recipe(rows=3000, columns=600, row_length=20, sites=3, tastes=20)
ARRAYS = ("components", "explained_variance", "mean")
TIMEOUT_S = 600


def farspan(*arguments):
    line = [*FARSPAN, *map(str, arguments)]
    return subprocess.run(line, capture_output=True, text=True, timeout=TIMEOUT_S)


def fit(out, *arguments):
    done = farspan("fit", "-k", 5, "--out", out, *arguments)
    assert done.returncode == 0, done.stderr
    return result(out)


def result(out):
    return [np.load(out / f"{name}.npy") for name in ARRAYS]


def same_bits(first, second):
    return all(a.tobytes() == b.tobytes() for a, b in zip(first, second, strict=True))


def lines(rows, item_prefix=None):
    """A table in no order."""
    coo = rows.tocoo()
    items = coo.col if item_prefix is None else [f"{item_prefix}{col:03}" for col in coo.col]
    table = pa.table({"user": coo.row, "item": items, "value": coo.data})
    return table.take(np.random.default_rng(0).permutation(coo.nnz))


@pytest.fixture(scope="module")
def matrices():
    return [matrix(RECIPE, site) for site in range(RECIPE.sites)]


@pytest.fixture(scope="module")
def files(tmp_path_factory, matrices):
    paths = [tmp_path_factory.mktemp("site") / "rows.npz" for _ in matrices]
    for path, rows in zip(paths, matrices, strict=True):
        sp.save_npz(path, rows)
    return paths


@pytest.fixture(scope="module")
def kept(tmp_path_factory):
    return tmp_path_factory.mktemp("nodes")


@pytest.fixture(scope="module")
def reference(tmp_path_factory, files, kept):
    out = tmp_path_factory.mktemp("reference")
    fit(out, "--wan", "default", "--folder", kept, *files)
    return out


def counted_for_the_job(manifest, folder):
    """The links also carry what no job pays for, such as the marks of the rows just loaded."""
    copies = folder.glob("data/*/*/audit/*.jsonl")
    texts = {(path.name, text) for path in copies for text in path.read_text().split("\n")[1:-1]}
    sent = [line for _, text in texts if (line := json.loads(text))["direction"] == "out"]
    since_us = manifest["cutoff_us"] - 10**6  # a line is written before its bytes leave
    others = [line for line in sent if not line.get("job") and line["time_us"] > since_us]
    assert all(line.get("round") is None for line in others)  # only a job's messages have one
    # Starting sites keep asking each other for news, and how much of that is so near varies.
    polls = "jobs.view", "jobs.choices", "jobs.history"
    during = [
        line
        for line in others
        if line["time_us"] >= manifest["cutoff_us"]
        or not (line["kind"].endswith(polls) and line["bytes"] < 1000)
    ]
    assert sum(line["bytes"] for line in during if line.get("sha256")) < 32_000
    return manifest["wan_bytes_counted_by_links"] - sum(line["bytes"] for line in others)


def test_the_result_meets_the_contract_and_accounts_for_its_cost(reference, matrices, kept):
    assert check(matrices, *result(reference)).passes
    components = result(reference)[0]
    assert (components.shape, components.dtype) == ((5, 600), np.float32)
    manifest = json.loads((reference / "manifest.json").read_text())
    assert manifest["rows"] == 3000 and manifest["rounds"] > 0
    assert list(manifest["timeline"]) == ["amsterdam", "boston", "chennai"]
    assert manifest["seconds"] > manifest["rounds"] * 0.08
    assert manifest["wan_bytes"] >= counted_for_the_job(manifest, kept) > 0


@pytest.mark.parametrize("options", [[], ["--workers", 2]])
def test_a_fit_without_nodes_gives_the_same_files_and_fields(reference, files, tmp_path, options):
    fit(tmp_path, *options, *files)
    here, there = ({p.name: p.read_bytes() for p in out.iterdir()} for out in (tmp_path, reference))
    ours, theirs = (json.loads(each.pop("manifest.json")) for each in (here, there))
    assert here == there and list(ours) == list(theirs)
    account = {"job", "cutoff_us", "coordinator", "cuts", "seconds", "link_bytes", "timeline"}
    ids = {"model_id", "dataset_id"}  # drawn at random by a site
    differing = {field for field in ours if ours[field] != theirs[field]}
    assert differing <= account | ids | {"wan_bytes", "wan_bytes_counted_by_links"}
    assert 0.5 * theirs["wan_bytes"] < ours["wan_bytes"] < theirs["wan_bytes"]
    assert Model.load(tmp_path).n_samples_ == 3000


def test_a_fit_without_nodes_keeps_to_a_byte_cap(files, tmp_path):
    done = farspan("fit", "-k", 5, "--cap", "10kB", "--out", tmp_path, *files)
    assert done.returncode == 3 and "byte cap" in done.stderr and not list(tmp_path.iterdir())


@pytest.mark.parametrize("victim", ["the command", "a site"])
def test_a_fit_without_nodes_ends_whole_if_a_process_is_killed(files, tmp_path, victim):
    line = [*FARSPAN, "fit", "-k", "5", "--rounds", "1000", "--out", tmp_path / "out", *files]
    line += ["--workers", "3"]
    with subprocess.Popen(["env", f"TMPDIR={tmp_path}", *line], stderr=subprocess.PIPE) as run:
        assert any(text.startswith(b"solving") for text in run.stderr)
        forks = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
        os.kill(run.pid if victim == "the command" else int(forks[0]), signal.SIGKILL)
        _, words = run.communicate(timeout=TIMEOUT_S)  # every fork holds the pipe open
    assert not (tmp_path / "out").exists() and b"Traceback" not in words
    assert victim == "the command" or b"site boston has ended" in words


def test_other_formats_and_machines_give_the_same_bits(reference, matrices, tmp_path):
    paths = [tmp_path / name for name in ("a.mtx", "b.svm", "c.parquet")]
    scipy.io.mmwrite(paths[0], matrices[0])
    dump_svmlight_file(matrices[1], np.zeros(matrices[1].shape[0]), str(paths[1]))
    pyarrow.parquet.write_table(lines(matrices[2]), paths[2])
    shape = [
        "--wan",
        "none",
        "--nodes",
        4,
        "--threads",
        1,
        "--memory",
        "200MiB",
        "--coordinator",
        3,
    ]
    assert same_bits(fit(tmp_path, *shape, *paths), result(reference))


def test_tables_are_matched_by_name(reference, matrices, tmp_path):
    paths = [tmp_path / f"{site}.parquet" for site in range(3)]
    for path, rows in zip(paths, matrices, strict=True):
        pyarrow.parquet.write_table(lines(rows, "i"), path)
    assert same_bits(fit(tmp_path, *paths), result(reference))
    assert json.loads((tmp_path / "items.json").read_text()) == [f"i{n:03}" for n in range(600)]


def test_a_lost_node_changes_nothing(reference, files, tmp_path):
    line = [*FARSPAN, "fit", "-k", "5", "--out", tmp_path, "--folder", tmp_path / "sim", *files]
    with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as run:
        assert any(text.startswith("solving") for text in run.stderr)
        for site, node in [("amsterdam", "n2"), ("boston", "n1"), ("chennai", "n0")]:
            command(tmp_path / "sim", "kill", site, node)
        assert run.wait(TIMEOUT_S) == 0, run.stderr.read()
    assert same_bits(result(tmp_path), result(reference))


@pytest.mark.parametrize("where", [[], ["--workers", 2], ["--wan", "none"]])
def test_a_refusal_names_the_file_and_row_and_writes_nothing(files, matrices, tmp_path, where):
    negative = matrices[1].tolil()
    negative[17, 3] = -2
    sp.save_npz(bad := tmp_path / "bad.npz", negative.tocsr())
    out = tmp_path / "out"
    done = farspan("fit", "-k", 5, "--out", out, *where, "--values=log1p", files[0], bad)
    assert done.returncode == 3 and not out.exists()
    assert "has the key '17'" in done.stderr and f"boston holds {bad}" in done.stderr


def test_the_secure_policy_needs_three_files_and_then_has_no_cost(files, tmp_path):
    out, three = tmp_path / "out", [*files, *files][:3]
    done = farspan("fit", "-k", 5, "--out", out, "--policy", "secure", *files[:2])
    assert done.returncode == 3 and "needs 3 sites" in done.stderr and not out.exists()
    done = farspan("fit", "-k", 5, "--out", out, "--policy", "secure", *three)
    assert done.returncode == 0 and "Exact totals can reveal rows" in done.stdout, done.stderr
    manifest = json.loads((out / "manifest.json").read_text())
    assert manifest["secure"] and manifest["policy"] == "secure" and not manifest["privacy"]


def test_a_dear_job_is_refused_and_the_way_on_repeats_its_bits(files, matrices, tmp_path):
    out, private = tmp_path / "out", ["--policy", "private", *files]
    done = farspan("fit", "-k", 5, "--out", out, *private)
    assert done.returncode == 3 and not out.exists() and "--policy open" in done.stderr
    assert "--policy secure" in done.stderr and "exact totals can reveal rows" in done.stderr
    done = farspan("fit", "-k", 5, "--out", out, "--max-privacy-cost", 0.005, *private)
    least, most = map(float, re.search(r"about (\S+)% to (\S+)% of", done.stderr).groups())

    # A limit within the forecast's range lets the job go on to measure its cost.
    done = farspan("fit", "-k", 5, "--out", out, "--max-privacy-cost", least / 100 + 1e-4, *private)
    assert done.returncode == 3 and not out.exists() and "--policy open" in done.stderr
    figure, enough = re.search(r"about (\S+)% of .* --max-privacy-cost (\S+)", done.stderr).groups()
    assert least < float(figure) < most

    accepted = fit(out, "--max-privacy-cost", enough, *private)
    quality = json.loads((out / "manifest.json").read_text())["quality"]
    assert f"{100 * quality['privacy_cost']:.2f}" == figure
    assert check(matrices, *accepted, privacy_cost=quality["privacy_cost"]).passes
    assert same_bits(fit(tmp_path, "--max-privacy-cost", 1, "--wan", "none", *private), accepted)


@pytest.mark.parametrize("where", [[], ["--wan", "default"]])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_an_ended_fit_leaves_no_result_and_no_rows(files, tmp_path, number, where):
    endless = "--rounds", "1000", "--policy", "open", *where
    line = [*FARSPAN, "fit", "-k", "5", *endless, "--out", tmp_path / "out", *files[:2]]
    line = ["env", "--default-signal=HUP", f"TMPDIR={tmp_path}", *line]
    with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as run:
        assert any(text.startswith("solving") for text in run.stderr)
        run.send_signal(number)
        assert run.wait(TIMEOUT_S) == 128 + number
    assert not list(tmp_path.iterdir())


AWKWARD_MOMENTS = {
    "in a finaliser": """
class Dropping:
    def __del__(self): end()
fit.fit = lambda *_: (Dropping() and None, time.sleep(1e6))
""",
    "in an event loop's callback": """
import asyncio, uvloop
async def idle():
    asyncio.get_running_loop().call_soon(end)
    await asyncio.Future()
fit.fit = lambda *_: uvloop.run(idle())
""",
    "while threads are loading": "fit.save = lambda *_: (end(), time.sleep(1e6))",
    "while cleaning up": """
cleanup = tempfile.TemporaryDirectory.cleanup
def late(self): "farspan-" in self.name and end(); cleanup(self)
tempfile.TemporaryDirectory.cleanup = late
""",
}


@pytest.mark.parametrize("moment", AWKWARD_MOMENTS)
def test_a_signal_ends_a_fit_at_an_awkward_moment_too(files, tmp_path, moment):
    script = f"""
import signal, tempfile, threading, time
from farspan.cli import main
from farspan.sim import fit
def end(): signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
{AWKWARD_MOMENTS[moment]}
main()
"""
    (temporary := tmp_path / "tmp").mkdir()
    arguments = ["fit", "-k", "5", "--wan", "none", "--out", tmp_path / "out", files[0]]
    line = ["env", f"TMPDIR={temporary}", sys.executable, "-c", script, *arguments]
    assert subprocess.run(line, timeout=TIMEOUT_S).returncode == 128 + signal.SIGTERM
    assert not list(temporary.iterdir())


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["-k", 0], "k is 0"),
        (["-k", 601], "only 600 columns"),
        (["-k", 5, "--seed", 2**64], "seed is 18446744073709551616"),
        (["-k", 5, "--cap", "lots"], "not a size"),
        (["-k", 5, "--coordinator", 4], "from 1 to 3"),
        (["-k", 5, "--nodes", 2], "from 3 to 256"),
        (["-k", 5, "--policy", "shield=false"], "no longer has settings (shield=false)"),
        (["-k", 5, "--policy", "shut"], "one of private, masked, secure, open"),
        (["-k", 5, "--max-privacy-cost", -1], "max_privacy_cost is -1"),
        (["-k", 5, "--out", f"{__file__}/out"], "cannot write the result"),
        (["-k", 5, "--folder", __file__], "must be new or empty"),
        (["-k", 5, "missing.npz"], "missing.npz does not exist"),
    ],
)
def test_a_wrong_option_is_named(files, tmp_path, options, message):
    done = farspan("fit", "--out", tmp_path / "out", *options, *files)
    assert done.returncode == 2 and message in done.stderr and not (tmp_path / "out").exists()


def test_the_demo_meets_the_contract_and_the_links_confirm_its_bytes(tmp_path):
    done = farspan("demo", "--json", "--picture", tmp_path / "demo.png", "--folder", tmp_path)
    assert done.returncode == 0, done.stderr
    report = json.loads(done.stdout)
    assert report["accuracy"]["passes"]
    counted = counted_for_the_job(report["manifest"], tmp_path)
    assert counted <= report["manifest"]["wan_bytes"] <= 1.02 * counted
    assert (tmp_path / "demo.png").read_bytes().startswith(b"\x89PNG")

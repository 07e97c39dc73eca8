"""The commands of docs/scores.md, as a new user runs them."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from tests.scores.support import read, users

GUIDE = (Path(__file__).parents[2] / "docs/scores.md").read_text()


def write_events(folder):
    (folder / "items.txt").write_text("".join(f"track {n}\n" for n in range(600)))
    for seed, name in enumerate(["eu.csv", "us.csv"]):
        rows = users(2000, seed=seed, tastes=10).tocoo()
        lines = [
            f"user-{u},track {i},{n:.0f}\n" for u, i, n in zip(*rows.coords, rows.data, strict=True)
        ]
        (folder / name).write_text("".join(["user,item,plays\n", *lines, "farm,track 1,2000\n"]))


def test_the_guide_leads_from_event_files_to_vectors_in_a_table(tmp_path):
    write_events(tmp_path)
    start = re.search(r"^    (farspan sim up.*)", GUIDE, re.MULTILINE)[1]
    script = "set -e\n"
    for kind, code in re.findall(r"^```(sh|python)\n(.*?)^```", GUIDE, re.DOTALL | re.MULTILINE):
        script += code if kind == "sh" else f"python - <<'END'\n{code}END\n"
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    options = {"cwd": tmp_path, "env": os.environ | {"PATH": path}, "text": True}
    with subprocess.Popen(start.split(), stdout=subprocess.PIPE, **options) as sites:
        try:
            assert any(line.startswith("Ready") for line in sites.stdout)
            done = subprocess.run(["bash", "-c", script], capture_output=True, **options)
        finally:
            sites.terminate()
    assert done.returncode == 0, done.stderr
    assert re.search(r"^farm .* large values", done.stdout, re.MULTILINE)
    assert "1 user-2 [" in done.stdout
    lines = read(tmp_path / "vectors")
    assert len(lines) == 2001 and len(lines["user-0"]["scores"]) == 8
    items = pq.read_table(tmp_path / "items/items.parquet")
    loadings, mean = np.array(items["loadings"].to_pylist()), items["mean"].to_numpy()
    offset = json.loads((tmp_path / "items/manifest.json").read_text())["vectors"]["aligned_to"]
    scores = np.log1p(2000) * loadings[1] - mean @ loadings + offset["offset"]
    np.testing.assert_allclose(lines["farm"]["scores"], scores, atol=1e-4)

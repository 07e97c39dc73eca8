"""A row's key never crosses a border, and is on no disk after its erasure."""

import base64
from functools import partial

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.errors import Refused
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import Weighting
from tests.engine.harness import Run, split, tastes
from tests.support import waiting

KEY = "planted-ada-5531"
SPELLINGS = [KEY.encode(), KEY.encode().hex().encode(), base64.b64encode(KEY.encode())[:20]]


def has_key(data):
    return any(spelling in data for spelling in SPELLINGS)


def files_with_key(folder):
    """Every node's data, scratch, site log, ledger and log file lies under the folder."""
    found = set()
    for path in folder.rglob("*"):
        try:
            found |= {path} if path.is_file() and has_key(path.read_bytes()) else set()
        except FileNotFoundError:
            continue
    return found


until = partial(waiting.until, patience_s=180)


def test_a_planted_key_stays_at_home_and_can_be_erased(tmp_path, monkeypatch):
    monkeypatch.setenv("FARSPAN_LOG_LEVEL", "debug")
    with Federation(tmp_path, 2, wan=None) as federation:
        run = Run(
            federation, split(tastes(1500, 900, groups=6), (0.5, 0.5)), 4, Weighting(values="log1p")
        )
        site, client = federation.sites[1], run.clients[1]
        client.audit.tap(True)

        def plant(batch, row):
            client.rows.put(run.name, batch, Batch.from_matrix([KEY], sp.csr_array(row)))

        # The key takes every path there is: a refusal, a quarantine, and a job that uses its row.
        plant("negative", -1.0 * (np.arange(900)[None] % 3 == 0))
        with pytest.raises(Refused, match="negative") as refusal:
            run.fit()
        assert KEY not in str(refusal.value)
        (blocking,) = client.rows.blocking_rows(run.name)
        assert blocking.key == KEY
        client.rows.quarantine(run.name, KEY, "crawler")
        client.rows.quarantine(run.name, KEY, lift=True)
        plant("plain", tastes(1, 900, seed=3))
        run.put(1, range(5000, 5020), tastes(20, 900, seed=4))
        run.fit()

        lines = [line for line in client.audit.crossings() if line.direction == "out"]
        sent = [client.audit.payload(line.sha256) for line in lines if line.sha256 and line.job]
        assert len(sent) > 20 and not any(map(has_key, sent))
        assert not any(blocking.row_id.encode() in payload for payload in sent)

        folders = {node: federation.data_dir(site, node) for node in federation.nodes(site)}
        holders = [node for node, folder in folders.items() if files_with_key(folder)]
        assert files_with_key(tmp_path) == set().union(*map(files_with_key, folders.values()))
        federation.kill(site, offline := holders[0])
        client.rows.erase(run.name, [KEY], within_s=0)

        def erasure():
            return client.rows.holdings(run.name).erasures[0]

        until(lambda: erasure().waiting_for == [offline])
        assert files_with_key(tmp_path) == files_with_key(folders[offline]) != set()
        federation.start(site, offline)
        until(lambda: erasure().done)
        assert not files_with_key(tmp_path)
        assert [row.key for row in client.rows.blocking_rows(run.name)] in ([], [None])

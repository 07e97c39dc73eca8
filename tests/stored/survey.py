"""All that a federation's clients can read of its stored data, as plain values."""

from datetime import timedelta

import msgspec
import pyarrow as pa

from farspan import Client
from farspan.client.operator import OperatorClient

SITES = ("east", "west")
KEPT = ("node.json", "sitelog", "rows", "versions", "audit")  # the rest is cache
DATASET = "plays"
WINDOWED = "recent"  # a dataset and its model, which the first release lacks
LOADED = "loaded"  # a dataset that `ingest` filled, from 0.2.0 on
LINES = {"user": ["ann", "bo", "bo"], "item": ["a", "a", "late"], "value": [1, 2, 3]}
DATED = "dated"
HISTORY = "history"  # a dataset, its load and its label, from 0.8.0 on


def anonymous(member):
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def load_history(client, today, value, **options):
    """Two days, under the same id and label each time."""
    days = [today - timedelta(back) for back in range(2)]
    lines = pa.table({"user": ["ann", "bo"], "item": [0, 0], "value": [value] * 2, "at": days})
    night = {"load_id": HISTORY, "seal": HISTORY, "correct": True}
    return client.ingest(HISTORY, lines, day_column="at", **night, **options)


def add_to_shared_day(client, today, name, value, **options):
    lines, day = pa.table({"user": ["ann"], "item": [0], "value": [value]}), today - timedelta(2)
    return client.ingest(HISTORY, lines, op="add", day=day, load_id=name, correct=True, **options)


def survey(federation, batch_ids, jobs):
    """`batch_ids` are by site. Nothing in the answer depends on when it is asked for."""
    return {site: _of_site(federation.connect(site), batch_ids[site], jobs) for site in SITES}


def narrowed(found, expected):
    """`found`, without the fields that later releases have added."""
    if isinstance(found, dict) and isinstance(expected, dict):
        return {name: narrowed(found[name], expected[name]) for name in found.keys() & expected}
    if isinstance(found, list) and isinstance(expected, list) and len(found) == len(expected):
        return list(map(narrowed, found, expected))
    return found


def _of_site(connection, batch_ids, jobs):
    client = Client(connection)
    held = client.rows.holdings(DATASET)
    models = [status.model for status in client.jobs.models()]
    statuses = [client.jobs.status(job) for job in jobs]
    found = {
        "datasets": client.rows.datasets(),
        "catalogue": client.rows.catalogue(DATASET),
        "receipts": [client.rows.receipt(DATASET, batch_id) for batch_id in batch_ids],
        "seals": held.seals,
        "erasures": [(each.batch_id, each.rows, each.deadline_us) for each in held.erasures],
        "quarantines": client.rows.quarantines(DATASET),
        "models": models,
        "versions": {model.spec.name: versions_of(client, model.spec.name) for model in models},
        "jobs": [(s.job, s.request, s.state, s.version, s.reason, s.wan_bytes) for s in statuses],
        "ledger": {job: list(client.audit.crossings(job)) for job in jobs},
        "revocations": OperatorClient(connection).revocations(),
    }
    return msgspec.json.decode(msgspec.json.encode(found))


def versions_of(client, name):
    versions = []
    for summary in client.versions.history(name):
        with client.model(name, summary.version, cache_bytes=0) as model:
            versions.append(
                {
                    "latest": summary.latest,
                    "held back": summary.held_back,
                    "manifest": model.manifest,
                    "components": model.components_.tolist(),
                    "mean": model.mean_.tolist(),
                    "idf": _listed(model.idf_),
                    "reliability": _listed(model.reliability_),
                    "looked up": model.lookup([1]).components.tolist(),
                }
            )
    return versions


def _listed(array):
    return None if array is None else array.tolist()

"""Computes each version of a record again, on a new federation that has no faults."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from scipy import sparse

from farspan import Client
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from tests.campaign.data import COLUMNS, KEYS, Rows
from tests.campaign.facts import Facts
from tests.campaign.record import Twin, digest_of
from tests.campaign.workload import HEAL_S, table_of


def run_twins(facts: Facts, folder: Path) -> None:
    """The twin loads each snapshot in one batch, and places its coordinator by itself."""
    keep = len(facts.versions) + 1
    with Federation(folder, facts.setup.sites, wan=None, threads=1, keep_versions=keep) as twin:
        clients = {site: Client(twin.connect(site)) for site in twin.sites}
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda model: _repeat(facts, clients, model), facts.setup.models))


def _repeat(facts: Facts, clients: dict[str, Client], model: ModelSpec) -> None:
    name, home = model.name, clients[facts.setup.sites[0]]
    home.rows.create_dataset(name, columns=COLUMNS)
    home.jobs.create_model(replace(model, dataset=name))
    home.jobs.wait_declared(name)
    numbers: dict[int, int] = {}  # the twin's, which has no gaps
    for (of, version), content in facts.versions.items():
        if of != name:
            continue
        manifest = content.manifest
        with facts.record.during(Twin(model=name, version=version)) as twin:
            for site, rows in facts.snapshot(manifest).items():
                absent = np.setdiff1d(np.arange(KEYS), rows.keys)
                erasure = Rows("erase", absent, sparse.csr_array((len(absent), COLUMNS)))
                for change in (rows, erasure):
                    clients[site].rows.put(name, f"{change.op}{version}", change.batch(site))
            parent = numbers[manifest.parent] if manifest.parent else "none"
            request = JobRequest(
                model=name, settings=manifest.settings, parent=parent, warm=manifest.warm
            )
            numbers[version] = home.jobs.wait(home.jobs.submit(request).job, HEAL_S).version
            with home.model(name, numbers[version]) as result:
                twin.digest = digest_of(table_of(result))

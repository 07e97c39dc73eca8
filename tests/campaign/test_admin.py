"""The admin's way on when no batch can repair a lost file, which few campaigns come to."""

from pathlib import Path

from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from tests.campaign import validators
from tests.campaign.admin import Admin
from tests.campaign.facts import Facts
from tests.campaign.patience import insist
from tests.campaign.record import Disaster, FullLoad, Record
from tests.campaign.workload import Workload


def test_a_full_load_mends_the_loss_of_a_file_that_an_erasure_rewrote(tmp_path):
    record, site, sites = Record(tmp_path), "site0", ["site0", "site1"]
    with Federation(tmp_path / "sim", sites, wan=None, policy="open", threads=1) as federation:
        workload = Workload(record, [federation.profile(each) for each in sites], 1, True)
        rows, dataset = workload.clients[site].rows, workload.setup.dataset
        insist("an erasure", lambda: rows.erase(dataset, ["nobody"], 0, "erasure"))
        insist("its end", lambda: rows.holdings(dataset).erasures[0].done)
        nodes = federation.nodes(site)
        _, *holders = sorted(nodes, key=lambda node: _largest(federation.data_dir(site, node)))
        admin = Admin(workload, record, site)
        with admin.surviving("loss of two disks", reload=True):
            for step in (federation.kill, federation.wipe):
                for node in holders:
                    step(site, node)
            admin.recover()
        workload.wave([(site, JobRequest(model=workload.setup.models[0].name), None)])
    facts = Facts(record)
    assert [disaster.message for disaster in record.of(Disaster)] == [""]
    assert len(record.of(FullLoad)) == len(facts.versions) == 1
    assert list(validators.saved(facts)) == []


def _largest(data: Path) -> int:
    """The bytes of a node's largest file of rows."""
    return max(path.stat().st_size for path in (data / "rows").iterdir())

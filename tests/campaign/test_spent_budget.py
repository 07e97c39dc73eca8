"""The campaign's last jobs, when the earlier ones have left no room for a model's first."""

import itertools
from types import SimpleNamespace

import pytest

from tests.campaign.record import Poll, Record
from tests.campaign.workload import NO_ROOM, Workload


class Unwritten(Record):
    """Keeps polls in memory, so that a status needs only the fields that are read."""

    def __init__(self, folder):
        super().__init__(folder)
        self.polls = []

    def of(self, kind):
        return self.polls if kind is Poll else super().of(kind)


class Scripted(Workload):
    """In place of sites, `reasons` say why the model `new` is refused, each until a renewal."""

    def __init__(self, folder, reasons):
        self.members, self.steps, self._reasons = ["site0"], [], list(reasons)
        models = [SimpleNamespace(name=name) for name in ("old", "new")]
        self.setup = SimpleNamespace(dataset="d", models=models)
        self._record, self._count_link_bytes = Unwritten(folder), None
        self._job_numbers = itertools.count()

    def _run_job(self, job, site, request, cancel_s):
        reason = self._reasons[0] if self._reasons and request.model == "new" else None
        status = SimpleNamespace(request=request, reason=reason)
        self._record.polls.append(Poll(site=site, job=job, status=status))
        self.steps.append(f"{request.model} {'refused' if reason else 'committed'}")

    def renew_budgets(self):
        del self._reasons[0]
        self.steps.append("renewed")


@pytest.mark.parametrize(
    ("reasons", "then"),
    [
        ([NO_ROOM], ["renewed", "new committed"]),
        ([NO_ROOM, NO_ROOM], ["renewed", "new refused", "renewed"]),
        (["site site2 was wiped"], []),
    ],
)
def test_only_a_spent_budget_earns_a_job_one_more_try(tmp_path, reasons, then):
    workload = Scripted(tmp_path, reasons)
    workload.run_every_model()
    assert sorted(workload.steps[:2]) == ["new refused", "old committed"]
    assert workload.steps[2:] == then

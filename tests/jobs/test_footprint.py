"""A plan says whether a job fits its nodes, and a job that cannot fit is refused at once."""

import numpy as np
import pytest
from msgspec.structs import replace

from farspan.cli.jobs import _prediction
from farspan.dataflow.local import LocalSite
from farspan.dataflow.site import bytes_of
from farspan.errors import Refused
from farspan.inputs.generate import Recipe, matrix
from farspan.jobs.api import JobRequest
from farspan.jobs.footprint import Size, footprint, message_bytes
from farspan.jobs.planning import predict
from farspan.jobs.protocol import Demand
from farspan.runtime.memory import Room
from farspan.sim import inprocess
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings, Weighting
from tests.engine.harness import Run, split, tastes
from tests.jobs.test_planning import federation as capacities

GIB, TB = 2**30, 10**12
SHARE = Size(6_700_000, 536 * 10**9, value_bytes=0)  # one site's, of 40M x 8M at 1% fill


def demand(columns, k, warm=False):
    job = {"weighting": Weighting(), "settings": SolverSettings(), "message_bytes": 0}
    return Demand(columns=columns, k=k, warm=warm, **job)


def of_share(rooms, size=SHARE):
    return footprint(demand(8_000_000, 200), size, rooms, private=False)


def server(disk_bytes, memory_bytes=128 * GIB):
    return Room(32, memory_bytes // 2, memory_bytes, disk_bytes)


def test_entries_past_the_budget_go_to_disk_in_one_copy():
    once, twice = (
        of_share([server(4 * TB)] * 3, SHARE._replace(entries=times * SHARE.entries))
        for times in (1, 2)
    )
    assert once.fits and not once.doubt and once.memory_bytes == 64 * GIB
    assert 1.1 < (twice.spill_bytes - once.spill_bytes) / (SHARE.entries / 3) < 1.2 * 1.1


def test_a_job_of_many_rounds_needs_room_for_its_checkpoint():
    def disk_bytes(**changes):
        job = replace(demand(8_000_000, 200), **changes)
        return 3 * footprint(job, Size(1000, 10**5, 0), [server(TB, 4 * GIB)] * 3, False).disk_bytes

    assert disk_bytes(rounds=7) == disk_bytes()
    assert disk_bytes(rounds=8) == disk_bytes(settings=SolverSettings(rounds=8))
    assert disk_bytes(rounds=8) - disk_bytes() == pytest.approx(56e9, rel=0.02)


def test_a_plan_takes_the_longer_of_computing_and_reading():
    def seconds(bytes_per_s):
        need = replace(of_share([server(4 * TB)] * 3), disk_bytes_per_s=bytes_per_s)
        sites = {site: replace(own, footprint=need) for site, own in capacities().items()}
        return predict(JobRequest(model="m"), 200, 10**6, sites, 10**12).compute_seconds

    assert seconds(1e15) == pytest.approx(seconds(None))
    assert seconds(1e7) == pytest.approx(10 * seconds(1e8), rel=0.01)


def test_a_lack_is_named_and_its_cure_suffices():
    short = of_share([server(TB // 10)] * 3)
    assert "of free disk space and has 100.0 GB" in short.lack and "memory" not in short.lack
    tight = of_share([server(short.least_disk_bytes)] * 3)
    assert tight.fits and "may fill a disk" in tight.doubt
    assert not of_share([server(short.disk_bytes)] * 3).doubt


def test_memory_is_a_lack_beyond_the_machine_s_and_beyond_the_budget():
    counts = SHARE._replace(value_bytes=1)
    assert "of memory and has 1.1 GB" in of_share([server(TB, GIB)] * 64, counts).lack
    modest = of_share([server(TB)._replace(budget_bytes=GIB)] * 64, counts)
    assert "of `memory_bytes` and has 1.1 GB" in modest.lack
    assert of_share([server(TB)._replace(budget_bytes=modest.memory_bytes)] * 64, counts).fits


def test_a_job_fits_if_it_does_without_the_fullest_node():
    assert of_share([server(TB), server(0), server(TB)]).fits
    assert of_share([server(TB // 5)] * 3).fits
    assert not of_share([server(TB // 5), server(0), server(TB // 5)]).fits
    assert not of_share([server(9 * TB), server(0), server(0)]).fits, "a version has two copies"


def test_three_copies_do_not_need_room_on_three_nodes():
    rooms = [server(TB), server(0), server(TB)]
    assert footprint(demand(8_000_000, 200), SHARE, rooms, private=False, copies=3).fits


def test_the_least_memory_has_no_sum_of_peaks_that_come_at_different_times():
    def need(rows):
        rooms = [Room(1, GIB, TB, TB)] * 3
        return footprint(demand(20_000, 200), Size(rows, 10 * rows, 0), rooms, False)

    assert need(500_000).least_budget_bytes < 1.1 * need(5000).least_budget_bytes


def modelled_and_cached(monkeypatch, recipe, values, value_bytes, policy):
    """Yields the footprint of a cold job and of a warm one, each with the most that it needed."""
    peak_bytes = 0

    class Measured(LocalSite):
        async def keep_if_room(self, *_):
            pass

        async def keep(self, *args, **options):
            nonlocal peak_bytes
            kept = await super().keep(*args, **options)
            if self.name == self.sites[0]:
                peak_bytes = max(peak_bytes, sum(map(bytes_of, self._cache.values())))
            return kept

    monkeypatch.setattr(inprocess, "LocalSite", Measured)
    matrices, parent = [matrix(recipe, site) for site in range(2)], None
    size = Size(matrices[0].shape[0], matrices[0].nnz, value_bytes)
    options = {"policy": policy, "weighting": Weighting(values=values)}
    for warm in False, True:
        peak_bytes, settings = 0, SolverSettings(max_privacy_cost=1)
        parent = inprocess.fit(matrices, 16, settings, parent=parent, warm=warm, **options)
        job, no_memory = demand(recipe.columns, 16, warm), [Room(1, 1, TB, TB)]
        wan_bytes = sum(parent.mail.bytes_by_kind().values())
        job = replace(job, message_bytes=message_bytes(wan_bytes, 2))
        need = footprint(job, size, no_memory, policy != "open", copies=1)
        yield need, peak_bytes


@pytest.mark.parametrize("policy", ["open", "private"])
@pytest.mark.parametrize(
    ("recipe", "values", "value_bytes"),
    [
        (Recipe(60_000, 2000, 30, sites=2, values="binary"), "raw", 0),
        (Recipe(6000, 40_000, 50, sites=2), "raw", 1),
        (Recipe(4000, 6000, 600, sites=2), "log1p", 1),
    ],
    ids=["tall", "wide", "crowded"],
)
def test_the_model_brackets_what_jobs_cache(monkeypatch, recipe, values, value_bytes, policy):
    for need, peak_bytes in modelled_and_cached(monkeypatch, recipe, values, value_bytes, policy):
        assert need.least_disk_bytes < peak_bytes
        least, most = (0.75, 1.25) if policy == "open" else (0.5, 3)
        assert least < need.spill_bytes / peak_bytes < most


@pytest.mark.parametrize("sites", [2, 3, 6])
def test_a_site_stores_as_many_messages_as_the_traffic_suggests(sites):
    recipe = Recipe(6000, 40_000, 50, sites=sites, unevenness=1)
    mail = inprocess.fit([matrix(recipe, site) for site in range(sites)], 8).mail
    copies = {address: 1 + len(mail.receivers[address]) for address in mail.payloads}
    stored_bytes = sum(len(mail.payloads[address]) * count for address, count in copies.items())
    modelled_bytes = sites * message_bytes(sum(mail.bytes_by_kind().values()), sites)
    assert modelled_bytes == pytest.approx(stored_bytes, rel=0.15)


@pytest.mark.parametrize(
    ("recipe", "value_bytes", "policy"),
    [
        (Recipe(6000, 200_000, 20, sites=2), 1, "private"),
        (Recipe(100_000, 40, 5, "equal", sites=2, values="real", tastes=10), 4, "open"),
        (Recipe(100_000, 24, 5, "equal", sites=2, tastes=10), 1, "private"),
    ],
    ids=["rare items", "few items", "few private items"],
)
def test_a_job_that_skips_most_work_is_not_refused_for_it(monkeypatch, recipe, value_bytes, policy):
    for need, peak_bytes in modelled_and_cached(monkeypatch, recipe, "raw", value_bytes, policy):
        assert need.least_disk_bytes < peak_bytes


def test_a_job_that_cannot_fit_is_refused_before_it_starts(tmp_path):
    with Federation(tmp_path, 2, wan=None, threads=1, memory_bytes=2**20) as federation:
        run, (home, far) = (
            Run(federation, split(tastes(40_000, 2000), [0.5] * 2), 4),
            federation.sites,
        )

        def plan(free_bytes):
            federation._set_levels(far, None, {"disk.free_bytes": free_bytes})
            return run.clients[0].jobs.plan(JobRequest(model=run.name))

        ample = plan(TB)
        assert ample.fits and "a node will pass its `memory_bytes`" in _prediction(ample)
        need = ample.footprints[far]
        assert need.spill_bytes and need.disk_bytes_per_s > 0
        short = plan(need.least_disk_bytes // 2)
        assert short.fits is False and short.footprints[home].fits
        assert f"It does not fit site {far}, and would be refused" in _prediction(short)

        nodes = [(site, node) for site in federation.sites for node in federation.nodes(site)]
        for node in nodes:
            federation.arm(*node)  # so that it counts
        with pytest.raises(Refused) as refusal:
            run.fit()
        assert f"does not fit site {far}: a node needs at least" in str(refusal.value)
        assert not any(federation.arm(*node).hits.get("jobs.before_run") for node in nodes)

        # Rows that were replaced still count in the stored bound, which alone would refuse it.
        for _ in range(4):
            run.put(1, np.arange(20_000), run.matrices[1])
        again = plan(need.disk_bytes)
        assert again.footprints[far].disk_bytes < 1.25 * need.disk_bytes
        assert again.wan_bytes == pytest.approx(ample.wan_bytes, rel=0.1)
        assert run.fit(SolverSettings(rounds=1)).components_.any()

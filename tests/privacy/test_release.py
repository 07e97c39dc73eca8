"""No row moves a sum by more than its stated bound, and nothing else that leaves follows the rows.

A job is run twice, the second time with one more row. Its releases are then given the first run's
sums, so that both runs have the same public values throughout.
"""

import ast
import asyncio
from collections import defaultdict
from functools import cache, partial
from inspect import currentframe, getfile, getsourcelines
from pathlib import Path
from traceback import walk_stack
from unittest.mock import patch

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.accountant import FIRST_SHARE
from farspan.algorithm import privacy, snapshot
from farspan.algorithm.layout import Layout
from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.release import Outlet
from farspan.algorithm.privacy.sums import Sums
from farspan.codec.exact import pack
from farspan.dataflow.messages import pooled
from farspan.kernels.runs import suits
from farspan.sim.inprocess import fit
from farspan.specs import COLD_ALLOWANCE, Allowance, SolverSettings, Weighting
from tests.privacy.rows import ANY_COST, generated, with_bots

ITEMS, K = 300, 4
BRIEF = SolverSettings(rounds=1, max_privacy_cost=1)  # further rounds make the same kinds of sums
RELEASING = "small", "several", "release"
USUAL = generated(6000, ITEMS, 8, sites=3)
ONES = generated(6000, ITEMS, 8, sites=3, values="binary")
YEARS = [sp.hstack([x[:, 1:], np.full((x.shape[0], 1), 2020.0)], "csr") for x in USUAL]
SPIKES = [*USUAL[:2], sp.vstack([USUAL[2], np.eye(ITEMS)[np.repeat(range(K), 16)] * 60], "csr")]
JOBS = {  # the rows, of which the last site's get another, and the job's options
    "first": (USUAL, {}),
    "ones": (ONES, {}),
    "a night with a trend": (with_bots(USUAL, 240, 12, 3), {"warm": True}),
    "a night of other items": ([x[:, ::-1] for x in USUAL], {"warm": True}),
    "every round": (USUAL, {"settings": ANY_COST}),
    "idf": (USUAL, {"weighting": Weighting(values="log1p", idf=True)}),
    "unmasked": (USUAL[1:], {}),
    "a tiny site": ([*USUAL, USUAL[0][:1]], {}),
    "an empty site": ([*USUAL, USUAL[0][:0]], {}),
    "a column of years": (YEARS, {}),
    "years under an epsilon": (YEARS, {"allowance": Allowance(3, 12, 30, 120)}),
    "powers": (USUAL, {"weighting": Weighting(values="log1p", row_power=0.5, item_power=0.5)}),
    "a stated bound": (USUAL, {"row_bound": 1000.0}),
    "spikes": (SPIKES, {"row_bound": 60.0}),
    "epsilon": (USUAL, {"allowance": Allowance(3, 4.5, 30, 45)}),
    "a count of short rows": (USUAL, {"allowance": Allowance(3, 4.5, 3, 4.5), "row_bound": 60.0}),
}


def one_row(items, values):
    items = np.atleast_1d(items)
    values = np.broadcast_to(np.float64(values), items.shape)
    return sp.csr_array((values, (0 * items, items)), (1, ITEMS))


POPULAR = np.argsort(-USUAL[0].sum(axis=0), kind="stable")
ROWS = {
    "a huge value": one_row(POPULAR[0], 1e30),
    "a huge row": one_row(np.arange(ITEMS), 1e6),
    "the most popular items": one_row(np.sort(POPULAR[:12]), 3),
    "a lone row": one_row(POPULAR[-1], 5),
    "both signs": one_row(np.arange(ITEMS), np.resize([40, -40], ITEMS)),
    "a first fraction": one_row(np.sort(POPULAR[:30]), 0.3),
    "a minute value": one_row(POPULAR[0], 1e-30),
}


class Run:
    """By site, `sums` has each release's kind, `Sum` and integers, and `callers` its stack."""

    def __init__(self, sites, options, first=None):
        self.sums, self.starts, self.callers = defaultdict(list), {}, defaultdict(list)
        self.far = defaultdict(list)  # these and the `starts` are outside the guarantee
        release, start, octaves = Outlet.release, Outlet.open, Outlet.octaves

        async def telling(outlet, own):
            (told := self.far[outlet.site.name]).append(await own())
            sent = (first or self).far[outlet.site.name][len(told) - 1]
            return await octaves(outlet, partial(asyncio.sleep, 0, sent))

        async def opening(site, job, source, *own):
            self.starts[site.name] = own
            return await start(site, job, source, *(first or self).starts[site.name])

        async def releasing(outlet, kind, sums, exposure, route, masked):
            stack = {(frame.f_code.co_filename, line) for frame, line in walk_stack(currentframe())}
            self.callers[outlet.site.name].append(stack)
            parts = range(len(route.split.owners) if route else 1)
            exact = [(await sums.part(part))() for part in parts]
            (own := self.sums[outlet.site.name]).append((kind, sums, exact))
            sent = (first or self).sums[outlet.site.name][len(own) - 1][2]

            async def part(number):
                return lambda: sent[number]

            return await release(outlet, kind, sums._replace(part=part), exposure, route, masked)

        with patch.multiple(Outlet, release=releasing, open=opening, octaves=telling):
            self.result = fit(sites, K, policy="private", **{"settings": BRIEF} | options)

    @property
    def crossed(self):
        mail = self.result.mail
        return {address: mail.payloads[address] for address, to in mail.receivers.items() if to}


@cache
def first_run(job):
    sites, options = JOBS[job]
    if options.get("warm"):
        options = options | {"parent": fit(USUAL, K, ANY_COST, policy="private")}
    return options, Run(sites, options)


def moves(first, second):
    """For each of the last site's releases: how far it moved, over each of its bounds."""
    site = max(first.sums)
    for (kind, sums, before), (_, _, after) in zip(
        first.sums[site], second.sums[site], strict=True
    ):
        assert all(np.array_equal(own, np.rint(own)) for own in after)
        parts = enumerate(zip(before, after, strict=True))
        moved = np.vstack([(b - a) * sums.unit / sums.scales(part) for part, (a, b) in parts])
        line = np.linalg.norm(moved, axis=1).max() / sums.line_bound if sums.line_bound else 0
        yield kind, np.linalg.norm(moved) / sums.bound, line


def assert_contained(first, second):
    found = list(moves(first, second))
    assert max(max(each[1:]) for each in found) <= 1 + 1e-9
    assert first.crossed == second.crossed and first.result.paid == second.result.paid
    return found


def with_row(sites, row):
    return [*sites[:-1], sp.vstack([sites[-1], row], "csr")]


CASES = [("first", row) for row in ROWS] + [("ones", "a first fraction")]
CASES += [(job, row) for job in list(JOBS)[2:] for row in ("a huge value", "a huge row")]


@pytest.mark.parametrize(("job", "row"), CASES)
def test_a_row_stays_within_every_bound_and_shows_in_nothing_else(job, row):
    options, first = first_run(job)
    found = assert_contained(first, Run(with_row(JOBS[job][0], ROWS[row]), options, first))
    assert "huge" not in row or max(whole for _, whole, _ in found) > 0.5


@pytest.mark.parametrize("seed", range(4))
def test_so_does_a_random_row(seed):
    rng = np.random.default_rng(seed)
    items = np.sort(rng.choice(ITEMS, int(ITEMS ** rng.random()), replace=False))
    row = one_row(items, rng.standard_cauchy(len(items)) * 10 ** rng.uniform(-1, 2))
    options, first = first_run("first")
    assert_contained(first, Run(with_row(USUAL, row), options, first))


def test_so_does_a_row_that_doubles_the_shards(monkeypatch):
    (options, first), count = first_run("first"), snapshot.shard_count
    more = USUAL[-1].shape[0] + 1
    monkeypatch.setattr(snapshot, "shard_count", lambda *size: count(*size) << (size[0] == more))
    assert_contained(first, Run(with_row(USUAL, ROWS["a huge row"]), options, first))


def test_so_does_a_row_that_changes_the_form_of_its_tiles():
    rng, count = np.random.default_rng(0), 2000
    items = (rng.integers(ITEMS // 4, size=(count, 4)) + ITEMS // 4 * np.arange(4)).ravel()
    x = sp.csr_array((rng.random(len(items)), items, 4 * np.arange(count + 1)), (count, ITEMS))
    assert suits(count + 1, ITEMS, x.nnz + ITEMS) and not suits(count, ITEMS, x.nnz)
    first = Run(sites := [*USUAL, x], {})
    assert_contained(first, Run(with_row(sites, ROWS["a huge row"]), {}, first))


@pytest.mark.parametrize("large", [False, True], ids=["two bytes", "one byte"])
@pytest.mark.parametrize("weighting", [Weighting(), Weighting(values="log1p", idf=True)])
def test_a_row_that_turns_a_shard_into_floats_moves_no_other_part(weighting, large, monkeypatch):
    """Its one value is too small to count, so only histograms tell it from a row of one zero."""
    monkeypatch.setattr(snapshot, "shard_count", lambda *_: 1)
    if large:
        monkeypatch.setattr(bounded, "_MOST_FINE", 0)
        monkeypatch.setattr(Layout, "small", False)
    sites, options = generated(12000, ITEMS, 100, sites=2), {"weighting": weighting}
    first = Run(with_row(sites, one_row(POPULAR[0], 0)), options)
    second = Run(with_row(sites, ROWS["a minute value"]), options, first)
    found = [whole for kind, whole, _ in moves(first, second) if kind not in ("caps", "fill")]
    assert len(found) > 15 and not any(found)


@cache
def beside_spikes():
    """Two items have spikes, so the variances need care. The last 20 have no rows."""
    spikes = np.eye(ITEMS)[np.repeat(range(2), 16)] * 60
    sites = [*USUAL[:2], sp.vstack([USUAL[2], spikes], "csr")]
    sites = [sp.hstack([x[:, :-20], sp.csr_array((x.shape[0], 20))], "csr") for x in sites]
    first = Run(sites, options := {"row_bound": 60.0})
    return first, lambda row: Run(with_row(sites, row), options, first)


def moves_within(code, first, second):
    """How far each sum moved that a function released, over its bound."""
    lines, start = getsourcelines(code)
    own = {(getfile(code), start + line) for line in range(len(lines))}
    found = zip(moves(first, second), first.callers[max(first.sums)], strict=True)
    return np.array([whole for (_, whole, _), callers in found if own & callers])


def test_a_row_can_fill_the_bounds_of_the_variances():
    first, run_with = beside_spikes()
    rows = 1e6 * np.vstack([w := first.result.components, w.sum(axis=0)])
    runs = [run_with(sp.csr_array(row[None])) for row in rows]
    farthest = np.max([moves_within(Sums.variances, first, run) for run in runs], axis=0)
    assert farthest.min() > 0.5
    for run in runs:
        assert_contained(first, run)


def test_they_do_not_tell_which_items_without_lines_a_row_has():
    _, run_with = beside_spikes()
    one, other = (run_with(one_row(items, [3e5, 4e5])) for items in ([296, 297], [298, 299]))
    for code in Sums.covariance, Sums.variances:
        assert moves_within(code, one, other).max() == 0
    assert moves_within(Sums.residuals, one, other).max() > 0  # the probes take in every item


def test_these_jobs_make_every_kind_of_release():
    runs = [first_run(job)[1] for job in JOBS]
    kinds = {kind for run in runs for kind, *_ in run.sums["site00"]}
    assert kinds == {"fill", "moments", "caps", "gram", "variance", "masked", "residual"}
    crossed = {address.kind for run in runs for address in run.crossed}
    assert crossed == kinds | {"start", "idf", "mean", "step"}


def test_only_a_job_beside_years_and_without_an_epsilon_tells_of_its_far_rows():
    assert [job for job in JOBS if first_run(job)[1].far] == ["a column of years"]


def test_they_reach_every_place_in_the_code_that_makes_one():
    places = {
        (str(path), node.lineno)
        for path in Path(privacy.__file__).parent.glob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and getattr(node.func, "attr", "") in RELEASING
    }
    stacks = [stack for job in JOBS for stack in first_run(job)[1].callers["site00"]]
    assert len(places) > 10 and not places.difference(*stacks)


@pytest.mark.parametrize("job", JOBS)
def test_the_first_release_is_as_cheap_as_a_restored_site_takes_it_to_be(job):
    options, run = first_run(job)
    usual = options.get("allowance", COLD_ALLOWANCE).usual
    exposure = next(filter(None, run.result.paid[0].values()))
    _, sums, _ = run.sums["site00"][0]
    assert exposure <= FIRST_SHARE * usual and not sums.line_bound


def test_a_figure_that_bypasses_the_release_is_noticed(monkeypatch):
    small = Outlet.small

    async def leaking(outlet, kind, sums, *rest):
        async def send(*_):
            return pack((await sums.part(0))())

        await pooled(outlet.site, ("outside", "outsides"), outlet._rounds.total(), send, send)
        return await small(outlet, kind, sums, *rest)

    monkeypatch.setattr(Outlet, "small", leaking)
    first = Run(USUAL[1:], {})
    with pytest.raises(AssertionError):
        assert_contained(first, Run(with_row(USUAL[1:], ROWS["a huge row"]), {}, first))


def test_only_the_release_can_send_and_only_the_bounded_sums_are_released():
    for path in Path(privacy.__file__).parent.glob("*.py"):
        nodes = list(ast.walk(ast.parse(path.read_text())))
        names = {getattr(node, "id", getattr(node, "attr", None)) for node in nodes}
        sends = {"exchange", "consult", "pooled", "Channel", "offer", "store", "pay", "normal"}
        assert path.name == "release.py" or not names & sends, path
        calls = (ast.unparse(node.func) for node in nodes if isinstance(node, ast.Call))
        assert path.name == "bounded.py" or not {"Sum", "bounded.Sum"} & set(calls), path

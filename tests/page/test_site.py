"""What the page and the report say of a site's versions, budget and nodes."""

import re
from itertools import pairwise

import numpy as np
import pytest
import scipy.sparse

from farspan.errors import Refused
from farspan.jobs.api import DAY_S
from farspan.node.status import ENDED_JOBS_SHOWN
from farspan.specs import SolverSettings
from tests.page.world import COLUMNS, MARKUP, SITES, both_policies, in_browser

private = pytest.mark.parametrize("policy", ["private"])


async def facts(page):
    script = (
        "[...document.querySelectorAll('dt')].map((e) => [e.innerText, e.nextSibling.innerText])"
    )
    return dict(await page.evaluate(script))


def share(text):
    return float(text.partition("%")[0]) / 100


@in_browser
async def test_the_page_shows_a_site_and_any_of_its_jobs(world, page):
    world.commit("monday")
    await page.open(world.page_of("home"))
    await page.shows("#job-title", "Job monday")
    await page.shows("#timeline", "publish")
    await page.shows("#jobs", MARKUP)
    await page.shows("#models", "9,000")
    assert await page.count("img") == 0
    await page.until("nodes.querySelectorAll('.good').length === 3")
    await page.shows("#nodes", "With 2 copies, the site can now lose any one disk.")
    await page.screenshot("healthy")
    await page.screenshot("narrow", width=400, height=1500)
    assert await page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    assert await page.evaluate("models.offsetTop < nodes.offsetTop")

    await page.evaluate("jobs.querySelector('a').focus()")
    world.jobs.cancel(world.submit("tuesday", wait_for_seal="never"))
    await page.shows("#jobs tbody tr:first-child", "tuesday")
    assert await page.evaluate("jobs.contains(document.activeElement)")
    assert await page.evaluate("document.activeElement.textContent") == "monday"

    for number in range(ENDED_JOBS_SHOWN):
        world.jobs.cancel(world.submit(f"filler{number}", wait_for_seal="never"))
    await page.until("!jobs.querySelector('a[href=\"#monday\"]')")
    await page.click("#models a[href='#monday']")
    await page.shows("#job-title", "Job monday")
    await page.shows("#timeline", "publish")
    await page.evaluate("location.hash = 'sunday'")
    await page.shows("#job-facts", "knows no job sunday")


@in_browser
async def test_an_old_model_is_a_problem_and_a_dead_node_is_offered_last(world, page):
    world.commit("monday")
    await page.open(world.page_of("home", "n2"))
    await page.shows("#models", "9,000")
    assert not any("model tastes" in each for each in await page.texts("#problems strong"))
    for site in SITES:
        world.federation.skew_clock(site, offset_s=30 * DAY_S)
    cause = "readers get version 1 of model tastes, whose rows are 30 days old"
    await page.shows("#problems .warning", cause)
    await page.shows("#verdict", "problem")
    world.says("home", "status", f"warning: {cause}")

    world.federation.kill("home", "n0")
    await page.until(
        "[...nodes.querySelectorAll('.badge')].map((e) => e.innerText) == 'down,up,up'"
    )
    await page.shows("#nodes tbody tr:nth-child(2)", "cpu")  # so n1 has answered
    world.federation.kill("home", "n2")
    await page.shows("#verdict", "does not answer")
    assert await page.texts("#verdict a") == ["n1", "n0 (was down)"]
    await page.screenshot("no-answer")


@both_policies
@in_browser
async def test_a_version_that_is_held_back_says_so_until_it_is_promoted(world, page, policy):
    world.commit("monday")
    world.at["home"].jobs.set_limits("tastes", max_drift=0.05)
    bots = np.zeros((2000, COLUMNS), "f4")
    bots[:, -20:] = 3
    world.load("far", "bots", scipy.sparse.csr_array(bots))
    (reason,) = world.commit("tuesday", warm=False).held_back
    assert "drift from version 1" in reason
    await page.open(world.page_of("near"))
    await page.shows("#job-facts .warning", "held back")
    await page.shows("#job-facts dd", reason)
    assert await page.texts("#jobs .badge") == ["held back", "committed"]
    assert await page.texts("#jobs .good") == ["committed"]
    await page.screenshot(f"held-back-{policy}")
    world.says("near", "status", "committed, held back")

    await page.open(world.report(2))
    assert "got version 1" in await page.shows(".notice", f"held back: {reason}.")
    await page.shows(".notice", "is unusual: site far's number of rows changed by +66.7%.")
    _, drift, limit = await page.texts("h2 + .scroll:has(+ p) tr:nth-child(2) td")
    assert limit == "0.05" and f" {drift.split()[-1]}, above" in reason
    await page.screenshot(f"held-back-report-{policy}", height=2600)

    world.at["home"].versions.promote("tastes")
    await page.open(world.page_of("near"))
    await page.shows("#job-facts .good", "committed")
    await page.open(world.report(2))
    assert "held back" not in await page.shows(".notice", "got version 2")


@in_browser
async def test_a_rollback_and_a_refused_submission_are_shown(world, page):
    world.commit("monday")
    world.commit("tuesday")
    world.at["home"].versions.roll_back("tastes")
    with pytest.raises(Refused) as refusal:
        world.submit("wednesday", cap_bytes=1)
    await page.open(world.page_of("home"))
    await page.shows("#jobs .warning", "rolled back")
    assert await page.texts("#jobs .good") == ["committed"]
    await page.shows("#links", "near/n")
    cause = "job wednesday of model tastes was refused at submission"
    await page.shows("#problems", cause)
    assert str(refusal.value) in world.says("home", "status", cause)

    world.commit("wednesday")
    await page.until("!problems.textContent.includes('at submission')")


@private
@in_browser
async def test_a_private_job_shows_its_cost_and_what_is_left_of_the_budget(world, page, policy):
    world.commit("monday")
    quality = world.at["home"].model("tastes").manifest.solution.quality
    await page.open(world.page_of("home"))
    await page.shows("#job-facts", "with 100% accepted")
    missed = share((await facts(page))["variance missed in all, estimated"])
    assert missed == pytest.approx(quality.missed_in_all, rel=0.05) and quality.privacy_cost > 0
    hidden = share((await facts(page))["of that, what noise may hide"])
    assert hidden == pytest.approx(quality.unseen_cost, rel=0.05, abs=1e-5)
    await page.screenshot("healthy-private")
    assert await page.evaluate("[models, datasets].every((e) => e.scrollWidth <= e.clientWidth)")

    await page.open(world.report(1))
    shown = await facts(page)
    assert (shown["Accepted cost"], shown["Exposure"]) == ("100.000%", f"{quality.exposure:.3g}")
    assert share(shown["Privacy cost"]) == pytest.approx(quality.privacy_cost, abs=1e-5)
    assert share(shown["Part that noise may hide"]) == pytest.approx(quality.unseen_cost, abs=1e-5)

    nights = []  # each as (noise, number)
    await page.open(world.page_of("home"))
    for seed in range(1, 8):
        job = world.commit(f"cold{seed}", warm=False, settings=SolverSettings(seed=seed, rounds=3))
        words = world.says("home", "status", "nights left")
        left, noise = re.search(r"(\d+) nights left(?: at (\S+) times the usual)?", words).groups()
        await page.shows("#datasets", f"{left}, at {noise} times the noise" if noise else left)
        nights.append((float(noise or 1), int(left)))
        if noise:
            break
    assert nights[-1][0] > 1
    assert all(later[0] > each[0] or later[1] <= each[1] for each, later in pairwise(nights))

    quality = world.at["home"].model("tastes", job.version).manifest.solution.quality
    await page.open(world.report(job.version))
    chart = "atob(document.querySelector('img[alt=\"Progress by round\"]').src.split(',')[1])"
    assert f"bound: {quality.most_missed(1e-3):.2%}" in await page.evaluate(chart)
    assert quality.most_missed(1e-3) > 1e-3 + quality.privacy_cost

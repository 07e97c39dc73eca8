"""A job's rounds on the page while it runs and loses its leader, and then in its report."""

import pytest

from farspan.failpoints import Trap
from farspan.specs import SolverSettings
from tests.page.world import both_policies, in_browser

ROUNDS = 20
GATE = "engine.before_message"
BARS = """[...timeline.querySelectorAll('g')].map((bar) =>
    [...bar.querySelectorAll('text')].map((text) => text.textContent))"""
DOTS = "[...convergence.querySelectorAll('circle')].map((dot) => dot.textContent.split(':')[0])"
SHARES = """[...timeline.querySelectorAll('g')].map((bar) =>
    (bar.querySelector('.wait-5')?.getAttribute('width') ?? 0)
    / bar.querySelector('.wall').getAttribute('width'))"""


def arm(world, site, trap):
    """Returns how many messages the site has made."""
    federation = world.federation
    reports = [federation.arm(site, node, {GATE: trap}) for node in federation.nodes(site)]
    return sum(report.hits.get(GATE, 0) for report in reports)


def hold_midway(world):
    """A first job shows how many messages a site makes. The second stops before half of them."""
    fields = {"settings": SolverSettings(rounds=ROUNDS), "parent": "none", "cap_bytes": 10**9}
    arm(world, "far", None)
    world.commit("monday", **fields)
    arm(world, "far", Trap("raise", at_hit=round(0.45 * arm(world, "far", None)), times=None))
    world.submit("tuesday", **fields)


@both_policies
@in_browser
async def test_rounds_keep_their_numbers_and_bytes_when_the_leader_dies(world, page, policy):
    hold_midway(world)
    await page.open(world.page_of("home"))
    await page.shows("#job-facts", f"site far tries again after: fail point {GATE}")
    await page.shows("#jobs .warning", "waiting for far")
    bars, dots = await page.until(f"timeline.textContent.includes('round 3') && [{BARS}, {DOTS}]")
    assert dots == [name for name, _, _ in bars if name.startswith("round")][:-1]
    await page.screenshot(f"running-{policy}")
    before = [(name, sent) for name, _, sent in bars[:-2]]
    assert dict(before)["round 1"] != "0 B"

    world.federation.kill("home", dead := world.federation.leader("home"))
    await page.open(world.page_of("home", "n1" if dead == "n0" else "n0"))
    await page.shows("#timeline", "interrupted")
    arm(world, "far", None)
    version = world.jobs.wait("tuesday", timeout_s=300).version
    await page.shows("#job-facts", "variance missed in all")  # which is from the manifest
    bars, shares = await page.evaluate(BARS), await page.evaluate(SHARES)
    assert [(name, sent) for name, _, sent in bars[: len(before)]] == before
    assert await page.count("#convergence circle") >= 2
    await page.screenshot(f"new-leader-{policy}", height=1600)

    await page.open(world.report(version))
    await page.screenshot(f"report-{policy}", height=2600)
    place = (await page.texts("details[open] th")).index("Other site") + 1
    assert await page.texts("details[open] td:first-child") == [name for name, _, _ in bars]
    walls_s = map(float, await page.texts("details[open] td:nth-child(2)"))
    waits_s = map(float, await page.texts(f"details[open] td:nth-child({place})"))
    drawn_s = [(share or 0) * wall_s for share, wall_s in zip(shares, walls_s, strict=True)]
    assert list(waits_s) == pytest.approx(drawn_s, abs=0.011) and any(drawn_s)


@in_browser
async def test_the_chart_has_a_dot_for_a_round_that_lost_variance_or_changed_nothing(world, page):
    await page.open(world.page_of("home"))
    await page.shows("#jobs", "No job yet")
    await page.evaluate("""import("/static/draw.js").then((draw) =>
        document.body.append(...draw.convergence([0.25, 0.5, 0.4, 0.4])))""")
    await page.shows("circle", "round 1")
    assert await page.texts("circle") == ["round 1: 50%", "round 2: -25%", "round 3: 0%"]
    assert await page.texts("circle.warning") == ["round 2: -25%"]

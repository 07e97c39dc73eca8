"""A waiting job names the same site and cause at every site, on its page and in its commands."""

import re

from farspan.specs import SolverSettings
from tests.page.world import SITES, both_policies, in_browser
from tests.support.waiting import until


def submit_without_seal(world, late):
    for site in set(SITES) - {late}:
        world.at[site].rows.seal("plays", "monday")
    world.submit("monday", wait_for_seal="monday")
    until(lambda: all(world.at[site].jobs.jobs() for site in SITES))


async def ask(page, text):
    """Ask every site until the answer has the text, since a busy one may answer too late."""
    for _ in range(20):
        await page.click("#ask-why")
        if text in (answer := await page.until("why.textContent !== 'Asking…' && why.textContent")):
            return answer
    raise AssertionError(f"the answer lacks {text!r}: {answer}")


async def names(world, page, site, cause):
    await page.open(world.page_of(site))
    await page.shows("#job-facts dd", cause)
    await page.until("jobs.querySelector('.warning')?.textContent === 'waiting for far'")
    await page.shows("#problems strong", f" s for far: {cause}")
    world.says(site, "status", f" s for far: {cause}\n")
    world.says(site, "job status monday", f"job monday: waiting for far; {cause}\n")


@both_policies
@in_browser
async def test_a_missing_seal_is_named_and_the_refusals_remedy_works(world, page, policy):
    submit_without_seal(world, "far")
    cause, remedy = "site far is waiting for seal monday", "farspan rows seal plays monday"
    for site in SITES:
        await names(world, page, site, cause)
        await ask(page, cause)
    await page.screenshot(f"seal-{policy}")

    world.pass_the_deadline("home")
    for site in SITES:
        await page.open(world.page_of(site))
        await page.shows("#job-facts dd", f"with the job waiting for site far ({cause})")
        await page.shows("#job-facts code", remedy)
    await page.screenshot(f"refused-{policy}")
    assert world.farspan("far", *remedy.split()[1:])[0] == 0
    assert world.commit("monday.2", wait_for_seal="monday").state == "committed"


@in_browser
async def test_a_site_that_is_cut_off_is_named_even_by_itself(world, page):
    submit_without_seal(world, "far")
    world.federation.cut("far")
    causes = dict.fromkeys(SITES, "site far is unreachable")
    causes["far"] = "site far reaches none of home, near, so it is cut off unless they are all down"
    for site, cause in causes.items():
        await names(world, page, site, cause)
        await page.screenshot(f"cut-off-{site}")
    world.pass_the_deadline("home")
    world.pass_the_deadline("far")
    for site, cause in causes.items():
        await page.open(world.page_of(site))
        await page.shows("#job-facts dd", f"with the job waiting for site far ({cause})")


@in_browser
async def test_the_answer_of_every_site_has_its_time_and_goes_when_it_is_old(world, page):
    submit_without_seal(world, "near")
    world.federation.cut("far")
    await page.open(world.page_of("home"))
    await page.shows("#problems", "site far is unreachable")
    time = re.match(r"As of (\d\d:\d\d:\d\d UTC)", await ask(page, "farno answer"))[1]
    await page.screenshot("asked")

    await page.evaluate("{ const now = performance.now(); performance.now = () => now; }")
    world.federation.heal()
    await page.shows("#why", f"The answer of {time} is out of date")
    assert await page.count("#why .problem") == 0

    await page.shows("#job-facts", "site near is waiting for seal")
    await ask(page, "As of")
    await page.evaluate("{ const now = performance.now(); performance.now = () => now + 60e3; }")
    await page.shows("#why", "is out of date")


@in_browser
async def test_a_report_shows_an_outage_as_time_without_a_link(world, page):
    world.federation.slow("far", round_trip_ms=100)
    world.submit("monday", settings=SolverSettings(rounds=30), cap_bytes=10**10)
    until(lambda: (progress := world.jobs.status("monday").progress) and progress.round)
    world.federation.cut("home")  # a site with a working link may rightly blame another's delay
    until(lambda: max(world.jobs.status("monday").waiting_for.values(), default=0) > 15)
    world.federation.heal()
    world.jobs.wait("monday", timeout_s=300)
    timeline = world.at["home"].model("tastes").manifest.timeline
    assert all(phase.sent_bytes >= 0 for phases in timeline.values() for phase in phases)
    for phases in timeline.values():
        waits_s = max(phases, key=lambda phase: phase.wall_s).critical_path_s
        assert not max(waits_s, key=waits_s.get).startswith("link bytes"), waits_s
    waits_s = max(timeline["home"], key=lambda phase: phase.wall_s).critical_path_s
    assert max(waits_s, key=waits_s.get).startswith("no link"), waits_s
    await page.open(world.report(1))
    await page.until("document.body.textContent.includes('No link')")


@in_browser
async def test_a_site_that_cannot_report_is_named_for_its_full_disks(world, page):
    world.federation.slow("far", round_trip_ms=100)
    world.submit("monday", settings=SolverSettings(rounds=1000), cap_bytes=10**10)
    until(lambda: (progress := world.jobs.status("monday").progress) and progress.round)
    pages = {site: world.page_of(site) for site in SITES} | {"far": world.page_of("far", "n2")}
    world.federation.fill_disk("far")
    for site in ("home", "near"):
        await page.open(pages[site])
        await page.until(
            "/causesite far (does not answer|is unreachable)/.test(detail.textContent)"
        )
        world.says(site, "job status monday", "job monday: waiting for far; site far")
    await page.open(pages["far"])
    await page.until("/causeat site far, node n. cannot write/.test(detail.textContent)")
    await page.screenshot("full-disks")
    world.pass_the_deadline("home")
    world.says("near", "job status monday", "with the job waiting for site far (site far")

"""A label waits for every load that it stands for."""

import pytest

from tests.inputs.test_overlaps import (  # noqa: F401
    OTHER,
    before_batch,
    declare,
    die_at,
    one_sender,
    sealed,
)
from tests.inputs.test_reruns import LINES, TODAY, YESTERDAY, at_a_site  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("name", ["tue", "export"])
def test_a_correction_holds_every_label_that_was_sealed_after_its_load(at_a_site, die_at, name):
    @at_a_site
    def story(site):
        declare(site, YESTERDAY)
        site.load(OTHER, day=YESTERDAY, load_id="mon"), site.load(OTHER, day=TODAY, load_id=name)
        site.client.seal("d", "mon"), site.client.seal("d", "tue")
        correction = {"day": TODAY, "load_id": name, "correct": True, "seal": "mended"}
        die_at(":2", site.load, LINES, **correction)
        assert not any(sealed(site, label) for label in ("mon", "tue", "mended"))
        site.load(LINES, **correction)
        assert all(sealed(site, label) for label in ("mon", "tue", "mended"))


@pytest.mark.parametrize("way_on", ["rerun", "new id", "full", "word"])
def test_another_load_does_not_seal_a_label_whose_load_is_half_done(at_a_site, die_at, way_on):
    @at_a_site
    def story(site):
        declare(site)
        die_at(":2", site.load, LINES, load_id="first", seal="night")
        for _ in range(2):
            site.load([("late", "a", 1)], load_id="late", seal="night")
            assert not sealed(site, "night")
        if way_on == "word":
            site.client.seal("d", "night")
            site.load([("later", "a", 1)], seal="night")
        elif way_on == "full":
            site.load(OTHER, full=True, seal="night")
        else:
            site.load(LINES, load_id="first" if way_on == "rerun" else "again", seal="night")
        assert sealed(site, "night").time_us >= site.service.last_change_us("d")


def test_a_load_that_is_run_again_under_another_label_keeps_the_first(at_a_site, die_at):
    @at_a_site
    def story(site):
        declare(site)
        site.load(OTHER, load_id="x", seal="one"), site.load(OTHER, load_id="x", seal="two")
        die_at(":2", site.load, LINES, load_id="x", correct=True)
        assert not sealed(site, "one") and not sealed(site, "two")


def test_a_correction_that_saves_nothing_leaves_its_load_half_done(at_a_site, die_at):
    @at_a_site
    def story(site):
        declare(site, TODAY)
        die_at(":2", site.load, LINES, day=TODAY, load_id="x", seal="night")
        die_at(":0", site.load, OTHER, day=TODAY, load_id="x", correct=True)
        site.load([("late", "a", 1)], day=YESTERDAY, seal="night")
        assert not sealed(site, "night")
        site.load(OTHER, day=TODAY, load_id="x", correct=True)
        assert sealed(site, "night")


def test_a_load_says_that_another_holds_its_label(at_a_site, die_at):
    @at_a_site
    def story(site):
        declare(site)
        die_at(":2", site.load, LINES, load_id="first", seal="night")
        assert site.load(OTHER, load_id="late", seal="night").seal_held
        assert not site.load(OTHER, load_id="late").seal_held
        assert not site.load(LINES, load_id="first", seal="night").seal_held

"""examples/nightly.sh, as cron runs it. `python -m tests.scenarios.nights` is the long form."""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.scenarios.nights import SCRIPT, Nights


def test_eventful_nights_each_match_exact_pca_of_their_window(tmp_path):
    with Nights(tmp_path, window_days=2).running("open", "none") as nights:
        nights.night(["items", "loader", "rerun", "correction"])
        nights.night(["quiet", "bot", "items", "cut"])
        nights.night(["add", "retire", "erasure"])


def test_the_script_goes_on_only_where_that_is_right(tmp_path):
    with Nights(tmp_path, window_days=2).running("private", "none") as nights:
        nights.night(["quiet", "bot", "items"])
        nights.farspan("amsterdam", "dataset", "create", "plain", "--items", tmp_path / "items.txt")

        def script(site, night, *model, dataset="plain", folder=tmp_path, **options):
            return nights.run(site, SCRIPT, dataset, folder, night, *model, **options)

        def export(night, name, text):
            (tmp_path / night).mkdir()
            (tmp_path / night / name).write_text(text)

        # A failed export, or a mistyped folder, is not a quiet night.
        export("failed", "plays.csv", "")
        export("unfinished", "_temporary", "")
        export("calm", "_SUCCESS", "")
        script("boston", "failed", code=2)
        script("boston", "unfinished", code=75)
        script("boston", "elsewhere", folder=tmp_path / "mistyped", code=2)
        script("boston", "calm", role="loader")

        # A loader adds items away from the owner too, unless it is told to skip them.
        export("new", "plays.csv", "user,item,count\nann,track 1,2\nann,bootleg,1\nbo,bootleg,1\n")
        skipping = "--any-day", "--unknown-items", "skip"
        assert "left out 2 entries" in script("amsterdam", "new", *skipping, role="loader")
        assert "added 1 item " in script("boston", "new", "--any-day", role="loader")
        assert "not loaded twice" in script("amsterdam", "new", role="loader")
        assert "not loaded twice" in script("boston", "new", role="loader")
        held = json.loads(nights.farspan("boston", "dataset", "show", "plain", "--json"))
        assert [seal["label"] for seal in held["seals"]] == ["calm", "new"]

        # An export that comes after the next night's must not take its users' rows back.
        export("2020-01-01", "plays.csv", "user,item,count\nann,track 1,3\n")
        export("2020-01-02", "plays.csv", "user,item,count\nann,track 1,4\n")
        script("boston", "2020-01-02")
        script("boston", "2020-01-01", code=2)

        # A job that a person cancels stays cancelled. One that a change of sites ends does not.
        def waiting(night, code):
            quiet = partial(script, dataset="plays")
            quiet("boston", night, "--allow-empty")
            home = pool.submit(quiet, "amsterdam", night, "taste", "--allow-empty", code=code)
            nights.until(f"taste-{night}", [home], lambda status: status["waiting_for"])
            return home

        with ThreadPoolExecutor() as pool:
            home = waiting("cancelled", code=3)
            nights.farspan("amsterdam", "job", "cancel", "taste-cancelled")
            home.result()
            home = waiting("retired", code=0)
            for site in ("amsterdam", "boston"):
                nights.farspan(site, "site", "retire", "chennai")
            assert "taste-retired.2: committed" in home.result()
        manifest = json.loads(nights.farspan("boston", "version", "show", "taste"))
        assert manifest["empty_sites"] == ["amsterdam", "boston"]

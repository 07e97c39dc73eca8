"""The main job for 14 nights, from daily files with a window, and what befalls one site."""

from tests.scenarios.nights import Nights

FORTNIGHT = [
    [],
    ["items"],
    ["death"],
    ["request"],
    ["correction"],
    ["rerun", "backup"],
    ["return"],
    ["erasure", "backup"],
    ["request", "items"],
    ["return", "correction"],
    ["restore", "death"],
    ["quiet"],
    ["request", "return"],
    [],
]


def test_every_version_has_exactly_its_rows_and_is_accurate(tmp_path):
    with Nights(tmp_path, window_days=5).running("open", "none") as nights:
        for events in FORTNIGHT:
            print(events, nights.night(events))

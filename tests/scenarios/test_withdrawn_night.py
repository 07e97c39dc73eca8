"""examples/nightly.sh, when a night is exported again and now has no rows."""

from tests.scenarios.nights import SCRIPT, Nights


def test_an_export_without_files_takes_the_place_of_the_first(tmp_path):
    with Nights(tmp_path, window_days=2).running("open", "none") as nights:
        nights.farspan("amsterdam", "dataset", "create", "plain", "--columns", 2)
        (night := tmp_path / "monday").mkdir()
        (night / "_SUCCESS").touch()
        (night / "0.csv").write_text("user,item\nbot,1\n")
        assert "saved 1 rows" in nights.run("amsterdam", SCRIPT, "plain", tmp_path, "monday")
        (night / "0.csv").unlink()
        assert "takes the place" in nights.run("amsterdam", SCRIPT, "plain", tmp_path, "monday")

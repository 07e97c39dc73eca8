"""Another site's item names cannot steer the terminal, or shift the lines."""

from types import SimpleNamespace

from farspan.cli import rows


def test_each_item_is_one_line_without_control_codes(monkeypatch, capsys):
    names = ["two\nlines", "\x1b[2Jwiped", "caf\xe9\xa0\u200d\\n", "last"]
    monkeypatch.setattr(rows, "_client", lambda _: SimpleNamespace(catalogue=lambda _: names))
    rows.list_items("d")
    assert capsys.readouterr().out.splitlines() == [r"two\nlines", r"\x1b[2Jwiped", *names[2:]]

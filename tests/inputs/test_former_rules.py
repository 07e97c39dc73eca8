"""Earlier releases' log entries keep their outcome, and their loads count for today's rules."""

from contextlib import contextmanager, nullcontext

import pytest
from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.sitelog.table import Table
from tests.inputs.site import TODAY, YESTERDAY, ago

LINE = [("ann", "a", 1)]
FIELDS = {"0.10.0": ("declared", "remembers", "by_loads"), "0.11.0": ("by_loads",)}


@contextmanager
def former_entries(monkeypatch, release="0.10.0", **asked):
    """Without the fields that select the present rules."""
    propose = Table.propose

    def as_before(table, command, *arguments, **options):
        fields = {name: False for name in FIELDS[release] if hasattr(command, name)}
        if "by_loads" in fields and hasattr(command, "request"):
            fields["request"] = replace(command.request, **asked)
        return propose(
            table, replace(command, **fields) if fields else command, *arguments, **options
        )

    with monkeypatch.context() as patch:
        patch.setattr(Table, "propose", as_before)
        yield


def restart(site):
    site.call(site.nodes.restart(*site.nodes.nodes))


def test_what_they_accepted_and_refused_stays_so(site, monkeypatch):
    site.declare()
    with former_entries(monkeypatch):
        site.load(LINE, load_id="export", as_of=YESTERDAY)
        site.load(LINE, load_id="mistyped", as_of="2096-01-05")
        site.load(LINE, op="add", load_id="late", as_of=ago(3))
        site.load(LINE, op="add", load_id="undated", night=True)
        with pytest.raises(Conflict):
            site.load(LINE, op="add", load_id="twice", as_of=ago(3))
        site.load(LINE, op="add", load_id="meant", as_of=ago(3), any_day=True)
    restart(site)
    site.check(4 * LINE)
    with pytest.raises(Conflict, match="--again"):
        site.load(LINE, op="add", load_id="new", as_of=TODAY)
    with pytest.raises(Conflict, match=f"has the export of {YESTERDAY}"):
        site.load(LINE, op="add", load_id="new", as_of=ago(2), again=True)
    site.load(LINE, op="add", load_id="late", as_of=ago(3))
    site.load(LINE, op="add", load_id="new", as_of=TODAY, again=True)
    site.check(5 * LINE)


def test_a_day_took_equal_lines_twice_but_not_from_the_same_files(site, monkeypatch):
    def add(load_id, origin):
        with former_entries(monkeypatch, origin=origin):
            site.load(LINE, op="add", load_id=load_id, day=TODAY)

    site.declare(TODAY)
    add("first", "a1"), add("second", "b2")
    with pytest.raises(Conflict):
        add("third", "a1")
    restart(site)
    site.check(2 * LINE)


def test_an_id_that_they_forgot_loaded_again(site, monkeypatch):
    monkeypatch.setattr("farspan.rows.commands.loads.KEPT_LOADS", 1)
    site.declare()
    with former_entries(monkeypatch):
        for load_id in "first", "second", "first":
            site.load(LINE, op="add", load_id=load_id)
    restart(site)
    site.check(3 * LINE)


def test_what_0_11_0_took_twice_stays_and_counts_for_a_third_load(site, monkeypatch):
    site.declare(TODAY)
    with former_entries(monkeypatch, "0.11.0"):
        site.load(LINE, day=YESTERDAY, full=True)
        site.load(LINE, op="add", load_id="night", day=YESTERDAY)
        site.load(LINE, day=TODAY)
        with pytest.raises(Conflict):
            site.load(LINE, op="add", load_id="twice", day=YESTERDAY)
    restart(site)
    site.check(3 * LINE)
    with pytest.raises(Conflict, match="--again"):
        site.load(LINE, day=ago(2))


@pytest.mark.parametrize("export", [ago(2), YESTERDAY])
def test_a_replace_of_0_11_0_can_become_an_addition_after_the_others(site, monkeypatch, export):
    night = {"load_id": "night", "as_of": YESTERDAY}
    site.declare()
    with former_entries(monkeypatch, "0.11.0"):
        site.load([("ann", "a", 5)], as_of=export), site.load(LINE, **night)
    with pytest.raises(Conflict) if export == YESTERDAY else nullcontext():
        site.load(LINE, op="add", correct=True, **night)
    site.check(LINE if export == YESTERDAY else [("ann", "a", 6)])

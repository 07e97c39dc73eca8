"""New items at sites that do not own the dataset."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from farspan import Client
from farspan.cli import main
from farspan.errors import Forbidden
from farspan.inputs.options import ReadOptions
from farspan.sim.federation import Federation
from tests.inputs.support import write


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("sim"), sites=["a", "b", "c"], wan=None) as federation:
        yield federation


def declare(federation, name, **columns):
    owner = Client(federation.connect("a"))
    owner.rows.create_dataset(name, **columns)
    owner.jobs.wait_dataset_declared(name)
    return owner


def test_all_sites_add_items_at_once_and_agree_on_their_order(federation, tmp_path):
    owner = declare(federation, "named", items=["old"])

    def load(site):
        path = write(tmp_path, f"{site}.csv", f"user,item\nu,old\nu,shared\nu,only {site}\n")
        return Client(federation.connect(site)).ingest("named", path, unknown_items="add")

    with ThreadPoolExecutor(3) as pool:
        assert [loaded.entries for loaded in pool.map(load, "abc")] == [3, 3, 3]
    owner.jobs.wait_dataset_declared("named")
    first, *others = (Client(federation.connect(site)).rows.catalogue("named") for site in "abc")
    assert sorted(first) == ["old", "only a", "only b", "only c", "shared"]
    assert others == [first, first]


def test_integer_columns_are_skipped_or_widened(federation, tmp_path):
    owner = declare(federation, "numbered", columns=3)
    other, path = Client(federation.connect("b")), write(tmp_path, "a.csv", "user,item\nu,3\nu,7\n")
    options = {"options": ReadOptions(index_base=1)}
    assert other.ingest("numbered", path, unknown_items="skip", **options).left_out == {"6": 1}
    loaded = other.ingest("numbered", path, unknown_items="add", **options)
    assert (loaded.entries, loaded.columns_added, owner.rows.dataset("numbered").columns) == (
        2,
        4,
        7,
    )


def test_only_an_admin_sends_names_to_the_owner(federation, tmp_path, capsys):
    owner = declare(federation, "guarded", items=["old"])
    with pytest.raises(Forbidden, match="admin"):
        Client(federation.connect("b", "loader")).rows.add_items("guarded", ["new"])
    assert owner.rows.catalogue("guarded") == ["old"]
    names, profile = (
        write(tmp_path, "items.txt", "old\nnew \n  \n"),
        federation.profile("b", "admin"),
    )
    with pytest.raises(SystemExit):
        main(["dataset", "extend", "guarded", f"--items={names}", f"--profile={profile}", "--json"])
    assert json.loads(capsys.readouterr().out)["columns"] == 2
    assert owner.rows.catalogue("guarded") == ["old", "new"]

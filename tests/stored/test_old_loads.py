"""Only a dataset's 100,001st load makes it keep these traces, so no archive has any."""

from datetime import date

from msgspec.structs import replace

from farspan.rows.api import Dataset, Load
from farspan.rows.state import Ledger
from farspan.rows.table import old_loads

TRACES_OF_0_11_0 = {
    213: "52b51b1e950e540ba1630daed313e10007000000000000006300000000000000",
    159: "f16e5c28df242987020000000000000003000000000000000100000000000000",
    243: "55fb569929617bc9000000000000000000000000000000000000000000000000",
    717: "2988f41449f30edf000000000000000000000000000000000000000000000000",
}


def test_an_old_load_is_known_by_its_stored_traces():
    ledger = Ledger(Dataset(name="d", owner="east", columns=1))
    ledger.forgotten = {at: bytearray.fromhex(each) for at, each in TRACES_OF_0_11_0.items()}
    lines = {"content": "c0" * 8, "checksum": "5e" * 8, "day": date(2020, 1, 6)}
    repeat = Load(id="monday", ticket="new", op="add", index=500, columns=1, **lines)
    first = replace(repeat, index=7, time_us=99, rows=2, entries=3, erased_rows=1)
    assert old_loads.repeated_by(ledger, repeat) == first
    for history in None, "week":
        assert old_loads.would_double(ledger, replace(repeat, id="tuesday", history=history))

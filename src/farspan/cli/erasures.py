"""``farspan rows erase``, ``erasures`` and ``readmit``."""

import re
import time
from datetime import date
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from farspan.cli.common import JsonOption, ProfileOption, connect, note, show, table
from farspan.cli.rows import read_lines, rows, when
from farspan.errors import BadInput, Conflict, NotReady
from farspan.units import describe_count

if TYPE_CHECKING:
    from farspan.client.rows import RowsClient
    from farspan.rows.api import Erasure, Receipt

POLL_S = 0.5
HEADER = ["erasure", "keys", "found", "deadline", "state"]

app = typer.Typer()  # its commands belong to `rows`

KeysFile = Annotated[Path | None, Option(help="A file with one key on each line, or a .json list.")]


@rows.command()
def erase(
    words: Annotated[
        list[str] | None,
        Argument(metavar="DATASET KEY...", help="With --all-datasets, only the keys."),
    ] = None,
    keys_file: KeysFile = None,
    all_datasets: Annotated[
        bool, Option("--all-datasets", help="Erase the keys from every dataset at this site.")
    ] = False,
    within_hours: Annotated[
        float, Option(min=0, help="The deadline. After half of it, earlier jobs may be refused.")
    ] = 24,
    wait_s: Annotated[float, Option(help="Wait this long for every disk to confirm.")] = 0,
    batch_id: Annotated[
        str | None, Option("--id", help="Name the erasure, so that a repeat finds the first.")
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Erase users' rows at your site.

    The rows leave every later job at once, and every disk by a deadline. Their keys are excluded
    from every load until `rows readmit`.
    """
    from farspan.client.rows import RowsClient

    client, words, within_s = RowsClient(connect(profile)), words or [], within_hours * 3600
    if all_datasets:
        _check_no_dataset(client, words)
        keys = _keys(words, keys_file)
        receipts = client.erase_from_all(keys, within_s, batch_id, verbatim_ids=True)
    elif words:
        keys = _keys(words[1:], keys_file)
        receipts = {words[0]: client.erase(words[0], keys, within_s, batch_id, verbatim_ids=True)}
    else:
        raise BadInput("name a dataset, or pass --all-datasets")
    for name in receipts if batch_id else ():
        check_still_erased(client, name, len(set(keys)) - _count_erased(client, name, keys))

    give_up_s = time.monotonic() + wait_s
    found = {name: _follow(client, receipt, give_up_s) for name, receipt in receipts.items()}
    for name, erasure in found.items():
        if wait_s and not erasure.done:
            raise NotReady(
                f"erasure {erasure.batch_id} of {name} is saved, but is {_state(erasure)}"
            )
    lines = [[name, *_line(erasure)] for name, erasure in found.items()]
    show(found if all_datasets else found[words[0]], as_json, table(["dataset", *HEADER], lines))
    for name in (name for name, receipt in receipts.items() if not receipt.index):
        note(f"nothing has changed, since a deleted dataset {name} took this very erasure")
    if all(receipt.found == 0 for receipt in receipts.values()):
        note(f"none of the keys had a row at site {client.site}; check their spelling and the site")


@rows.command()
def erasures(dataset: str, profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List erasures, their deadlines, and the nodes that have yet to confirm them."""
    from farspan.client.rows import RowsClient

    found = RowsClient(connect(profile)).holdings(dataset).erasures
    show(found, as_json, table(HEADER, [_line(erasure) for erasure in found]))


@rows.command()
def readmit(
    dataset: str,
    from_day: Annotated[
        str,
        Option("--from", metavar="YYYY-MM-DD", help="The first day whose lines count again."),
    ],
    keys: Annotated[list[str] | None, Argument(help="Row keys.")] = None,
    keys_file: KeysFile = None,
    purged: Annotated[
        bool, Option("--purged", help="State that the erased lines are gone from your exports.")
    ] = False,
    readmission_id: Annotated[
        str | None, Option("--id", help="Name the readmission, so that a repeat finds the first.")
    ] = None,
    after: Annotated[
        list[str] | None, Option(metavar="ID", help="After a restore: an erasure that is older.")
    ] = None,
    before: Annotated[
        list[str] | None,
        Option(metavar="ID", help="After a restore: an erasure that is newer."),
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Accept erased keys again.

    Their lines count in the loads whose --day or --as-of is the given day or later.
    Without a window, loads that replace rows take them only with --purged.
    """
    from farspan.client.rows import RowsClient

    client = RowsClient(connect(profile))
    keys = _keys(keys or [], keys_file)
    named = dataset, keys, from_day, readmission_id
    done = client.readmit(*named, purged=purged, after=after or (), before=before or ())
    since = f"from {done.from_day} on"
    if readmission_id:
        undone = _count_erased(client, dataset, keys, done.from_day) - done.overruled
        _check_not_undone(client, dataset, undone, "readmitted", "erasure or readmission")
        eve = date.fromordinal(max(done.from_day.toordinal() - 1, 1))
        barred = _count_erased(client, dataset, keys, eve) - done.overruled
        if (earlier := done.found - barred) > 0:
            since = f"before; a later readmission has given {earlier:,} of them an earlier day"
    lines = [f"{dataset}: readmitted {done.found:,} of {done.keys:,} keys {since}"]
    if done.overruled:
        lines.append(f"{done.overruled:,} stay erased, since they were erased again later")
    if done.found + done.overruled < done.keys:
        lines.append(
            f"the others were not erased at site {client.site}, so nothing changes for them"
        )
    show(done, as_json, "\n".join(lines))
    if done.unpurged and done.found:
        note(
            "only additions (--op add) take these keys, since other exports may still have their "
            "erased lines; delete those at the source, and then readmit the keys with --purged"
        )


def check_still_erased(client: "RowsClient", dataset: str, readmitted: int) -> None:
    _check_not_undone(client, dataset, readmitted, "erased", "readmission")


def _check_not_undone(client: "RowsClient", dataset: str, keys: int, aim: str, cause: str) -> None:
    """A repeat changes nothing, so it must not pass for a new request. A recovery asks for it."""
    if keys > 0:
        problem = (
            f"this leaves {describe_count(keys, 'key')} not {aim} in dataset {dataset}, since the "
            f"request with this --id was followed by a later {cause}; if this is a new request, "
            "give it another --id"
        )
        if not client.holdings(dataset).replaying:
            raise Conflict(problem)
        note(problem)


def _count_erased(client: "RowsClient", dataset: str, keys: list[str], day: date = date.max) -> int:
    return len(client.erased(dataset, list(set(keys)), day) or ())


def _check_no_dataset(client: "RowsClient", keys: list[str]) -> None:
    if keys and keys[0] in {dataset.name for dataset in client.datasets()}:
        raise BadInput(
            f"{keys[0]!r} is a dataset, but --all-datasets takes only keys; "
            "leave it out, or if it is a key too, give the keys with --keys-file"
        )


def _keys(named: list[str], path: Path | None) -> list[str]:
    """Stray characters would make another key, and leave the row that was meant behind."""
    listed = read_lines(path) if path else []
    if path and path.suffix.lower() != ".json":
        for key in listed:
            if key != key.strip().strip('"') or re.fullmatch(r"'.*'|.*[\t,;].*", key):
                raise BadInput(
                    f"{path}: the key {key!r} has a space, a quote or a separator; "
                    "remove that, or if it is part of the key, give the keys as a .json list"
                )
    if not (named or listed):
        raise BadInput("name at least one key, or pass --keys-file")
    _check_undamaged(named if path and path.suffix.lower() == ".json" else named + listed)
    return named + listed


def _check_undamaged(keys: list[str]) -> None:
    from farspan.inputs.spelling import doubt_about_keys
    from farspan.rows.texts import Texts

    (texts := Texts.of(keys)).check("row key")
    if doubt := doubt_about_keys(texts):
        raise BadInput(
            f"{doubt}; correct it, or if it was loaded just so, "
            "give the keys as a .json list with --keys-file"
        )


def _follow(client: "RowsClient", receipt: "Receipt", give_up_s: float) -> "Erasure":
    """Its progress, once it is done or the time is up. A site forgets those that are long done."""
    from farspan.rows.api import Erasure

    deadline_us = receipt.erased_by_us or 0
    long_done = Erasure(receipt.batch_id, receipt.rows, deadline_us, True, [], receipt.found)
    while True:
        listed = client.holdings(receipt.dataset).erasures
        erasure = next((each for each in listed if each.batch_id == receipt.batch_id), long_done)
        if erasure.done or time.monotonic() >= give_up_s:
            return erasure
        time.sleep(POLL_S)


def _line(erasure: "Erasure") -> list[object]:
    found = "not counted" if erasure.found is None else erasure.found
    deadline = when(erasure.deadline_us) if erasure.deadline_us else "not kept"
    return [erasure.batch_id, erasure.rows, found, deadline, _state(erasure)]


def _state(erasure: "Erasure") -> str:
    if erasure.done:
        return "done"
    waiting = f"waiting for {', '.join(erasure.waiting_for)}"
    return (waiting if erasure.rewritten else "still on disk") + ", and overdue" * erasure.overdue

"""The files that the tables name. This is all that backups know of those tables."""

import hashlib
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from farspan.backup.api import Reached
from farspan.backup.manifest import Item
from farspan.rows.state import Ledger, State
from farspan.versions.state import Versions


class Stored(NamedTuple):
    item: Item
    name: str  # a row file's id, or a block's file name
    copies: dict[str, str]  # node -> the name of its copy


def stored_files(rows: State, versions: Versions) -> Iterator[Stored]:
    for name, file in rows.files.items():
        yield Stored(Item("rows", file.digest), name, file.copies)
    for held in versions.every():
        for digest, name, nodes in zip(
            held.manifest.digests, held.files(), held.holders, strict=True
        ):
            yield Stored(Item("version", digest), name, dict.fromkeys(nodes, name))


def row_copies(rows: State) -> frozenset[str]:
    return frozenset(copy for file in rows.files.values() for copy in file.copies.values())


def version_jobs(versions: Versions) -> set[str]:
    """Nodes keep blocks by the job that wrote them."""
    return {held.manifest.job for held in versions.every()}


def copy_name(stored: Stored, node: str, epoch: int) -> str:
    """The same at each attempt, so that a restore that is run again finds what it has written."""
    if stored.item.kind != "rows":
        return stored.name
    return f"{epoch}-{hashlib.sha256(f'{stored.name} {node}'.encode()).hexdigest()[:24]}"


def relocate(
    rows: State, versions: Versions, holders: Mapping[str, Sequence[str]], epoch: int
) -> None:
    """Point the tables at restored copies. `holders` goes by `Stored.name`."""
    for name, file in rows.files.items():
        stored = Stored(Item("rows", file.digest), name, {})
        file.copies = {node: copy_name(stored, node, epoch) for node in holders[name]}
        file.damaged = []
    rows.epoch = max(rows.epoch, epoch) + 2  # so that any copy that is not named is swept at once
    for held in versions.every():
        held.holders = [sorted(holders[name]) for name in held.files()]


def reached(rows: State) -> dict[str, Reached]:
    def of(ledger: Ledger) -> Reached:
        sent = (r for r in reversed(ledger.receipts.values()) if not r.load and r.op != "erase")
        bars = (bar.id for bar in reversed(ledger.bars) if bar.id)
        batch = next(sent, None)
        return Reached([*ledger.committed], batch.batch_id if batch else None, next(bars, None))

    return {name: of(ledger) for name, ledger in sorted(rows.ledgers.items())}


def own_data(rows: State) -> Iterator[str]:
    """What a restore would destroy, and no other site has."""
    for name, ledger in rows.ledgers.items():
        if ledger.receipts or ledger.segments or ledger.bars or ledger.quarantines:
            yield f"loads or erasures of dataset {name}"

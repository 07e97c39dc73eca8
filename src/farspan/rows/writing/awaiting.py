"""Lets entries wait for their items, and says which items' names may leave the site."""

import numpy as np

from farspan.rows import holders
from farspan.rows.api import Extension, Names
from farspan.rows.catalogue import Catalogues
from farspan.rows.commands.datasets import Offer, SetHolders
from farspan.rows.storage.store import Store
from farspan.rows.table import lone_items
from farspan.specs import MAX_COLUMNS


async def await_items(
    store: Store, catalogues: Catalogues, dataset: str, wanted: Names
) -> list[int | None]:
    """As `Catalogues.await_items`. Unless the site is open, it also notes who has them."""
    numbers = await catalogues.await_items(dataset, wanted.names, wanted.verbatim)
    places = [at for at, number in enumerate(numbers) if number is not None]
    if places and wanted.marks and store.host.config.policy != "open":
        ledger, new = store.state.ledger(dataset), np.zeros(len(places), lone_items.NOTE)
        new["tag"] = np.frombuffer(wanted.holders, np.uint8)[places]
        new["mark"] = np.frombuffer(wanted.marks, holders.MARK)[places]
        own = np.array([numbers[at] for at in places], np.int32)
        lines = await store.host.io(lone_items.Lines.of, ledger, wanted)
        chosen = lone_items.places_for(lone_items.notes_of(ledger, own), new, lines)
        if (is_news := chosen >= 0).any():
            packed = (lone_items.NOTES * own + chosen).astype("<i4")[is_news], new[is_news]
            generation = ledger.dataset.generation
            await store.table.propose(
                SetHolders(dataset, generation, *(e.tobytes() for e in packed))
            )
    return numbers


async def may_leave(
    store: Store, catalogues: Catalogues, dataset: str, wanted: Names
) -> list[bool]:
    """At an open site, a name that some user has. At any other, one that two users have had.

    Those are users of this load, or of the committed loads that will still count beside it.
    """
    tags = np.frombuffer(wanted.holders or bytes(len(wanted.names)), np.uint8)
    if store.host.config.policy == "open":
        return [bool(tag) for tag in tags]
    both = tags
    if wanted.marks:  # an earlier loader does not say which loads it takes the place of
        await store.host.log.sync()
        numbers, ledger = (
            await catalogues.awaited_numbers(dataset, wanted.names),
            store.state.ledger(dataset),
        )
        lines = await store.host.io(lone_items.Lines.of, ledger, wanted)
        known = lone_items.tags_in(lone_items.notes_of(ledger, numbers), lines.lasting)
        both = holders.joined(known, tags)
    return [bool(each) for each in (both == holders.SEVERAL) & (tags != holders.NOBODY)]


async def offer(store: Store, catalogues: Catalogues, dataset: str, wanted: Extension) -> None:
    """Keep a load's new columns for the dataset's owner, which cannot add them now."""
    generation, numbers = store.state.ledger(dataset).dataset.generation, list[int | None]()
    if wanted.names:
        numbers = await catalogues.await_items(dataset, wanted.names, wanted.verbatim)
    own = np.array([number for number in numbers if number is not None], "<i4").tobytes()
    await store.table.propose(Offer(dataset, generation, own, wanted.columns or 0))


async def next_offer(store: Store, catalogues: Catalogues, dataset: str) -> Extension | None:
    """Some of the offered columns that the dataset still lacks. It forgets those that it has."""
    ledger = store.state.ledger(dataset)
    if not ledger.offered:
        return Extension(columns=ledger.offered_columns) if ledger.offered_count else None
    numbers = np.frombuffer(ledger.offered, "<i4")
    lacks = (await catalogues.awaited_columns(dataset))[numbers] == MAX_COLUMNS
    if taken := numbers[~lacks].tobytes():
        await store.table.propose(Offer(dataset, ledger.dataset.generation, taken, taken=True))
    if not lacks.any():
        return None
    piece, names = await catalogues.awaited_names(dataset, numbers[lacks])
    return Extension(names=sorted(names), verbatim=not piece.trimming)

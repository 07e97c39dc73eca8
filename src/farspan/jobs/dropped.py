"""What a restored site took or listed in a dataset, before it heard that this was deleted."""

from collections.abc import Iterator

from farspan.jobs.lost_erasures import NAMED
from farspan.jobs.site import SiteServices
from farspan.rows.state import Ledger


def not_back(site: SiteServices) -> Iterator[str]:
    """What the next dataset of the name lacks of that, each with the way on."""
    rows, recovery = site.rows.store.state, site.state.recovery
    for name, loads in recovery.dropped.items():
        if missing := _unsaved(rows.ledgers.get(name), loads):
            yield (
                f"site {site.name} has dropped load {', '.join(missing[:NAMED])}, which it took "
                f"before it heard that dataset {name} was deleted; send it to the next dataset "
                f"{name} under that --id, with any that `site restore` listed and that belong there"
            )
    for name in sorted(recovery.unquarantined.keys() & rows.ledgers):
        repeated = {each.row_id for each in rows.ledger(name).quarantines}
        yield from (
            f"site {site.name} has dropped the quarantine of row {each.row_id} "
            f"({each.reason or 'no reason given'}) with the deleted dataset {name}; repeat it"
            for each in recovery.unquarantined[name]
            if each.row_id not in repeated
        )
    for listed in recovery.listed:
        name = listed.dataset.name
        anew = rows.deletion(name).covers(listed.dataset) and name in rows.ledgers
        untold = anew and name not in recovery.dropped
        if untold and (missing := _unsaved(rows.ledger(name), listed.loads)):
            yield (
                f"`site restore` listed load {missing[-1]}, but dataset {name} was deleted and "
                "declared again; run that command again, and repeat what it no longer lists"
            )


def _unsaved(ledger: Ledger | None, loads: list[str]) -> list[str]:
    saved = {*ledger.committed, *ledger.receipts} if ledger else set()
    return [load for load in loads if load not in saved]

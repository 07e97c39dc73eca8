"""Keeps machines that a restore has replaced from changing anything at another site.

Every call says how many setbacks its site has had. Replaced machines know of fewer than a site that
has met their heirs, and never get a later epoch confirmed (journal/bug-old-machines-were-heard.md).
"""

from farspan.border.responder import claimed_setbacks
from farspan.errors import Unavailable
from farspan.jobs.history import History

HEARD_ANYWAY = frozenset(
    f"jobs.{name}"
    for names in (
        ("history", "standing", "brief", "brief_me"),  # by which a site gets its epoch confirmed
        ("notes", "stray_notes"),  # of what replaced machines have acknowledged
        ("choices",),  # its handler only answers them
        ("inventory", "dataset_piece", "finished", "exposure", "manifest", "block"),
        ("recall_notes", "recall_erasures", "erasure_page", "model_of", "was_refused"),
    )
    for name in names
)
"""The calls that need no confirmed epoch. The last two lines only read."""


def setbacks_for(history: History, peer: str) -> int:
    """What this site claims in a call to another."""
    told = history.told_to(peer)
    return told.confirmed.epoch + len(history.losses) * (told.confirmed.epoch == told.offered.epoch)


def is_outdated(history: History, peer: str) -> bool:
    """In a call's handler. It also holds for new machines, until this site has confirmed them."""
    return claimed_setbacks.get() < sum(history.heard_from(peer).setbacks)


def check_current(history: History, site: str, peer: str) -> None:
    if is_outdated(history, peer):
        raise Unavailable(
            f"site {site} knows of a later past of site {peer} than these machines have, so they "
            "may have been replaced; see `farspan status`"
        )

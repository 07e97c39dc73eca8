"""Says in words why a node cannot use the site log, and what an operator can do."""

from farspan.sitelog.core import Core
from farspan.sitelog.keepers import is_awaited

RECOVER = "`farspan node recover`"


def diagnose(core: Core, disk_error: str | None) -> str | None:
    if disk_error:
        return f"node {core.node} {disk_error}; free some space or replace the disk"
    if core.leader is not None:
        return f"node {core.node} is about to become a keeper" if _awaited(core) else None
    election = core.election
    if election is None or election.voting:
        return "the site is electing a leader"
    if any(reply.verdict == "have_leader" for reply in election.replies.values()):
        return (
            f"the site has a leader, but it does not reach node {core.node}; check the network "
            "between them, and that the node is a member (`farspan node add`)"
        )
    asked = election.needed() & election.audience(core.node, forced=False)
    if missing := ", ".join(sorted(asked - election.replies.keys())):
        if core.journal.last == 0:
            return f"node {core.node} has an empty log and waits for {missing} to start"
        return (
            f"the site has no leader and waits for {missing}; start them, or if they are gone "
            f"for good, run {RECOVER}. If they are running, `farspan node check` for "
            f"{core.node} says why they do not answer it"
        )
    if lost := ", ".join(election.lost_disks()):
        return (
            f"keepers {lost} have all lost their disks, so the latest entries may be gone; "
            f"put a disk back, or accept that with {RECOVER}"
        )
    return "the site is electing a leader"


def _awaited(core: Core) -> bool:
    """Whether the site needs this node as a keeper before it can spare another node."""
    roster = core.journal.open_rosters()[-1]
    if core.node in roster.keepers:
        return roster.keepers[core.node] != core.incarnation
    return is_awaited(roster, core.node)

"""What nodes find when they examine themselves."""

from collections.abc import Iterator

from msgspec import Struct


class Checkup(Struct, frozen=True, kw_only=True):
    """What a node finds."""

    write_error: str | None
    write_wait_s: float  # how long a small write has been unfinished
    unreached: list[str]  # live nodes that do not answer it
    log: str | None  # what its copy of the site log waits for
    running_share: float  # of its timers, those that it got to in time
    idle: bool  # its threads did next to nothing, so its open tasks wait for others
    write_s: float = 0.0  # what its last writes took, as a rule
    missing_disk: str | None = None  # why it confirms no erasure, and spills no job

    @property
    def disk_trouble(self) -> str | None:
        """As it reads after the node's name."""
        if self.write_wait_s:
            return f"has waited {self.write_wait_s:.0f} s for a write to its disk"
        return self.write_error or (self.missing_disk and f"lacks a disk: {self.missing_disk}")


def parted(checkups: dict[str, Checkup]) -> Iterator[tuple[str, str]]:
    """The pairs of nodes that both answer the asker, but not each other."""
    pairs = {(min(a, b), max(a, b)) for a, each in checkups.items() for b in each.unreached}
    return (pair for pair in sorted(pairs) if checkups.keys() >= set(pair))

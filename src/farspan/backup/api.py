"""What clients and nodes say to each other about backups."""

from typing import Annotated

from msgspec import Meta, Struct, field

from farspan.specs import Name, Spec
from farspan.transport.api import Failure, Slot

POLL_S = 2.0  # how long a node waits for a backup or restore to end, before it reports progress


class S3(Spec, frozen=True, kw_only=True):
    """Arguments of `pyarrow.fs.S3FileSystem`. Each node's own environment fills the gaps."""

    access_key: str | None = None
    secret_key: str | None = None
    session_token: str | None = None
    region: str | None = None
    endpoint_override: str | None = None
    scheme: str | None = None


class Location(Spec, frozen=True, kw_only=True):
    """Where backups are kept. Nodes hold it in memory only."""

    path: Annotated[str, Meta(min_length=1)]  # an absolute folder, or `bucket/prefix`
    s3: S3 | None = None

    def __str__(self) -> str:
        return f"s3://{self.path}" if self.s3 else self.path


class Backup(Struct, frozen=True, kw_only=True):
    """What anybody who can read the store sees of a backup."""

    name: str
    site: str
    time_us: int  # by the site's clocks
    release: str = ""
    files: int = 0
    size_bytes: int = 0  # with the files that it shares with other backups
    unsettled: bool = False  # the site had a loss that was not settled, so it may lack rows
    slots: list[Slot] = []
    trouble: str | None = None  # why its manifest cannot be read

    def describe_keys(self) -> str:
        holders = ", ".join(dict.fromkeys(slot.holder for slot in self.slots))
        return f"backup {self.name}, which is encrypted for the keys that {holders} had at the time"


class BackupRequest(Spec, frozen=True, kw_only=True):
    location: Location
    keep_days: Annotated[float, Meta(ge=0, le=1e6)] | None = None  # None: keep every backup
    verify: bool = False  # read back the files that are already stored, and replace damaged ones


class RestoreRequest(Spec, frozen=True, kw_only=True):
    location: Location
    backup: Name | None = None  # None: the newest
    keys: dict[Name, bytes] = field(default_factory=dict)  # of backups that no node can open
    public_key: bytes = b""  # of the authority or node that opened those, and whose word counts
    trusted: bool = False  # the operator's word that only the site has written to the store


class Reached(Struct, frozen=True):
    """How far a restored dataset has got. Whatever came later must be repeated."""

    loads: list[str]  # their ids, oldest first
    last_batch: str | None  # that a program sent
    last_bar: str | None  # the id of its last erasure or readmission


class Report(Struct, frozen=True, kw_only=True):
    """How a backup or restore ended."""

    backup: Backup
    moved_files: int = 0  # uploaded, or written to nodes with every copy counted
    moved_bytes: int = 0
    pruned: list[str] = []  # backups
    datasets: dict[str, Reached] = {}  # after a restore
    notes: list[str] = []


class Progress(Struct, kw_only=True):
    phase: str = "waiting for another backup or restore"
    done_files: int = 0
    total_files: int = 0
    report: Report | None = None
    failure: Failure | None = None

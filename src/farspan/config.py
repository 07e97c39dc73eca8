"""The federation's configuration file, one node's view of it, and a client's profile."""

import datetime
import os
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from farspan.errors import BadInput
from farspan.specs import MAX_SITES, OPEN_POLICY, Name, Policy, Spec

FORMAT_VERSION = 1
COPIES = 2  # the nodes that hold each file of rows, block, message and line of the ledger
MIN_NODES = 3
MAX_NODES = 64
MIB = 2**20

Address = Annotated[str, Meta(pattern=r"\A(\[[0-9A-Fa-f:.]+\]|[A-Za-z0-9_.-]+):[0-9]{1,5}\Z")]
"""``host:port``, with an IPv6 host in brackets."""
Positive = Annotated[int, Meta(ge=1)]
T = TypeVar("T")


class Limits(Spec, frozen=True, kw_only=True):
    """What a node refuses at once."""

    max_request_bytes: Positive = 256 * MIB
    max_json_bytes: Positive = 64 * MIB
    max_buffered_bytes: Positive = 1024 * MIB  # request bodies in memory at one time
    max_connections: Positive = 4096
    max_queued_jobs: Positive = 64


class NodeEntry(Spec, frozen=True, kw_only=True):
    """One machine. What it leaves out comes from its site."""

    address: Address
    listen: Address | None = None  # where to bind, if not at ``address``
    data_dir: str | None = None
    threads: Positive | None = None
    memory_bytes: Positive | None = None


class SiteEntry(Spec, frozen=True, kw_only=True):
    """One site. Other sites read only its addresses and its certificate."""

    nodes: Annotated[dict[Name, NodeEntry], Meta(min_length=MIN_NODES, max_length=MAX_NODES)]
    policy: Policy | Literal["open"] = Policy()
    limits: Limits = Limits()
    threads: Positive | None = None  # default: every core
    memory_bytes: Positive | None = None  # default: half of the machine's memory
    keep_versions: Positive = 3  # of each model
    version_lease_s: Annotated[float, Meta(ge=0)] = 3600.0  # an older one is kept after a read
    # Another site's nodes at the addresses that reach them from here: site -> node -> address.
    routes: dict[Name, dict[Name, Address]] = msgspec.field(default_factory=dict)


class NodeConfig(Struct, frozen=True, kw_only=True):
    """Everything that one node needs to know, with defaults and paths resolved."""

    site: str
    node: str
    sites: list[str]  # sorted
    nodes: dict[str, str]  # this site's node -> address
    peers: dict[str, dict[str, str]]  # other site -> node -> address as seen from this site
    listen: str
    data_dir: Path
    key_file: Path  # this node's key and certificate
    ca_files: dict[str, Path]  # site -> its authority's certificates
    threads: int
    memory_bytes: int
    policy: Policy
    limits: Limits
    keep_versions: int
    version_lease_s: float
    failpoints: bool

    @property
    def address(self) -> str:
        return self.nodes[self.node]


class FederationConfig(Spec, frozen=True, kw_only=True):
    """The configuration file. Its paths are relative to the folder that holds it."""

    version: int = FORMAT_VERSION
    sites: Annotated[dict[Name, SiteEntry], Meta(min_length=1, max_length=MAX_SITES)]
    data_dir: str = "data"  # a node uses <data_dir>/<site>/<node>
    keys_dir: str = "keys"  # secret; <keys_dir>/<site>/<node>.pem
    trust_dir: str = "trust"  # public; <trust_dir>/<site>.pem
    failpoints: bool = False  # lets an admin crash the node: for tests only

    def __post_init__(self) -> None:
        owners: dict[object, str] = {}  # by site too, since two sites' private networks may overlap
        for site, home in self.sites.items():
            for node, entry in home.nodes.items():
                name = f"{site}/{node}"
                if (owner := owners.setdefault((site, split_address(entry.address)), name)) != name:
                    raise BadInput(f"nodes {owner} and {name} share the address {entry.address}")
        for site, home in self.sites.items():
            routed = {f"{other}/{node}" for other, nodes in home.routes.items() for node in nodes}
            if unknown := sorted(routed - set(owners.values())):
                raise BadInput(f"site {site} has routes to unknown nodes: {', '.join(unknown)}")

    def site_entry(self, site: str) -> SiteEntry:
        return _choose("site", site, self.sites)

    def ca_file(self, folder: Path, site: str) -> Path:
        return folder / self.trust_dir / f"{site}.pem"

    def site_keys_dir(self, folder: Path, site: str) -> Path:
        return folder / self.keys_dir / site

    def for_node(self, folder: Path, site: str, node: str) -> NodeConfig:
        """Resolve one node's settings, with paths under ``folder``."""
        home = self.site_entry(site)
        entry = _choose(f"node of site {site}", node, home.nodes)
        addresses = {
            name: {n: e.address for n, e in other.nodes.items()} | home.routes.get(name, {})
            for name, other in self.sites.items()
        }
        return NodeConfig(
            site=site,
            node=node,
            sites=sorted(self.sites),
            nodes=addresses.pop(site),
            peers=addresses,
            listen=entry.listen or entry.address,
            data_dir=folder / (entry.data_dir or Path(self.data_dir, site, node)),
            key_file=self.site_keys_dir(folder, site) / f"{node}.pem",
            ca_files={name: self.ca_file(folder, name) for name in self.sites},
            threads=entry.threads or home.threads or usable_cores(),
            memory_bytes=entry.memory_bytes or home.memory_bytes or machine_memory_bytes() // 2,
            policy=OPEN_POLICY if home.policy == "open" else home.policy,
            limits=home.limits,
            keep_versions=home.keep_versions,
            version_lease_s=home.version_lease_s,
            failpoints=self.failpoints,
        )


class Profile(Spec, frozen=True, kw_only=True):
    """A client's one file: where its site is, and its credentials as PEM text."""

    version: int = FORMAT_VERSION
    site: Name
    addresses: Annotated[list[Address], Meta(min_length=1)]
    expires: datetime.datetime | None = None  # repeats what the certificate says
    credentials: str
    authority: str


class _Versioned(Struct):
    version: int = FORMAT_VERSION


def read_file(path: Path, kind: type[T]) -> T:
    """Read a configuration or a profile: TOML, or JSON if its name ends in ``.json``."""
    decode = msgspec.json.decode if path.suffix == ".json" else msgspec.toml.decode
    try:
        fields = decode(path.read_bytes())
        version = msgspec.convert(fields, _Versioned).version
        if version != FORMAT_VERSION:
            raise BadInput(f"{path} has version {version}; this release reads {FORMAT_VERSION}")
        return msgspec.convert(fields, kind)
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: {error}") from error


def load_node(path: Path, site: str, node: str) -> NodeConfig:
    """Read the configuration file as one of its nodes."""
    return read_file(path, FederationConfig).for_node(path.absolute().parent, site, node)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if int(port) > 65535:
        raise BadInput(f"the port of {address} is above 65535")
    return host.strip("[]"), int(port)


def usable_cores() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def machine_memory_bytes() -> int:
    """The machine's memory, or its container's limit if that is less."""
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    try:
        return min(total, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    except (OSError, ValueError):
        return total


def _choose(what: str, name: str, entries: dict[str, T]) -> T:
    if name not in entries:
        raise BadInput(f"{name!r} is not a {what}; the configuration lists {', '.join(entries)}")
    return entries[name]

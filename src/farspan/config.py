"""The federation's configuration file, one node's view of it, and a client's profile."""

import codecs
import datetime
import math
import os
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar, get_args, get_origin

import msgspec
from msgspec import Meta, Struct

from farspan import cgroups
from farspan.errors import BadInput
from farspan.specs import MAX_SITES, NOISY, Name, Policy, Spec, old_policy_words, plain_words

FORMAT_VERSION = 1
MIN_NODES = 3
MAX_NODES = 256
MIB = 2**20
EXPOSURE_LIMIT = 10.0  # see journal/exposure-budget.md

_ADDRESS_PATTERN = r"\A(\[[0-9A-Fa-f:.]+\]|[A-Za-z0-9_.-]+):[0-9]{1,5}\Z"

Address = Annotated[str, Meta(pattern=_ADDRESS_PATTERN)]
"""``host:port``, with an IPv6 host in brackets."""
Positive = Annotated[int, Meta(ge=1)]
Port = Annotated[int, Meta(ge=1, le=65535)]
DeviceKind = Literal["cpu", "gpu"]
T = TypeVar("T")


class Limits(Spec, frozen=True, kw_only=True):
    """What a node refuses at once."""

    max_request_bytes: Positive = 256 * MIB
    max_json_bytes: Positive = 64 * MIB
    max_buffered_bytes: Positive = 1024 * MIB  # for open requests, if the budget allows it
    max_connections: Positive = 4096
    max_queued_jobs: Positive = 64
    max_background_bytes_per_day: Positive = 32 * 1024 * MIB  # to other sites, outside jobs


class NodeEntry(Spec, frozen=True, kw_only=True):
    """One machine. What it leaves out comes from its site."""

    address: Address
    listen: Address | None = None  # where to bind, if not at ``address``
    health_port: Port | None = None
    zone: Name | None = None  # the nodes that may fail with it; default: none
    data_dir: str | None = None
    threads: Positive | None = None
    memory_bytes: Positive | None = None
    device: DeviceKind | None = None

    def __post_init__(self) -> None:
        for address in filter(None, (self.address, self.listen)):
            split_address(address)


class SiteEntry(Spec, frozen=True, kw_only=True):
    """One site. Other sites read only its addresses and its certificate."""

    nodes: Annotated[dict[Name, NodeEntry], Meta(min_length=MIN_NODES, max_length=MAX_NODES)]
    copies: Annotated[int, Meta(ge=2, le=3)] = 2  # of rows, versions and the ledger
    policy: Policy = "private"
    exposure_limit: Annotated[float, Meta(ge=1e-6, le=1e9)] = EXPOSURE_LIMIT  # of each ledger
    epsilon: Annotated[float, Meta(ge=0.01, le=1e6)] | None = None  # its limit for a whole row
    rehearsal_seed: int | None = None  # replaces the site's secret, and so voids its privacy
    limits: Limits = Limits()
    threads: Positive | None = None  # default: every core that the process may use
    memory_bytes: Positive | None = None  # default: half of the memory that it may use
    device: DeviceKind = "cpu"
    health_port: Port | None = None  # for probes, without TLS; default: none
    keep_versions: Positive = 3  # of each model
    version_lease_s: Annotated[float, Meta(ge=0)] = 3600.0  # an older one is kept after a read
    max_model_age_s: Annotated[float, Meta(gt=0)] = 2 * 86_400.0  # from which `status` warns
    # Another site's nodes at the addresses that reach them from here: site -> node -> address.
    routes: dict[Name, dict[Name, Address]] = msgspec.field(default_factory=dict)

    def __post_init__(self) -> None:
        if self.epsilon and self.policy not in NOISY:
            raise BadInput(
                f'a site whose policy is "{self.policy}" adds no noise, so it has no `epsilon`'
            )


class NodeConfig(Struct, frozen=True, kw_only=True):
    """Everything that one node needs to know, with defaults and paths resolved."""

    site: str
    node: str
    sites: list[str]  # sorted
    nodes: dict[str, str]  # this site's node -> address
    zones: dict[str, str]  # this site's node -> its zone, if it has one
    copies: int
    peers: dict[str, dict[str, str]]  # other site -> node -> address as seen from this site
    listen: str
    health_listen: str | None
    data_dir: Path
    key_file: Path  # this node's key and certificate
    ca_files: dict[str, Path]  # site -> its authority's certificates
    threads: int
    memory_bytes: int
    device: DeviceKind
    policy: Policy
    exposure_limit: float
    epsilon: float | None
    rehearsal_seed: int | None
    limits: Limits
    keep_versions: int
    version_lease_s: float
    max_model_age_s: float
    failpoints: bool
    file: Path | None = None  # from which it was read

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
        listen, health_port = entry.listen or entry.address, entry.health_port or home.health_port
        if health_port == split_address(listen)[1]:
            raise BadInput(f"the health_port of node {node} is {health_port}, like its main port")
        return NodeConfig(
            site=site,
            node=node,
            sites=sorted(self.sites),
            nodes=addresses.pop(site),
            zones={name: each.zone for name, each in home.nodes.items() if each.zone},
            copies=home.copies,
            peers=addresses,
            listen=listen,
            health_listen=f"{listen.rpartition(':')[0]}:{health_port}" if health_port else None,
            data_dir=folder / (entry.data_dir or Path(self.data_dir, site, node)),
            key_file=self.site_keys_dir(folder, site) / f"{node}.pem",
            ca_files={name: self.ca_file(folder, name) for name in self.sites},
            threads=entry.threads or home.threads or usable_cores(),
            memory_bytes=entry.memory_bytes or home.memory_bytes or machine_memory_bytes() // 2,
            device=entry.device or home.device,
            policy=home.policy,
            exposure_limit=home.exposure_limit,
            epsilon=home.epsilon,
            rehearsal_seed=home.rehearsal_seed,
            limits=home.limits,
            keep_versions=home.keep_versions,
            version_lease_s=home.version_lease_s,
            max_model_age_s=home.max_model_age_s,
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
        raw = path.read_bytes()
        wide = raw.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        fields = decode(raw.decode("utf-16" if wide else "utf-8-sig"))
        version = _convert(fields, _Versioned).version
        if version != FORMAT_VERSION:
            raise BadInput(f"it has version {version}; this release reads {FORMAT_VERSION}")
        if kind is Profile and "sites" in fields:
            raise BadInput("this is a configuration; `farspan credentials issue` writes a profile")
        _reject_old_policies(fields)
        value: T = _convert(fields, kind)
        return value
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from error
    except (BadInput, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: {error}") from error


def _reject_old_policies(fields: dict[str, Any]) -> None:
    sites = fields.get("sites")
    for name, site in sites.items() if isinstance(sites, dict) else ():
        if isinstance(site, dict) and isinstance(settings := site.get("policy"), dict):
            raise BadInput(f"sites.{name}.policy: {old_policy_words(settings)}")


def _convert(value: Any, kind: Any, where: str = "") -> Any:
    """Like ``msgspec.convert``, whose errors leave out keys such as the names of sites."""
    try:
        return msgspec.convert(value, kind)
    except (msgspec.ValidationError, BadInput) as error:
        cause = plain_words(error)
    if repr(_ADDRESS_PATTERN) in cause:
        cause = "an address is host:port, with an IPv6 host in brackets"
    kind = get_args(kind)[0] if get_origin(kind) is Annotated else kind
    for key, inner in value.items() if isinstance(value, dict) else ():
        inside = f"{where}.{key}".removeprefix(".")
        if get_origin(kind) is dict:
            _convert(key, get_args(kind)[0], inside)
            _convert(inner, get_args(kind)[1], inside)
        elif key in getattr(kind, "__struct_fields__", ()):
            types = {field.name: field.type for field in msgspec.structs.fields(kind)}
            _convert(inner, types[key], inside)
    raise BadInput(f"{where}: {cause}" if where else cause)


def load_node(path: Path, site: str, node: str, zone: str | None = None) -> NodeConfig:
    """Read the configuration file as one of its nodes, which a scheduler may have put in `zone`."""
    config = read_file(path, FederationConfig).for_node(path.absolute().parent, site, node)
    config = msgspec.structs.replace(config, file=path.absolute())
    if zone is None:
        return config
    if not zone:
        raise BadInput("--zone is empty; name the node's zone, or leave the option out")
    if (listed := config.zones.get(node, zone)) != _convert(zone, Name, "--zone"):
        raise BadInput(f"--zone is {zone}, but {path} puts node {node} in zone {listed}")
    return msgspec.structs.replace(config, zones=config.zones | {node: zone})


def configured_sites(config: NodeConfig) -> list[str]:
    """Those that the node would know after a restart."""
    return sorted(read_file(config.file, FederationConfig).sites) if config.file else config.sites


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if int(port) > 65535:
        raise BadInput(f"the port of {address} is above 65535")
    return host.strip("[]"), int(port)


def usable_cores() -> int:
    """The cores that this process may run on, or its CPU quota, rounded up, if that is less."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    return math.ceil(min(cores or 1, cgroups.core_limit()))


def machine_memory_bytes() -> int:
    """The machine's memory, or this process's limit if that is less."""
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return int(min(total, cgroups.memory_limit_bytes()))


def _choose(what: str, name: str, entries: dict[str, T]) -> T:
    if name not in entries:
        raise BadInput(f"{name!r} is not a {what}; the configuration lists {', '.join(entries)}")
    return entries[name]

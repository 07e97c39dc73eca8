"""A site's certificate authority. Its key stays at the site, and no node needs it."""

import datetime
import ipaddress
import json
from collections.abc import Sequence
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import pkcs12
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from farspan.config import FORMAT_VERSION, FederationConfig, Profile, read_file, split_address
from farspan.disk import write_durably
from farspan.errors import BadInput
from farspan.transport.api import ANY_CLIENT, CERTIFICATE_DAYS, Caller
from farspan.transport.identity import ROTATE_ADVICE, describe

AUTHORITY_DAYS = 3650
CLOCK_SLACK = datetime.timedelta(days=1)
AUTHORITY_FILE = "authority.key"
ISSUED_FOLDER = "issued"

Extensions = Sequence[tuple[x509.ExtensionType, bool]]  # with whether each is critical


class Authority:
    """Issues the certificates of one site's nodes and clients."""

    def __init__(self, config: FederationConfig, folder: Path, site: str) -> None:
        self.site = site
        self.nodes = config.site_entry(site).nodes
        self.keys_dir = config.site_keys_dir(folder, site)
        self.ca_file = config.ca_file(folder, site)
        self.key_file = self.keys_dir / AUTHORITY_FILE

    @classmethod
    def of(cls, config_file: Path, site: str) -> "Authority":
        return cls(read_file(config_file, FederationConfig), config_file.parent, site)

    def set_up(self) -> list[Path]:
        """Create whatever is missing of the authority and the nodes' keys. Returns new files."""
        created = []
        if not self.key_file.exists():
            if self.ca_file.exists():
                raise BadInput(
                    f"site {self.site} already has an authority ({self.ca_file}), but its key "
                    f"{self.key_file} is not on this machine"
                )
            self.rotate()
            created += [self.key_file, self.ca_file]
        missing = [node for node in self.nodes if not (self.keys_dir / f"{node}.pem").exists()]
        return created + [self.issue_node(node) for node in missing]

    def rotate(self) -> None:
        """Sign with a new key from now on. Older ones stay trusted until `retire`."""
        key = ec.generate_private_key(ec.SECP256R1())
        name = _name(self.site, f"farspan authority {x509.random_serial_number():x}"[:34], [])
        signs_only = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
        extensions = [(x509.BasicConstraints(ca=True, path_length=0), True), (signs_only, True)]
        certificate = _sign(name, key, name, key, AUTHORITY_DAYS, extensions)
        trusted = self.ca_file.read_bytes() if self.ca_file.exists() else b""
        write_durably(self.ca_file, trusted, _pem(certificate), mode=0o644)
        write_durably(self.key_file, _key_pem(key), _pem(certificate))

    def retire(self) -> None:
        """Stop trusting every key of the authority but the newest."""
        write_durably(self.ca_file, _pem(_load_key(self.key_file)[1]), mode=0o644)

    def issue_node(self, node: str, days: float = CERTIFICATE_DAYS) -> Path:
        """Write a fresh key and certificate for a node of the configuration."""
        if node not in self.nodes:
            raise BadInput(f"the configuration lists no node {node!r} at site {self.site}")
        path = self.keys_dir / f"{node}.pem"
        host, _ = split_address(self.nodes[node].address)
        write_durably(path, self.issue(node, ["node"], days, host))
        return path

    def issue_profile(
        self, path: Path, name: str, roles: Sequence[str], days: float = CERTIFICATE_DAYS
    ) -> Path:
        """Write a client's profile, with a fresh key and certificate inside."""
        if not roles or not set(roles) <= set(ANY_CLIENT):
            raise BadInput(f"roles are {list(roles)}; choose among {', '.join(ANY_CLIENT)}")
        credentials = self.issue(name, roles, days)
        profile = Profile(
            site=self.site,
            addresses=[entry.address for entry in self.nodes.values()],
            expires=x509.load_pem_x509_certificate(credentials).not_valid_after_utc,
            credentials=credentials.decode(),
            authority=self.ca_file.read_text(),
        )
        encode = msgspec.json.encode if path.suffix == ".json" else _as_toml
        write_durably(path, encode(profile))
        return path

    def issue(self, name: str, roles: Sequence[str], days: float, host: str | None = None) -> bytes:
        """A new key and its certificate, as PEM. Only one with a ``host`` can act as a server."""
        if not 0 < len(name.encode()) <= 64:
            raise BadInput(f"the name {name!r} must have 1 to 64 bytes")
        if not 0 < days <= AUTHORITY_DAYS:
            raise BadInput(f"days is {days:g}; it must be above 0 and at most {AUTHORITY_DAYS}")
        ca_key, ca = _load_key(self.key_file)
        if ca.not_valid_after_utc < datetime.datetime.now(datetime.UTC):
            raise BadInput(f"the authority in {self.key_file} has expired; {ROTATE_ADVICE}")
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        extensions: list[tuple[x509.ExtensionType, bool]] = [
            (x509.BasicConstraints(ca=False, path_length=None), True)
        ]
        if host is not None:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            extensions.append((x509.SubjectAlternativeName([_host_name(host)]), False))
        extensions.append((x509.ExtendedKeyUsage(usages), False))
        key = ec.generate_private_key(ec.SECP256R1())
        subject = _name(self.site, name, sorted(set(roles)))
        certificate = _sign(subject, key, ca.subject, ca_key, days, extensions)
        record = self.keys_dir / ISSUED_FOLDER / f"{certificate.serial_number:x}.pem"
        write_durably(record, _pem(certificate))
        return _key_pem(key) + _pem(certificate)

    def issued(self) -> list[Caller]:
        """Every certificate ever issued here, by name and then by expiry."""
        records = (self.keys_dir / ISSUED_FOLDER).glob("*.pem")
        return sorted(map(self.holder, records), key=lambda each: (each.name, each.expires_s))

    def holder(self, path: Path) -> Caller:
        """Whose key file or profile this is."""
        return describe(_load_certificate(path), self.site)


def _as_toml(profile: Profile) -> bytes:
    """OpenSSL skips the text around PEM blocks, so this is also a key file for other programs.

    They take the first certificate as the client's.
    """
    return (
        f"version = {FORMAT_VERSION}\n"
        f"site = {json.dumps(profile.site)}\n"
        f"addresses = {json.dumps(profile.addresses)}\n"
        f"expires = {profile.expires and profile.expires.isoformat()}\n"
        f"credentials = '''\n{profile.credentials}'''\n"
        f"authority = '''\n{profile.authority}'''\n"
    ).encode()


def _read_pem(path: Path) -> bytes:
    if path.suffix in (".json", ".toml"):
        return read_file(path, Profile).credentials.encode()
    return path.read_bytes()


def _load_certificate(path: Path) -> x509.Certificate:
    """The first certificate in a node's key file, a profile or an authority's file."""
    try:
        return x509.load_pem_x509_certificate(_read_pem(path))
    except (OSError, ValueError) as error:
        raise BadInput(f"cannot load a certificate from {path}: {error}") from error


def fingerprints(ca_file: Path) -> list[str]:
    """What two operators compare, by another channel, after one has sent the other this file."""
    certificates = x509.load_pem_x509_certificates(ca_file.read_bytes())
    return [each.fingerprint(hashes.SHA256()).hex(":").upper() for each in certificates]


def browser_bundle(profile: Path, password: str) -> bytes:
    """A profile's key and certificate as PKCS #12, which browsers import."""
    key, certificate = _load_key(profile)
    encryption = serialization.BestAvailableEncryption(password.encode())
    return pkcs12.serialize_key_and_certificates(b"farspan", key, certificate, None, encryption)


def _load_key(path: Path) -> tuple[ec.EllipticCurvePrivateKey, x509.Certificate]:
    try:
        key = serialization.load_pem_private_key(_read_pem(path), None)
    except (OSError, ValueError) as error:
        raise BadInput(f"cannot load a key from {path}: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise BadInput(f"{path} does not hold an elliptic-curve key")
    return key, _load_certificate(path)


def _name(site: str, name: str, roles: Sequence[str]) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, site),
            *(x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role) for role in roles),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _sign(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
    days: float,
    extensions: Extensions,
) -> x509.Certificate:
    now = datetime.datetime.now(datetime.UTC)
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SLACK)
        .not_valid_after(now + datetime.timedelta(days=days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), False
        )
    )
    for extension, critical in extensions:
        builder = builder.add_extension(extension, critical)
    return builder.sign(issuer_key, hashes.SHA256())


def _pem(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )

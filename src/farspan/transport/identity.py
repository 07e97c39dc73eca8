"""A node's TLS contexts, and who is at the other end of a connection.

A certificate's site is that of the configured authority whose key signed it. What it says about
itself counts only within that site, so a foreign authority cannot grant a local role, nor speak
for a third site.
"""

import ssl
import time
from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import chain

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import NameOID

from farspan.config import NodeConfig, configured_sites
from farspan.errors import BadInput, Forbidden
from farspan.transport.api import ANY_CLIENT, Caller

REMEMBERED_CERTIFICATES = 4096
IS_REVOKED = "is revoked"
ROTATE_ADVICE = "its site must run `farspan credentials rotate-authority`, then renew"

Authorities = dict[str, list[x509.Certificate]]  # by site


class Identity:
    """This node's key, and the authorities that it trusts."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._files: list[bytes] = []
        self.is_revoked: Callable[[Caller], bool] = lambda caller: False
        self.trouble: str | None = None  # why the files, as they are now, are not in use
        self.met_untimely = False  # another site's certificate was not valid by this node's clock
        self.reload()

    def reload(self) -> bool:
        """Take up changed key and authority files. A bad file raises and changes nothing."""
        config = self._config
        path = config.key_file
        try:
            files = [path.read_bytes()]
            authorities = {}
            for site, path in config.ca_files.items():
                if not path.exists() and site not in configured_sites(config):
                    continue
                files.append(path.read_bytes())
                authorities[site] = x509.load_pem_x509_certificates(files[-1])
            if files == self._files:
                return False
            path = config.key_file
            own = x509.load_pem_x509_certificate(files[0])
            server = self._context(ssl.PROTOCOL_TLS_SERVER, chain(*authorities.values()))
            clients = {
                site: self._context(ssl.PROTOCOL_TLS_CLIENT, authorities.get(site, []))
                for site in config.ca_files
            }
            if path.read_bytes() != files[0]:  # OpenSSL reads the key only from its file
                raise ValueError("it changed while it was being read")
        except (OSError, ValueError) as error:
            raise BadInput(f"cannot load {path}: {error}") from error
        self.me = self._check_own(own, authorities)
        self._valid_from_s = own.not_valid_before_utc.timestamp()
        server.num_tickets = 0
        self.server_context = server
        self.authorities = authorities
        self._client_contexts = clients
        self._identify = lru_cache(REMEMBERED_CERTIFICATES)(
            lambda der: _identify(x509.load_der_x509_certificate(der), config.site, authorities)
        )
        self._files = files
        return True

    def has_untimely(self) -> bool:
        """Whether this node's clock has made a certificate too new or too old."""
        return self.met_untimely or not self._valid_from_s <= time.time() <= self.me.expires_s

    def client_context(self, site: str) -> ssl.SSLContext:
        """For calling a site: it accepts that site's nodes, at any address, and nobody else."""
        return self._client_contexts[site]

    def caller(self, certificate_der: bytes | None) -> Caller:
        """Who holds a certificate that passed the TLS handshake. Cheap enough for each request."""
        caller = self._identify(certificate_der) if certificate_der else None
        if caller is None:
            raise Forbidden("the certificate is not signed by exactly one site's authority")
        if caller.expires_s < time.time():
            raise Forbidden(f"the certificate of {caller.name}, or its authority, has expired")
        self.check_not_revoked(caller)
        return caller

    def check_not_revoked(self, caller: Caller) -> None:
        if self.is_revoked(caller):
            raise Forbidden(f"the certificate of {caller.name} ({caller.serial}) {IS_REVOKED}")

    def _check_own(self, own: x509.Certificate, authorities: Authorities) -> Caller:
        config, path = self._config, self._config.key_file
        ca_file = config.ca_files[config.site]
        me = _identify(own, config.site, authorities)
        if me is None or (me.site, me.name) != (config.site, config.node) or "node" not in me.roles:
            raise BadInput(f"{path} is not a certificate of node {config.node} signed by {ca_file}")
        if own.not_valid_before_utc.timestamp() > time.time():
            raise BadInput(f"{path} is valid only from {own.not_valid_before_utc}; check the clock")
        if me.expires_s < time.time():
            if me.expires_s < own.not_valid_after_utc.timestamp():
                raise BadInput(f"the authority that signed {path} has expired; {ROTATE_ADVICE}")
            raise BadInput(f"{path} has expired; `farspan credentials renew` makes a new one")
        return me

    def _context(self, protocol: int, trusted: Iterable[x509.Certificate]) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self._config.key_file)
        for authority in trusted:
            context.load_verify_locations(cadata=authority.public_bytes(Encoding.DER))
        return context


def describe(certificate: x509.Certificate, site: str) -> Caller:
    """What a certificate of ``site`` says about its holder."""
    names = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    roles = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    return Caller(
        site=site,
        name=str(names[0].value) if names else "",
        roles=frozenset(str(role.value) for role in roles),
        serial=f"{certificate.serial_number:x}",
        expires_s=certificate.not_valid_after_utc.timestamp(),
    )


def _identify(certificate: x509.Certificate, home: str, authorities: Authorities) -> Caller | None:
    """Its holder, until the certificate or the authority that signed it expires."""
    signed_until_s = {
        site: max(signer.not_valid_after_utc.timestamp() for signer in signers)
        for site, trusted in authorities.items()
        if (signers := [authority for authority in trusted if _signed_by(certificate, authority)])
    }
    if len(signed_until_s) != 1:
        return None
    site, until_s = signed_until_s.popitem()
    claim = describe(certificate, site)
    if claim.site != home:
        roles = frozenset(["peer"] if "node" in claim.roles else [])
    elif "admin" in claim.roles:
        roles = frozenset(ANY_CLIENT)
    else:
        roles = claim.roles & {*ANY_CLIENT, "node"}
        roles |= {"reader"} if "scorer" in roles else set()  # who opens the version that it uses
    return Caller(claim.site, claim.name, roles, claim.serial, min(claim.expires_s, until_s))


def _signed_by(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (InvalidSignature, TypeError, ValueError):
        return False
    return True

"""Proves that a node of the site has made a backup, since anybody can encrypt one for it.

The node signs a value that derives from the manifest's key. That key authenticates the manifest,
which names the digest of every file.
"""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec import Struct

from farspan.errors import Unavailable
from farspan.transport import keys
from farspan.transport.identity import describe

_SCHEME = ec.ECDSA(SHA256())


class Signature(Struct, frozen=True):
    certificate: bytes  # of the node, in DER
    value: bytes


def sign(key_file: Path, manifest_key: bytes) -> Signature:
    private = keys.load_private(key_file)
    certificate = x509.load_pem_x509_certificate(key_file.read_bytes())
    if certificate.public_key() != private.public_key():
        raise Unavailable(f"{key_file} changed while it was being read")
    value = private.sign(_statement(manifest_key), _SCHEME)
    return Signature(certificate.public_bytes(Encoding.DER), value)


def is_by_a_node(signature: Signature, manifest_key: bytes, trusted: Collection[bytes]) -> bool:
    """Whether the signer has one of these public keys, or a node's certificate from one.

    That may have expired since, as a backup outlives it.
    """
    with suppress(ValueError, UnsupportedAlgorithm):
        certificate = x509.load_der_x509_certificate(signature.certificate)
        signer = keys.public_bytes(certificate.public_key())
        issued = certificate.signature, certificate.tbs_certificate_bytes
        known = signer in trusted or any(_verifies(public, *issued) for public in trusted)
        is_node = "node" in describe(certificate, "").roles
        return known and is_node and _verifies(signer, signature.value, _statement(manifest_key))
    return False


def _statement(manifest_key: bytes) -> bytes:
    return b"farspan backup " + keys.derive(manifest_key, "signed")


def _verifies(public: bytes, signature: bytes, message: bytes) -> bool:
    try:
        keys.public_key(public).verify(signature, message, _SCHEME)
    except InvalidSignature:
        return False
    return True

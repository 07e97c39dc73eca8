"""Encrypts what a site keeps elsewhere, so that its keys alone can open it after a disaster.

HPKE (RFC 9180) seals a secret for the site's authority and each node. That needs only public keys.
"""

import hashlib
import hmac
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from farspan.errors import BadInput
from farspan.transport.api import Slot
from farspan.transport.authority import AUTHORITY_FILE

KEY_BYTES, NONCE_BYTES, TAG_BYTES = 32, 12, 16

_SUITE = hpke.Suite(hpke.KEM.P256, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_INFO = b"farspan backup 1"

PrivateKey = ec.EllipticCurvePrivateKey


class Damaged(Exception):
    """The bytes are not those that were encrypted under this key."""


def public_bytes(key: Any) -> bytes:
    return bytes(
        key.public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
    )


def public_key(public: bytes) -> ec.EllipticCurvePublicKey:
    return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), public)


def load_private(path: Path) -> PrivateKey:
    """Of a node's key file or an authority's."""
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, TypeError):
        key = None
    if not isinstance(key, PrivateKey):
        raise BadInput(f"{path} is not the key file of an authority or a node")
    return key


def slot_for(holder: str, public: bytes, key: bytes) -> Slot:
    return Slot(holder, fingerprint(public), _SUITE.encrypt(key, public_key(public), info=_INFO))


def open_slot(slots: Iterable[Slot], private: PrivateKey) -> bytes | None:
    """The secret, if it was sealed for this private key."""
    own = fingerprint(public_bytes(private.public_key()))
    slot = next((slot for slot in slots if slot.fingerprint == own), None)
    with suppress(InvalidTag):
        return _SUITE.decrypt(slot.sealed, private, info=_INFO) if slot else None
    return None


def open_with_node_keys(slots: list[Slot], key_file: Path) -> list[bytes]:
    """The secrets that a node's key opens, or the authority's if that was put beside it."""
    found: list[bytes | None] = []
    for path in (key_file, key_file.with_name(AUTHORITY_FILE)):
        with suppress(BadInput):
            private = load_private(path)
            found += (open_slot([slot], private) for slot in slots)
    return list(filter(None, found))


def derive(secret: bytes, *words: str) -> bytes:
    return hmac.digest(secret, "\0".join(words).encode(), "sha256")


def encrypt(key: bytes, content: Any, bound: bytes) -> bytearray:
    """A nonce, the ciphertext and a tag, which also covers the `bound` bytes."""
    sealed = bytearray(NONCE_BYTES + len(content) + TAG_BYTES)
    sealed[:NONCE_BYTES] = nonce = os.urandom(NONCE_BYTES)
    AESGCM(key).encrypt_into(nonce, content, bound, memoryview(sealed)[NONCE_BYTES:])
    return sealed


def decrypt(key: bytes, sealed: Any, bound: bytes) -> bytes:
    view = memoryview(sealed)
    if len(key) != KEY_BYTES or len(view) < NONCE_BYTES + TAG_BYTES:
        raise Damaged
    try:
        return AESGCM(key).decrypt(view[:NONCE_BYTES], view[NONCE_BYTES:], bound)
    except InvalidTag:
        raise Damaged from None


def fingerprint(public: bytes) -> str:
    return hashlib.sha256(public).hexdigest()[:32]

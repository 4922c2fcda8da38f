"""Detached Ed25519 signatures of files, in the formats of `openssl genpkey` and `openssl pkeyutl`.

A signed document names its signer's public key, so a damaged or removed signature is noticed
without any key. Only a key that the reader supplies shows who the signer is.
"""

import getpass
import hashlib
import os
import sys
from collections.abc import Collection, Iterable
from pathlib import Path

from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes

from exactring.datasets.bundle_files import SIGNATURE_SUFFIX, read_unlisted_file
from exactring.errors import InputError, MismatchError
from exactring.system.files import write_durably

SigningKey = Ed25519PrivateKey
PASSPHRASE_VARIABLE = "EXACTRING_SIGNING_KEY_PASSPHRASE"
_SIGNATURE_BYTES = 64
_KEY_ERRORS = OSError, ValueError, TypeError, UnsupportedAlgorithm
_KEY_FORMAT = serialization.PublicFormat.SubjectPublicKeyInfo


def load_signing_key(path: Path | None) -> SigningKey | None:
    if path is None:
        return None
    try:
        content = path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot read --signing-key {path}: {error}") from error
    try:
        key = serialization.load_pem_private_key(content, password=None)
    except TypeError:  # the library's error for a key that needs a password
        key = _decrypt_key(path, content)
    except _KEY_ERRORS as error:
        raise InputError(f"--signing-key {path} is not a private key in PEM: {error}") from error
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(f"--signing-key {path} is not of `openssl genpkey -algorithm ed25519`")
    return key


def _decrypt_key(path: Path, content: bytes) -> PrivateKeyTypes:
    """The passphrase is not an option, because other users can list a process's arguments."""
    passphrase, origin = os.environ.get(PASSPHRASE_VARIABLE), PASSPHRASE_VARIABLE
    if not passphrase and sys.stdin is not None and sys.stdin.isatty():
        passphrase, origin = getpass.getpass(f"Passphrase of {path}: "), "the entered passphrase"
    if not passphrase:
        raise InputError(
            f"--signing-key {path} is encrypted; set {PASSPHRASE_VARIABLE} to its passphrase"
        )
    try:
        return serialization.load_pem_private_key(content, os.fsencode(passphrase))
    except _KEY_ERRORS as error:
        raise InputError(
            f"--signing-key {path} is encrypted, and {origin} does not decrypt it: {error}"
        ) from error


def load_fingerprints(paths: Iterable[Path]) -> frozenset[str]:
    """Return the fingerprints of the public keys in the files at paths."""
    fingerprints = set()
    for path in paths:
        try:
            fingerprints.add(_compute_fingerprint(_decode_public_key(path.read_bytes())))
        except _KEY_ERRORS as error:
            raise InputError(
                f"--public-key {path} is not the output of `openssl pkey -pubout`: {error}"
            ) from error
    return frozenset(fingerprints)


def encode_public_key(key: SigningKey) -> bytes:
    return key.public_key().public_bytes(serialization.Encoding.PEM, _KEY_FORMAT)


def encode_signing_key(key: SigningKey | None) -> bytes:
    return key.private_bytes_raw() if key else b""


def decode_signing_key(content: bytes) -> SigningKey | None:
    return Ed25519PrivateKey.from_private_bytes(content) if content else None


def compute_signer(key: SigningKey | None) -> str | None:
    """Return Verification.signer of a bundle that key has signed."""
    return _compute_fingerprint(key.public_key()) if key else None


def sign_file(path: Path, key: SigningKey) -> None:
    write_durably(get_signature_path(path), key.sign(path.read_bytes()))


def check_signature(path: Path, content: bytes, public_key: bytes) -> str:
    """Check the signature beside path for content, and return the fingerprint of public_key."""
    signature_path = get_signature_path(path)
    try:
        key = _decode_public_key(public_key)
        key.verify(read_unlisted_file(signature_path, _SIGNATURE_BYTES), content)
    except (InvalidSignature, *_KEY_ERRORS) as error:
        raise MismatchError(f"{signature_path} is not its signer's signature of {path}") from error
    return _compute_fingerprint(key)


def describe_signer(signer: str | None, trusted_signers: Collection[str]) -> str:
    """Return a phrase that follows "is". Both arguments hold fingerprints."""
    if signer is None:
        return "not signed"
    relation = "given" if signer in trusted_signers else "NOT given"
    return f"signed by key {signer}, which was {relation} as --public-key"


def get_signature_path(path: Path) -> Path:
    return path.with_name(path.name + SIGNATURE_SUFFIX)


def _decode_public_key(content: bytes) -> Ed25519PublicKey:
    key = serialization.load_pem_public_key(content)
    if not isinstance(key, Ed25519PublicKey):
        raise ValueError("its algorithm is not Ed25519")
    return key


def _compute_fingerprint(key: Ed25519PublicKey) -> str:
    """Return what `openssl pkey -pubin -outform DER | sha256sum` prints."""
    return hashlib.sha256(key.public_bytes(serialization.Encoding.DER, _KEY_FORMAT)).hexdigest()

"""Creating the certificate that a cluster's members share, and a read-only one for monitoring."""

import ipaddress
import os
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from exactring.cluster.network.credentials import (
    AUTHORITY_FILE,
    CERTIFICATE_FILE,
    KEY_FILE,
    READ_ONLY_NAME,
    READ_ONLY_PREFIX,
    load_client_context,
)
from exactring.datasets.bundle_files import check_outside_bundles
from exactring.datasets.output_directories import lock_directory
from exactring.errors import InputError
from exactring.object_store import is_directory, is_present
from exactring.system.files import create_directory, sync_directory, sync_file

VALIDITY = timedelta(days=3650)
MAX_CLOCK_SKEW = timedelta(days=1)
# For clients that insist on a host name, such as curl, Prometheus and etcd.
DEFAULT_HOSTS = ("exactring", "localhost", "127.0.0.1", "::1")


def create_credentials(output_directory: Path, hosts: Sequence[str] = ()) -> None:
    """Write new credentials, unless output_directory has intact ones for the same hosts.

    The authorities' keys are discarded, so they sign nothing else.
    """
    member_files = _generate_files("exactring", [*DEFAULT_HOSTS, *hosts])
    _write_files(output_directory, member_files | _generate_read_only_files())


def add_read_only_certificate(directory: Path) -> None:
    """Add a read-only certificate to the credentials in directory, which stay valid."""
    load_client_context(directory)
    _write_files(directory, _generate_read_only_files())


def _generate_read_only_files() -> dict[str, bytes]:
    files = _generate_files(READ_ONLY_NAME, hosts=())
    return {READ_ONLY_PREFIX + name: content for name, content in files.items()}


def _write_files(output_directory: Path, contents: dict[str, bytes]) -> None:
    """A marker shows that the files with the names of contents are those of a killed command."""
    check_outside_bundles(output_directory, f"--output {output_directory}")
    paths = [output_directory / name for name in contents]
    marker_path = output_directory / f".{paths[0].name}.partial"
    try:
        if not is_directory(output_directory):
            create_directory(output_directory)
        with lock_directory(output_directory.resolve()):
            if not _has_equivalent_files(output_directory, contents):
                for path in () if is_present(marker_path) else filter(os.path.lexists, paths):
                    raise InputError(
                        f"{path} exists, but not with intact credentials for these hosts; it is "
                        "never overwritten"
                    )
                marker_path.touch()
                sync_directory(output_directory)
                _replace_files(dict(zip(paths, contents.values(), strict=True)))
            if is_present(marker_path):  # a directory that needs no change may be read-only
                sync_directory(output_directory)
                marker_path.unlink()
                sync_directory(output_directory)
    except OSError as error:
        raise InputError(f"cannot write credentials to {output_directory}: {error}") from error


def _replace_files(contents: dict[Path, bytes]) -> None:
    for path in contents:
        path.unlink(missing_ok=True)
    for path, content in contents.items():
        # The mode is set at creation: a later chmod would not revoke an open descriptor.
        with open(path, "xb", opener=partial(os.open, mode=0o600)) as file:
            file.write(content)
            sync_file(file)


def _has_equivalent_files(directory: Path, contents: dict[str, bytes]) -> bool:
    """Return whether directory has valid certificates like those of contents, with their keys."""
    for prefix in ("", READ_ONLY_PREFIX) if KEY_FILE in contents else (READ_ONLY_PREFIX,):
        try:
            authority, certificate = (
                x509.load_pem_x509_certificate((directory / (prefix + name)).read_bytes())
                for name in (AUTHORITY_FILE, CERTIFICATE_FILE)
            )
            certificate.verify_directly_issued_by(authority)
            key_content = (directory / (prefix + KEY_FILE)).read_bytes()
            key = serialization.load_pem_private_key(key_content, None)
        except (OSError, ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
            return False
        expected = x509.load_pem_x509_certificate(contents[prefix + CERTIFICATE_FILE])
        if (
            key.public_key() != certificate.public_key()
            or _list_names(certificate) != _list_names(expected)
            or certificate.not_valid_after_utc < datetime.now(UTC)
        ):
            return False
    return True


def _list_names(certificate: x509.Certificate) -> set[object]:
    values = (extension.value for extension in certificate.extensions)
    names = (name for x in values if isinstance(x, x509.SubjectAlternativeName) for name in x)
    return {certificate.subject, *names}


def _generate_files(name: str, hosts: Sequence[str]) -> dict[str, bytes]:
    """Return a new authority and its one certificate. Without hosts, it is for clients only."""
    authority_key, member_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    authority_name = _build_name(f"{name} authority {secrets.token_hex(8)}")
    authority = (
        _start_certificate(authority_name, authority_key, authority_name, authority_key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_build_key_usage(signs_certificates=True), critical=True)
    )
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH] if hosts else []
    purposes.append(ExtendedKeyUsageOID.CLIENT_AUTH)
    member = (
        _start_certificate(_build_name(name), member_key, authority_name, authority_key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(_build_key_usage(signs_certificates=False), critical=True)
        .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
    )
    if hosts:
        names = x509.SubjectAlternativeName(map(_parse_host, hosts))
        member = member.add_extension(names, critical=False)
    pem = serialization.Encoding.PEM
    return {
        AUTHORITY_FILE: authority.sign(authority_key, hashes.SHA256()).public_bytes(pem),
        CERTIFICATE_FILE: member.sign(authority_key, hashes.SHA256()).public_bytes(pem),
        KEY_FILE: member_key.private_bytes(
            pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        ),
    }


def _start_certificate(
    subject: x509.Name,
    subject_key: ec.EllipticCurvePrivateKey,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    public_key = subject_key.public_key()
    issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAX_CLOCK_SKEW)
        .not_valid_after(now + VALIDITY)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        .add_extension(issuer_id, critical=False)
    )


def _build_name(name: str) -> x509.Name:
    # No common name: with authentication enabled, etcd's gateway refuses a client that has one.
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, name)])


def _build_key_usage(signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not signs_certificates,
        key_cert_sign=signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not host or not host.isascii():
            raise InputError(f"host {host!r} is not an IP address or an ASCII name") from None
        return x509.DNSName(host)

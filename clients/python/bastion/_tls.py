"""Mutual TLS. A certificate names its holder in one URI, bastion://CELL/ROLE/NAME: see docs/security.md."""

import contextlib
import copy
import os
import re
import selectors
import socket
import ssl
import time
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from . import errors
from ._core.connector import Untrusted
from ._steps import Steps, when_ready

_FILES = ("ca.crt", "tls.crt", "tls.key", "revoked")
_CERTIFICATE = re.compile("-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", re.DOTALL)
REVIEW_INTERVAL = 1.0  # seconds


class Credentials:
    """A directory of credentials. If its files are replaced, each new connection uses the new ones, and old ones are given up."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._directory = Path(directory).absolute()
        self._read_at = time.monotonic()
        try:
            self._bundle = _Bundle(self._directory, self._read())
        except (OSError, ValueError) as e:
            raise errors.Invalid(f"the credentials in {directory}: {e} ('bastion certs' makes them)") from e

    def _read(self) -> dict[str, str]:
        paths = [self._directory / name for name in _FILES]
        return {path.name: path.read_text("latin-1") for path in paths if path.name != "revoked" or path.exists()}

    def secure(self, sock: socket.socket, timeout: float) -> Steps[ssl.SSLSocket]:
        """Do a handshake, and return the connection if the other end is a server of our cell."""
        self._reload()
        return self._bundle.secure(sock, timeout)

    def review(self, sock: socket.socket) -> None:
        """Raise ConnectionError if a connection's server may have been revoked since the handshake, or has expired."""
        assert isinstance(sock, ssl.SSLSocket)
        if time.monotonic() - self._read_at >= REVIEW_INTERVAL:
            self._reload()
            certificate = sock.getpeercert()
            if certificate and time.time() > ssl.cert_time_to_seconds(str(certificate["notAfter"])):
                raise ConnectionError("its certificate has expired")
        if not self._bundle.made(sock):
            raise ConnectionError("the credentials have changed, so the server must be verified again")

    def _reload(self) -> None:
        self._read_at = time.monotonic()
        try:
            files = self._read()
            if files != self._bundle.files:
                self._bundle = self._bundle.renewed(self._directory, files)
        except (OSError, ValueError):
            # Keep to the last good reading while the directory is half replaced, or wrong. But a revocation must not wait.
            with contextlib.suppress(OSError, ValueError):
                self._bundle = self._bundle.also_revoking((self._directory / "revoked").read_text("latin-1"))


class _Bundle:
    """One reading of a directory."""

    def __init__(self, directory: Path, files: dict[str, str]) -> None:
        self.files = files
        own = _CERTIFICATE.search(files["tls.crt"])
        if own is None:
            raise ValueError("tls.crt holds no certificate in PEM")
        self._identity = _identity(ssl.PEM_cert_to_DER_cert(own[0]))
        self._revoked = _parse_revoked(files.get("revoked", ""))
        self._made: weakref.WeakSet[ssl.SSLSocket] = weakref.WeakSet()

        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # an authority in ca.crt need not be a root
        # Clients learn addresses from the cell itself, so a host name would prove nothing that the URI does not.
        self._context.check_hostname = False
        self._context.load_verify_locations(directory / "ca.crt")
        try:
            self._context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
        except ssl.SSLError:
            # A renewal that was cut short has replaced only the key, whose file has its certificate too.
            spare = _CERTIFICATE.search(files["tls.key"])
            if spare is None or _identity(ssl.PEM_cert_to_DER_cert(spare[0])) != self._identity:
                raise
            self._context.load_cert_chain(directory / "tls.key")

    def renewed(self, directory: Path, files: dict[str, str]) -> "_Bundle":
        bundle = _Bundle(directory, files)
        if bundle._identity != self._identity:
            raise ValueError("a session cannot change its principal")
        return bundle

    def also_revoking(self, text: str) -> "_Bundle":
        """Return a bundle that heeds another list of revocations too, or this one if that adds nothing."""
        revoked = self._revoked | _parse_revoked(text)
        if revoked == self._revoked:
            return self
        bundle = copy.copy(self)
        bundle.files = {}  # so that any usable reading replaces it
        bundle._revoked, bundle._made = revoked, weakref.WeakSet()
        return bundle

    def secure(self, sock: socket.socket, timeout: float) -> Steps[ssl.SSLSocket]:
        secured = self._context.wrap_socket(sock, do_handshake_on_connect=False)
        try:
            yield from when_ready(secured, selectors.EVENT_READ, secured.do_handshake, timeout)
            try:
                self._admit(_verified_chain(secured))
            except ValueError as e:
                raise Untrusted(f"it is not a server of cell {self._identity.cell} that we can trust: {e}") from e
        except BaseException:
            secured.close()
            raise
        self._made.add(secured)
        return secured

    def made(self, sock: ssl.SSLSocket) -> bool:
        return sock in self._made

    def _admit(self, chain: list[bytes]) -> None:
        peer = _identity(chain[0])
        if peer.cell != self._identity.cell:
            raise ValueError(f"its certificate is of cell {peer.cell}")
        if peer.role not in ("proxy", "replica"):
            raise ValueError(f"its certificate has the role {peer.role}")
        if any(_serial(certificate) in self._revoked for certificate in chain):
            raise ValueError("its certificate has been revoked")


def _parse_revoked(text: str) -> set[int]:
    lines = [line.split() for line in text.splitlines()]
    return {int(fields[0], 16) for fields in lines if fields and not fields[0].startswith("#")}


def explain(error: Exception) -> Exception:
    """Turn an error from the start of a connection into PermissionDenied, if trying again will not help."""
    reason = str(getattr(error, "reason", "")) if isinstance(error, ssl.SSLError) else ""
    if isinstance(error, ssl.SSLCertVerificationError):
        return Untrusted(f"it is not a server that we can trust: {error.verify_message}")
    if reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
        return Untrusted("it does not speak TLS, and we do; give both ends credentials, or neither")
    if "ALERT" in reason and ("CERTIFICATE" in reason or "UNKNOWN_CA" in reason):
        return errors.PermissionDenied(f"it refused our certificate ({reason}); its log says why")
    return error


def _verified_chain(sock: Any) -> list[bytes]:
    if hasattr(sock, "get_verified_chain"):  # it has been there since Python 3.10, and public since 3.13
        return list(sock.get_verified_chain())
    return [ssl.PEM_cert_to_DER_cert(certificate.public_bytes()) for certificate in sock._sslobj.get_verified_chain()]


# The ssl module has no call that reads our own certificate, so the rest of this file finds two fields in
# the DER of one (RFC 5280, section 4.1). It sees only our own, and those that OpenSSL has verified.

_INTEGER, _EXTENSIONS, _URI = 0x02, 0xA3, 0x86
_SUBJECT_ALT_NAME = b"\x55\x1d\x11"


class _Identity(NamedTuple):
    cell: str
    role: str
    name: str


def _identity(certificate: bytes) -> _Identity:
    uris = []
    for _, extension in _elements(_contents(_signed_fields(certificate).get(_EXTENSIONS, b""))):
        parts = [contents for _, contents in _elements(extension)]
        if parts[0] == _SUBJECT_ALT_NAME:
            uris += [name.decode() for tag, name in _elements(_contents(parts[-1])) if tag == _URI]
    ours = [uri for uri in uris if uri.startswith("bastion:")]
    match = re.fullmatch("bastion://([^/]+)/([^/]+)/([^/]+)", ours[0]) if len(ours) == 1 else None
    if match is None:
        raise ValueError("a certificate must have exactly one URI of the form bastion://CELL/ROLE/NAME")
    return _Identity(*match.groups())


def _serial(certificate: bytes) -> int:
    return int.from_bytes(_signed_fields(certificate)[_INTEGER], "big")


def _signed_fields(certificate: bytes) -> dict[int, bytes]:
    """Return the fields of the part that is signed, by tag. The two that we read have tags of their own."""
    return dict(_elements(_contents(_contents(certificate))))


def _contents(der: bytes) -> bytes:
    """Return the contents of the first element."""
    return next(_elements(der), (0, b""))[1]


def _elements(der: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the tag and contents of each element."""
    while len(der) >= 2:
        tag, size, start = der[0], der[1], 2
        if size & 0x80:  # the rest of it counts the bytes of the size
            start += size & 0x7F
            size = int.from_bytes(der[2:start], "big")
        yield tag, der[start : start + size]
        der = der[start + size :]

"""Mutual TLS. A certificate names its holder in one URI, bastion://CELL/ROLE/NAME: see docs/security.md.

Credentials must be read as internal/net/trust reads them. Both are tested with the cases in its testdata.
"""

import calendar
import copy
import os
import re
import selectors
import socket
import ssl
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib import parse

from . import _revoked, _threads, errors
from ._core.endpoints import Untrusted
from ._steps import Steps, when_ready

_FILES = ("ca.crt", "tls.crt", "tls.key", "revoked")
_CERTIFICATE = re.compile(r"^-----BEGIN CERTIFICATE-----[A-Za-z0-9+/=\s]*^-----END CERTIFICATE-----(?=[ \t]*$)", re.MULTILINE)
_IDENTITY = re.compile(r"([\w-]+(?:\.[\w-]+)*)/(client|admin|proxy|replica)/(\w[\w.@-]{0,63})", re.ASCII)
_NUMBER = re.compile("[0-9]+")
REVIEW_INTERVAL = 1.0  # seconds


class Credentials:
    """A directory of credentials. If its files are replaced, each new connection uses the new ones, and old ones are given up."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._directory = Path(directory).absolute()
        self._reviewed_at = time.monotonic()
        try:
            self._bundle = _Bundle(self._directory, self._read())
        except (OSError, ValueError) as e:
            raise errors.Invalid(f"the credentials in {directory}: {e} ({_directory_advice(self._directory)})") from e

    def _read(self) -> dict[str, str]:
        return {name: _read_text(self._directory / name) for name in _FILES}

    def keep_reading(self) -> Callable[[], None]:
        """Read the files now, and again at each review, on a thread that no renewal waits for. Return a function that ends that."""
        stopped = threading.Event()

        def run() -> None:
            while not stopped.wait(REVIEW_INTERVAL):
                self._reload()

        self._reload()
        _threads.start(run, "bastion-credentials")
        return stopped.set

    def secure(self, sock: socket.socket, timeout: float) -> Steps[ssl.SSLSocket]:
        """Do a handshake, and return the connection if the other end is a server of our cell."""
        return self._bundle.secure(sock, timeout)

    def review(self, sock: socket.socket) -> None:
        """Raise ConnectionError if a connection's server may have been revoked since the handshake, or has expired."""
        assert isinstance(sock, ssl.SSLSocket)
        if time.monotonic() - self._reviewed_at >= REVIEW_INTERVAL:
            self._reviewed_at = time.monotonic()
            certificate = sock.getpeercert()
            if certificate and time.time() > _parse_time(str(certificate["notAfter"])):
                raise ConnectionError("its certificate has expired")
        if not self._bundle.made(sock):
            raise ConnectionError("the credentials have changed, so the server must be verified again")

    def _reload(self) -> None:
        try:
            files = self._read()
            if files != self._bundle.files:
                self._bundle = self._bundle.renewed(self._directory, files)
        except (OSError, ValueError):
            # Keep to the last good reading while the directory is half replaced, or wrong. But a revocation must not wait.
            try:
                self._bundle = self._bundle.also_revoking(_read_text(self._directory / "revoked"))
            except OSError:
                pass


def _parse_time(text: str) -> int:
    """ssl.cert_time_to_seconds would import modules, and take strptime's mutex, while a renewal waits."""
    month = "JanFebMarAprMayJunJulAugSepOctNovDec".index(text[:3]) // 3 + 1
    day, hour, minute, second, *_, year = map(int, _NUMBER.findall(text))
    return calendar.timegm((year, month, day, hour, minute, second))


def _directory_advice(directory: Path) -> str:
    if os.path.isfile(directory):
        return "name the directory that holds this file"
    if os.path.exists(directory / "authority") or directory.name == "authority":
        return "name one holder's directory, such as admin, which is beside the authority's"
    return "'bastion certs' makes them"


def _read_text(path: Path) -> str:
    """Read a file however an editor has saved it. Each line then ends with a line feed alone."""
    try:
        return path.read_text("utf-8", "replace").replace("\ufeff", "")
    except FileNotFoundError:
        if path.name != "revoked":
            raise
        return ""


class _Bundle:
    """One reading of a directory."""

    def __init__(self, directory: Path, files: dict[str, str]) -> None:
        self.files = files
        self._identity = _identity(_certificates(files, "tls.crt")[0])
        self._made: weakref.WeakSet[ssl.SSLSocket] = weakref.WeakSet()
        self._context = self._new_context(ssl.PROTOCOL_TLS_CLIENT, directory)
        self._own = self._check_own(self._new_context(ssl.PROTOCOL_TLS_SERVER, directory))
        self._authorities = _authorities(_certificates(files, "ca.crt"), self._own)
        self._revoked, refusals = _revoked.parse(files["revoked"], self._authorities)
        if refusals:
            raise ValueError(f"revoked: {refusals[0]}")
        if self._is_revoked(self._own):
            raise ValueError("tls.crt has been revoked")

    def _new_context(self, protocol: int, directory: Path) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # an authority in ca.crt need not be a root
        # Clients learn addresses from the cell itself, so a host name would prove nothing that the URI does not.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=b"".join(_certificates(self.files, "ca.crt")))
        try:
            context.load_cert_chain(directory / "tls.crt", directory / "tls.key", _refuse_password)
        except ssl.SSLError:
            # A renewal that was cut short has replaced only the key, whose file has its certificate too.
            spare = _CERTIFICATE.search(self.files["tls.key"])
            if spare is None or _identity(ssl.PEM_cert_to_DER_cert(spare[0])) != self._identity:
                raise
            context.load_cert_chain(directory / "tls.key", password=_refuse_password)
        return context

    def _check_own(self, judge: ssl.SSLContext) -> list[bytes]:
        """Verify our own certificate as servers will, and return its chain. The ssl module verifies only in a handshake, so do one in memory."""
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._context.verify_mode = ssl.CERT_NONE  # for this connection alone, whose other end is ourselves
        client = self._context.wrap_bio(down, up)
        self._context.verify_mode = ssl.CERT_REQUIRED
        server = judge.wrap_bio(up, down, server_side=True)
        for end in client, server, client, server:
            try:
                end.do_handshake()
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLCertVerificationError as e:
                raise ValueError(f"tls.crt does not pass under ca.crt: {e.verify_message}") from e
        return _verified_chain(server)

    def _is_revoked(self, chain: list[bytes]) -> bool:
        for certificate in chain:
            serial = _serial(certificate)
            holder = "/".join(_identity(certificate)) if certificate is chain[0] else None
            if any(line.serial == serial and line.names(_issuer(certificate), holder) for line in self._revoked):
                return True
            if _revoked.Revocation(serial) in self._revoked and certificate not in self._own and not _is_root(certificate):
                return True  # the line gives the number alone, and may be about this authority
        return False

    def renewed(self, directory: Path, files: dict[str, str]) -> "_Bundle":
        bundle = _Bundle(directory, files)
        if bundle._identity != self._identity:
            raise ValueError("a session cannot change its principal")
        return bundle

    def also_revoking(self, text: str) -> "_Bundle":
        """Return a bundle that heeds another list of revocations too, or this one if that adds nothing."""
        revoked = self._revoked | _revoked.parse(text, self._authorities)[0]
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
        if self._is_revoked(chain):
            raise ValueError("its certificate has been revoked, or its authority's has")


def _refuse_password() -> bytes:
    raise ValueError("tls.key is encrypted")  # OpenSSL would ask at the terminal, while nothing renews the session


def _certificates(files: dict[str, str], name: str) -> list[bytes]:
    found = [ssl.PEM_cert_to_DER_cert(text) for text in _CERTIFICATE.findall(files[name])]
    if not found:
        raise ValueError(f"{name} holds no certificate in PEM")
    return found


def explain(error: Exception) -> Exception:
    """Turn an error from the start of a connection into PermissionDenied if trying again will not help, or Overloaded if the server is crowded."""
    reason = str(getattr(error, "reason", "")) if isinstance(error, ssl.SSLError) else ""
    if isinstance(error, ssl.SSLCertVerificationError):
        return Untrusted(f"it is not a server that we can trust: {error.verify_message}")
    if reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
        return Untrusted("it does not speak TLS, and we do; give both ends credentials, or neither")
    if "ALERT" in reason and ("CERTIFICATE" in reason or "UNKNOWN_CA" in reason):
        return errors.PermissionDenied(f"it refused our certificate ({reason}); its log says why")
    if reason == "TLSV1_ALERT_INTERNAL_ERROR":
        return errors.Overloaded("it has too many handshakes waiting")
    return error


def _verified_chain(sock: Any) -> list[bytes]:
    if hasattr(sock, "get_verified_chain"):  # it has been there since Python 3.10, and public since 3.13
        return list(sock.get_verified_chain())
    return [ssl.PEM_cert_to_DER_cert(certificate.public_bytes()) for certificate in sock._sslobj.get_verified_chain()]


# The ssl module has no call that reads our own certificate, so the rest of this file finds a few fields in
# the DER of one (RFC 5280, section 4.1). It sees only those in our own directory, and those that OpenSSL has verified.

_INTEGER, _BMP_STRING, _SEQUENCE, _KEY_ID, _URI, _EXTENSIONS = 0x02, 0x1E, 0x30, 0x80, 0x86, 0xA3
_COMMON_NAME = b"\x55\x04\x03"
_AUTHORITY_KEY = b"\x55\x1d\x23"
_SUBJECT_KEY = b"\x55\x1d\x0e"
_SUBJECT_ALT_NAME = b"\x55\x1d\x11"


class _Identity(NamedTuple):
    cell: str
    role: str
    name: str


def _identity(certificate: bytes) -> _Identity:
    uris = [name.decode() for tag, name in _extension(certificate, _SUBJECT_ALT_NAME) if tag == _URI]
    ours = [uri for uri in map(parse.urlsplit, uris) if uri.scheme == "bastion"]
    match = _IDENTITY.fullmatch(ours[0].netloc + parse.unquote(ours[0].path)) if len(ours) == 1 else None
    if match is None:
        raise ValueError("a certificate must have exactly one URI of the form bastion://CELL/ROLE/NAME")
    return _Identity(*match.groups())


def _extension(certificate: bytes, kind: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the elements of an extension that is a sequence."""
    return _elements(_extension_value(certificate, kind))


def _extension_value(certificate: bytes, kind: bytes) -> bytes:
    for _, extension in _elements(_contents(_signed_fields(certificate).get(_EXTENSIONS, b""))):
        parts = [contents for _, contents in _elements(extension)]
        if parts[0] == kind:
            return _contents(parts[-1])
    return b""


class _Names(NamedTuple):
    issuer: bytes
    subject: bytes
    key: bytes


def _names(certificate: bytes) -> _Names:
    _, issuer, _, subject, key = (contents for tag, contents in _elements(_contents(_contents(certificate))) if tag == _SEQUENCE)
    return _Names(issuer, subject, key)


def _is_root(certificate: bytes) -> bool:
    names = _names(certificate)
    return names.issuer == names.subject


def _issuer(certificate: bytes) -> _revoked.Issuer:
    return _revoked.Issuer(_common_name(_names(certificate).issuer), dict(_extension(certificate, _AUTHORITY_KEY)).get(_KEY_ID, b""))


def _common_name(names: bytes) -> str:
    name = ""
    for _, attributes in _elements(names):
        for _, attribute in _elements(attributes):
            (_, kind), (tag, value) = _elements(attribute)
            if kind == _COMMON_NAME:
                name = (value[1::2] if tag == _BMP_STRING else value).decode(errors="replace")  # a line can name only one in ASCII
    return name


def _authorities(trusted: list[bytes], own: list[bytes]) -> _revoked.Authorities:
    known = [_revoked.Issuer(_common_name(_names(authority).subject), _extension_value(authority, _SUBJECT_KEY)) for authority in trusted]
    others = {_serial(authority) for authority in trusted if not _is_root(authority) and authority not in own}
    return _revoked.Authorities([*known, *map(_issuer, trusted + own)], others, _has_several_issuers(trusted))


def _has_several_issuers(authorities: list[bytes]) -> bool:
    """Take one that has signed another of them to sign only authorities' certificates."""
    names = [_names(authority) for authority in authorities]
    above = {name.issuer for name in names if name.issuer != name.subject}
    return len({(name.subject, name.key) for name in names if name.subject not in above}) > 1


def _serial(certificate: bytes) -> int:
    return int.from_bytes(_signed_fields(certificate)[_INTEGER], "big")


def _signed_fields(certificate: bytes) -> dict[int, bytes]:
    """Return the fields of the part that is signed, by tag. The serial number and the extensions have tags of their own."""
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

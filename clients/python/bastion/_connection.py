"""One connection to a server. Each frame is a message after its length, as four big-endian bytes."""

import socket
import ssl
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from . import _tls
from ._core import codec, messages
from ._core.addresses import ONLY_SERVER, Server, split_address
from ._core.protocol import MAX_FRAME

Dialer = Callable[[tuple[str, int], float], socket.socket]

DIAL_TIMEOUT = 6.0  # seconds, for each part of making a connection
CHUNK = 256 << 10  # the most that is read in one step, so that a KeepAlive never waits long
# More than the session's windows hold. Changes that time out leave their windows, but not this queue.
MAX_UNSENT = 64 << 20

_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Connection:
    """After greet it never blocks. Its methods raise OSError or Malformed when it fails."""

    def __init__(self, sock: socket.socket, address: str) -> None:
        host, port = sock.getpeername()[:2]
        self.sock, self.welcome = sock, messages.Welcome()
        self.address, self.remote = address, f"[{host}]:{port}" if ":" in host else f"{host}:{port}"  # as dialled, and as resolved
        self._received = bytearray()  # the start of a frame
        self._sending = memoryview(b"")  # the rest of a frame
        self._urgent: deque[bytes] = deque()
        self._bulk: deque[bytes] = deque()
        self._unsent = 0  # bytes in those three

    def greet(self, hello: messages.Hello) -> None:
        """Say hello, and wait for the welcome, which may be a refusal."""
        try:
            self.sock.sendall(_framed(hello))
        except (ConnectionError, ssl.SSLEOFError):
            pass  # the server may have said why before it hung up
        size = _size(_read_exactly(self.sock, 4))
        self.welcome = codec.decode(messages.Welcome, _read_exactly(self.sock, size))
        self.sock.setblocking(False)

    def send(self, frame: messages.ClientFrame, urgent: bool) -> None:
        """Queue a frame for write."""
        data = _framed(frame)
        (self._urgent if urgent else self._bulk).append(data)
        self._unsent += len(data)

    def write(self) -> bool:
        """Write what the socket will take, and report whether any is left."""
        if self._unsent > MAX_UNSENT:
            raise ConnectionError("the server is too far behind with what we have sent")
        while self._unsent:
            self._sending = self._sending or memoryview((self._urgent or self._bulk).popleft())
            try:
                sent = self.sock.send(self._sending)
            except _WOULD_BLOCK:
                return True
            self._sending, self._unsent = self._sending[sent:], self._unsent - sent
        return False

    def read(self) -> list[messages.ServerFrame]:
        """Return the frames that have arrived. Part of a large one, on a slow link, is reported as a sign of life."""
        size = 0
        while size < CHUNK:
            try:
                data = self.sock.recv(CHUNK)  # more than a TLS record, so that none is left where select cannot see it
            except _WOULD_BLOCK:
                break
            if not data and not size:
                raise ConnectionError("the server closed the connection")
            if not data:
                break  # the next read will say so
            self._received += data
            size += len(data)
        frames = []
        while len(self._received) >= 4 and len(self._received) >= (end := 4 + _size(self._received)):
            frames.append(codec.decode(messages.ServerFrame, bytes(self._received[4:end])))
            del self._received[:end]
        return frames or ([messages.ServerFrame(receiving=True)] if size else [])

    def close(self) -> None:
        try:
            self.sock.shutdown(socket.SHUT_RDWR)  # a forked child may have a copy of the descriptor
        except OSError:
            pass  # it has broken already
        self.sock.close()


@dataclass
class Attempt:
    """One attempt to connect. Exactly one of connection and error is set once run has returned."""

    address: str
    hello: messages.Hello
    connection: Connection | None = None
    error: Exception | None = None
    # The dialer may set these two.
    server: Server = ONLY_SERVER
    handshake_timeout: float | None = None

    def run(self, dialer: Dialer, credentials: _tls.Credentials | None) -> None:
        """Connect and say hello. This blocks."""
        sock = None
        try:
            sock = dialer(split_address(self.address), DIAL_TIMEOUT)
            sock.settimeout(self.handshake_timeout or DIAL_TIMEOUT)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if sock.getsockname() == sock.getpeername():  # TCP lets a socket meet itself on a port that nobody holds
                raise ConnectionRefusedError("connection refused")
            if credentials:
                sock = credentials.secure(sock)
            self.connection = Connection(sock, self.address)
            self.connection.greet(self.hello)
        except Exception as e:  # the dialer is the application's, and may raise anything
            self.connection, self.error = None, _tls.explain(e)
            if sock:
                sock.close()


def _read_exactly(sock: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        more = sock.recv(size - len(data))
        if not more:
            raise ConnectionError("the server closed the connection")
        data += more
    return data


def _framed(message: messages.Hello | messages.ClientFrame) -> bytes:
    data = codec.encode(message)
    return len(data).to_bytes(4, "big") + data


def _size(header: bytes | bytearray) -> int:
    size = int.from_bytes(header[:4], "big")
    if size > MAX_FRAME:
        raise codec.Malformed("this port does not speak Bastion's frames; give the address for clients, not the one for HTTP")
    return size

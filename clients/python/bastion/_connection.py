"""One connection to a server. Each frame is a message after its length, as four big-endian bytes."""

import selectors
import socket
import ssl
from collections import deque
from collections.abc import Callable

from . import _threads, _tls
from ._core import checksums, codec, messages
from ._core.address import join_address, split_address
from ._core.dial_params import HANDSHAKE_TIMEOUT
from ._core.protocol import MAX_FRAME, SECOND
from ._steps import Steps, Wait, when_ready, when_thread_is_free

Dialer = Callable[[tuple[str, int], float], socket.socket]

CHUNK = 256 << 10  # the most that is read in one step, so that a KeepAlive never waits long
# More than the session's windows hold. Changes that time out leave their windows, but not this queue.
MAX_UNSENT = 64 << 20

_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Connection:
    """Its socket never blocks. Its methods raise OSError or Malformed when it fails."""

    def __init__(self, sock: socket.socket, address: str) -> None:
        self.sock, self.welcome = sock, messages.Welcome()
        self.address = address  # as dialled
        self._received = bytearray()  # the start of a frame
        self._sending = memoryview(b"")  # the rest of a frame
        self._urgent: deque[bytes] = deque()
        self._bulk: deque[bytes] = deque()
        self._unsent = 0  # bytes in those three

    def greet(self, hello: messages.Hello, timeout: float) -> Steps[None]:
        """Say hello, and wait for the welcome, which may be a refusal. The timeout is for each silence."""
        unsent = _framed(hello)
        try:
            while unsent:
                sent = yield from when_ready(self.sock, selectors.EVENT_WRITE, lambda: self.sock.send(unsent), timeout)
                unsent = unsent[sent:]
        except (ConnectionError, ssl.SSLEOFError):
            pass  # the server may have said why before it hung up
        size = _size((yield from self._read_exactly(4, timeout)))
        self.welcome = codec.decode(messages.Welcome, checksums.verify_frame((yield from self._read_exactly(size, timeout))))

    def _read_exactly(self, size: int, timeout: float) -> Steps[bytes]:
        data = b""
        while len(data) < size:
            more = yield from when_ready(self.sock, selectors.EVENT_READ, lambda: self.sock.recv(size - len(data)), timeout)
            if not more:
                raise ConnectionError("the server closed the connection")
            data += more
        return data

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
            if not isinstance(self.sock, ssl.SSLSocket):
                break  # it has given all that it had, and not just one record
        frames = []
        if _end_of_frame(self._received):
            rest = memoryview(self._received)  # or each level of a message would copy a file's contents
            while end := _end_of_frame(rest):
                frames.append(codec.decode(messages.ServerFrame, checksums.verify_frame(rest[4:end])))
                rest = rest[end:]
            self._received = bytearray(rest)
        checksums.verify_length(self._received)
        return frames or ([messages.ServerFrame(receiving=True)] if size else [])

    def close(self) -> None:
        try:
            self.sock.shutdown(socket.SHUT_RDWR)  # a forked child may have a copy of the descriptor
        except OSError:
            pass  # it has broken already
        self.sock.close()


def open_connection(
    address: str, dial: Steps[socket.socket], await_hello: Callable[[str], Steps[messages.Hello]], credentials: _tls.Credentials | None
) -> Steps[Connection | Exception]:
    """Connect, wait until the handshake may begin, and say hello. await_hello is told where the connection leads."""
    sock = None
    try:
        sock = yield from dial
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if sock.getsockname() == sock.getpeername():  # TCP lets a socket meet itself on a port that nobody holds
            raise ConnectionRefusedError("connection refused")
        hello = yield from await_hello(join_address(*sock.getpeername()[:2]))
        if credentials:
            sock = yield from credentials.secure(sock, HANDSHAKE_TIMEOUT / SECOND)
        connection = Connection(sock, address)
        yield from connection.greet(hello, HANDSHAKE_TIMEOUT / SECOND)
        sock = None  # it is now the caller's to close
        return connection
    except Exception as e:  # the dialer is the application's, and may raise anything
        return _tls.explain(e)
    finally:
        if sock:
            sock.close()


def call_dialer(dialer: Dialer, target: tuple[str, int], timeout: float, wake: Callable[[], None]) -> Steps[socket.socket]:
    """Call the application's dialer on another thread, since it blocks. That thread calls wake, to have the driver take a step."""
    outcome: list[socket.socket | Exception] = []
    abandoned = False

    def close_if_abandoned() -> None:
        if abandoned and outcome and not isinstance(outcome[0], Exception):
            outcome[0].close()

    def run() -> None:
        try:
            outcome.append(dialer(target, timeout))
        except Exception as e:
            outcome.append(e)
        close_if_abandoned()
        wake()

    try:
        yield from when_thread_is_free(lambda: _threads.start(run, "bastion-dial", connecting=True))
        while not outcome:
            yield Wait()
    except GeneratorExit:
        abandoned = True
        close_if_abandoned()
        raise
    if isinstance(outcome[0], Exception):
        raise outcome[0]
    return outcome[0]


def _framed(message: messages.Hello | messages.ClientFrame) -> bytes:
    data = checksums.add_to_frame(codec.encode(message))
    return len(data).to_bytes(4, "big") + data


def _end_of_frame(data: bytearray | memoryview) -> int:
    """Return where the first frame ends, or 0 if it has not all come."""
    return end if len(data) >= 4 and len(data) >= (end := 4 + _size(data)) else 0


def _size(header: bytes | bytearray | memoryview) -> int:
    size = int.from_bytes(header[:4], "big")
    if size > MAX_FRAME:
        raise codec.Malformed("this port does not speak Bastion's frames; give the address for clients, not the one for HTTP")
    return size

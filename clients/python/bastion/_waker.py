"""Lets any thread interrupt the driver's wait for its sockets."""

import contextlib
import socket


class Waker:
    """A pair of sockets, which is closed as soon as the driver has stopped and no thread is sending.

    A send after that could reach a descriptor that the application has since been given. No mutex prevents
    it, since a signal handler may wake the driver, or wait for it, while its own thread is in wake.
    """

    def __init__(self) -> None:
        self.reader, self._writer = socket.socketpair()
        self.reader.setblocking(False)
        self._writer.setblocking(False)
        self._senders: set[object] = set()
        self._closing = False

    def wake(self) -> None:
        sender = object()
        try:
            self._senders.add(sender)
            if not self._closing:
                self._writer.send(b"\0")
        except BlockingIOError:
            pass  # it has been woken already
        finally:
            self._senders.discard(sender)
            self._close_if_unused()

    def drain(self) -> None:
        with contextlib.suppress(BlockingIOError):  # something else woke the driver
            self.reader.recv(4096)

    def close(self) -> None:
        self._closing = True
        self._close_if_unused()

    def _close_if_unused(self) -> None:
        if self._closing and not self._senders:
            self._writer.close()
            self.reader.close()

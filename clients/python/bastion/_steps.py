"""Lets the driver's thread make connections, by work that never blocks it. A session must not depend on getting another thread (P10).

Such work is a generator, which yields whenever it would block. The driver resumes it in each step, and takes a step
no later than what it waits for has happened. So it must look for itself whether that is so.
"""

import selectors
import socket
import ssl
from collections.abc import Callable, Generator
from typing import NamedTuple, TypeVar

from . import _clock
from ._core.protocol import MILLISECOND, NEVER

T = TypeVar("T")

THREAD_RETRY = 50 * MILLISECOND


class Wait(NamedTuple):
    """A reading of the clock, or an event on any of some sockets, whichever comes first."""

    until: int = NEVER
    socks: tuple[socket.socket, ...] = ()
    event: int = selectors.EVENT_READ


Steps = Generator[Wait, None, T]


def when_ready(sock: socket.socket, event: int, operation: Callable[[], T], timeout: float) -> Steps[T]:
    """Repeat an operation on a socket until it would not block. Raise TimeoutError if it still would after the timeout."""
    deadline = _clock.deadline(timeout)
    while True:
        late = _clock.now() >= deadline
        try:
            return operation()
        except BlockingIOError:
            wanted = event
        except ssl.SSLWantReadError:
            wanted = selectors.EVENT_READ
        except ssl.SSLWantWriteError:
            wanted = selectors.EVENT_WRITE
        if late:
            raise TimeoutError("timed out")
        yield Wait(deadline, (sock,), wanted)


def when_thread_is_free(start: Callable[[], T]) -> Steps[T]:
    """Repeat a call that starts a thread until it gets one. The driver resumes the oldest work first, so each has its turn."""
    while True:
        try:
            return start()
        except RuntimeError:
            pass
        yield Wait(_clock.now() + THREAD_RETRY)

"""The default dialer, which neither a silent name server nor a silent address holds up for long (P10).

When the first of a machine's name servers is silent, every look-up takes 5 s. So each host's latest answer is kept, and
is used if a new one is slow. Every dial still asks again, and takes in the answer when it comes, so a name that moves
is followed. An old answer is safe to use, because a connection is checked for who has answered, and not for where.
"""

import contextlib
import errno
import os
import selectors
import socket
import threading
from collections.abc import Callable, Iterable
from typing import Any

from . import _clock, _threads, errors
from ._core.address import is_ip, join_address, split_address
from ._core.protocol import NEVER
from ._steps import Steps, Wait, when_thread_is_free

# In seconds.
FRESH_ANSWER_WAIT = 0.05  # for a look-up, if there is an earlier answer to fall back on

MAX_HOSTS = 4096

Target = tuple[str, int]
Address = tuple[socket.AddressFamily, Any]  # the second is what connect takes

# No mutex guards these, since a fork might copy it locked. Each use is a single operation on a dict.
_known: dict[Target, list[Address]] = {}
_pending: dict[tuple[int, Target], "_Lookup"] = {}  # by process too, since a forked child lacks its parent's threads


def dial(target: Target, wake: Callable[[], None]) -> Steps[socket.socket]:
    """Return a connection to a host's first address. Any thread may call wake, to have the driver take a step."""
    addresses = _get_addresses(target) if is_ip(target[0]) else (yield from _resolve(target, wake))
    sock = _begin_connecting(*addresses[0])
    try:
        while not _has_connected(sock):
            yield Wait(NEVER, (sock,), selectors.EVENT_WRITE)
    except BaseException:
        sock.close()
        raise
    return sock


def look_up(address: str, wake: Callable[[], None]) -> Steps[list[str]]:
    """Return the servers that a name stands for, or none if it cannot tell."""
    try:
        addresses = yield from _resolve(split_address(address), wake)
    except Exception:
        return []  # a dial of it says what is wrong
    return [join_address(f"{ip}%{rest[1]}" if rest and rest[1] else ip, port) for _, (ip, port, *rest) in addresses]


def look_up_ahead(addresses: Iterable[str]) -> None:
    """Begin to look up the hosts that have no answer yet, so that a spare server's first dial has one to fall back on."""
    for address in addresses:
        with contextlib.suppress(errors.Invalid, RuntimeError):  # a bad address, or no more threads; its dial will say so
            target = split_address(address)
            if target not in _known and not is_ip(target[0]):
                _Lookup.of(target)


def _get_addresses(target: Target) -> list[Address]:
    return [(family, address) for family, _, _, _, address in socket.getaddrinfo(*target, socket.AF_UNSPEC, socket.SOCK_STREAM)]


def _resolve(target: Target, wake: Callable[[], None]) -> Steps[list[Address]]:
    def look_up() -> _Lookup | list[Address]:
        try:
            return _Lookup.of(target)
        except RuntimeError:
            if earlier := _known.get(target):
                return earlier
            raise

    deadline = _clock.deadline(FRESH_ANSWER_WAIT) if target in _known else NEVER
    lookup = yield from when_thread_is_free(look_up)
    if isinstance(lookup, list):
        return lookup
    lookup.on_done.append(wake)
    while not lookup.done.is_set() and _clock.now() < deadline:
        yield Wait(deadline)
    addresses = _known.get(target)
    if not addresses:
        raise lookup.error or OSError(f"{target[0]} has no address")
    return addresses


class _Lookup:
    """One question to the name servers, which outlives the dial that began it. Its answer goes into _known."""

    def __init__(self, target: Target) -> None:
        self._target, self._key = target, (os.getpid(), target)
        self.done = threading.Event()
        self.on_done: list[Callable[[], None]] = []  # whoever adds to it must then look at done
        self.error: Exception | None = None

    @classmethod
    def of(cls, target: Target) -> "_Lookup":
        """Return the look-up that is under way, which is started if need be."""
        new = cls(target)
        lookup = _pending.setdefault(new._key, new)
        if lookup is new:
            try:
                _threads.start(new._run, "bastion-lookup", connecting=True)
            except RuntimeError:
                new._end()
                raise
        return lookup

    def _run(self) -> None:
        try:
            addresses = _get_addresses(self._target)
            if len(_known) >= MAX_HOSTS:
                _known.clear()
            _known[self._target] = addresses
        except Exception as e:
            self.error = e
            if isinstance(e, socket.gaierror) and e.errno == socket.EAI_NONAME:  # an answer, unlike silence
                _known.pop(self._target, None)
        finally:
            self._end()

    def _end(self) -> None:
        _pending.pop(self._key, None)
        self.done.set()
        for wake in self.on_done:
            wake()


def _has_connected(sock: socket.socket) -> bool:
    """Report whether a connection that was begun has been made. Raise OSError if it has failed."""
    code = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    if code:
        raise OSError(code, os.strerror(code))
    try:
        sock.getpeername()
    except OSError:
        return False  # if it has failed since, the next call will say so
    return True


def _begin_connecting(family: socket.AddressFamily, address: Any) -> socket.socket:
    sock = socket.socket(family, socket.SOCK_STREAM)
    sock.setblocking(False)
    code = sock.connect_ex(address)
    if code not in (0, errno.EINPROGRESS, errno.EWOULDBLOCK):
        sock.close()
        raise OSError(code, os.strerror(code))
    return sock

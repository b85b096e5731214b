"""The default dialer, which neither a silent name server nor a silent address holds up for long (P10).

When the first of a machine's name servers is silent, every look-up takes 5 s. So each host's latest answer is kept, and
is used if a new one is slow. Every dial still asks again, and takes in the answer when it comes, so a name that moves
is followed. An old answer is safe to use, because a connection is checked for who has answered, and not for where.

A name may also stand for several servers, of which one is revoked, hung, or of another cell. That one still accepts
connections. So an address that has been of no use is dialled after the other addresses of its host.
"""

import contextlib
import errno
import itertools
import os
import selectors
import socket
import threading
from collections import Counter, deque
from collections.abc import Callable, Iterable
from typing import Any

from . import _clock, _threads, errors
from ._core.address import is_ip, join_address, split_address
from ._core.addresses import ONLY_SERVER, Server
from ._core.protocol import NEVER
from ._steps import Steps, Wait, when_thread_is_free

# In seconds.
FRESH_ANSWER_WAIT = 0.05  # for a look-up, if there is an earlier answer to fall back on
NEXT_ADDRESS_AFTER = 0.3  # how long one of a host's addresses may be silent before the next is dialled beside it

MAX_HOSTS = 4096

Target = tuple[str, int]
Address = tuple[socket.AddressFamily, Any]  # the second is what connect takes

# No mutex guards these, since a fork might copy it locked. Each use is a single operation on a dict.
_known: dict[Target, list[Address]] = {}
_pending: dict[tuple[int, Target], "_Lookup"] = {}  # by process too, since a forked child lacks its parent's threads
_failed_at: dict[Target, int] = {}  # by IP address and port, the order in which they were last of no use
_failures = itertools.count(1)


def dial(
    target: Target, timeout: float, note_others: Callable[[int], None], wake: Callable[[], None]
) -> Steps[tuple[socket.socket, Target]]:
    """Return the first connection to be made to any of a host's addresses, and that address. The timeout begins once they are known.

    note_others is then told how many servers beside one they stand for. Any thread may call wake, to have the driver take a step.
    """
    addresses = _get_addresses(target) if is_ip(target[0]) else (yield from _resolve(target, wake))
    addresses = sorted(addresses, key=lambda address: _failed_at.get(address[1][:2], 0))
    by_family = Counter(family for family, _ in set(addresses))
    note_others(max(by_family.values(), default=1) - 1)

    def take_new() -> list[Address]:
        new = [address for address in _known.get(target, []) if address not in addresses]
        addresses.extend(new)
        return new

    sock, reached = yield from _connect_any(deque(addresses), take_new, timeout)
    for _, passed_over in addresses[: addresses.index(reached)]:
        put_last(passed_over[:2])
    return sock, reached[1][:2]


def server_of(target: Target, sock: socket.socket) -> Server:
    """Return which of a name's servers a connection that dial has just made leads to."""
    addresses = _known.get(target, [])
    if len(addresses) < 2:
        return ONLY_SERVER
    try:
        reached = sock.getpeername()[:2]
    except OSError:
        return ONLY_SERVER  # it has been reset already, as its handshake will find
    others = len({address[:2] for family, address in addresses if family == sock.family} - {reached})
    in_order = sorted((address[:2] for _, address in addresses), key=lambda address: _failed_at.get(address, 0))
    return Server(reached, others, tuple(dict.fromkeys([reached, *in_order])))


def put_last(resolved: Target) -> None:
    """Note an address that has been of no use."""
    if len(_failed_at) >= MAX_HOSTS:
        _failed_at.clear()
    _failed_at[resolved] = next(_failures)


def look_up_ahead(addresses: Iterable[str]) -> None:
    """Begin to look up the hosts that have no answer yet, so that a spare server's first dial has one to fall back on."""
    for address in addresses:
        with contextlib.suppress(errors.Invalid, RuntimeError):  # a bad address, or no more threads; its dial will say so
            target = split_address(address)
            if target not in _known and not is_ip(target[0]):
                _Lookup.of(target)


def known_servers(address: str) -> list[str]:
    """Return the latest answer for a host name, if there has been one."""
    try:
        return [join_address(*server[:2]) for _, server in _known.get(split_address(address), [])]
    except errors.Invalid:
        return []  # the cell has listed it, and its dial will say what is wrong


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


def _connect_any(untried: deque[Address], take_new: Callable[[], list[Address]], timeout: float) -> Steps[tuple[socket.socket, Address]]:
    """Dial the addresses in turn, each beside those that are still silent. The timeout runs from the start of the last.

    take_new returns the addresses that have become known meanwhile, which go first.
    """
    dialling: dict[socket.socket, Address] = {}
    failure: OSError | None = None
    next_at = give_up_at = 0
    try:
        while True:
            now = _clock.now()
            for sock in list(dialling):
                try:
                    if _has_connected(sock):
                        return sock, dialling.pop(sock)
                except OSError as e:
                    del dialling[sock]
                    sock.close()
                    failure, next_at = failure or e, 0
            untried.extendleft(reversed(take_new()))
            if untried and now >= next_at:
                address = untried.popleft()
                try:
                    dialling[_begin_connecting(*address)] = address
                    next_at, give_up_at = _clock.deadline(NEXT_ADDRESS_AFTER), _clock.deadline(timeout)
                except OSError as e:
                    failure = failure or e
            elif untried or (dialling and now < give_up_at):
                until = next_at if untried else min(_clock.deadline(NEXT_ADDRESS_AFTER), give_up_at)
                yield Wait(until, tuple(dialling), selectors.EVENT_WRITE)
            else:
                break
    finally:
        for sock in dialling:
            sock.close()
    raise failure or TimeoutError("timed out")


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

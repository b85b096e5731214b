"""The client: one session with a cell."""

import functools
import os
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from . import _clock, _exit, _tls, errors, op
from ._connection import Dialer
from ._core import codec, messages
from ._core.addresses import AddressBook, Placement
from ._core.cache import Answer
from ._core.lease import State
from ._core.listing import Progress
from ._core.protocol import MAX_OPS, MAX_REQUEST, NEVER, SECOND, check_path, listing_name
from ._driver import Driver, Outcome, may_wait
from ._link import Transport
from ._recovery import Recovery
from .feed import Feed, Tree, _read_tree
from .lock import Lock
from .mirror import Mirror
from .values import ACL, Claimant, Entry, File, Lease, Listing, LockInfo, Results, Sequencer, Stat, Stats, _node, _results
from .watch import Watcher

STOP_TIMEOUT = 10.0  # seconds for which close waits for the driver's last step


def connect(
    cell: str | Iterable[str],
    *,
    certs: str | os.PathLike[str] | None = None,
    principal: str | None = None,
    lease: float | None = None,
    grace: float | None = None,
    zone: str | None = None,
    cache_bytes: int = 64 << 20,
    placement: Placement = Placement.SPREAD,
    dialer: Dialer | None = None,
    timeout: float | None = 10.0,
) -> "Client":
    """Open a session, or raise Unavailable after the timeout, or PermissionDenied if credentials are the trouble.

    cell         The addresses of any of the cell's replicas or proxies, as "host:port,host:port" or a list. With "NAME@" or "ID@"
                 before the first, only that cell is used. In the clear, a bare list means the cell that has most of it.
    certs        A directory that 'bastion certs issue' made. With it, every connection is in mutual TLS.
    principal    Who the client is, in a cell that runs in the clear. Without it, it is an anonymous administrator.
    lease        The session lease to ask for, in seconds: how long locks outlast this process if it dies, and so
                 how long it may stall before it loses them. The cell grants the nearest that it allows.
    grace        The grace period to ask for, likewise: how much longer they do if the master dies too, and so how long
                 an outage the session outlasts beyond its lease. It is from 5 up to the cell's own, by default 45.
    zone         The zone that this machine is in. The client prefers its proxies, and uses others while those are full or gone.
    cache_bytes  Bounds the cache, watched names aside.
    dialer       Makes TCP connections, given (host, port) and a timeout. Unlike the default, it needs a thread for each.
    """
    if grace is not None and not 0 <= grace < NEVER / SECOND:
        raise errors.Invalid(f"the grace period ({grace}) must be a number of seconds, and not negative")
    book = AddressBook(cell, placement, "" if zone is None else zone)
    # TLS gains a principal that cannot be forged, which is not a gain that we measured. It is off because it needs a
    # certificate. Give certs whenever the cell runs in TLS. See journal/tls.md.
    credentials = None if certs is None else _tls.Credentials(certs)
    transport = Transport(dialer, credentials, None if principal is None else messages.Principal(principal))
    options = _Options(transport, cache_bytes, int((lease or 0) * SECOND), int((grace or 0) * SECOND))
    return _open(book, options, _clock.deadline(timeout))


@dataclass(frozen=True)
class _Options:
    transport: Transport
    cache_bytes: int
    lease: int
    grace: int


def _open(book: AddressBook, options: _Options, deadline: int) -> "Client":
    while True:
        driver = Driver(book, options.transport, cache_bytes=options.cache_bytes, lease=options.lease, grace=options.grace)
        try:
            driver.wait(driver.changed, lambda: driver.state() is State.SAFE or driver.link.refusal, deadline)
        except BaseException:
            driver.abandon()
            raise
        state = driver.state()
        if state is State.SAFE:
            _exit.end_at_exit(driver)
            return Client(driver, options)
        driver.abandon()
        refusal = driver.session.refusal or driver.link.refusal
        if refusal:
            raise refusal
        # A session that took longer than a lease to open begins in jeopardy, and
        # may expire. Nobody has used it, so another can take its place.
        if state is not State.EXPIRED or _clock.now() >= deadline:
            failure = driver.connector.census.doubt() or driver.connector.last_failure
            why = driver.session.leases.note or f" ({failure or 'the cell may have no master'})"
            raise errors.Unavailable(f"no session within the timeout{why}")


class Client:
    """One session with a cell. bastion.connect makes it, and leaving a with block closes it.

    Any number of threads may use it at once. In a forked child every use raises Forked, but for close,
    which does nothing there. A timeout is in seconds. Without one a call waits, through any number of
    failovers, until it is answered or the session is lost.
    """

    def __init__(self, driver: Driver, options: _Options) -> None:
        self._driver, self._session, self._options = driver, driver.session, options
        self._recovery = Recovery(self)

    # Reading. No answer is ever out of date, whether or not it is from the cache.

    def read(self, path: str, *, timeout: float | None = None) -> File:
        """Return a whole file, from the cache if it is there. That a name is absent is cached too."""
        return _file(path, self._lookup(path, path, False, timeout))

    def stat(self, path: str, *, timeout: float | None = None) -> Stat:
        """Return a file's or a directory's metadata, from the cache if it is there."""
        return _node(self._lookup(path, path, True, timeout)).stat

    def fetch(self, path: str, *, timeout: float | None = None) -> File:
        """Read without the cache. Use it for a file that is read once or soon written, so that writers need not wait for us."""
        return _file(path, self._fetch(path, messages.Read(path), _clock.deadline(timeout)))

    def list(self, path: str, *, timeout: float | None = None) -> Listing:
        """Return a directory's children, from the cache if they are there.

        If an earlier listing is there, only the children that have come or gone since are sent. A long listing comes in pages, and
        starts again if some 10,000 children come or go between one page and the next. If that keeps happening, this raises Conflict.
        """
        return _listing(self._lookup(path, listing_name(path), False, timeout))

    def entries(self, path: str, *, timeout: float | None = None) -> Iterator[Entry]:
        """Yield the children that list returns, but without the cache. The timeout is for each page.

        It reads all the pages before it yields the first child, so that they are one moment's view however long the loop takes.
        """
        progress = Progress(one_page=True)
        read: messages.Read | None = messages.Read(listing_name(path), packed=True)
        while read:
            self._fetch(path, read, _clock.deadline(timeout), progress)
            read = progress.next_page(read.name)
        assert progress.children
        yield from progress.children.entries

    def _cached(self, path: str, name: str, stat_only: bool) -> Answer | None:
        # Only a wrong path, such as "/a/" or "", has the name of another. Hits skip the rest of the check.
        answer = self._driver.cached(name, stat_only) if path[-1:] not in ("", "/") or path == "/" else None
        if answer is None:
            check_path(path)
        return answer

    def _lookup(self, path: str, name: str, stat_only: bool, timeout: float | None) -> Answer:
        answer = self._cached(path, name, stat_only)
        if answer is None:
            outcome: Outcome[Answer] = Outcome()
            start = functools.partial(self._session.reader.read, name, stat_only, outcome.set)
            answer = self._driver.call(outcome, start, _clock.deadline(timeout))
        return _present(path, answer)

    def _fetch(self, path: str, read: messages.Read, deadline: int, progress: Progress | None = None) -> Answer:
        check_path(path)
        outcome: Outcome[Answer] = Outcome()
        return _present(path, self._driver.call(outcome, lambda: self._session.fetch(read, outcome.set, progress), deadline))

    def watch(self, path: str, *, timeout: float | None = None) -> Watcher:
        """Follow a node's creation, contents and deletion. It need not exist. The timeout is for the first event."""
        return self._watch(path, path, timeout)

    def watch_children(self, path: str, *, timeout: float | None = None) -> Watcher:
        """Follow the coming and going of a directory and its children."""
        return self._watch(path, listing_name(path), timeout)

    def _watch(self, path: str, name: str, timeout: float | None) -> Watcher:
        check_path(path)
        watcher = Watcher(self._driver, path, name)
        watcher._start(_clock.deadline(timeout))
        return watcher

    # Subtrees. The path need not exist. Nothing is cached, so no writer waits. In jeopardy these wait. Without contents, data is empty.

    def read_tree(self, path: str, *, contents: bool = True, timeout: float | None = None) -> Tree:
        """Return a path and all below it, as they were at one moment during the call, however large and busy the subtree is."""
        check_path(path)
        return Tree(_read_tree(self._driver, path, not contents, _clock.deadline(timeout)))

    def follow_tree(self, path: str, after: int, *, contents: bool = True) -> Feed:
        """Return the feed of the changes to a path and all below it, after the revision of a Tree or of an earlier Feed."""
        check_path(path)
        if not isinstance(after, int) or not 0 < after < 1 << 64:
            raise errors.Invalid(f"{after!r:.60} is not a revision; follow {path} from that of read_tree")
        return Feed(self._driver, path, after, not contents)

    def mirror(self, path: str, *, contents: bool = True, timeout: float | None = None) -> Mirror:
        """Read a subtree, and keep it current. The timeout is for the first reading."""
        check_path(path)
        return Mirror(self._driver, _read_tree(self._driver, path, not contents, _clock.deadline(timeout)))

    # Changing. The module bastion.op describes the arguments.

    def commit(self, *ops: op.Op, timeout: float | None = None) -> int:
        """Do up to 128 steps, of 1 MiB in all, as one atomic change. Each sees the effects of those before it.

        Like every change, it returns once it is on the disks of a majority and no cache holds what it replaced.
        It returns its revision, which is the new generation of each file that it wrote. It takes effect at most
        once. After UnknownOutcome, or an interruption, it may have done so or may yet; after any other Error it has not.
        """
        return self._commit(ops, timeout).revision

    def transact(self, *ops: op.Op, timeout: float | None = None) -> Results:
        """Commit, and also return the sequential paths and the sums."""
        return _results([step._message for step in ops], self._commit(ops, timeout))

    def _commit(self, ops: tuple[op.Op, ...], timeout: float | None) -> messages.Reply:
        deadline, txn = _clock.deadline(timeout), _txn(ops)
        outcome: Outcome[messages.Reply] = Outcome()
        return self._driver.call(outcome, lambda: self._session.commit(txn, outcome.set, deadline), deadline)

    def write(
        self,
        path: str,
        data: bytes | str,
        *,
        parents: bool = False,
        ephemeral: bool = False,
        if_generation: int | None = None,
        if_instance: int | None = None,
        if_held: Sequencer | None = None,
        timeout: float | None = None,
    ) -> int:
        """Replace a file's contents, creating it if need be, and return its new generation."""
        step = op.write(
            path, data, parents=parents, ephemeral=ephemeral, if_generation=if_generation, if_instance=if_instance, if_held=if_held
        )
        return self.commit(step, timeout=timeout)

    def create(
        self,
        path: str,
        data: bytes | str = b"",
        *,
        parents: bool = False,
        ephemeral: bool = False,
        if_held: Sequencer | None = None,
        timeout: float | None = None,
    ) -> int:
        """Make a file, or raise Exists."""
        return self.commit(op.create(path, data, parents=parents, ephemeral=ephemeral, if_held=if_held), timeout=timeout)

    def create_sequential(
        self,
        prefix: str,
        data: bytes | str = b"",
        *,
        parents: bool = False,
        ephemeral: bool = False,
        if_held: Sequencer | None = None,
        timeout: float | None = None,
    ) -> str:
        """Make a file whose path begins with the prefix and sorts after those made before, and return that path."""
        step = op.create_sequential(prefix, data, parents=parents, ephemeral=ephemeral, if_held=if_held)
        return self.transact(step, timeout=timeout).paths[0]

    def add(
        self, path: str, delta: int = 1, *, parents: bool = False, if_held: Sequencer | None = None, timeout: float | None = None
    ) -> int:
        """Add to the decimal number in a file, creating it if need be, and return the sum."""
        return self.transact(op.add(path, delta, parents=parents, if_held=if_held), timeout=timeout).sums[0]

    def mkdir(self, path: str, *, parents: bool = False, if_held: Sequencer | None = None, timeout: float | None = None) -> int:
        """Make a directory, or raise Exists. With parents, it is no error if the directory exists."""
        return self.commit(op.mkdir(path, parents=parents, if_held=if_held), timeout=timeout)

    def delete(
        self,
        path: str,
        *,
        if_generation: int | None = None,
        if_instance: int | None = None,
        if_held: Sequencer | None = None,
        timeout: float | None = None,
    ) -> int:
        """Remove a file or an empty directory."""
        return self.commit(op.delete(path, if_generation=if_generation, if_instance=if_instance, if_held=if_held), timeout=timeout)

    def set_acl(self, path: str, acl: ACL, *, if_acl_generation: int | None = None, timeout: float | None = None) -> int:
        """Replace a node's ACL. It returns once nobody who loses the right to read can answer from a cache."""
        return self.commit(op.set_acl(path, acl, if_acl_generation=if_acl_generation), timeout=timeout)

    # Locks.

    def lock(
        self,
        path: str,
        *,
        shared: bool = False,
        create: bool = False,
        wait: bool = True,
        lock_delay: float = 0.0,
        if_instance: int | None = None,
        timeout: float | None = None,
    ) -> Lock:
        """Take the lock of a node, waiting behind all who asked before. Use the result in a with statement.

        Each call is a claimant of its own, even within one session. If the timeout passes or the wait is
        interrupted, the claim is withdrawn. The cell may grant it before it hears of that, so the error for a
        timeout is both Unavailable and UnknownOutcome. Expired and Closed are UnknownOutcome too, if the claim was sent.

        shared      Take it beside any other shared holders, instead of alone.
        create      First make an empty file, and its parents, if there is no node.
        wait        If false, raise Busy rather than wait.
        lock_delay  Keep others out for so many seconds, at most 60, if this session expires while it holds the
                    lock. That protects servers that cannot check sequencers from requests still on their way.
                    That gain was not measured. It is off because every successor of a dead holder waits so much longer,
                    and a checked sequencer protects better. Turn it on for such a server. See journal/locks.md.
        """
        instance = op._revision("if_instance", if_instance)
        lock = self._new_lock(messages.Acquire(path, shared, wait, int(lock_delay * SECOND), instance, create))
        try:
            lock._start()
            lock.wait(timeout)
        except BaseException as e:
            lock._withdraw(e)
            raise
        return lock

    def claim(self, path: str, *, shared: bool = False, create: bool = False, lock_delay: float = 0.0) -> Lock:
        """Join the queue for a lock, and return at once. Call wait on the result, and in any case release."""
        # lock_delay is off by default: see lock for what it gains and costs, and journal/locks.md.
        lock = self._new_lock(messages.Acquire(path, shared, True, int(lock_delay * SECOND), create=create))
        lock._start()
        return lock

    def _new_lock(self, acquire: messages.Acquire) -> Lock:
        check_path(acquire.path)
        codec.encode(acquire)  # raises here, and not in the driver, if a number is out of range
        return Lock(self._driver, acquire)

    def check(self, sequencer: Sequencer, *, timeout: float | None = None) -> None:
        """Raise Stale unless the grant that a sequencer stands for is in force. It always asks the master."""
        self._query(sequencer.path, messages.Request(check=sequencer._message()), timeout)

    def lock_info(self, path: str, *, timeout: float | None = None) -> LockInfo:
        """Return who holds a node's lock, and who waits. It always asks the master."""
        info = self._query(path, messages.Request(inspect=messages.Inspect(path)), timeout).lock or messages.LockInfo()
        holders, waiters = (
            tuple(Claimant(c.session, c.shared, c.number, c.delayed) for c in claims) for claims in (info.holders, info.waiters)
        )
        return LockInfo(info.generation, holders, waiters, info.holder_count or len(holders), info.waiter_count or len(waiters))

    def _query(self, path: str, request: messages.Request, timeout: float | None) -> messages.Reply:
        _checked(path, request)
        outcome: Outcome[messages.Reply] = Outcome()
        return self._driver.call(outcome, lambda: self._session.query(request, outcome.set), _clock.deadline(timeout))

    # The session.

    @property
    def session_id(self) -> int:
        """The number by which lock_info and the command line name this session."""
        return self._session.id

    @property
    def state(self) -> State:
        """The session's state at this moment."""
        return self._driver.state()

    @property
    def stats(self) -> Stats:
        reader = self._session.reader
        return Stats(reader.hits, reader.misses, reader.invalidations, self._driver.link.reconnects)

    @property
    def grace(self) -> float:
        """The length of the grace period that the cell has granted, in seconds."""
        return self._session.leases.grace / SECOND

    def lease(self, *, after: Lease | None = None, timeout: float | None = None) -> Lease:
        """Return the session's lease. Given an earlier one, first wait for a renewal, a change of state, or the timeout."""
        driver = self._driver
        if after is not None:
            serial = after.serial
            driver.wait(driver.changed, lambda: driver.status.serial != serial, _clock.deadline(timeout))
        status = driver.sure_status()
        state = driver.state(status)
        remaining = max(status.left_at(_clock.now()), 0) / SECOND if state is State.SAFE else 0.0
        return Lease(state, remaining, status.granted / SECOND, status.serial)

    def recover(self, *, timeout: float | None = None) -> "Client":
        """Return this client until its session expires, and then one with a new session, or raise Unavailable after the timeout.

        That has none of the old one's locks, ephemeral files, watchers or cache. All callers share it, and it is replaced
        in its turn. Do not close it when you are done: closing either client closes both, and this then raises Closed.
        It keeps to the same cell, and raises Invalid or PermissionDenied, as reopen does. A later call tries again, after a longer pause.
        """
        return self._recovery.recover(_clock.deadline(timeout))

    def reopen(self, *, timeout: float | None = 10.0) -> "Client":
        """Open a new session in place of this one, which must have ended, or belong to the parent of this process.

        It is connect with the same arguments, but also tries the replicas that this client has learned of. The new
        session is with the same cell, never with another of the same name, whose locks would exclude nobody in this
        one. If most of the addresses now lead to another cell, as after a restore, it raises Invalid.
        """
        if not self.state.final:
            raise errors.Invalid("the session has not ended; use connect for a second one")
        self._driver.join(NEVER)
        return _open(self._driver.connector.book.copy(), self._options, _clock.deadline(timeout))

    def close(self, *, timeout: float | None = 10.0) -> None:
        """End the session, which frees its locks, with no lock-delay, and deletes its ephemeral files.

        If the cell does not confirm that within the timeout it raises Unavailable, and they go when the lease does.
        With a timeout of 0 it does not tell the cell at all. It may be called more than once, and from a signal handler.
        If the session has expired, it ends the one that recover has opened in its place. No more are opened.
        """
        self._recovery.stop()._end_session(timeout)

    def _end_session(self, timeout: float | None) -> None:
        driver = self._driver
        tells_cell = timeout is None or timeout > 0
        if tells_cell and not may_wait():
            driver.post(self._session.close)
            raise errors.Unavailable("a finalizer cannot wait for the cell to confirm the close, which goes on")
        try:
            if tells_cell:
                driver.post(self._session.close)
                driver.join(_clock.deadline(timeout))
        finally:
            # A finalizer on the driver's thread may be waiting for a mutex that this thread held when a signal interrupted it.
            driver.abandon(_clock.deadline(STOP_TIMEOUT))
        if (self._session.left_open or not driver.stopped) and not driver.forked:
            raise errors.Unavailable("the cell did not confirm the close, so the session lasts until its lease runs out")

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            self.close()
        except errors.Unavailable:
            pass  # the block could do nothing about it, and the lease will end the session


def _txn(ops: tuple[op.Op, ...]) -> messages.Txn:
    txn = messages.Txn([step._message for step in ops])
    txn.encoded = codec.encode(txn)  # which also raises here, and not in the driver, if an argument has the wrong type
    size = len(txn.encoded)
    if size > MAX_REQUEST:
        raise errors.TooLarge(f"a commit of {size} bytes is over the limit of {MAX_REQUEST}; split it")
    if not 1 <= len(ops) <= MAX_OPS:
        raise errors.Invalid(f"a commit must have 1 to {MAX_OPS} steps, and this has {len(ops)}")
    return txn


def _checked(path: str, request: messages.Request) -> messages.Request:
    check_path(path)
    codec.encode(request)  # as in _new_lock
    return request


def _listing(answer: Answer) -> Listing:
    assert answer.children
    return Listing(answer.version, answer.children.entries)


def _present(path: str, answer: Answer) -> Answer:
    if answer.version == 0:
        raise errors.NotFound(f"{path} does not exist")
    if answer.message.not_dir:
        raise errors.NotDir(f"{path} is not a directory")
    return answer


def _file(path: str, answer: Answer) -> File:
    file = _node(answer)
    if file.stat.is_dir:
        raise errors.IsDir(f"{path} is a directory")
    return file

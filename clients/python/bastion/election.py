"""Chooses one leader among programs, in any language, and tells others where it is.

An election is a directory. The leader is whoever holds its exclusive lock, and candidates queue for
that. The leader's address is in the ephemeral file "leader" there, which exists only while the grant
that wrote it stands: it is written under the grant's sequencer, a leader that resigns deletes it before
it releases the lock, and a session that ends loses both in one step. So observers need read only the file.

A leader can be paused between looking at its guard and acting on what it saw. Whatever it commands
should check its sequencer.
"""

import contextlib
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent import futures
from types import TracebackType
from typing import NamedTuple, TypeVar

from . import _clock, _log, _threads, errors, op
from ._core import messages
from ._core.calls import Result
from ._core.lease import State
from ._driver import Outcome
from ._recipe import retry_over_quota
from .client import Client
from .follow import _changes, _in_each_session, _reads
from .lock import EXIT_TIMEOUT, Guard, Lock
from .values import Sequencer

__all__ = ["Candidate", "Leader", "Term", "campaign", "current", "follow", "observe"]

T = TypeVar("T")
_Done = Callable[[Result], None]

_POLL = 0.25  # seconds between an observer's looks at its lease, and a candidate's at whether it is stopped


class Leader(NamedTuple):
    """What observers know of a term. Its sequencer is not here, since whoever has that can act as the leader."""

    address: str
    since: int
    """It rises from each term to the next, and so tells apart two at one address."""


def current(client: Client, path: str, *, timeout: float | None = None) -> Leader | None:
    """Return a leader that held the lock at some moment during the call, or None if none has published an address.

    It is usually a cache hit, so call it each time rather than keep the answer. After an expiry it uses the session
    of client.recover. It waits for that only during the first two seconds of a recovery, and then raises Expired.
    """
    deadline = _clock.deadline(timeout)
    return _read_leader(client._recovery.current(deadline), path, _clock.remaining(deadline))


def _read_leader(client: Client, path: str, timeout: float | None = None) -> Leader | None:
    try:
        file = client.read(_leader_file(path), timeout=timeout)
    except errors.NotFound:
        return None
    address = file.data.decode(errors="backslashreplace")  # a leader in another language can publish any bytes
    return Leader(address, file.stat.instance) if file.stat.ephemeral else None  # nothing ties a lasting file to a lock


def follow(client: Client, path: str) -> Iterator[Leader | None]:
    """Yield the current leader, now and whenever that changes. It may skip a short term, but never the latest.

    It yields None while there is no leader, and also while this client cannot know: in jeopardy, without the right
    to read, and from an expiry until client.recover has another session. It ends when the client is closed.
    """
    return _leaders(_in_each_session(client, lambda session: _read_leaders(session, path)))


def observe(client: Client, path: str) -> Iterator[Leader | None]:
    """Like follow, but it raises Expired if the session is lost."""
    return _leaders(_read_leaders(client, path))


def _read_leaders(client: Client, path: str) -> Iterator[Leader | None | errors.Error]:
    file = _leader_file(path)
    return _reads(client, file, file, lambda _: _read_leader(client, path))


def _leaders(states: Iterator[Leader | None | errors.Error]) -> Iterator[Leader | None]:
    def leader(state: Leader | None | errors.Error) -> Leader | None:
        if isinstance(state, errors.PermissionDenied):
            _log.logger.warning("no leader can be known: %s", state)
        return state if isinstance(state, Leader) else None

    return _changes(map(leader, _changes(states)))


class Term:
    """One candidate's time as leader. It outlasts failovers of the cell. Leaving a with block resigns."""

    def __init__(self, client: Client, path: str, lock: Lock) -> None:
        self._client, self._file, self._lock = client, _leader_file(path), lock
        self._resigning = self._resigned = False  # resign has been called; and the file has gone, and the release begun
        # A write that its caller has given up on may yet land, even after a later delete. So the file's changes are made one
        # at a time and never given up: a timeout ends only the wait. The driver makes them, since no other thread may be had.
        self._changes: deque[Callable[[], None]] = deque()  # the first is under way. This and the next belong to the driver's thread.
        self._published = False

    @property
    def sequencer(self) -> Sequencer:
        """The proof of this term. Send it with every command."""
        return self._lock.sequencer

    @property
    def leading(self) -> bool:
        """Whether no other can be leader at this moment. In jeopardy it is false, though it may be true again."""
        return not self._resigning and self._lock.held

    def guard(self) -> Guard:
        """Return a guard for the leader's work, which ends as soon as leadership is in doubt."""
        return self._lock.guard()

    def publish(self, address: str, *, timeout: float | None = None) -> None:
        """Tell observers where the leader is. Once the term is over it has no effect, however long it was on its way."""
        write = messages.Txn([op.write(self._file, address, ephemeral=True, parents=True, if_held=self.sequencer)._message])

        def publish(done: _Done) -> None:
            def written(result: Result) -> None:
                self._published |= isinstance(result, messages.Reply)
                done(result)

            if self._resigning:
                done(errors.Released("the leader has resigned"))
            else:
                self._client._session.commit(write, written)

        self._in_turn(publish, _clock.deadline(timeout))

    def resign(self, *, timeout: float | None = None) -> None:
        """End the term, and let the next candidate lead. If the timeout passes it raises UnknownOutcome, and goes on."""

        def resign(done: _Done) -> None:
            def deleted(result: Result) -> None:
                # A session may always delete its own ephemeral file, so each of these errors means that it has gone already.
                if isinstance(result, (messages.Reply, errors.NotFound, errors.NotDir, errors.NotEmpty, errors.PermissionDenied)):
                    self._lock._start_release()
                    self._published, self._resigned, result = False, True, messages.Reply()
                done(result)

            if self._published:
                self._client._session.commit(messages.Txn([op.delete(self._file)._message]), deleted)
            else:
                deleted(messages.Reply())

        deadline = _clock.deadline(timeout)
        self._resigning = True
        if not self._resigned:
            self._in_turn(resign, deadline)
        self._lock.release(_clock.remaining(deadline))

    def _in_turn(self, change: Callable[[_Done], None], deadline: int) -> None:
        """Have the driver begin a change once those before it have been answered, and wait for its result."""
        driver = self._client._driver
        outcome: Outcome[messages.Reply] = Outcome()

        def enqueue() -> None:
            self._changes.append(lambda: change(done))
            if len(self._changes) == 1:
                self._changes[0]()

        def done(result: Result) -> None:
            outcome.set(result)
            self._changes.popleft()
            if self._changes:
                driver.post(self._changes[0])  # a callback must not call the session

        driver.post(enqueue)
        try:
            driver.result(outcome, deadline)
        except errors.Unavailable:
            raise errors.UnknownOutcome("the cell has yet to confirm the change, which goes on") from None

    def __enter__(self) -> "Term":
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        """Like a lock's block, this raises if leadership may have been lost during it."""
        with self._lock._reporting_loss(kind):
            self.resign(timeout=EXIT_TIMEOUT)


# lock_delay is off by default, here and in Candidate: see Client.lock for what it gains and costs, and journal/locks.md.
def campaign(
    client: Client, path: str, address: str | None = None, *, wait: bool = True, lock_delay: float = 0.0, timeout: float | None = None
) -> Term:
    """Wait to be leader of the election at path, which is made if need be, and then publish the address, if there is one.

    Candidates win in the order in which they came. If wait is false it raises Busy when another leads. The timeout is
    for the whole call. A program that is to lead for long should use Candidate, which also survives jeopardy and expiry.
    """
    deadline, lock = _clock.deadline(timeout), None
    while lock is None:
        _make_dir(client, path, _clock.remaining(deadline))
        with contextlib.suppress(errors.NotFound):  # somebody has deleted the directory in between
            lock = client.lock(path, wait=wait, lock_delay=lock_delay, timeout=_clock.remaining(deadline))
    term = Term(client, path, lock)
    try:
        if address is not None:
            term.publish(address, timeout=_clock.remaining(deadline))
            lock.wait(_clock.remaining(deadline))  # the answer may have been long on its way, and the lease have run out since
    except BaseException as e:
        with contextlib.suppress(errors.Error):
            term.resign(timeout=0)
        if isinstance(e, errors.Unavailable):
            raise errors._in_doubt(e, "the address is published until the cell hears of the resignation") from None
        raise
    return term


class Candidate:
    """Takes part in an election for as long as the program wants, and runs a function whenever it leads."""

    def __init__(self, client: Client, path: str, address: str | None = None, *, lock_delay: float = 0.0) -> None:
        self._first, self._path, self._address, self._lock_delay = client, path, address, lock_delay
        self._stopped = False
        self._lock: Lock | None = None  # that it is waiting for
        self._guard: Guard | None = None  # of the function that it is running

    def run(self, serve: Callable[[Client, Guard], T]) -> T | None:
        """Call serve, with the client whose session holds the lock and a guard, whenever this candidate leads.

        When the guard ends, serve must stop all that it started, and return or raise an Error. Then:

        - If the session survives its jeopardy, serve runs again with the same sequencer. An outage changes no leader.
        - If the session expires, run takes the next from client.recover, campaigns again, and runs serve with a higher sequencer when it wins.

        If serve returns or raises while its guard holds, run resigns and does the same. After stop it returns None.
        It also raises if the cell refuses the candidate, if another cell has taken its place, or if the client is closed.
        """
        while client := self._next_session():
            try:
                return self._run_session(client, serve)
            except errors.Error as e:
                expired = client.state is State.EXPIRED and isinstance(e, (errors.Expired, errors.UnknownOutcome))
                if not expired and not self._stopped:
                    raise
        return None

    def stop(self) -> None:
        """End serve's guard or any wait, and have run resign and return. Any thread or signal handler may call it.

        In an outage, run waits 10 s at most for the cell to confirm a resignation.
        """
        self._stopped = True
        lock, guard = self._lock, self._guard
        if lock:
            with contextlib.suppress(errors.Error):
                lock.release(timeout=0)
        if guard:
            guard.end()

    def _run_session(self, client: Client, serve: Callable[[Client, Guard], T]) -> T:
        lock = None
        while lock is None:
            retry_over_quota(lambda: self._unless_stopped(lambda: _make_dir(client, self._path, None)))
            with contextlib.suppress(errors.NotFound):  # somebody has deleted the directory in between
                lock = retry_over_quota(lambda: self._await_turn(client))
        term, address = Term(client, self._path, lock), self._address
        try:
            self._check_stopped()  # or stop might release the lock from under the leader's file
            if address is not None:
                retry_over_quota(lambda: self._unless_stopped(lambda: term.publish(address)))
            while True:
                self._check_stopped()
                try:
                    lock.wait(_POLL)  # for jeopardy to pass
                except errors.Unavailable:
                    continue
                guard = self._guard = term.guard()
                try:
                    self._check_stopped()
                    guard.check()
                    result = serve(client, guard)
                except errors.Error:
                    if guard.held:
                        raise
                    continue
                if guard.held:
                    return result
        finally:
            with contextlib.suppress(errors.Error):  # the end of the session lets go of everything
                term.resign(timeout=EXIT_TIMEOUT)

    def _await_turn(self, client: Client) -> Lock:
        lock = self._lock = client.claim(self._path, lock_delay=self._lock_delay)
        try:
            self._check_stopped()
            lock.wait()
        except BaseException:
            with contextlib.suppress(errors.Error):
                lock.release(timeout=0)
            raise
        finally:
            self._lock = None
        return lock

    def _next_session(self) -> Client | None:
        """Return the session to campaign in, or None after stop."""
        while not self._stopped:
            try:
                return self._first.recover(timeout=_POLL)
            except errors.Unavailable:
                pass
            except errors.LimitExceeded:
                time.sleep(_POLL)  # until a thread can be had
        return None

    def _unless_stopped(self, call: Callable[[], T]) -> T:
        """Make a call that may wait for as long as an outage lasts. After stop it is left to finish alone."""
        self._check_stopped()
        outcome = _in_background(call)
        while not futures.wait([outcome], _POLL).done:
            self._check_stopped()
        return outcome.result()

    def _check_stopped(self) -> None:
        if self._stopped:
            raise errors.Released("the candidate has been stopped")


def _in_background(call: Callable[[], T]) -> futures.Future[T]:
    outcome: futures.Future[T] = futures.Future()

    def run() -> None:
        try:
            outcome.set_result(call())
        except Exception as e:
            outcome.set_exception(e)

    try:
        _threads.start(run, "bastion-election")
    except RuntimeError as e:
        raise errors.LimitExceeded(f"the call needs a thread, and has not been made: {e}") from e
    return outcome


def _make_dir(client: Client, path: str, timeout: float | None) -> None:
    try:
        client.mkdir(path, parents=True, timeout=timeout)
    except errors.Exists:
        raise errors.NotDir(f"{path} is not a directory; an election needs one") from None


def _leader_file(path: str) -> str:
    return path.removesuffix("/") + "/leader"

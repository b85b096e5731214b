"""The client, for asyncio. Each method takes the arguments of its namesake in the package, and keeps its promises.

    async with await bastion.aio.connect("localhost:7400") as client:
        async with client.lock("/jobs/report", create=True) as lock:
            await client.write("/jobs/report", "done", if_held=lock.sequencer)

Cancelling a task cancels its call. A claim is then withdrawn or released, and a change may or may not take effect.
The session is renewed on a thread of its own, so a busy event loop does not endanger it.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import Any, Generic, TypeVar

from . import _clock, errors, feed, lock, op, watch
from . import client as blocking
from ._awaiting import call, cancellable_on_thread, on_thread, settled, turn_to_read, wait
from ._core import messages
from ._core.cache import Answer
from ._core.calls import Call
from ._core.protocol import NEVER, SECOND, check_path, listing_name
from ._core.reader import OnAnswer
from ._driver import Outcome
from .values import File, Listing, Results, Sequencer, Stat, _node, _results

__all__ = ["Client", "Feed", "Guard", "Lock", "Watcher", "connect"]

T = TypeVar("T")


async def connect(cell: str | Iterable[str], **options: Any) -> "Client":
    """Open a session. If the task is cancelled, the dialling ends, and a session that has been opened is closed."""

    def discard(opened: blocking.Client) -> None:
        opened._driver.post(opened._session.close)

    return Client(await cancellable_on_thread(lambda: blocking.connect(cell, **options), discard))


class Client:
    """One session, which any number of tasks and event loops may use. Leaving an async with block closes it."""

    def __init__(self, client: blocking.Client) -> None:
        self.blocking = client
        """The same session, for threads. Its properties, such as state, do not block."""
        self._driver = client._driver
        self._session = client._session

    async def read(self, path: str, *, timeout: float | None = None) -> File:
        return blocking._file(path, await self._lookup(path, path, False, timeout))

    async def stat(self, path: str, *, timeout: float | None = None) -> Stat:
        return _node(await self._lookup(path, path, True, timeout)).stat

    async def list(self, path: str, *, timeout: float | None = None) -> Listing:
        return blocking._listing(await self._lookup(path, listing_name(path), False, timeout))

    async def _lookup(self, path: str, name: str, stat_only: bool, timeout: float | None) -> Answer:
        if hit := self.blocking._cached(path, name, stat_only):
            return blocking._present(path, hit)
        return blocking._present(path, await self._ask(functools.partial(self._session.reader.read, name, stat_only), timeout))

    async def fetch(self, path: str, *, timeout: float | None = None) -> File:
        check_path(path)
        answer = await self._ask(functools.partial(self._session.fetch, messages.Read(path)), timeout)
        return blocking._file(path, blocking._present(path, answer))

    async def _ask(self, read: Callable[[OnAnswer], Call | None], timeout: float | None) -> Answer:
        deadline = _clock.deadline(timeout)
        turn = await turn_to_read(self._driver, deadline)
        try:
            outcome: Outcome[Answer] = Outcome()
            return await call(self._driver, outcome, functools.partial(read, outcome.set), deadline)
        finally:
            turn.release()

    def watch(self, path: str) -> "Watcher":
        return self._watch(path, path)

    def watch_children(self, path: str) -> "Watcher":
        return self._watch(path, listing_name(path))

    def _watch(self, path: str, name: str) -> "Watcher":
        check_path(path)
        return Watcher(watch.Watcher(self._driver, path, name))

    async def read_tree(self, path: str, *, contents: bool = True, timeout: float | None = None) -> feed.Tree:
        """It is read on a thread, since a large one takes long to decode."""
        return await cancellable_on_thread(lambda: self.blocking.read_tree(path, contents=contents, timeout=timeout))

    def follow_tree(self, path: str, after: int, *, contents: bool = True) -> "Feed":
        return Feed(self.blocking.follow_tree(path, after, contents=contents))

    async def commit(self, *ops: op.Op, timeout: float | None = None) -> int:
        return (await self.transact(*ops, timeout=timeout)).revision

    async def transact(self, *ops: op.Op, timeout: float | None = None) -> Results:
        deadline = _clock.deadline(timeout)
        txn = blocking._txn(ops)
        outcome: Outcome[messages.Reply] = Outcome()
        return _results(txn.ops, await call(self._driver, outcome, lambda: self._session.commit(txn, outcome.set, deadline), deadline))

    async def write(self, path: str, data: bytes | str, *, timeout: float | None = None, **options: Any) -> int:
        return await self.commit(op.write(path, data, **options), timeout=timeout)

    async def create(self, path: str, data: bytes | str = b"", *, timeout: float | None = None, **options: Any) -> int:
        return await self.commit(op.create(path, data, **options), timeout=timeout)

    async def mkdir(self, path: str, *, timeout: float | None = None, **options: Any) -> int:
        return await self.commit(op.mkdir(path, **options), timeout=timeout)

    async def delete(self, path: str, *, timeout: float | None = None, **options: Any) -> int:
        return await self.commit(op.delete(path, **options), timeout=timeout)

    def lock(
        self,
        path: str,
        *,
        shared: bool = False,
        create: bool = False,
        wait: bool = True,
        lock_delay: float = 0.0,  # off by default: see bastion.Client.lock for what it gains and costs, and journal/locks.md
        if_instance: int | None = None,
        timeout: float | None = None,
    ) -> "Lock":
        """Return a lock that has yet to be asked for. Use it in an async with statement, or await its acquire."""
        acquire = messages.Acquire(path, shared, wait, int(lock_delay * SECOND), op._revision("if_instance", if_instance), create)
        return Lock(self.blocking._new_lock(acquire), timeout)

    async def check(self, sequencer: Sequencer, *, timeout: float | None = None) -> None:
        request = blocking._checked(sequencer.path, messages.Request(check=sequencer._message()))
        outcome: Outcome[messages.Reply] = Outcome()
        await call(self._driver, outcome, lambda: self._session.query(request, outcome.set), _clock.deadline(timeout))

    async def recover(self, *, timeout: float | None = None) -> "Client":
        try:
            client = self.blocking.recover(timeout=0)
        except errors.Unavailable:
            client = await cancellable_on_thread(lambda: self.blocking.recover(timeout=timeout))
        return self if client is self.blocking else Client(client)

    async def close(self, *, timeout: float | None = 10.0) -> None:
        """It goes on even if the task is cancelled."""
        await asyncio.wrap_future(on_thread(lambda: self.blocking.close(timeout=timeout)))

    async def __aenter__(self) -> "Client":
        return self

    async def __aexit__(self, *exception: object) -> None:
        with contextlib.suppress(errors.Unavailable):  # the lease will end the session
            await self.close()


class Lock:
    """One claim on a lock. It exists before it is asked for, so no cancellation can leave a grant with nothing to release it by."""

    def __init__(self, claim: lock.Lock, timeout: float | None) -> None:
        self._lock = claim
        self._driver = claim._driver
        self._timeout = timeout
        self._is_asked = False

    async def acquire(self) -> None:
        """Wait until the lock is held. If that fails or is cancelled, the claim is withdrawn, and released if it has been granted."""
        if self._is_asked:
            raise errors.Invalid("a Lock can be acquired only once; call client.lock for another")
        self._is_asked = True
        deadline = _clock.deadline(self._timeout)
        try:
            self._lock._start()
            await settled(self._driver, self._lock._grant, deadline)
            while not self._is_granted(deadline):
                await wait(self._driver, self._driver.changed, lambda: not isinstance(self._lock._error(), errors.Jeopardy), deadline)
        except BaseException as e:
            self._lock._withdraw(e)
            raise

    def _is_granted(self, deadline: int) -> bool:
        """Raise why it is not, unless that is a jeopardy which may pass before the deadline."""
        try:
            self._lock.wait(0)
        except errors.Unavailable:
            if _clock.now() >= deadline:
                raise
            return False
        return True

    @property
    def sequencer(self) -> Sequencer:
        return self._lock.sequencer

    @property
    def held(self) -> bool:
        return self._lock.held

    def check(self) -> None:
        self._lock.check()

    def guard(self) -> "Guard":
        return Guard(self._lock.guard())

    async def release(self, timeout: float | None = None) -> None:
        """It goes on even if the task is cancelled. Before acquire it does nothing."""
        if self._is_asked:
            self._lock._start_release()
            await settled(self._driver, self._lock._release, _clock.deadline(timeout))
            self._lock.release(0)

    async def __aenter__(self) -> "Lock":
        await self.acquire()
        return self

    async def __aexit__(self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        with self._lock._reporting_loss(kind):
            await self.release(lock.EXIT_TIMEOUT)


class Guard:
    """Tells a piece of work when to stop."""

    def __init__(self, guard: lock.Guard) -> None:
        self._guard = guard

    @property
    def held(self) -> bool:
        return self._guard.held

    def check(self) -> None:
        self._guard.check()

    async def sleep(self, seconds: float | None = None) -> bool:
        driver = self._guard._driver
        await wait(driver, driver.changed, lambda: not self.held, _clock.deadline(seconds), lock.SUSPENSION_POLL)
        return self.held


class _Stream(Generic[T]):
    """Iteration stops when it or its client is closed. A wait that is cancelled loses nothing."""

    async def get(self) -> T:
        raise NotImplementedError

    def __aiter__(self) -> "_Stream[T]":
        return self

    async def __anext__(self) -> T:
        try:
            return await self.get()
        except errors.Forked:
            raise
        except errors.Closed:
            raise StopAsyncIteration from None


class Watcher(_Stream[watch.Event]):
    """Gives the present state of a name, and then each change. Leaving an async with block closes it."""

    def __init__(self, watcher: watch.Watcher) -> None:
        self._watcher = watcher
        watcher._begin()

    async def get(self) -> watch.Event:
        watcher = self._watcher
        while not (event := watcher.get(0)):
            await wait(watcher._driver, watcher._signal, lambda: watcher._latest or watcher._error, NEVER)
        return event

    def close(self) -> None:
        self._watcher.close()

    async def __aenter__(self) -> "Watcher":
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()


class Feed(_Stream[feed.Commit]):
    """Gives every change to a subtree, once and in order."""

    def __init__(self, changes: feed.Feed) -> None:
        self._feed = changes

    @property
    def revision(self) -> int:
        return self._feed.revision

    async def get(self) -> feed.Commit:
        while not (commit := self._feed.get(0)):
            if asked := self._feed._asked:
                await settled(self._feed._driver, asked, NEVER)
        return commit

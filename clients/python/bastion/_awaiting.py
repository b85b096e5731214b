"""The driver's waits, for a task. The driver's thread wakes the event loop, so a wait takes no thread."""

import asyncio
import contextlib
import math
import threading
import weakref
from collections import deque
from collections.abc import Callable
from concurrent import futures
from typing import TypeVar

from . import _clock, _threads, errors
from ._core.calls import Call
from ._core.protocol import NEVER, SECOND
from ._driver import MAX_WAIT, Driver, Outcome, Signal

T = TypeVar("T")

MAX_READS = 1024  # that one event loop has given to one driver. It is well over what a session sends at once.


class _Loop:
    """One event loop's waiting tasks. However many they are, one system call wakes them, and one timer looks at the clock for them."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.due: deque[_Task] = deque()
        self._tasks: set[_Task] = set()
        self._timer: asyncio.TimerHandle | None = None

    def add(self, task: "_Task") -> None:
        self._tasks.add(task)
        self._timer = self._timer or self.loop.call_later(MAX_WAIT, self._look_at_clock)

    def discard(self, task: "_Task") -> None:
        self._tasks.discard(task)

    def _look_at_clock(self) -> None:
        """Neither the machine's sleep nor a fork fires a task's own timer."""
        now, tasks = _clock.now(), self._tasks.copy()
        forked = {driver for driver in {task.driver for task in tasks} if driver.forked}
        for task in tasks:
            if now >= task.deadline or task.driver in forked:
                task.resume()
        self._timer = self.loop.call_later(MAX_WAIT, self._look_at_clock) if self._tasks else None

    def wake(self) -> None:
        with contextlib.suppress(RuntimeError):  # it is closed
            self.loop.call_soon_threadsafe(self._resume_due)

    def _resume_due(self) -> None:
        while self.due:
            self.due.popleft().resume()


_loops: weakref.WeakValueDictionary[int, _Loop] = weakref.WeakValueDictionary()  # by id, while any of its tasks waits


class _Task:
    """A Waiter. It is kept small, since the garbage collector holds the interpreter's lock for as long as it takes to visit them all."""

    __slots__ = ("deadline", "driver", "peers", "woken")

    def __init__(self, driver: Driver, deadline: int) -> None:
        loop = asyncio.get_running_loop()
        self.driver = driver
        self.deadline = deadline
        self.peers = _loops.get(id(loop)) or _loops.setdefault(id(loop), _Loop(loop))
        self.woken: asyncio.Future[None] | None = None

    def release(self) -> None:
        self.peers.due.append(self)
        if self.driver.is_current_thread:
            self.driver.after_step.add(self.peers.wake)
        else:
            self.peers.wake()

    def resume(self) -> None:
        if self.woken and not self.woken.done():
            self.woken.set_result(None)


async def wait(driver: Driver, signal: Signal, ready: Callable[[], object], deadline: int, poll: float = math.inf) -> None:
    """Like Driver.wait."""
    if ready():
        return
    task = _Task(driver, deadline)
    loop, needs_timer = task.peers.loop, deadline != NEVER or poll != math.inf
    try:
        task.peers.add(task)
        signal.waiters.add(task)
        driver._on_stop.waiters.add(task)
        while (left := driver.left_to_wait(ready, deadline)) > 0:
            task.woken = loop.create_future()
            timer = loop.call_later(min(left / SECOND, poll), task.resume) if needs_timer else None
            try:
                await task.woken
            finally:
                if timer:
                    timer.cancel()
    finally:
        task.peers.discard(task)
        signal.waiters.discard(task)
        driver._on_stop.waiters.discard(task)


# By the ids of a loop and a driver, while any task has or awaits one.
_read_turns: weakref.WeakValueDictionary[tuple[int, int], asyncio.Semaphore] = weakref.WeakValueDictionary()


async def turn_to_read(driver: Driver, deadline: int) -> asyncio.Semaphore:
    """Return a semaphore to release after the read. One that waits here has few objects for the garbage collector to visit."""
    key = id(asyncio.get_running_loop()), id(driver)
    turns = _read_turns.get(key) or _read_turns.setdefault(key, asyncio.Semaphore(MAX_READS))
    if deadline == NEVER or not turns.locked():
        await turns.acquire()
        return turns
    turn = asyncio.ensure_future(turns.acquire())
    try:
        await asyncio.wait([turn], timeout=_clock.remaining(deadline))  # before Python 3.12, wait_for can swallow a cancellation
        if not turn.done():
            raise driver.no_answer()
        turn.result()
    except BaseException:
        if not turn.cancel() and not turn.cancelled():
            turns.release()
        raise
    return turns


async def settled(driver: Driver, outcome: Outcome[T], deadline: int) -> None:
    await wait(driver, outcome.signal, outcome.is_set, deadline)


async def call(driver: Driver, outcome: Outcome[T], start: Callable[[], Call | None], deadline: int) -> T:
    """Like Driver.call."""
    begin, cancel = driver.cancellable(start)
    try:
        driver.post(begin)
        await settled(driver, outcome, deadline)
    finally:
        if outcome.result is None:
            driver.post(cancel)
    await settled(driver, outcome, NEVER)
    return driver.result(outcome, 0)


async def cancellable_on_thread(work: Callable[[], T], discard: Callable[[T], None] = lambda _: None) -> T:
    """Do blocking work, which ends within MAX_WAIT of the task's cancellation. A result that nobody gets is discarded."""
    cancelled = threading.Event()
    future = on_thread(lambda: _threads.run_cancellable(work, cancelled))
    try:
        return await asyncio.wrap_future(future)
    except asyncio.CancelledError:
        cancelled.set()
        future.add_done_callback(lambda done: None if done.exception() else discard(done.result()))
        raise


def on_thread(work: Callable[[], T]) -> futures.Future[T]:
    """Begin work that cannot be cancelled."""
    future: futures.Future[T] = futures.Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            result = work()
        except Exception as e:  # noqa: BLE001 - whoever awaits the future gets it
            future.set_exception(e)
        else:
            future.set_result(result)

    try:
        _threads.start(run, "bastion-aio")
    except RuntimeError as e:
        raise errors.LimitExceeded(f"the call needs a thread: {e}") from e
    return future

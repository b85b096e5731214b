"""The driver's waits, for a task. The driver's thread wakes the event loop, so a wait takes no thread."""

import asyncio
import contextlib
import weakref
from collections import deque
from collections.abc import Callable
from concurrent import futures
from typing import TypeVar

from . import _threads, errors
from ._core.calls import Call
from ._core.protocol import NEVER, SECOND
from ._driver import MAX_WAIT, Driver, Outcome, Signal

T = TypeVar("T")


class _Loop:
    """Wakes any number of one event loop's tasks with one system call."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self.due: deque[asyncio.Event] = deque()

    def wake(self) -> None:
        with contextlib.suppress(RuntimeError):  # it is closed
            self._loop.call_soon_threadsafe(self._set_due)

    def _set_due(self) -> None:
        while self.due:
            self.due.popleft().set()


_loops: weakref.WeakValueDictionary[int, _Loop] = weakref.WeakValueDictionary()  # by id, while any of its tasks waits


class _Task:
    """A Waiter."""

    def __init__(self, driver: Driver) -> None:
        self.loop = asyncio.get_running_loop()
        self.woken = asyncio.Event()
        self._driver = driver
        self._waker = _loops.get(id(self.loop)) or _loops.setdefault(id(self.loop), _Loop(self.loop))

    def release(self) -> None:
        self._waker.due.append(self.woken)
        if self._driver.is_current_thread:
            self._driver.after_step.add(self._waker.wake)
        else:
            self._waker.wake()


async def wait(driver: Driver, signal: Signal, ready: Callable[[], object], deadline: int, poll: float = MAX_WAIT) -> None:
    """Like Driver.wait."""
    if ready():
        return
    task = _Task(driver)
    try:
        signal.waiters.add(task)
        driver._on_stop.waiters.add(task)
        while (left := driver.left_to_wait(ready, deadline)) > 0:
            timer = task.loop.call_later(min(left / SECOND, poll), task.woken.set)
            await task.woken.wait()
            task.woken.clear()
            timer.cancel()
    finally:
        signal.waiters.discard(task)
        driver._on_stop.waiters.discard(task)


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

"""Runs a session on a thread of its own, against the real clock and the network.

Only that thread changes the session. In Python a signal handler can run, and raise, between any two
instructions of the main thread. Had the application's threads taken steps under a mutex, as they do in
Go, a KeyboardInterrupt could leave the session half changed, and a handler that called close could wait
for its own thread. So they post functions for the driver to run, and hold no lock that it needs.

Two things are read without waiting for the driver: the Status, which is replaced whole, and a cache hit,
which counts only if no step overlapped it. Both are judged by a fresh reading of the clock, so they are
right even if the driver's thread has not run for a long time.

A renewal waits for nothing else. A step does a bounded amount of what is posted, and reads no file and calls no handler of logs.
Each system call gives up the interpreter's lock, which a busy program is slow to give back, so event loops are woken only after a step has sent.

A fork leaves a real thread behind, but copies a green one, such as eventlet's. The copy has the parent's
socket, so it must stop without a word. Were it to acknowledge an invalidation, the parent's cache would be stale.
"""

import contextlib
import copy
import logging
import os
import random
import selectors
import threading
from collections import deque
from collections.abc import Callable
from typing import Generic, NamedTuple, Protocol, TypeVar

from . import _clock, _log, _threads, errors
from ._core.addresses import AddressBook
from ._core.cache import Answer
from ._core.calls import Call
from ._core.connector import Connector
from ._core.lease import CONFIRM_WITHIN, State, state_error
from ._core.protocol import NEVER, SECOND
from ._core.session import Session
from ._descriptors import has_spare_descriptor
from ._link import Link, Transport
from ._waker import Waker

T = TypeVar("T")

# The longest that any thread waits without looking at the clock, in seconds. Timers stand
# still while the machine sleeps, and on Windows a wait for a lock cannot be interrupted.
MAX_WAIT = 1.0

MAX_STEP_ACTIONS = 1000  # of those that are posted

_driver_threads: set[tuple[int, int, int]] = set()  # as _this_thread names them
_forks = 0  # between the process that first imported this module and this one


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def _this_process() -> tuple[int, int]:
    # A fork by C code may run no hook, and a descendant may be given its ancestor's pid. One or the other will tell.
    return os.getpid(), _forks


def _this_thread() -> tuple[int, int, int]:
    return *_this_process(), threading.get_ident()


def may_wait() -> bool:
    """This is false on a driver's thread, where the garbage collector may run any of the application's finalizers."""
    return _this_thread() not in _driver_threads


def _cannot_wait() -> errors.Error:
    return errors.ClaimInDoubt("the garbage collector made this call on the thread that renews a session, so it goes on with nobody waiting")


class Waiter(Protocol):
    """A thread's is a mutex, which is locked until it is to wake."""

    def release(self) -> None:
        """Wake it, or raise RuntimeError if there is no need."""


class Signal:
    """Wakes the threads that wait for something to change. Unlike a Condition, it never blocks whoever notifies."""

    def __init__(self) -> None:
        self.waiters: set[Waiter] = set()

    def notify(self) -> None:
        for waiter in self.waiters.copy():
            try:
                waiter.release()
            except RuntimeError:
                pass  # it has been woken already


class Outcome(Generic[T]):
    """Carries one result from the driver's thread to others."""

    def __init__(self) -> None:
        self.signal = Signal()
        self.result: T | errors.Error | None = None

    def set(self, result: T | errors.Error) -> None:
        self.result = result
        self.signal.notify()

    def is_set(self) -> bool:
        return self.result is not None

    def get(self) -> T:
        """Return or raise the result, which must be set."""
        if isinstance(self.result, errors.Error):
            raise copy.copy(self.result)  # others may raise it too, and each needs its own traceback
        assert self.result is not None
        return self.result


class Status(NamedTuple):
    """The session as of its last change of state or renewal."""

    state: State = State.OPENING
    safe_until: int = 0
    granted: int = 0  # the length of the session lease
    serial: int = 0  # counts statuses
    doubts: int = 0  # counts those that were not SAFE
    sure_until: int = 0  # safe_until, or sooner after a step of the wall clock
    stepped: int = 0  # the sum of the steps for which that allows

    def left_at(self, now: int) -> int:
        return self.sure_until - (_clock.stepped() - self.stepped) - now

    def state_at(self, now: int) -> State:
        return State.JEOPARDY if self.state is State.SAFE and self.left_at(now) <= 0 else self.state  # L3

    def awaits_confirmation(self) -> bool:
        """Report whether it is only a step of the wall clock that has used up the lease."""
        now = _clock.now()
        return self.state is State.SAFE and now < self.safe_until and self.left_at(now) <= 0


class Driver:
    def __init__(self, book: AddressBook, transport: Transport, *, cache_bytes: int, lease: int, grace: int) -> None:
        self.status = Status()
        self.changed = Signal()  # the status, or the connector's refusal
        self.stopped = False  # there will be no more steps
        self.on_finish: list[Callable[[], None]] = []  # called once its descriptors are closed
        self.after_step: set[Callable[[], None]] = set()  # each is called once, when the present step has sent
        self._thread: int | None = None
        self._on_stop = Signal()
        self._exiting_thread: int | None = None
        self._process = _this_process()
        self._steps = 0  # begun, plus those ended: so it is odd during one
        self._stepped = _clock.stepped()  # as the session was last told
        self._posted: deque[Callable[[], None]] = deque()
        self._may_sleep = False  # while it is false, the driver will look at what is posted before it next waits

        rand = random.Random()  # which the system seeds. SystemRandom would make a system call for each number.
        self.session = Session(
            _clock.now(), rand, self._publish, cache_bytes=cache_bytes, lease=lease, grace=grace, has_spare_socket=has_spare_descriptor
        )
        self.connector = Connector(book, rand, certified=transport.credentials is not None, looks_up=transport.dialer is None)
        self._resources = contextlib.ExitStack()
        try:
            self._start(transport)
        except (OSError, RuntimeError) as e:
            self._resources.close()
            raise errors.LimitExceeded(f"a client needs a thread and some descriptors: {e}") from e

    def _start(self, transport: Transport) -> None:
        self._waker = self._resources.enter_context(contextlib.closing(Waker()))
        self._selector = self._resources.enter_context(selectors.DefaultSelector())
        self._selector.register(self._waker.reader, selectors.EVENT_READ)
        if transport.credentials:
            self._resources.callback(transport.credentials.keep_reading())
        self.link = Link(self.session, self.connector, transport, self._selector, lambda: self.post(lambda: None))
        _threads.start(self._run, "bastion")

    # For any thread.

    @property
    def forked(self) -> bool:
        """Whether this is a copy of the driver in a child process, where nothing of the session may be used."""
        return self._process != _this_process()

    @property
    def is_current_thread(self) -> bool:
        return self._thread == threading.get_ident()

    def sure_status(self) -> Status:
        """Return the status. Most steps of the wall clock only mend it, so after one the cell has a moment to confirm the lease."""
        if self.status.awaits_confirmation() and may_wait():
            self.post(lambda: None)
            self.wait(self.changed, lambda: not self.status.awaits_confirmation(), _clock.now() + CONFIRM_WITHIN)
        return self.status

    def state(self, status: Status | None = None) -> State:
        return State.CLOSED if self.forked else (status or self.sure_status()).state_at(_clock.now())

    def error(self) -> errors.Error | None:
        """Return why the session may not act as a holder at this moment."""
        if self.forked:
            return errors.Forked("the client belongs to the parent of this process; connect again after a fork")
        return state_error(self.state(), self.session.leases.note)

    def cached(self, name: str, stat_only: bool) -> Answer | None:
        steps = self._steps
        if steps % 2 or self.forked:
            return None
        answer = self.session.reader.cached(_clock.now(), name, stat_only)
        if _clock.stepped() > self._stepped:
            return None
        return answer if self._steps == steps else None

    def post(self, action: Callable[[], None]) -> None:
        """Have a function run in the next step, if there is one."""
        if self.stopped or self.forked:
            return
        self._posted.append(action)
        if self._may_sleep:
            self._waker.wake()

    def wait(self, signal: Signal, ready: Callable[[], object], deadline: int, poll: float = MAX_WAIT) -> bool:
        """Wait until something is ready, the deadline comes, or there will be no more steps. Report whether it is ready."""
        if not may_wait() and self.left_to_wait(ready, deadline) > 0:
            raise _cannot_wait()
        waiter = threading.Lock()
        waiter.acquire()
        try:
            signal.waiters.add(waiter)
            self._on_stop.waiters.add(waiter)
            while (left := self.left_to_wait(ready, deadline)) > 0:
                _threads.check_cancelled()
                waiter.acquire(timeout=min(left / SECOND, poll))
        finally:
            signal.waiters.discard(waiter)
            self._on_stop.waiters.discard(waiter)
        if self._exiting_thread not in (None, threading.get_ident()):
            threading.Event().wait()  # this is a daemon, which is about to die. An error would only make it print a traceback.
        return not self.forked and bool(ready())

    def left_to_wait(self, ready: Callable[[], object], deadline: int) -> int:
        return deadline - _clock.now() if not self.forked and not self.stopped and not ready() else 0

    def result(self, outcome: Outcome[T], deadline: int) -> T:
        """Wait for an outcome, and return or raise it."""
        ready = self.wait(outcome.signal, outcome.is_set, deadline)
        if not ready:
            raise self.no_answer()
        return outcome.get()

    def no_answer(self) -> errors.Error:
        """Return why a wait ended with nothing ready."""
        error = self.error() if self.forked or self.stopped else None
        return error or errors.Unavailable(f"no answer from the cell within the timeout{self.session.leases.note}")

    def cancellable(self, start: Callable[[], Call | None]) -> tuple[Callable[[], None], Callable[[], None]]:
        """Return two functions to post: one starts a call, and the other cancels it."""
        call: Call | None = None

        def begin() -> None:
            nonlocal call
            call = start()

        def cancel() -> None:
            if call:
                self.session.cancel(call, self.no_answer())

        return begin, cancel

    def call(self, outcome: Outcome[T], start: Callable[[], Call | None], deadline: int) -> T:
        """Start a call in a step and wait for its outcome. At the deadline, or if the wait is interrupted, cancel it."""
        begin, cancel = self.cancellable(start)
        if not may_wait():
            self.post(begin)
            raise _cannot_wait()
        try:
            self.post(begin)
            if self.wait(outcome.signal, outcome.is_set, deadline):
                return outcome.get()
        finally:
            if outcome.result is None:
                self.post(cancel)
        return self.result(outcome, NEVER)  # only the session knows whether a change was sent (P8)

    def abandon(self, deadline: int = NEVER) -> None:
        """End the session without a word to the cell, and wait for the last step."""
        self.post(self.session.abandon)
        self.join(deadline)

    def exit(self) -> None:
        """Begin to end the session, as the last thing that the program does."""
        self._exiting_thread = threading.get_ident()
        self.post(self.session.exit)

    def join(self, deadline: int) -> None:
        self.wait(self._on_stop, lambda: self.stopped, deadline)

    # For the driver's thread.

    def _publish(self) -> None:
        old, leases = self.status, self.session.leases
        doubts = old.doubts + (leases.state is not State.SAFE)
        self.status = Status(leases.state, leases.session_until, leases.granted, old.serial + 1, doubts, leases.sure_until, self._stepped)
        if leases.state is not old.state and leases.state is not State.CLOSED:
            level = logging.INFO if leases.state is State.SAFE else logging.WARNING
            _log.add(level, "session %d is now in state %s", self.session.id, leases.state.value)
        self.changed.notify()

    def _run(self) -> None:
        self._thread = threading.get_ident()
        _driver_threads.add(_this_thread())
        try:
            while not self.session.finished and not self.forked:
                due = max(min(self.session.deadline(), self.connector.deadline(), self.link.deadline()), self.session.leases.now)
                self._step(due, self._select(due))
        except BaseException:  # noqa: BLE001 - it is logged
            _log.logger.exception("the client has failed, and gives up its session")
            self._steps |= 1  # there are no more cache hits
            self.status = self.status._replace(state=State.EXPIRED)
            self.session.abandon(State.EXPIRED)
        finally:
            if not self.forked:
                self.link.close()
                self._resources.close()
                for action in self.on_finish:
                    action()
            self.stopped = True
            self._on_stop.notify()
            self._wake_others()
            self._thread = None
            _driver_threads.discard(_this_thread())

    def _wake_others(self) -> None:
        while self.after_step:
            self.after_step.pop()()
        _log.pass_on()

    def _select(self, due: int) -> bool:
        """Wait for a reason to take a step, and report whether the waker was one."""
        self._may_sleep = True
        events = self._selector.select(0 if self._posted else min(max(due - _clock.now(), 0) / SECOND, MAX_WAIT))
        self._may_sleep = False
        return self._waker.reader in [key.fileobj for key, _ in events]

    def _step(self, due: int, was_woken: bool) -> None:
        if self.forked:  # during the wait
            return
        if was_woken:  # a call in vain would give up the interpreter's lock, and then wait for it
            self._waker.drain()
        actions = [self._posted.popleft() for _ in range(min(len(self._posted), MAX_STEP_ACTIONS))]
        frames = self.link.read()
        # The clock is read after all that the step will handle has arrived. With an earlier reading a process
        # that was paused just here could serve a hit past its lease (P5), or miss that the lease had lapsed (C6).
        now = _clock.now()

        self._steps += 1
        self.session.advance(now)
        if (step := _clock.stepped() - self._stepped) > 0:
            self._stepped += step
            self.session.wall_clock_stepped(step)
        self.session.monitor.ran_late(now, now - due)
        for frame in frames:
            self.link.receive(frame)
        for action in actions:
            action()
        if not self.forked:
            self.link.resume_attempts()
        if self.forked:  # while the step let other green threads run
            return
        silent = self.session.tick()
        if silent:
            self.link.hang_up("it has been silent, or without a master, for too long")
        self.link.flush()
        self._steps += 1

        if self.link.refusal:
            self.changed.notify()
        self._wake_others()

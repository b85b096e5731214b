"""Locks, and guards for the work that they protect."""

import contextlib
from collections.abc import Iterator
from types import TracebackType

from . import _clock, errors
from ._core import messages
from ._core.session import Claim
from ._driver import Driver, Outcome
from .values import Sequencer

EXIT_TIMEOUT = 10.0  # seconds for which the end of a with block waits for the cell
SUSPENSION_POLL = 0.1  # seconds between a sleeping guard's looks at the clock, since timers stop while the machine sleeps


class Lock:
    """One claim on an advisory lock, from the request to the release. Client.lock and Client.claim make it.

    Once granted it lasts until it is released or the session ends, whatever becomes of the master or of
    the node. It belongs to no thread: any may use or release it. It is not reentrant, and cannot be used again.

    Leaving a with block releases it. That raises Expired, Closed or Jeopardy if the lock may have been lost
    during the block. If the cell is only slow to confirm the release, that goes on in the background.
    """

    def __init__(self, driver: Driver, acquire: messages.Acquire) -> None:
        self._driver, self._acquire = driver, acquire
        self._grant: Outcome[messages.Sequencer] = Outcome()
        self._released = False
        self._release: Outcome[messages.Reply] = Outcome()
        self._claim: Claim | None = None  # it belongs to the driver's thread, and is None again once being released

    def _start(self) -> None:
        def start() -> None:
            self._claim = self._driver.session.acquire(self._acquire, self._grant.set)

        self._driver.post(start)

    def wait(self, timeout: float | None = None) -> None:
        """Wait until the lock is held. After Unavailable, which says that the timeout passed, the claim keeps its place.

        If the session ends after the claim was sent, Expired or Closed is an UnknownOutcome too.
        """
        try:
            self._wait(_clock.deadline(timeout))
        except (errors.Expired, errors.Closed) as e:
            claim = self._claim  # which no longer changes, now that the session has ended
            if isinstance(e, errors.Forked) or not claim or claim.refused or not claim.acquire.sends:
                raise
            kind = errors.ExpiredInDoubt if isinstance(e, errors.Expired) else errors.ClosedInDoubt
            raise kind(f"{e}; the claim may have been granted first") from None

    def _wait(self, deadline: int) -> None:
        self._driver.result(self._grant, deadline)
        # The grant may have been long on its way, and the lease have run out since.
        error = self._error()
        while isinstance(error, errors.Jeopardy):
            ready = self._driver.wait(self._driver.changed, lambda: not isinstance(self._error(), errors.Jeopardy), deadline)
            error = self._error() if ready else self._driver.no_answer()
        if error:
            raise error

    @property
    def sequencer(self) -> Sequencer:
        """The proof of the grant. Send it with all that you do as the holder: you can be paused just after any check."""
        grant = self._grant.result
        if not isinstance(grant, messages.Sequencer):
            raise errors.Invalid("the lock has not been granted")
        return Sequencer(grant.path, grant.shared, grant.number, grant.tag)

    @property
    def held(self) -> bool:
        """Whether the lock is sure to be ours at this moment. In jeopardy it is not, though it may be again."""
        return self._error() is None

    def check(self) -> None:
        """Raise unless the lock is held: Jeopardy, which may pass, or Expired, Closed or Released."""
        error = self._error()
        if error:
            raise error

    def _error(self) -> errors.Error | None:
        if self._released:
            return errors.Released("the lock has been released")
        if not isinstance(self._grant.result, messages.Sequencer):
            return errors.Invalid("the lock has not been granted")
        return self._driver.error()

    def guard(self) -> "Guard":
        """Return a guard for a piece of work that begins now."""
        return Guard(self)

    def release(self, timeout: float | None = None) -> None:
        """Let the lock go to whoever is next, or withdraw the claim. It may be called more than once.

        If the timeout passes it raises UnknownOutcome, and the release goes on.
        """
        self._start_release()
        try:
            self._driver.result(self._release, _clock.deadline(timeout))
        except errors.Unavailable:
            raise errors.UnknownOutcome("the cell has yet to confirm the release, which goes on") from None

    def _start_release(self) -> None:
        def release() -> None:
            claim, self._claim = self._claim, None
            if claim:
                self._driver.session.release(claim, self._release.set)

        self._released = True  # before the cell can grant it to another (L4)
        self._driver.post(release)
        self._driver.changed.notify()

    def _withdraw(self, e: BaseException) -> None:
        """Give up a claim whose wait has raised. If that was for a timeout, raise that it is in doubt."""
        self._start_release()
        if isinstance(e, errors.Unavailable):
            raise errors.ClaimInDoubt(f"{e}; the claim is being withdrawn, but may be granted before the cell hears of that") from None

    def __enter__(self) -> "Lock":
        try:
            self.wait()
        except BaseException:
            self._start_release()
            raise
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        with self._reporting_loss(kind):
            self.release(EXIT_TIMEOUT)

    @contextlib.contextmanager
    def _reporting_loss(self, raising: type[BaseException] | None) -> Iterator[None]:
        """Surround the release at the end of a block. A release that is confirmed proves that the lock was never lost."""
        doubt = self._error()
        try:
            yield
        except errors.Error:
            lost = isinstance(doubt, (errors.Jeopardy, errors.Expired, errors.Closed))
            if raising is None and doubt and lost and not self._driver.forked:
                raise doubt from None


class Guard:
    """Tells a piece of work when to stop: as soon as its lock is in doubt, which is before the cell can grant it to another.

    Jeopardy may pass with the lock still held, but a guard that has ended stays so. Ask the lock for a new one.
    """

    def __init__(self, lock: Lock) -> None:
        self._lock, self._driver = lock, lock._driver
        self._doubts = self._driver.status.doubts
        self._ended = lock._error()

    @property
    def sequencer(self) -> Sequencer:
        return self._lock.sequencer

    @property
    def held(self) -> bool:
        """Whether the lock has been held without a doubt since the guard was made. This reads the clock."""
        if self._ended is None:
            error = self._lock._error()
            if error is None and self._driver.status.doubts != self._doubts:
                error = errors.Jeopardy("the session has been in jeopardy since this work began")
            if error:
                self._ended = error
        return self._ended is None

    def check(self) -> None:
        """Raise, with the reason, unless held."""
        if not self.held:
            assert self._ended
            raise type(self._ended)(*self._ended.args)

    def sleep(self, seconds: float | None = None) -> bool:
        """Sleep for so long, or until the guard ends, and return held. So: while guard.sleep(1): work()."""
        self._driver.wait(self._driver.changed, lambda: not self.held, _clock.deadline(seconds), SUSPENSION_POLL)
        return self.held

    def end(self) -> None:
        """End the guard, and so tell the work to stop. The lock stays held."""
        self._ended = self._ended or errors.Released("the guard has been ended")
        self._driver.changed.notify()

"""Replaces a session that has expired, once somebody asks, with one that all who ask share.

There is no mutex, since a signal handler may close the client between any two instructions.
"""

import contextlib
import random
import time
from concurrent import futures
from typing import TYPE_CHECKING

from . import _clock, _threads, errors
from ._core.lease import State
from ._core.protocol import SECOND

if TYPE_CHECKING:
    from .client import Client

# In seconds. A replacement begins with a random pause, of up to FIRST_BACKOFF. That doubles, up to LONGEST_BACKOFF,
# for each that follows the last within BACKOFF_RESETS_AFTER, as when an operator keeps evicting.
FIRST_BACKOFF = 1.0
LONGEST_BACKOFF = 32 * FIRST_BACKOFF
BACKOFF_RESETS_AFTER = 4 * LONGEST_BACKOFF
PROMPT_RECOVERY = 2 * FIRST_BACKOFF  # a first replacement takes no longer, if the cell is well
POLL = FIRST_BACKOFF / 4  # between looks at whether the client is closed


class Recovery:
    """It is shared by a client that connect made and all that replace it."""

    def __init__(self, first: "Client") -> None:
        self._latest = first  # all before it have expired
        self._closed = False
        self._attempts: dict[Client, futures.Future[None]] = {}  # under way, by the client that each replaces
        self._backoff = FIRST_BACKOFF  # of the last attempt
        self._resets_at = 0
        self._prompt_until = 0  # current waits for the last attempt until then

    def recover(self, deadline: int) -> "Client":
        while True:
            latest = self._latest
            error = latest._driver.error()
            if isinstance(error, errors.Closed):
                raise error
            if self._closed:
                raise errors.Closed("the client is closed")
            if not isinstance(error, errors.Expired):
                return latest
            _threads.check_cancelled()
            attempt = self._attempt_to_replace(latest)
            left = (deadline - _clock.now()) / SECOND
            if futures.wait([attempt], max(min(left, POLL), 0)).done:
                attempt.result()
            elif left <= 0:
                raise errors.Unavailable("the session has expired, and there is no new one within the timeout")

    def current(self, deadline: int) -> "Client":
        """Like recover, for a call that should fail in an outage. If there is no new session, return the client of the last."""
        latest = self._latest
        if latest.state is State.EXPIRED and not self._closed:
            with contextlib.suppress(errors.Error):
                self._attempt_to_replace(latest)
                return self.recover(min(deadline, self._prompt_until))
        return self._latest

    def stop(self) -> "Client":
        """End recovery for good, and return the last client. One that is being opened is closed when it comes."""
        self._closed = True
        return self._latest

    def _attempt_to_replace(self, expired: "Client") -> futures.Future[None]:
        new: futures.Future[None] = futures.Future()

        def run() -> None:
            try:
                self._replace(expired)
            except Exception as e:  # noqa: BLE001 - whoever waits for the attempt gets it
                self._attempts.pop(expired, None)
                new.set_exception(e)
            else:
                self._attempts.pop(expired, None)
                new.set_result(None)

        if expired not in self._attempts:
            self._prompt_until = _clock.deadline(PROMPT_RECOVERY)
        attempt = self._attempts.setdefault(expired, new)
        if attempt is new:
            try:
                _threads.start(run, "bastion-recovery")
            except RuntimeError as e:
                del self._attempts[expired]
                raise errors.LimitExceeded(f"a new session needs a thread: {e}") from e
        return attempt

    def _replace(self, expired: "Client") -> None:
        if expired is not self._latest:  # an earlier attempt has just succeeded
            return
        self._backoff = FIRST_BACKOFF if _clock.now() >= self._resets_at else min(2 * self._backoff, LONGEST_BACKOFF)
        try:
            client = self._reopen(expired)
        finally:
            self._resets_at = _clock.deadline(BACKOFF_RESETS_AFTER)
        client._recovery = self
        self._latest = client
        if self._closed:  # looked at last, so that either we or the caller of stop will close it
            with contextlib.suppress(errors.Unavailable):  # the lease will end the session
                client.close()

    def _reopen(self, expired: "Client") -> "Client":
        """Outlast an outage, and a refusal for a quota, against which the cell may still count the expired session."""
        backoff = self._backoff
        while True:
            pause_ends = _clock.deadline(random.SystemRandom().uniform(backoff / 4, backoff))
            while not self._closed and (left := pause_ends - _clock.now()) > 0:
                time.sleep(min(left / SECOND, POLL))
            if self._closed or expired.state is not State.EXPIRED:  # the latter in a green thread that a fork has copied
                raise errors.Closed("the client is closed")
            with contextlib.suppress(errors.Unavailable, errors.LimitExceeded):
                return expired.reopen()
            backoff = max(backoff, PROMPT_RECOVERY)

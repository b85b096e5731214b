"""Limits a session's changes in flight, once some have been shed or answered too late. It follows internal/core/session/shed.go.

A change that waits in its connection until its caller has given up has an unknown outcome. One that is turned away unsent has none (P8).
"""

from .protocol import NEVER, SECOND

SHED_FOR = SECOND  # how long a limit lasts after it has last turned a change away
FEW_CHANGES = 4  # in flight are no queue, whatever became of another
MANY_TIMEOUTS = 2 * FEW_CHANGES  # fewer in a row are put down to what was written


class ShedLimit:
    """What the fate of a session's changes says of its next."""

    def __init__(self) -> None:
        self._until = 0
        self._in_flight = 0  # are enough
        self._timeout = 0  # for a caller with this long to wait
        self._timeouts = 0  # changes that were given up unanswered, since one was last answered

    @property
    def retry_after(self) -> int:
        """How long a caller that is turned away should leave before it tries again."""
        return self._timeout // 2

    def _impose(self, now: int, in_flight: int) -> None:
        self._until = now + SHED_FOR
        self._in_flight = max(in_flight // 2, FEW_CHANGES)

    def note_shed(self, now: int, timeout: int, in_flight: int) -> None:
        self._timeout = timeout
        self._impose(now, in_flight)

    def note_given_up(self, timeout: int, left: int) -> None:
        if left < timeout // 2:
            self._timeout = timeout
            self._timeouts += 1

    def note_late_reply(self, now: int, in_flight: int) -> None:
        """Take the reply to a call that was cancelled. It shows that timeouts are not for an outage."""
        if self._timeouts >= MANY_TIMEOUTS and in_flight > 0:
            self._impose(now, in_flight)

    def note_answered(self, timeout: int, waited: int) -> None:
        self._timeouts = 0
        if waited < timeout // 4:
            self._in_flight += 1
        elif waited > timeout // 2:
            self._in_flight = max(self._in_flight - 1, FEW_CHANGES)

    def admit(self, now: int, deadline: int, in_flight: int) -> bool:
        """Report whether a new call may be sent. One with a far longer timeout than was too short, or none, is let try."""
        is_patient = deadline == NEVER or (deadline - now) // 2 > self._timeout
        if is_patient or now >= self._until or in_flight < self._in_flight:
            return True
        self._until = now + SHED_FOR
        return False

"""Times a session's changes, so that those with too little time left are turned away unsent (P8).

It follows internal/core/session/trip.go. A change can wait where no proxy sees it: in the session's queue, or in a narrow connection.
"""

from .protocol import MILLISECOND
from .shed import FEW_CHANGES

BRIEF_TRIP = 50 * MILLISECOND  # is believed at once; that may then double in each trip, so that one outage says little


class TripMeter:
    """Times changes from their dispatch to their answer."""

    def __init__(self) -> None:
        self.given_up = 0  # changes that were cancelled, and that this connection has yet to answer
        self._took = 0  # of the last to be answered
        self._among = 1  # changes that were on their way with that one, itself included
        self._longest = 0  # that is believed, until a change is answered that was dispatched after _measured_at
        self._measured_at = 0
        self._heard_at = 0  # when a change was last answered, in time or not

    def note_answered(self, now: int, dispatched_at: int, among: int) -> None:
        self._heard_at = now
        if dispatched_at >= self._measured_at:
            self._longest = max(2 * self._took, BRIEF_TRIP)
            self._measured_at = now
        self._took = min(now - dispatched_at, self._longest)
        self._among = max(among, 1)

    def note_late_reply(self, now: int) -> None:
        if self.given_up > 0:
            self.given_up -= 1
            self._heard_at = now

    def expected(self, now: int, in_flight: int) -> int:
        """Return how long a new change should be allowed, behind so many in flight, or zero unless they make a queue that moves."""
        ahead = in_flight + self.given_up
        if ahead < FEW_CHANGES or now - self._heard_at >= self._took:
            return 0
        trip = self._took * min(ahead, 2 * self._among) // self._among
        return trip + trip // 4

    def is_too_late(self, timeout: int, left: int) -> bool:
        """Report whether a change has spent over half of its time in the session's queue, and has too little left."""
        return left < min(2 * self._took, timeout // 2)

"""Sends large requests in fragments, so that KeepAlives can go between them.

Whatever has been given to TCP holds up every KeepAlive behind it. On a slow link a large request can do so for longer
than the lease, and sending it again would end in the same way (L5, P10). Fragments cost a round trip each. So a session
uses them only if its lease is too short to learn by a failure, or once it has had to leave a connection that a frame was blocking.
"""

from . import messages

MIN_FRAGMENT = 8 << 10  # requests that together are no larger go whole
MAX_FRAGMENT = 1 << 20
LEASE_DIVISOR = 12  # gives the part of the lease by which a fragment may be slower than the quickest


class Fragmenter:
    """Sends one frame at a time, and one fragment of it at a time, on one connection."""

    def __init__(self) -> None:
        self._size = MIN_FRAGMENT  # of the next fragment
        self._rest = memoryview(b"")  # of the frame
        self._sent_at = 0  # the fragment that has yet to be taken; zero if there is none
        self._full = False  # it was of the full size, so its time says whether that may grow
        self._quickest = 0  # that any has taken: about a round trip

    @property
    def busy(self) -> bool:
        return bool(self._sent_at or self._rest)

    def begin(self, frame: bytes) -> None:
        self._rest = memoryview(frame)

    def next(self, now: int) -> messages.ClientFrame | None:
        """Return the fragment to send now, if any."""
        if self._sent_at or not self._rest:
            return None
        fragment, self._rest = bytes(self._rest[: self._size]), self._rest[self._size :]
        self._sent_at, self._full = now, len(fragment) == self._size
        return messages.ClientFrame(fragment=fragment, last_fragment=not self._rest)

    def taken(self, now: int, lease: int) -> None:
        """Note that the server has the last fragment, and size the next by how long that took."""
        if not self._sent_at:
            return
        took, self._sent_at = max(now - self._sent_at, 1), 0
        self._quickest = min(self._quickest or took, took)
        delay, allowed = took - self._quickest, lease // LEASE_DIVISOR
        if delay > allowed:
            self._size = max(self._size // 2, MIN_FRAGMENT)
        elif delay < allowed // 2 and self._full:
            self._size = min(2 * self._size, MAX_FRAGMENT)

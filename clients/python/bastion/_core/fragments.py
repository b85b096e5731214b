"""Sends large requests and takes large replies in fragments, so that KeepAlives and renewals can go between them.

Whatever has been given to TCP holds up every KeepAlive behind it. On a slow link a large request can do so for longer
than the lease, and sending it again would end in the same way (L5, P10). Fragments cost a round trip each. So a session
uses them only if its lease is too short to learn by a failure, or once it has had to leave a connection that a frame was blocking.
"""

from . import codec, messages
from .protocol import MAX_FRAME

MIN_FRAGMENT = 8 << 10  # requests that together are no larger go whole
MAX_FRAGMENT = 1 << 20
LEASE_DIVISOR = 12  # gives the part of the lease by which a fragment may be slower than the quickest


class _Sizer:
    """Finds how many bytes one direction of a connection carries in a small part of the lease."""

    def __init__(self) -> None:
        self.size = MIN_FRAGMENT  # of the next fragment
        self._quickest = 0  # that any has taken: about a round trip

    def adjust(self, took: int, lease: int, *, full: bool) -> None:
        """Size the next fragment by how long the last took. Only one of the full size shows that this may grow."""
        took = max(took, 1)
        self._quickest = min(self._quickest or took, took)
        delay, allowed = took - self._quickest, lease // LEASE_DIVISOR
        if delay > allowed:
            self.size = max(self.size // 2, MIN_FRAGMENT)
        elif delay < allowed // 2 and full:
            self.grow()

    def grow(self) -> None:
        self.size = min(2 * self.size, MAX_FRAGMENT)


class Fragmenter:
    """Sends one frame at a time, and one fragment of it at a time, on one connection."""

    def __init__(self) -> None:
        self._sizer = _Sizer()
        self._rest = memoryview(b"")  # of the frame
        self._sent_at = 0  # the fragment that has yet to be taken; zero if there is none
        self._full = False  # it was of the full size

    @property
    def busy(self) -> bool:
        return bool(self._sent_at or self._rest)

    def begin(self, frame: bytes) -> None:
        self._rest = memoryview(frame)

    def next(self, now: int) -> messages.ClientFrame | None:
        """Return the fragment to send now, if any."""
        if self._sent_at or not self._rest:
            return None
        fragment, self._rest = bytes(self._rest[: self._sizer.size]), self._rest[self._sizer.size :]
        self._sent_at, self._full = now, len(fragment) == self._sizer.size
        return messages.ClientFrame(fragment=fragment, last_fragment=not self._rest)

    def taken(self, now: int, lease: int) -> None:
        """Note that the server has the last fragment, and size the next by how long that took."""
        if not self._sent_at:
            return
        self._sizer.adjust(now - self._sent_at, lease, full=self._full)
        self._sent_at = 0


class ReplyAssembler:
    """Limits the bytes of replies that are on their way on one connection, and puts together the frames that the limit cuts.

    Renewals and invalidations are not limited, so they keep their order. They can overtake a reply, as
    they always could in the proxy's queue, and C4 keeps such a reply out of the cache.
    """

    def __init__(self) -> None:
        self._sizer = _Sizer()
        self._frame = bytearray()  # so far
        self._allowed_at = 0  # when the last allowance was sent; zero if there has been none
        self._used_up = False  # the proxy waits for the next

    def allowance_if_due(self, now: int, wanted: bool) -> int:
        """Return the allowance to send now, or zero."""
        first = wanted and not self._allowed_at
        if not first and not self._used_up:
            return 0
        self._allowed_at, self._used_up = now, False
        return self._sizer.size

    def add(self, now: int, frame: messages.ServerFrame, lease: int) -> messages.ServerFrame | None:
        """Take a fragment, and after the last return the whole frame. Raise Malformed if they make none."""
        if len(self._frame) + len(frame.fragment) > MAX_FRAME:
            raise codec.Malformed("the fragments of a frame are over the limit")
        continues = bool(self._frame)
        self._frame += frame.fragment
        if frame.last_fragment:
            encoded, self._frame = bytes(self._frame), bytearray()
            return codec.decode(messages.ServerFrame, encoded)
        self._used_up = True
        took = now - self._allowed_at
        if continues:
            self._sizer.adjust(took, lease, full=True)
        elif took < lease // LEASE_DIVISOR // 2:  # a longer time shows nothing, since the proxy may have had nothing to send
            self._sizer.grow()
        return None

"""When to leave a proxy although the bytes of a large frame keep coming.

It may be the proxy's end of the link that is narrow, while other proxies are well (P10). A client cannot tell which
without trying. So when a call has long been waiting while bytes trickle in, it searches for another server.
A move starts every call again. If two have not helped, the narrow link is taken to be the client's own, and it stays.
"""

from .protocol import MILLISECOND, NEVER, SECOND

TRICKLE_AFTER = 2 * SECOND
MAX_GAP = SECOND  # between the reports of one trickle
SEARCH_FOR = 1500 * MILLISECOND  # and no longer, since its handshakes may be taking up the narrow link too
MAX_SEARCHES = 2
# The searches are counted afresh once no call has waited behind a trickle for so long.
FORGET_AFTER = 10 * SECOND
FORGET_OWN_LINK_AFTER = 600 * SECOND  # if they did not help


class Detector:
    """Says when to search because of slow frames. It outlasts a connection."""

    def __init__(self) -> None:
        self._since = 0  # when the trickle began, or the last search; zero if there is none on this connection
        self._reported_at = 0
        self._searches = 0  # since the count was last forgotten
        self._forget_at = 0

    def connected(self) -> None:
        self._since = 0

    def report(self, now: int, called_at: int, slack: int) -> bool:
        """Note a slow frame, and report whether to search. The oldest call that is due a reply was sent at called_at, or NEVER."""
        if not self._since or now - self._reported_at > MAX_GAP:
            self._since = now
        self._reported_at = now
        if called_at == NEVER or now < max(self._since, called_at) + TRICKLE_AFTER + slack:
            return False
        if now >= self._forget_at:
            self._searches = 0
        if self._searches == MAX_SEARCHES:
            self._forget_at = now + FORGET_OWN_LINK_AFTER
            return False
        self._searches += 1
        self._since, self._forget_at = now, now + FORGET_AFTER
        return True

"""The failure detector for a session's connection. Safety does not depend on it.

Silence has four causes, and a fleet that moves for the wrong one is a storm that keeps itself going.

- The proxy is dead or hung: it does not answer a ping. Leave as soon as another connection has been
  made, and no sooner. All servers may only be starved, and then a pong comes long before a handshake ends.
- The master is slow, or being replaced. The proxy answers. Stay, unless it says for much longer than
  a failover takes that it has no master. A session that is yet to open has nothing to stay for, but a place in the queue.
- The proxy's link is full, and the pong is stuck in it. The proxy says that it is busy in the frames
  that get through, and we allow it some seconds more.
- This process is overloaded. Our own timers are then late, and we allow the proxy several times as much.

An open session leaves by finding another connection, however long that takes. If servers were only stalled,
they can renew a fleet that is still connected in a moment, where its handshakes could outlast its grace period.
Only a process that has no descriptor to spare hangs up first.

To leave is a guess, so that takes over a second. A session in a hurry, because a call is waiting or its
lease is short, pings sooner, and if the pong is late it searches for another server while it keeps this
one. Whichever answers first wins, so a wrong guess costs only a dial.
"""

import enum
from collections.abc import Callable
from dataclasses import dataclass

from . import messages
from .protocol import MILLISECOND, NEVER, SECOND

PING_AFTER = 400 * MILLISECOND
EARLY_PING_AFTER = 100 * MILLISECOND  # in a hurry
PING_AGAIN = 2 * SECOND  # after a pong
PING_STAYING = 3500 * MILLISECOND  # after one that says to stay; a fault is still passed within P10's 5 s
PONG_TIMEOUT = 800 * MILLISECOND
SEARCH_AFTER = 200 * MILLISECOND  # from the ping
MAX_SEARCH_SLACK = 3500 * MILLISECOND  # however slow all is known to be, a search must begin in time to end within P10's 5 s
LATE_SEARCH_SLACK = SECOND  # with more, too little of those is left to greet three hung servers
SEARCH_AGAIN = SECOND  # while the proxy goes on saying that it is cut off
SHORT_LEASE = 6 * SECOND  # a shorter one has no room for the usual waits
# An outage looks to a proxy like a partition, so a whole fleet searches for as long as one lasts. An idle
# session that has gone so long without a renewal searches less often, though still within P10's 5 s.
LONG_OUTAGE = 6 * SECOND
IDLE_SEARCH_AGAIN = 3 * SECOND  # so at every second pong

MAX_RENEWAL_TIMEOUT = 3 * SECOND  # how long a KeepAlive may go unanswered: at most this, and at least half
WITH_MASTER_FACTOR = 3  # times as long, if the proxy has a master
MAX_DOUBLINGS = 2  # of these waits, while moving does not help
LAG_FACTOR = 4
MAX_LAG = SECOND


class Search(enum.Enum):
    """What the session asks its caller to look for, while it keeps the present connection."""

    STOP = enum.auto()  # nothing: the proxy has answered after all
    ANY_SERVER = enum.auto()  # the proxy is silent
    MASTER = enum.auto()  # it is cut off from the cell: find a server that has a master
    REPLICA = enum.auto()  # other proxies have none either: find a replica that has one
    FEW_REPLICAS = enum.auto()  # likewise, but no call waits and it has long been so: try only enough to meet any majority
    NEW_CONNECTION = enum.auto()  # it has long been silent, or the lease is nearly over: connect as after a break, even to the same server


class Action(enum.Enum):
    PING = enum.auto()  # an answer is late, which tells a proxy that it may be busy
    ROUTINE_PING = enum.auto()  # nothing is late yet
    LEAVE = enum.auto()


@dataclass(slots=True)
class _Connection:
    """What is known of the present connection. Each time is zero when nothing of its kind is awaited."""

    renewal_timeout: int
    round_trip: int = 0  # of the latest renewal, up to MAX_LAG
    no_master: bool = False  # so the last pong said
    cannot_open: bool = False  # there is no session yet, and the last frame said that none can be opened here
    was_told_to_stay: bool = False  # so it may have a place in the queue of logins, and sits out a failover
    search: Search | None = None  # that is under way
    search_began: int = 0
    until_renewed: bool = False  # that search is to save the lease, so only a renewal stops it
    kept_at: int = 0  # when we last chose to keep it though its renewal is overdue; no other search replaces that one

    quiet_until: int = 0  # we ping unless we hear something by then
    pinged_at: int = 0
    first_keep_alive: int = 0  # the first that has not been answered
    last_keep_alive: int = 0
    blocked_at: int = 0  # when a frame was last slowly on its way, with the renewal perhaps behind it
    stalled_at: int = 0  # when our own timer was last MAX_LAG late
    ponged_at: int = 0  # when the first pong came that overtook the renewal
    withheld: bool = False  # a much later ping has been answered too, so our lateness does not explain the renewal's absence


class Monitor:
    """Is told what is sent and received, and says when to ping, to search, and to leave."""

    def __init__(self, has_spare_socket: Callable[[], bool]) -> None:
        self._has_spare_socket = has_spare_socket
        self.up = False
        self.left_blocked = False  # it has once left a connection on which a slow frame was holding up the renewal
        self.search_request: Search | None = None  # that the caller has yet to take
        self._conn = _Connection(MAX_RENEWAL_TIMEOUT)
        self._moves = 0  # since a renewal last came promptly
        self._lag = 0  # the latest that our timer has been since then, or MAX_LAG if the proxy was busy
        self._lease = 0  # that the latest renewal granted; zero until the session is open
        self._renewed_at = 0  # when that came
        self._few_at = 0  # when a search of a few replicas may next begin
        self._last_chance = 0  # to move, and still be renewed in time; zero once it has passed

    @property
    def awaits_renewal(self) -> bool:
        return self._conn.first_keep_alive != 0

    @property
    def overloaded(self) -> bool:
        """Whether the proxy has been busy, or this process has, since a renewal last came promptly."""
        return self._lag == MAX_LAG

    @property
    def is_search_late(self) -> bool:
        return self._conn.search is Search.ANY_SERVER and self._slack() > LATE_SEARCH_SLACK

    def connected(self, now: int, renewal_timeout: int) -> None:
        if self._conn.search:
            self._leave()  # a move that a search has made counts like any other
        if now >= self._last_chance:
            self._last_chance = 0
        self.up, self.search_request, self._conn = True, None, _Connection(renewal_timeout)
        self.sent_keep_alive(now)  # an Open counts as one
        if not self._lease:
            self._conn.last_keep_alive = 0

    def ran_late(self, now: int, late: int) -> None:
        self._lag = min(max(self._lag, late), MAX_LAG)
        if late >= MAX_LAG and not self._conn.withheld:
            self._conn.stalled_at = now

    def sent_call(self, now: int) -> None:
        self._expect(now, reply_due=True)

    def sent_keep_alive(self, now: int) -> None:
        self._expect(now, reply_due=False)
        self._conn.first_keep_alive = self._conn.first_keep_alive or now
        self._conn.last_keep_alive = now

    def renewed(self, now: int, sent_at: int, lease: int) -> None:
        conn = self._conn
        self._lease, conn.round_trip, conn.no_master = lease, min(now - sent_at, MAX_LAG), False
        self._renewed_at, conn.ponged_at, conn.withheld = now, 0, False
        self._last_chance = max(self._last_chance, sent_at + lease - lease // 6)
        if now - sent_at < PING_AFTER:
            self._moves = self._lag = 0
        conn.first_keep_alive = conn.last_keep_alive if sent_at < conn.last_keep_alive else 0

    def received(self, now: int, frame: messages.ServerFrame, reply_due: bool, *, congested: bool) -> None:
        conn = self._conn
        if frame.busy:
            self._lag = MAX_LAG
        if frame.receiving:
            conn.blocked_at = now
        if frame.pong and self.awaits_renewal:
            conn.ponged_at = conn.ponged_at or now
            conn.withheld |= conn.pinged_at >= conn.ponged_at + self._min_wait()
        conn.quiet_until = conn.pinged_at = 0
        if frame.stay and self.awaits_renewal:
            conn.was_told_to_stay = True
            conn.no_master = False
            conn.quiet_until = now + PING_STAYING
            conn.first_keep_alive = conn.quiet_until  # no answer is overdue before then
        elif reply_due or self.awaits_renewal:
            renewed = frame.renewal is not None and not self.awaits_renewal  # which says as much as a pong
            conn.quiet_until = now + (PING_AGAIN if frame.pong or renewed else self._ping_delay(reply_due))
            if frame.pong:
                conn.no_master = frame.no_master and not frame.outage
        nothing_to_wait_for = frame.pong and conn.no_master and not conn.was_told_to_stay
        conn.cannot_open = not self._lease and (frame.cut_off or congested or nothing_to_wait_for)
        if frame.renewal is not None or frame.stay:
            conn.kept_at = 0
        if conn.kept_at:
            return
        if frame.cut_off and frame.outage and self._lease:
            self._search_replicas(now, reply_due)
        elif (frame.cut_off or congested) and self._lease:
            self._begin_search(now, Search.MASTER)
        elif conn.search and (frame.renewal or not conn.until_renewed):
            self.search_request, conn.search = Search.STOP, None

    def expect_renewal(self, due: int) -> None:
        """Note that the next cannot be hoped for sooner. To move before then would only lose it."""
        self._last_chance = max(self._last_chance, due)

    def deadline(self, reply_due: bool) -> int:
        return min(_after(self._conn.quiet_until, 0), self._leave_at(), self._replace_at(), self._last_chance_at(), self._search_at(reply_due))

    def tick(self, now: int, reply_due: bool) -> Action | None:
        """Do what has fallen due. The caller has passed on every frame that had arrived by now."""
        if now >= self._leave_at():
            if not self._is_worth_keeping():
                self._leave()
                return Action.LEAVE
            if not self._conn.kept_at:
                self._begin_search(now, Search.NEW_CONNECTION)
            self._conn.kept_at = now
        if now >= self._last_chance_at():
            self._last_chance = 0
            self._begin_search(now, Search.NEW_CONNECTION)
            self._conn.until_renewed = True
        elif now >= self._replace_at():
            self._begin_search(now, Search.NEW_CONNECTION)
        if now >= self._search_at(reply_due):
            self._begin_search(now, Search.ANY_SERVER)
            return Action.PING  # the first was early, and so routine
        if now >= _after(self._conn.quiet_until, 0):
            self._conn.quiet_until, self._conn.pinged_at = 0, now
            return Action.ROUTINE_PING if self._ping_delay(reply_due) < PING_AFTER else Action.PING
        return None

    def _expect(self, now: int, reply_due: bool) -> None:
        """Note that an answer is due. The reply to a call brings the ping forward, unless all is known to be slow."""
        conn, wait = self._conn, self._ping_delay(reply_due)
        if not conn.pinged_at and (not conn.quiet_until or (wait < PING_AFTER and now + wait < conn.quiet_until)):
            conn.quiet_until = now + wait

    def _in_hurry(self, reply_due: bool) -> bool:
        return reply_due or 0 < self._lease < SHORT_LEASE

    def _slack(self) -> int:
        """Return what is added to a wait, for what is known to be slow."""
        return LAG_FACTOR * self._lag + self._conn.round_trip

    def _ping_holdback(self) -> int:
        """Return the part of the slack that is spent before a ping, since one for each late renewal would double an overload."""
        stalled = self._conn.stalled_at > self._renewed_at  # then only pings can show whose fault a silence is
        return self._min_wait() if self.overloaded and not stalled else 0

    def _ping_delay(self, reply_due: bool) -> int:
        if self.overloaded:
            return PING_AFTER + self._ping_holdback()
        return min(EARLY_PING_AFTER + self._slack(), PING_AFTER) if self._in_hurry(reply_due) else PING_AFTER

    def _search_at(self, reply_due: bool) -> int:
        if self._conn.search or not self._lease or not self._in_hurry(reply_due):
            return NEVER
        return _after(self._conn.pinged_at, (SEARCH_AFTER << self._moves) + min(self._slack(), MAX_SEARCH_SLACK) - self._ping_holdback())

    def _search_replicas(self, now: int, reply_due: bool) -> None:
        patient = not self._in_hurry(reply_due) and now >= _after(self._renewed_at, LONG_OUTAGE)
        if not patient or now >= self._few_at:
            self._begin_search(now, Search.FEW_REPLICAS if patient else Search.REPLICA)
            self._few_at = now + IDLE_SEARCH_AGAIN

    def _begin_search(self, now: int, search: Search) -> None:
        conn = self._conn
        if search is not conn.search or now - conn.search_began >= SEARCH_AGAIN:  # or the last may still be dialling
            self.search_request, conn.search, conn.search_began = search, search, now
            conn.until_renewed = False

    def _is_worth_keeping(self) -> bool:
        """Return whether the connection could still bring a renewal, and is not in the way of the next."""
        return self._lease != 0 and self._conn.blocked_at < self._conn.first_keep_alive and self._has_spare_socket()

    def _leave_at(self) -> int:
        conn = self._conn
        if conn.cannot_open:
            return 0
        if not conn.first_keep_alive:
            return NEVER
        timeout = conn.renewal_timeout * (1 if conn.no_master else WITH_MASTER_FACTOR)
        unrenewed = max(_after(conn.first_keep_alive, 0), conn.blocked_at) + (timeout << self._moves) + self._slack()
        if conn.blocked_at >= conn.first_keep_alive:  # a large frame fills the link, and would hold up a handshake too
            unrenewed = min(unrenewed, self._last_chance_at())
        if conn.kept_at:  # the process may run short of sockets later
            unrenewed = max(unrenewed, conn.kept_at + MAX_RENEWAL_TIMEOUT)
        return max(unrenewed, conn.stalled_at + self._min_wait())

    def _replace_at(self) -> int:
        """Return when the connection has been silent for so long that any new one is better."""
        if self._conn.search is Search.NEW_CONNECTION:
            return NEVER
        return _after(self._conn.pinged_at, (PONG_TIMEOUT << self._moves) + self._slack() - self._ping_holdback())

    def _last_chance_at(self) -> int:
        """Return when to try a new connection, however long the timeouts have become.

        That is with a sixth of the lease left, if this one has had an eighth of it to answer in, with us ready to hear.
        """
        conn, min_wait = self._conn, self._min_wait()
        return max(_after(self._last_chance, 0), _after(conn.first_keep_alive, min_wait), conn.stalled_at + min_wait)

    def _min_wait(self) -> int:
        """Return the least time that a proxy is given to answer a KeepAlive."""
        return min(MAX_RENEWAL_TIMEOUT // 2, self._lease // 8)

    def _leave(self) -> None:
        self.up, self._conn.search = False, None
        self.left_blocked |= 0 < self._conn.first_keep_alive <= self._conn.blocked_at
        self._moves = min(self._moves + 1, MAX_DOUBLINGS)


def _after(time: int, duration: int) -> int:
    """Return the time plus the duration, or NEVER if the time is not set."""
    return time + duration if time else NEVER

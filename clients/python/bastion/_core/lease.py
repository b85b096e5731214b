"""What a client knows of how long the master will honour its session and its cache."""

import enum

from .. import errors
from . import messages
from .protocol import MAX_CACHE_LEASE, MAX_SESSION_LEASE, NEVER, SECOND, renewal_interval

CONFIRM_WITHIN = SECOND  # how long a session stays safe for the sake of a renewal, after a step of the wall clock has used up its lease
AWAIT_RENEWAL = 3 * SECOND  # how long reads wait for a renewal to bring a lapsed cache back, while there is a master


class State(enum.Enum):
    """Where a session stands."""

    OPENING = "opening"
    """The cell has yet to open it. A Client is never in this state."""
    SAFE = "safe"
    """Its lease is confirmed."""
    JEOPARDY = "jeopardy"
    """Its lease has run out unconfirmed. Reads fail, changes wait, and its locks may have gone to others."""
    EXPIRED = "expired"
    """It has been given up for good. The cell may keep its locks and ephemeral files for a while yet."""
    CLOSED = "closed"
    """The application ended it."""

    @property
    def final(self) -> bool:
        return self is State.EXPIRED or self is State.CLOSED


def state_error(state: State, note: str) -> errors.Error | None:
    """Return why a session in this state may not read, or act as a holder. The note ends its text."""
    if state is State.SAFE:
        return None
    if state is State.EXPIRED:
        return errors.Expired(f"the session has expired; open a new one{note}")
    if state is State.CLOSED:
        return errors.Closed("the client is closed")
    return errors.Jeopardy(f"the session is in jeopardy: its lease cannot be confirmed{note}")


def less_drift(duration: int) -> int:
    """Return how long to count here to be sure that the duration has not passed on another machine."""
    return duration - duration // 50


class Leases:
    """The ends of the cache lease, the session lease and the grace period. Only the Session changes them."""

    def __init__(self, now: int) -> None:
        self.now = now  # of the step being taken; it never goes back
        self.state = State.OPENING  # as of now
        self.epoch = 0  # of the latest renewal
        self._horizon = 0  # when its cache lease ends by its master's term clock; zero if that is not known, or it came too late
        self._true_epoch = 0  # that came with it, if the proxy had salted the epoch
        self._in_time = False  # some of the cache lease was left when it came, or when the one before a failover did
        self.unserved_at = 0  # when the session was last known to have no way to a master
        # Each is counted from when a KeepAlive was sent (L2), and goes back only for a step of the wall clock.
        self.cache_until = self.session_until = self.grace_until = 0
        self._extended_until = 0  # see note_sign_of_life
        self.sure_until = 0  # session_until, or sooner while a renewal is awaited after such a step
        self.stepped = 0  # the sum of those steps
        self.granted = self.grace = self.renew_every = 0  # as of the latest renewal
        self.renew_at = NEVER
        self.last_keep_alive = 0
        self._asked: dict[int, int] = {}  # when each KeepAlive was sent, from the latest that was answered, and stepped as of then
        self.note = ""  # for errors: what a server has said, since the last renewal, of an outage that needs a person

    @property
    def is_open(self) -> bool:
        return self.state is State.SAFE or self.state is State.JEOPARDY

    def covers_cache(self, at: int) -> bool:
        return at < self.cache_until

    def cache_awaited_until(self) -> int:
        """Return until when reads wait for a renewal to end a lapse, or zero. None may ever come, as after an eviction."""
        if self.state is not State.SAFE or not self._in_time or self.covers_cache(self.now):
            return 0
        return max(self.cache_until, self.unserved_at) + AWAIT_RENEWAL

    def deadline(self) -> int:
        """Return when the state changes unless there is a renewal."""
        if self.state is State.OPENING:
            return NEVER
        return self.session_until if self.state is State.SAFE else self.give_up_at()

    def give_up_at(self) -> int:
        """Return when the session expires here, unless there is a renewal or another sign of life."""
        return max(self.grace_until, self._extended_until)

    def note_sign_of_life(self, at: int) -> None:
        """Wait on in jeopardy, since the cell seems to be back and has yet to get to us (L6). See internal/core/session/extension.go."""
        if self.state is State.JEOPARDY and at >= self.session_until:
            self._extended_until = max(self._extended_until, min(at, self.grace_until) + self.granted + self.grace)

    def opened(self, asked_at: int, grace: int) -> None:
        self.last_keep_alive = asked_at
        self._asked[asked_at] = 0
        # The leases count from the request, and after a long outage have run out already.
        # The grace period only bounds how long we try for a renewal, so it can start now.
        self.grace_until = self.now + grace

    def drop_if_too_short(self, renewal_due: int) -> None:
        """Give up a first lease that would end before a renewal could come."""
        if self.session_until < renewal_due:
            self.sure_until = self.session_until = min(self.session_until, self.now)

    def shorten(self, step: int) -> None:
        """Take a step of the wall clock off both leases, and ask for more. The cell will say if the grace period is over."""
        self.sure_until -= step
        self.session_until = min(self.session_until, max(self.sure_until, self.now + CONFIRM_WITHIN))
        self.cache_until = min(self.cache_until, max(self.cache_until - step, self.now))
        self.renew_at = self.now

    def sent_keep_alive(self) -> None:
        self.last_keep_alive, self.renew_at = self.now, self.now + self.renew_every
        self._asked.setdefault(self.now, self.stepped)

    def accepts(self, sent_at: int, leases: messages.Leases) -> bool:
        """Report whether a renewal can be the answer to a KeepAlive that we sent."""
        return sent_at in self._asked and leases.cache > 0 and leases.session > 0

    def missed_nothing_before(self, horizon: messages.Horizon | None) -> bool:
        """Report whether our last master made no change past our horizon, and no master since has made any, but the renewal's own (C6)."""
        ours = {self.epoch, self._true_epoch}
        if horizon is None or self._horizon == 0 or ours.isdisjoint(horizon.earlier_epochs):
            return False
        made_changes = horizon.earlier_epochs[-1] in ours
        return not made_changes or horizon.changed_at < self._horizon

    def extend(self, sent_at: int, leases: messages.Leases, horizon: messages.Horizon | None, *, overloaded: bool) -> None:
        self._asked = {at: stepped for at, stepped in self._asked.items() if at >= sent_at}
        lost = self.stepped - self._asked.get(sent_at, 0)
        # Count from the send: we cannot know how long the answer travelled (L2).
        cache_lease = less_drift(min(leases.cache, MAX_CACHE_LEASE))
        self.cache_until = max(self.cache_until, sent_at + cache_lease - lost)
        # A new master's first renewal answers a KeepAlive that has sat out the failover, and says little of the next.
        self._in_time = self.covers_cache(self.now) or (self._in_time and self.missed_nothing_before(horizon))
        in_time = self.now < sent_at + cache_lease - lost
        self._horizon = horizon.granted_at + cache_lease if horizon and in_time else 0
        self._true_epoch = horizon.true_epoch if horizon else 0
        self.sure_until = max(self.sure_until, sent_at + less_drift(min(leases.session, MAX_SESSION_LEASE)) - lost)
        self.session_until = max(self.session_until, self.sure_until)
        self.grace_until = max(self.grace_until, sent_at + leases.session + leases.grace)
        round_trip = self.now - sent_at
        if overloaded:  # if a whole fleet asked much sooner because it had waited in a queue, that would never drain
            round_trip = min(round_trip, leases.cache // 8)
        self.granted, self.renew_every = leases.session, renewal_interval(leases, round_trip)
        self.grace = leases.grace
        self.renew_at = min(self.renew_at, self.last_keep_alive + self.renew_every)

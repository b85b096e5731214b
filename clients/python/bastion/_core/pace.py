"""Begins and ends attempts to connect. It follows pace.go in internal/core/dial.

A slow handshake goes on, and one with another server begins beside it after a wait that grows with the number that are open.
"""

import enum
import random
from collections.abc import Callable
from dataclasses import dataclass

from . import messages
from .address import canonical, has_name
from .addresses import AddressBook
from .calls import jitter
from .dial_params import (
    CONNECT_TIMEOUT,
    CROWD_WAITS_PER_LEASE,
    FAILURES_PER_TURN,
    HANDSHAKE_TIMEOUT,
    LONGEST_WAIT,
    MAX_PROBES,
    MAX_SLOW_CONNECTS,
    MIN_PAUSE,
    MISSES_BEFORE_REPLICAS,
    QUICK_HANDSHAKES,
    REDIAL_AFTER,
    SILENT_BEFORE_PROBES,
    STAGGER,
    STALLED_MISSES,
    TURN,
)
from .endpoints import LONG_AGO, OUT_OF_TURN, Endpoint, HostName, Table
from .protocol import NEVER


class Stage(enum.Enum):
    CONNECTING = enum.auto()
    QUEUED = enum.auto()  # it has a connection, and waits until another handshake may begin
    GREETING = enum.auto()
    HELD = enum.auto()  # it has an answer, and waits for the vote
    PROBING = enum.auto()  # it will make no handshake


@dataclass(eq=False)
class Attempt:
    """One connection, from when it is begun until it is used or closed."""

    server: str
    address: str  # to dial
    since: int  # when its stage began
    ends_at: int
    stage: Stage = Stage.CONNECTING
    remote: str = ""
    round_trip: int = 0  # how long it took to connect
    is_late: bool = False  # its silence in this stage has been counted
    is_ahead: bool = False  # it is greeted out of turn, and holds up no other
    hello: messages.Hello | None = None  # once it may be sent
    welcome: messages.Welcome | None = None
    # Once it is held: how long its server has to answer a probe, since when that has run, and when an unanswered probe was sent.
    allowance: int = 0
    awake_at: int = 0
    probed_at: int = NEVER
    last_resort_at: int = NEVER  # when it is used though that probe is unanswered

    def distance(self) -> int:
        """Return the time that a handshake is allowed for its two round trips."""
        return min(2 * self.round_trip, TURN)

    def late_at(self) -> int:
        waits = {Stage.CONNECTING: STAGGER, Stage.GREETING: TURN + self.distance()}
        return self.since + waits[self.stage] if self.stage in waits and not self.is_late else NEVER


class Verb(enum.Enum):
    """What the driver is asked to do with an attempt. Each ends with one CLOSE or one USE."""

    CONNECT = enum.auto()  # and call connected or failed
    GREET = enum.auto()  # and call answered or failed
    CLOSE = enum.auto()
    USE = enum.auto()  # in place of any other connection
    PROBE = enum.auto()  # connect, close our half, and call awake if the server closes its own


Action = tuple[Verb, Attempt] | str  # the latter is a name to look up, before a call of resolved


class Effort:
    """All the dialling since a connection was last of use."""

    def __init__(
        self, book: AddressBook, rand: random.Random, ask: Callable[[Action], None], wants: Callable[[Endpoint], bool], *, looks_up: bool
    ) -> None:
        self._wants = wants  # whether there is reason to dial a server
        self._book = book
        self._rand = rand
        self._ask = ask
        self.looks_up = looks_up  # or else names are dialled as they are
        self.table = Table(book, rand)
        self.attempts: list[Attempt] = []  # oldest first
        self.is_fresh = True  # it has made no attempt
        self.is_voting = False
        self.expects_silence = False  # it searches among replicas that the proxy cannot reach, of which most may be hung
        self.useless = 0  # handshakes that have ended, and come to nothing
        self.pause_until = LONG_AGO  # no connection is begun before then
        self.wake_at = LONG_AGO
        self.began_at = NEVER  # when it first had something to do
        self._awaited = ""  # the name whose look-up ends that pause
        self.quick_wait = TURN  # between the first handshakes. It is less for a session with a short lease.
        self.lease = 0  # of the session, or zero until it is known
        self.sign_of_life_at = 0  # when there was last a sign that the cell is back: see return.go
        self.crowd_wait = 0  # between handshakes, once servers have shown that they have too many
        self._has_probed = False
        self._stalls = 0  # handshakes that have been silent for a turn

    def is_due(self, now: int, at: int) -> bool:
        """Report whether a time has come. If not, the connector is woken then."""
        if at > now:
            self.wake_at = min(self.wake_at, at)
        return at <= now

    def in_stage(self, stage: Stage, server: str = "") -> list[Attempt]:
        return [a for a in self.attempts if a.stage is stage and server in ("", a.server, a.remote)]

    def note_silences(self, now: int) -> None:
        for a in list(self.attempts):
            p = self.table.find(a.server)
            if self.is_due(now, a.late_at()):
                self._note_late(a, p)
            if a.stage is not Stage.PROBING and self.is_due(now, a.since + TURN):
                p.has_had_turn = self.table.find(a.remote).has_had_turn = True
                p.was_unreachable |= a.stage is Stage.CONNECTING
            if self.is_due(now, a.ends_at):
                p.tried_at = now if a.stage is Stage.GREETING else p.tried_at
                self.end(a)

    def _note_late(self, a: Attempt, p: Endpoint) -> None:
        a.is_late = True
        self.table.zone_misses[p.zone] += 1
        if a.stage is Stage.CONNECTING:
            p.is_down = p.is_member
            self.table.misses += 1
            return
        self.table.misses += STALLED_MISSES
        # To try those that were down costs little beside another such wait, and they may be back.
        # The server that was left has its turn once the waits grow, since a firewall may allow no other.
        self._stalls += 1
        for other in self.table.endpoints.values():
            if other.is_down or (other.server in self.table.left[:1] and self._stalls == QUICK_HANDSHAKES + 1):
                other.tried_at = OUT_OF_TURN

    def _next_handshake_at(self) -> int:
        """Return when one may begin with a server that has none open."""
        greeting = [a for a in self.in_stage(Stage.GREETING) if not a.is_ahead]
        if not greeting or self.is_voting:
            return LONG_AGO
        latest = max(greeting, key=lambda a: a.since)
        if self.expects_silence:
            return latest.since + STAGGER
        slow = len(greeting) - QUICK_HANDSHAKES
        wait = min(int(self.quick_wait * 1.5 ** max(slow, 0)), LONGEST_WAIT)
        return latest.since + max(wait, self.crowd_wait) + latest.distance()

    def _repeat_handshake_at(self) -> int:
        """Return when a second may begin at one address, which may be a load balancer's."""
        greeting = self.in_stage(Stage.GREETING)
        latest = max(greeting, key=lambda a: a.since)
        return latest.since + min(len(greeting) * TURN, len({a.server for a in greeting}) * LONGEST_WAIT) + latest.distance()

    def try_best(self, now: int) -> None:
        """Take the next step with the best server that is due, if there is one."""
        table = self.table

        def may_try(p: Endpoint) -> bool:
            is_ready = self.in_stage(Stage.QUEUED, p.server) or (self._wants(p) and not table.is_being_looked_up(p) and self.is_due(now, p.due_at))
            return bool(is_ready) and (not self.in_stage(Stage.GREETING, p.server) or self.is_due(now, self._repeat_handshake_at()))

        def rank(p: Endpoint) -> tuple[bool, bool, bool, bool, tuple[int, int, tuple[float, ...]]]:
            is_repeat = bool(self.in_stage(Stage.GREETING, p.server))
            return is_repeat, not p.is_awake, not table.is_urgent(p), not self.in_stage(Stage.QUEUED, p.server), table.preference(p)

        if not self.is_due(now, self._next_handshake_at()) or not (due := list(filter(may_try, table.endpoints.values()))):
            return
        best = min(due, key=rank)
        if queued := self.in_stage(Stage.QUEUED, best.server):
            self.greet(now, queued[0])
        elif self.is_due(now, max([self.pause_until, *(a.since + STAGGER for a in self.in_stage(Stage.CONNECTING))])):
            self._look_up_or_connect(now, best)

    def _look_up_or_connect(self, now: int, p: Endpoint) -> None:
        if self.looks_up and has_name(p.address):
            self.look_up(now, p.address)  # again and again, so that a name that moves is followed
        if self.table.is_being_looked_up(p):
            self._awaited = p.server
            self.pause_until = now + STAGGER
        else:
            self.connect(now, p)

    def look_up(self, now: int, address: str) -> None:
        """Ask for a name's servers, unless that has been done lately."""
        host = self.table.names.setdefault(canonical(address), HostName())
        if not host.is_pending and now >= host.ask_at:
            host.is_pending = True
            self._ask(address)

    def resolved(self, now: int, name: str, servers: list[str]) -> None:
        self.table.names[name] = HostName(servers or self.table.names.get(name, HostName()).servers, ask_at=now + TURN)
        self.table.fill()
        if self._awaited == name:
            self._awaited = ""
            self.pause_until = now

    def connect(self, now: int, p: Endpoint) -> Attempt:
        slow = [a.server for a in self.in_stage(Stage.CONNECTING) if a.ends_at - a.since == CONNECT_TIMEOUT]
        timeout = TURN if p.server in slow or len(slow) >= MAX_SLOW_CONNECTS else CONNECT_TIMEOUT
        a = Attempt(p.server, p.address_to_dial(), now, now + timeout)
        self.attempts.append(a)
        self.is_fresh = False
        p.tried_at = now
        p.due_at = now + REDIAL_AFTER
        p.is_wanted = p.is_awake = False
        self._ask((Verb.CONNECT, a))
        return a

    def connected(self, now: int, a: Attempt, remote: str) -> None:
        a.remote = canonical(remote)
        a.round_trip = now - a.since
        a.stage = Stage.QUEUED
        a.ends_at = now + LONGEST_WAIT + TURN  # within the time for which a server waits for a handshake
        p = self.table.find(a.server)
        p.is_down = False
        p.due_at = now
        if p.was_unreachable:
            self.sign_of_life_at = now
        is_unranked = self.is_voting or a.is_ahead or a.server not in self.table.endpoints
        if is_unranked or (now >= self._next_handshake_at() and not self.in_stage(Stage.GREETING, a.server)):
            self.greet(now, a)

    def greet(self, now: int, a: Attempt) -> None:
        a.stage = Stage.GREETING
        a.since = now
        a.ends_at = now + HANDSHAKE_TIMEOUT
        a.is_late = False
        a.hello = self._book.hello(may_be_any_cell=self.is_voting or self.table.find(a.server).is_given)
        self._ask((Verb.GREET, a))
        self._probe_others(now, a)

    def _probe_others(self, now: int, latest: Attempt) -> None:
        """Find the servers that run among many that have hung, at no cost in handshakes. It follows probe.go."""
        greeted = len({a.server for a in self.in_stage(Stage.GREETING)})
        greets_many_anyway = self.is_voting or latest.is_ahead or self.expects_silence
        if self._has_probed or greeted <= SILENT_BEFORE_PROBES or greets_many_anyway:
            return
        self._has_probed = True
        others = sorted(self._untried(), key=lambda p: not p.is_member)
        if greeted + len(others) > QUICK_HANDSHAKES + 1:  # or else all will soon have been greeted
            self.probe(now, others[:MAX_PROBES], TURN + latest.distance())

    def hurry(self, now: int) -> None:
        """Probe the best few before any is greeted."""
        if len(others := self._untried()) > 1:
            self.probe(now, others[:QUICK_HANDSHAKES], TURN)
            self.pause_until = max(self.pause_until, now + STAGGER)

    def _untried(self) -> list[Endpoint]:
        being_tried = {server for a in self.attempts for server in (a.server, a.remote)}
        found = [p for p in self.table.endpoints.values() if self._wants(p) and not p.failures and p.server not in being_tried]
        return sorted(found, key=self.table.preference)

    def probe(self, now: int, servers: list[Endpoint], timeout: int) -> None:
        for p in servers:
            a = Attempt(p.server, p.address_to_dial(), now, now + timeout, Stage.PROBING)
            self.attempts.append(a)
            self._ask((Verb.PROBE, a))

    def end(self, a: Attempt, verb: Verb = Verb.CLOSE) -> None:
        self.attempts.remove(a)
        self._ask((verb, a))

    def close_all(self) -> None:
        while self.attempts:
            self.end(self.attempts[0])

    def pause(self, failures: int, longest: int) -> int:
        """Return how long to wait after so many failures in a row."""
        return jitter(self._rand, min(MIN_PAUSE << min(failures - 1, 8), longest))

    def back_off(self, now: int, p: Endpoint) -> None:
        p.has_had_turn = True
        p.failures += 1
        p.due_at = now + self.pause(p.failures, self._longest_back_off(p))

    def _longest_back_off(self, p: Endpoint) -> int:
        """For a server that stays dead it grows slowly, as far as a turn for each that is dead."""
        if not p.is_down:
            return TURN
        down = sum(other.is_down and other.failures > 0 for other in self.table.endpoints.values())
        longest = min(p.failures * TURN // FAILURES_PER_TURN, down * TURN, LONGEST_WAIT, self.lease // CROWD_WAITS_PER_LEASE or LONGEST_WAIT)
        return max(longest, TURN)

    def slow_down(self, now: int, p: Endpoint, *, pauses: bool) -> None:
        """Follow a handshake that cost its server some work, and came to nothing."""
        if self.useless and pauses:
            self.pause_until = now + self.pause(self.useless, TURN // 2)
        self.useless += 1
        if p.is_member:  # it is no better than the proxies, so one of those is next
            self.table.misses = min(self.table.misses, MISSES_BEFORE_REPLICAS - STALLED_MISSES)

    def note_crowd(self, now: int, longest: int) -> None:
        """A crowded server spends time even on the hellos that it drops."""
        self.crowd_wait = max(min(2 * self.crowd_wait, longest), TURN)
        self.pause_until = max(self.pause_until, now + self._rand.randrange(self.crowd_wait))

    def note_useless(self, now: int, p: Endpoint, *, pauses: bool) -> None:
        """Follow an answer that came to nothing."""
        self.table.misses += 1
        self.table.zone_misses[p.zone] += 1
        self.back_off(now, p)
        self.slow_down(now, p, pauses=pauses)

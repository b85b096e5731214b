"""Greets a new client's servers in rounds, so that its census can tell which cell they mean. It follows vote.go in internal/core/dial."""

from . import held, messages
from .census import MAX_TARGETS, Census
from .dial_params import LONGEST_WAIT, MIN_PAUSE, TURN
from .pace import Attempt, Effort, Stage
from .protocol import NEVER
from .rollcall import RollCall


class Vote:
    def __init__(self, now: int, census: Census, effort: Effort) -> None:
        self._census = census
        self._effort = effort
        self._rounds = 0
        self._targets: list[str] = []  # of the round that is under way, if any
        self._slowest = 0  # the longest that a server has taken to connect and answer
        self.roll: RollCall | None = None
        self._due_at = NEVER  # when the roll call last asked to be woken
        self._ends_at = now
        self._next_at = now + 2 * MIN_PAUSE  # look-ups have a head start, since they may spare all greetings
        self._has_master = False  # some cell that may be meant has one; until then no session could be opened anyway
        self._look_up(now)

    def _look_up(self, now: int) -> None:
        for name in self._census.lookups():
            if self._effort.looks_up:
                self._effort.look_up(now, name)
            else:
                self._census.resolved(name, [])

    def hold(self, now: int, a: Attempt, welcome: messages.Welcome) -> bool:
        """Keep an answer's connection unless one as good is kept, and report whether it did. That spares another handshake afterwards."""
        self._slowest = max(self._slowest, a.round_trip + now - a.since)
        self._has_master |= not welcome.no_master
        kept = [b.welcome for b in self._effort.in_stage(Stage.HELD) if b.welcome and b.welcome.cell_id == welcome.cell_id]
        if welcome.error or any(welcome.no_master or not other.no_master for other in kept):
            return False
        held.begin(now, a)
        return True

    def advance(self, now: int) -> bool:
        """Do what is due, and report whether the cell is known."""
        e = self._effort
        self._time_targets()
        is_awaited = any(a.stage not in (Stage.HELD, Stage.PROBING) and a.server in self._targets for a in e.attempts)
        if self._targets and (not is_awaited or e.is_due(now, self._ends_at)):
            self._census.end_round(self._targets)
            self._targets = []
            self._look_up(now)
        is_looking_up = any(host.is_pending for host in e.table.names.values())
        is_resolving = not self._rounds and is_looking_up and not e.is_due(now, self._next_at)
        is_calling_roll = not is_resolving and self._call_roll(now)
        if self._census.is_settled():
            return True
        may_begin_early = not self._rounds and not is_looking_up
        if not self._targets and not is_calling_roll and (may_begin_early or e.is_due(now, self._next_at)):
            self._begin_round(now)
            return self.advance(now)  # a target that was greeted earlier may have had its time
        return False

    def _time_targets(self) -> None:
        """Let the round last until each handshake has had its turn."""
        for server in self._targets:
            for a in self._effort.in_stage(Stage.GREETING, server)[:1]:
                self._ends_at = max(self._ends_at, a.since + TURN + a.distance())

    def _call_roll(self, now: int) -> bool:
        """Report whether a chosen cell still awaits any server."""
        if not (cell_id := self._census.chosen()):
            return False
        if not self.roll or self.roll.cell_id != cell_id:
            self.roll = RollCall(cell_id, self._census, self._effort)
        lag = 2 * max(now - self._due_at, 0)  # if we were stalled, an answer may be waiting to be read
        is_calling = self.roll.advance(now, self._slowest, lag)
        self._due_at = self._effort.wake_at
        return is_calling

    def _begin_round(self, now: int) -> None:
        e = self._effort
        self._rounds += 1
        self._targets = self._census.begin_round(MAX_TARGETS if self._has_master else min((self._rounds + 1) // 2, MAX_TARGETS))
        self._ends_at = now + TURN
        self._next_at = now + e.pause(self._rounds + 1, TURN)
        for server in self._targets:
            if queued := e.in_stage(Stage.QUEUED, server):
                e.greet(now, queued[0])
            elif not any(a.server == server and now - a.since < LONGEST_WAIT for a in e.in_stage(Stage.GREETING)):
                e.connect(now, e.table.find(server))

"""Decides whom a client dials, when, and which answer it uses. The logic is that of internal/core/dial in Go, and both run its scenarios.

With no connection it tries all the servers that it knows. With one it dials only when the session searches
or a proxy asks it to move, and the present connection is kept until the next has been made.
"""

import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from .. import errors
from . import headstart, held, messages
from .address import canonical
from .addresses import AddressBook, Placement
from .dial_params import (
    CROWD_WAITS_PER_LEASE,
    FEW_PROXIES,
    HANDSHAKES_PER_LEASE,
    LONGEST_CROWD_WAIT,
    MOVE_COOLDOWN,
    RECONNECT_JITTER,
    STAGGER,
    STALLED_MISSES,
    TURN,
)
from .endpoints import LAST_RESORT, LONG_AGO, Endpoint, Untrusted
from .lookout import Lookout
from .monitor import Search
from .pace import Action, Attempt, Effort, Stage, Verb
from .protocol import NEVER, to_error
from .vote import Vote


@dataclass
class _Present:
    """The connection in use."""

    server: str
    remote: str
    zone: str
    asked: messages.Move | None  # it waits for the session to open, since the next hello must name that
    was_of_use: bool = False


@dataclass
class _Goal:
    """Why the client dials though it has a connection."""

    search: Search | None = None
    answers_left: int = 0  # that will end a search of few replicas
    move: Attempt | None = None  # at the address that a proxy has named
    is_draining: bool = False

    def takes_present(self) -> bool:
        return self.is_draining or self.search is Search.NEW_CONNECTION  # its address may be a load balancer's

    def takes_any(self) -> bool:
        """Report whether every server is tried, again and again. Other goals try a few, once."""
        return self.takes_present() or self.search is Search.ANY_SERVER


class Connector:
    """After any other call, its driver calls next_action until that has nothing."""

    def __init__(self, book: AddressBook, rand: random.Random, *, certified: bool = False, looks_up: bool = False, lease: int = 0) -> None:
        self.book = book
        self.census = book.new_census(certified=certified, offset=rand.getrandbits(32))
        self.last_failure = ""  # for people to read
        self._rand = rand
        self._actions: deque[Action] = deque()
        self._effort = Effort(book, rand, self._actions.append, self._wants, looks_up=looks_up)
        self._vote: Vote | None = None  # takes the place of the table while there is no telling which cell is meant
        self._has_session = False
        self._lease = lease  # of its session, or zero until granted
        self._present: _Present | None = None
        self._goal = _Goal()
        self._no_move_till = LONG_AGO  # a move has failed, and till then only a drain prompts another
        self._refusal: errors.Error | None = None  # why to give up, whatever the other servers are

    def next_action(self, now: int) -> Action | None:
        e = self._effort
        e.began_at = min(e.began_at, now)
        if self.book.replaced:  # nothing more is dialled
            e.wake_at = NEVER
        elif not self._actions:
            e.wake_at = NEVER
            e.lease = self._lease
            if self._has_session and self._lease:
                e.quick_wait = min(TURN, self._lease // HANDSHAKES_PER_LEASE)
            e.note_silences(now)
            if self._vote and self._vote.advance(now):
                self._end_vote(now)
            if self._vote:
                held.probe(now, e)
            else:
                self._judge_held(now)
            if not self._has_session and not self._present and not self._vote:
                headstart.greet_ahead(now, self.census, self.book.cell.addresses, e)
            is_dialling = not self._present or self._has_goal() or e.attempts
            if is_dialling and not self._vote and not self._actions:
                e.try_best(now)
        return self._actions.popleft() if self._actions else None

    def deadline(self) -> int:
        """Return when to call next_action again, once it has had nothing."""
        return self._effort.wake_at

    @property
    def sign_of_life_at(self) -> int:
        """When there was last a sign that the cell is back, or zero. It is forgotten once the session has been renewed."""
        return self._effort.sign_of_life_at

    def refusal(self) -> errors.Error | None:
        """Return why to give up, once every server has had its turn and none has let us in: a want of trust, or that the cell has been replaced."""
        if self.book.replaced:
            return errors.Invalid(self.book.replaced)
        table = self._effort.table
        if self._present or self._vote or not all(p.has_had_turn for p in table.endpoints.values()):
            return None
        return self._refusal or table.majority_refusal(Untrusted) or table.majority_refusal(errors.Invalid)

    # What comes of attempts. A report of one that has ended is ignored.

    def resolved(self, now: int, name: str, servers: list[str]) -> None:
        """Take the result of a look-up. If that failed there are no servers, and an earlier result stands."""
        name = canonical(name)
        self._effort.resolved(now, name, list(dict.fromkeys(map(canonical, servers))))
        self.census.resolved(name, self._effort.table.names[name].servers)

    def connected(self, now: int, a: Attempt, remote: str) -> None:
        if a in self._effort.attempts:
            self._effort.connected(now, a, remote)
            if self._vote and self._vote.roll:
                self._vote.roll.close_redials(a.server)

    def awake(self, a: Attempt) -> None:
        """Note that a server has closed the connection of a probe."""
        if a in self._effort.attempts:
            self._effort.table.find(a.server).is_awake = True
            held.note_awake(self._effort, a)
            self._effort.end(a)

    def failed(self, now: int, a: Attempt, error: Exception) -> None:
        e = self._effort
        if a not in e.attempts:
            return
        p = e.table.find(a.server)
        p.is_down = now - a.since < STAGGER or p.is_member
        has_waited = now - a.since >= TURN // 2 + a.distance()
        may_have_been_killed = a.is_late and not p.failures
        # A crowded server lets a hello wait, and hangs up. One that is more so hangs up at once, but so does a relay with nothing behind it.
        is_crowded = not may_have_been_killed if has_waited else e.crowd_wait > 0
        if a.stage is Stage.CONNECTING:
            p.was_unreachable = True
        elif isinstance(error, errors.Overloaded):
            is_crowded = True
            e.sign_of_life_at = now
            if self._vote and self._vote.roll:
                self._vote.roll.call_again(a.server, now + TURN // 2 + self._rand.randrange(TURN // 2))
        if a.stage is Stage.GREETING and is_crowded and not isinstance(error, errors.PermissionDenied):
            self._note_crowd(now, p)
        self._note_failure(p, error)
        e.back_off(now, p)
        e.end(a)

    def _note_crowd(self, now: int, p: Endpoint) -> None:
        """It may also be a relay before a dead proxy, so a session counts the hang-up toward trying the replicas."""
        longest = LONGEST_CROWD_WAIT
        if self._has_session:
            table = self._effort.table
            if not any(other.is_member and other.has_had_turn for other in table.endpoints.values()):
                table.misses += STALLED_MISSES - 1  # with the wait that follows, it takes as long as a stalled handshake
            self._effort.note_useless(now, p, pauses=self._pauses())
            longest = min(longest // 2, self._lease // CROWD_WAITS_PER_LEASE or longest)
        else:
            self._effort.slow_down(now, p, pauses=self._pauses())
        self._effort.note_crowd(now, longest)

    def answered(self, now: int, a: Attempt, welcome: messages.Welcome) -> None:
        """Take a server's answer to a hello, which may be a refusal."""
        if a in self._effort.attempts:
            a.welcome = welcome
            self._effort.table.find(a.server).was_unreachable = False
            self.book.note_restoration(a.address, welcome)
            if not self._has_session:
                self.census.answered(a.server, welcome)
            self._judge(now, a, welcome)

    def _judge(self, now: int, a: Attempt, welcome: messages.Welcome) -> None:
        e, p = self._effort, self._effort.table.find(a.server)
        error = to_error(welcome.error) if welcome.error else None
        other_cell = self.book.is_other_cell(welcome)
        if other_cell or (error and not isinstance(error, errors.Overloaded)):
            self._note_failure(p, error or errors.Invalid("this is another cell"))
            p.refusal = errors.Invalid(self.last_failure) if other_cell else None
            if p.is_given and (self.book.is_restoration(welcome) or welcome.went_back):  # then ours was stopped for good
                self._refusal = errors.Invalid(self.last_failure)
        elif not welcome.cell_id:  # its name and addresses may be another cell's, so nothing is learned (P13)
            self._forget_refusals()
            self.last_failure = f"{p.address}: {error or 'this server has yet to join a cell, which takes a master'}"
        elif not self._has_session and not self.census.means(welcome.cell_id):
            self.last_failure = f'{p.address}: this is cell "{welcome.cell}", which may not be the one that is meant'
            if not self._present and self.book.cell.matches(welcome) and not self.census.is_settled():
                self._vote = self._vote or Vote(now, self.census, e)
                e.is_voting = True
                if self._vote.hold(now, a, welcome):
                    return
        else:
            self.book.learn(welcome, p.address, a.remote)
            e.table.fill()
            self._forget_refusals()
            if not welcome.no_master:
                e.sign_of_life_at = now
            if error:
                self.last_failure = f"{p.address}: {error}"
            elif self._is_improvement(a, welcome):
                self._use(a, welcome)
                return
            elif p.is_member:
                self._count_answer()
        e.note_useless(now, p, pauses=self._pauses())
        e.end(a)

    def _note_failure(self, p: Endpoint, error: Exception) -> None:
        self.last_failure = f"{p.address}: {error}"
        p.refusal = Untrusted(self.last_failure) if isinstance(error, Untrusted) else None
        if p.is_given and not p.refusal and isinstance(error, errors.PermissionDenied):
            self._refusal = errors.PermissionDenied(self.last_failure)

    def _forget_refusals(self) -> None:
        self._refusal = None
        for p in self._effort.table.endpoints.values():
            p.refusal = None

    def _pauses(self) -> bool:
        """Report whether useless handshakes slow it down. The session paces its own searches of a few servers."""
        return not self._present or not self._present.was_of_use or self._goal.takes_any()

    def _end_vote(self, now: int) -> None:
        e = self._effort
        self._vote = None
        e.is_voting = False
        e.useless = e.table.misses = 0
        e.pause_until = now

    def _judge_held(self, now: int) -> None:
        """Judge the answers that were held, the latest first, since that is the best."""
        e = self._effort
        for a in reversed(e.in_stage(Stage.HELD)):
            if a.welcome and a in e.attempts and held.may_judge(now, e, a):
                self._judge(now, a, a.welcome)

    def _use(self, a: Attempt, welcome: messages.Welcome) -> None:
        e = self._effort
        if a is self._goal.move or self._goal.is_draining:
            self._no_move_till = LONG_AGO
        # Only the first Welcome may send us on, or proxies could pass us round for ever.
        self._present = _Present(a.server, a.remote, welcome.zone, None if self._present else welcome.move)
        self._set_goal(_Goal())
        self._vote = None
        e.is_voting = False
        self.last_failure = ""
        e.end(a, Verb.USE)
        # A near server that is of no use must not win every race. So if this one may be such, the rest go on until it has served.
        if not welcome.no_master and not e.table.find(a.server).was_useless:
            e.close_all()
        elif welcome.no_master and not self._has_session and a.round_trip > STAGGER:
            # Over so slow a link it would be long before we were told to leave, and a near server may have a master by now.
            self._goal.search = Search.MASTER
            self._want(1, lambda p: p.was_useless)

    # What comes of the connection.

    def opened(self, now: int, welcome: messages.Welcome) -> Lookout:
        """Note the server through which the session was opened. The driver is to run the Lookout."""
        self.book.keep_to(welcome)
        self._has_session = True
        self._set_goal(_Goal())
        self._effort.close_all()  # their hellos name no session, and perhaps no cell (P13)
        self.renewed()
        if self._present and self._present.asked:
            self.move(now, self._present.asked)
        return Lookout(self.book, self.census.silent(), self._rand)

    def granted(self, lease: int) -> None:
        """Note the length of the session's lease, which the cell may have chosen."""
        self._lease = lease

    def renewed(self) -> None:
        """Note that the connection has been of use."""
        if self._present and not self._effort.is_fresh:
            self._present.was_of_use = True
            self._rest_if_done()

    def learn_replicas(self, replicas: list[messages.Address]) -> None:
        self.book.learn_replicas(replicas)
        self._effort.table.fill()

    def disconnected(self, now: int) -> None:
        """Note the end of the connection. Attempts that are under way go on."""
        e, left = self._effort, self._present
        if not left:
            return
        self._suspect(left)
        if not left.was_of_use:
            e.table.find(left.server).was_useless = True
            e.note_useless(now, e.table.find(left.server), pauses=True)
        elif not e.attempts:
            e.pause_until = now + self._rand.randrange(RECONNECT_JITTER)
        self._present = None
        self._set_goal(_Goal())

    def _suspect(self, present: _Present) -> None:
        """Send the present server to the back of its tier, and count it against its zone once."""
        table = self._effort.table
        table.zone_misses[present.zone] += present.server not in table.left
        table.left = (present.server, present.remote)

    def _rest_if_done(self) -> None:
        if self._has_goal():
            return
        self._effort.close_all()
        if self._present and self._present.was_of_use:
            self._effort = Effort(self.book, self._rand, self._actions.append, self._wants, looks_up=self._effort.looks_up)

    # Reasons to dial while there is a connection.

    def _set_goal(self, goal: _Goal) -> None:
        self._goal = goal
        self._effort.expects_silence = False
        self._want_none()

    def _has_goal(self) -> bool:
        return bool(self._goal.search) or self._goal.is_draining or self._goal.move in self._effort.attempts

    def _is_present(self, p: Endpoint) -> bool:
        return self._present is not None and p.server in (self._present.server, self._present.remote)

    def _wants(self, p: Endpoint) -> bool:
        if not self._present or self._goal.takes_present():
            return True
        return not self._is_present(p) and (self._goal.takes_any() or p.is_wanted)

    def _is_improvement(self, a: Attempt, welcome: messages.Welcome) -> bool:
        goal = self._goal
        if not self._present or goal.takes_present():
            return True
        if a is goal.move and welcome.addr == a.address:  # from here, its address might have led somewhere else
            return not welcome.no_master
        if a.remote == self._present.remote:
            return False
        is_looking = bool(goal.search) or (not self._present.was_of_use and a is not goal.move)
        return goal.search is Search.ANY_SERVER or (is_looking and not welcome.no_master)

    def search(self, search: Search, unreachable: list[str]) -> None:
        """Start or stop a search, given the replicas that the proxy has just said that it cannot reach."""
        if not self._present:
            return
        self._set_goal(_Goal(move=self._goal.move, is_draining=self._goal.is_draining))
        if search is Search.STOP:
            self._rest_if_done()
            return
        self._goal.search = search
        self._suspect(self._present)
        if self._goal.takes_any():
            return
        if search is Search.MASTER:
            self._want(FEW_PROXIES, lambda p: p.is_given or p.tier != LAST_RESORT)
        if not unreachable:
            self._want(1, lambda p: p.is_member)
            return
        self._effort.expects_silence = True
        servers = [server for address in unreachable for server in self._effort.table.servers_at(address)]
        self._want(len(servers), lambda p: p.is_member and p.server in servers)
        if search is Search.FEW_REPLICAS:  # of any more than a minority, one has a master if the cell does
            self._goal.answers_left = max(1, len(unreachable) - self.book.members // 2)

    def hurry(self, now: int) -> None:
        """Follow a search that has begun too late to spend a turn on a hung server."""
        if self._goal.takes_any():
            self._effort.hurry(now)

    def _want(self, most: int, suits: Callable[[Endpoint], bool]) -> None:
        """Have a search try the best few of some servers. It passes over those that are keeping it waiting already."""
        e = self._effort
        free = [p for p in e.table.endpoints.values() if not (p.is_wanted or self._is_present(p) or e.in_stage(Stage.GREETING, p.server))]
        for p in sorted(filter(suits, free), key=e.table.preference)[:most]:
            p.is_wanted = True
            p.due_at = LONG_AGO

    def _want_none(self) -> None:
        for p in self._effort.table.endpoints.values():
            p.is_wanted = False

    def _count_answer(self) -> None:
        """Silence or a refusal is not counted, since it may come from a firewall in front of a server that is well (P10)."""
        self._goal.answers_left -= 1
        if not self._goal.answers_left:
            self._want_none()

    def move(self, now: int, move: messages.Move) -> None:
        """Start to do as a proxy asks, unless there is reason not to."""
        if not self._present:
            return
        self._present.asked = None if self._has_session else move
        may_follow = self.book.placement is Placement.SPREAD and move.to
        is_willing = move.draining or (may_follow and now >= self._no_move_till)
        if not self._has_session or self._goal.is_draining or not is_willing:
            return
        self._no_move_till = now + MOVE_COOLDOWN  # until it succeeds
        self._goal.is_draining = move.draining
        if move.draining:
            self._suspect(self._present)
        if may_follow:
            to = self._effort.table.find(canonical(move.to))
            to.address = move.to
            self._goal.move = self._effort.connect(now, to)

"""Decides which address to dial next, and whether to use the connection that comes of it.

With no connection it goes round all the addresses that it knows. With one it dials only when the session
searches or a proxy asks it to move, and the present connection is kept until the next has been made.
An attempt that is slow is not given up: the next is begun beside it, and the first to be welcomed wins.
That is done soon if the attempt has no TCP connection, since a firewall may be dropping its packets. A
handshake is given longer, since a fleet that is short of CPU has too many already.
Once two addresses have been silent the replicas come first: proxies may all be lost together, but a cell
that can serve has a majority of its replicas (P10).
"""

import random
from collections import Counter, deque

from .. import errors
from . import messages
from .address import canonical, join_address
from .addresses import ONLY_SERVER, AddressBook, Server
from .calls import jitter
from .monitor import Search
from .protocol import MILLISECOND, NEVER, SECOND, to_error
from .survey import Survey

STAGGER = 200 * MILLISECOND  # from the start of an attempt that has no TCP connection to that of the next
HANDSHAKE_WAIT = SECOND  # from the TCP connection of an attempt that has no answer to the start of the next
SILENCES_BEFORE_REPLICAS = 2  # a replica soon sends the client on to a proxy, if any is of use
MIN_BACKOFF, MAX_BACKOFF = 25 * MILLISECOND, SECOND  # between rounds
RECONNECT_JITTER = 50 * MILLISECOND  # spreads out the clients of a dead proxy, who all find out at one moment
MOVE_COOLDOWN = 30 * SECOND  # how long a client that could not move stays where it is

GivenServer = tuple[str, tuple[str, int] | None]  # a given address and, if it is a name with several addresses, one of those


class Untrusted(errors.PermissionDenied):
    """We refused a server, and not the server us. The fault may be that one server's."""


class Connector:
    def __init__(self, book: AddressBook, rand: random.Random, *, certified: bool = False) -> None:
        self.book, self._rand = book, rand
        self.census = book.new_census(certified=certified)
        self._survey: Survey | None = None  # takes the place of the rounds while there is no telling which cell is meant
        self._has_session = False  # as of the last dial
        self.last_failure = ""  # for people to read
        # Why to give up opening a session, once a whole round has ended with nobody letting us in: a want of trust,
        # or that the cell has been replaced. Only given addresses count, since a learned one may have passed to a stranger.
        self.refusal: errors.Error | None = None
        self._refusal: errors.Error | None = None  # so far in this round
        self._other_cell: set[GivenServer] = set()  # the servers that were of another cell when last tried
        self._untrusted: set[GivenServer] = set()  # and those that we could not trust
        self._others: dict[str, int] = {}  # for each host name, how many servers it stands for beside the last that was reached
        self._repeats: Counter[str] = Counter()  # how often each has been put back into the round, for the sake of those

        # The connection's address as resolved, and as dialled unless that stands for other servers too. Empty if there is none.
        self._present: tuple[str, ...] = ()
        self._dialling: set[str] = set()
        self._handshakes: dict[str, int] = {}  # of those, the ones that have connected, each with how long we wait for it
        self._peers: dict[str, tuple[str, int]] = {}  # where each that has connected leads, if that is known
        self._latest = ""  # the address that was dialled last, until it is counted as silent
        self._silences = 0  # in this round and the search before it
        self._round: deque[str] = deque()  # what is left of it
        self._rounds = 0  # begun since a connection was last of use
        self._dial_at = self._pause_until = 0

        self._purpose: Search | messages.Move | None = None  # of dialling while there is a connection
        self._candidates: deque[str] = deque()  # for that purpose
        self._to_answer = 0  # how many more of them must answer, in a search of few replicas
        self._cooldown_until = 0

    def deadline(self) -> int:
        """Return when next_address may next have something."""
        if self._survey:
            return self._survey.deadline()
        return max([self._dial_at, *self._handshakes.values()]) if self._candidates or not self._present else NEVER

    def next_address(self, now: int, has_session: bool) -> str | None:
        """Return an address that the caller is to dial now. It must report the outcome."""
        if self._survey:
            return self._next_to_survey(now, self._survey)
        while now >= self.deadline():
            self._handshakes.clear()
            if self._latest in self._dialling:
                self._latest, self._silences = "", self._silences + 1
            if not self._present and not self._round:
                self._begin_round(now, has_session)
                continue
            address = self._take_next(self._candidates if self._present else self._round)
            if address not in self._dialling:
                self._dialling.add(address)
                self.book.tried(address)
                self._has_session = has_session
                self._latest, self._dial_at = address, now + STAGGER
                return address
        return None

    def _next_to_survey(self, now: int, survey: Survey) -> str | None:
        address = survey.next_address(now)
        if not address and (found := self.census.meant_servers()):
            address = self._rand.choice(found)
            self._survey = None
            self._dial_at = now + STAGGER
        if not address or address in self._dialling:
            return None
        self._dialling.add(address)
        return address

    def is_new(self) -> bool:
        """Report whether its cell has yet to be settled. Afterwards each hello names the cell."""
        return not self._has_session and not self.book.has_cell()

    def _take_next(self, queue: deque[str]) -> str:
        address = queue[0]
        if self._silences >= SILENCES_BEFORE_REPLICAS:
            address = next(filter(self.book.is_replica, queue), address)
        queue.remove(address)
        return address

    def _begin_round(self, now: int, has_session: bool) -> None:
        if self._rounds:
            self._silences = 0
            pause = jitter(self._rand, min(MIN_BACKOFF << min(self._rounds - 1, 8), MAX_BACKOFF))
        else:
            pause = self._rand.randrange(RECONNECT_JITTER) if has_session else 0
        self._dial_at = self._pause_until = now + pause
        self._round, self._rounds, self.refusal = deque(self.book.round()), self._rounds + 1, self._refusal
        self._repeats.clear()

    def resolved(self, address: str, others: int) -> None:
        """Note how many servers beside one a host name stands for. They count even if none can be reached."""
        if others and address in self.book.given and address not in self._others:
            self._others[address] = others
            self.refusal = self._refusal = None  # it may rest on too low a count of the servers, and will come again if not

    def reached(self, now: int, address: str, peer: tuple[str, int] | None = None) -> None:
        """Note that an attempt has made its TCP connection, and to where if that is known.

        A server may be known both by name and by number. If it is keeping one attempt waiting, the other gets no more time.
        """
        if peer not in self._peers.values():
            self._handshakes[address] = now + HANDSHAKE_WAIT
        if peer:
            self._peers[address] = peer

    def gave_way(self, address: str, server: Server) -> None:
        """Note a slow handshake with one of a name's several servers. It goes on, and the name may be dialled again beside it."""
        self._ended(address)
        self._try_other_servers(address, server)

    def failed(self, address: str, error: Exception, server: Server = ONLY_SERVER, *, gave_way: bool = False) -> None:
        """Note an attempt that made no connection."""
        if not gave_way:
            self._ended(address)
        self._note_failure(address, server, error, other_cell=False)

    def _count_answer(self, address: str) -> None:
        """Count a server that has answered. Silence or a refusal may come from a firewall, in front of one that is well (P10)."""
        if self._purpose is Search.FEW_REPLICAS and self.book.is_replica(address):
            self._to_answer -= 1
            if self._to_answer <= 0:
                self._candidates.clear()

    def answered(
        self, address: str, remote: str, welcome: messages.Welcome, *, outdated: bool, server: Server = ONLY_SERVER, gave_way: bool = False
    ) -> bool:
        """Note a server's answer to a hello, and report whether to use that connection in place of any other.

        It is outdated if the session has been opened since, so that the hello did not name it.
        """
        if not gave_way:
            self._ended(address)
        is_meant = not self.is_new() or self._take_census(address, server, welcome)
        other_cell = self.book.is_other_cell(welcome)
        error = to_error(welcome.error) if welcome.error else None
        if other_cell or (error and not isinstance(error, errors.Overloaded)):
            self._note_failure(address, server, error or errors.Invalid("this is another cell"), other_cell=other_cell)
            if address in self.book.given and self.book.is_restoration(welcome):  # then ours was stopped for good
                self._refusal = errors.Invalid(self.last_failure)
            if address in self.book.given and welcome.went_back:
                self._refusal = errors.Invalid(self.last_failure)
            return False
        if welcome.cell_id and not is_meant:
            self.last_failure = f'{address}: this is cell "{welcome.cell}", which may not be the one that is meant'
            return False
        self.book.learn(welcome, address, remote)
        self.refusal = self._refusal = None
        self._other_cell.clear()
        self._untrusted.clear()
        self._others.clear()
        if error or not welcome.cell_id:
            self.last_failure = f"{address}: {error or 'this server has yet to join a cell, which takes a master'}"
            return False
        self._count_answer(address)
        if outdated or (self._present and not self._suits(address, remote, welcome)):
            return False
        if isinstance(self._purpose, messages.Move):
            self._cooldown_until = 0
        self._present = (remote,) if server.others else (address, remote)
        self.last_failure = ""
        self._latest, self._silences = "", 0
        self._aim(None, [])
        return True

    def _take_census(self, address: str, server: Server, welcome: messages.Welcome) -> bool:
        """Count an answer, and report whether its cell is the one that is meant. If there is no telling, begin to greet the others."""
        if server.resolved:
            self.census.resolved(address, [join_address(*other) for other in server.all])
            address = join_address(*server.resolved)
        self.census.answered(address, welcome)
        if self.census.meant_servers():
            self._survey = None
        elif welcome.cell_id and self.book.cell.matches(welcome) and not self._present:
            self._survey = self._survey or Survey(self.census, self._rand)
        return self.census.means(welcome.cell_id)

    def _ended(self, address: str) -> None:
        if self._survey:
            self._survey.ended(canonical(address))
        self._dialling.remove(address)
        self._handshakes.pop(address, None)
        self._peers.pop(address, None)
        self._dial_at = self._pause_until

    def _note_failure(self, address: str, server: Server, error: Exception, *, other_cell: bool) -> None:
        self.last_failure = f"{address}: {error}"
        if address not in self.book.given:
            return
        self._try_other_servers(address, server)
        this = (address, server.resolved)
        if server.resolved:
            self._others[address] = server.others
        for servers, is_one in (self._other_cell, other_cell), (self._untrusted, isinstance(error, Untrusted)):
            servers.difference_update([s for s in servers if s == this or (s[0] == address and not server.resolved)])
            if is_one:
                servers.add(this)
        # A minority that lead to another cell, or to servers that we cannot trust, is no reason to give up: ours may only be down.
        if other_cell and self._is_majority(self._other_cell):
            self._refusal = errors.Invalid(self.last_failure)
        elif isinstance(error, errors.PermissionDenied) and (this not in self._untrusted or self._is_majority(self._untrusted)):
            self._refusal = errors.PermissionDenied(self.last_failure)

    def _try_other_servers(self, address: str, failed: Server) -> None:
        """Give each server that a host name stands for its turn in the round. The dialer begins with another each time."""
        if not self._present and self._repeats[address] < failed.others and address not in self._round:
            self._repeats[address] += 1
            self._round.append(address)

    def _is_majority(self, servers: set[GivenServer]) -> bool:
        """Report whether these are most of the servers that the given addresses stand for. A machine in both families counts once."""
        by_family = Counter((address, bool(resolved and ":" in resolved[0])) for address, resolved in servers)
        some = sum(max(by_family[address, False], by_family[address, True]) for address in self.book.given)
        return 2 * some > len(self.book.given) + sum(self._others.values())

    def _suits(self, address: str, remote: str, welcome: messages.Welcome) -> bool:
        if self._purpose is None or remote in self._present:
            return False
        if isinstance(self._purpose, messages.Move):
            # Unless anywhere will do, an address that from here leads somewhere else is no good. Nor is
            # a proxy that has lost its master since the list of proxies was made.
            return self._purpose.draining or (welcome.addr == address and not welcome.no_master)
        return self._purpose is Search.ANY_SERVER or not welcome.no_master

    def renewed(self) -> None:
        """Note that the connection has been of use."""
        self._round.clear()
        self._rounds = 0

    def disconnected(self) -> None:
        self._present = ()
        self._aim(None, [])

    def search(self, search: Search, unreachable: list[str]) -> None:
        """Start or stop a search, given the replicas that the proxy has just said that it cannot reach."""
        if search is Search.ANY_SERVER:  # the first to answer ends it, so a long list costs no more handshakes
            self._aim(search, [address for address in self.book.round() if address not in self._present])
        elif search is Search.FEW_REPLICAS:
            self._aim(search, self.book.alternatives(self._present, unreachable, only_replica=True))
            self._to_answer = self.book.enough_for_majority(len(unreachable))
        elif search is not Search.STOP:
            self._aim(search, self.book.alternatives(self._present, unreachable, only_replica=search is Search.REPLICA))
        elif isinstance(self._purpose, Search):
            self._aim(None, [])

    def move(self, now: int, move: messages.Move) -> None:
        """Start to do as a proxy asks, unless there is reason not to."""
        addresses = [address for address in self.book.destinations(move) if address not in self._present]
        if addresses and (move.draining or now >= self._cooldown_until):
            self._cooldown_until = now + MOVE_COOLDOWN  # until it succeeds
            self._aim(move, addresses)

    def _aim(self, purpose: Search | messages.Move | None, candidates: list[str]) -> None:
        if purpose:
            self._latest, self._silences = "", 0
        self._purpose, self._candidates = purpose, deque(candidates)
        self._dial_at = self._pause_until = 0

"""Decides which cell a new client's addresses mean (P13). The rules are those of internal/core/dial in Go, and both are tested against one table.

- It never takes a cell whose restoration has answered, and first gives that its time to: see rollcall.py.
- With an id, it takes a server of that cell.
- Otherwise the addresses mean the cell that owns more than half of the servers that they stand for. A cell owns
  a server if it has answered there, or if it has a master and lists it. It also owns a newcomer
  that has been started to join it. Silence alone counts for nobody.
- With a name, which a certificate gives too, no other cell is ever meant. A majority is then needed only if two cells of that name answer.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from . import messages
from .address import Cell, canonical, has_name, lasting_id, supersedes
from .dial_params import NAMED_PROXY_SAMPLE, PROXY_SAMPLE

MAX_TARGETS = 9  # the most greetings in a round that looks for a master, so that a name with hundreds of proxies costs a new fleet no storm


@dataclass
class _Known:
    """What a cell's servers have said of it."""

    welcome: messages.Welcome  # the latest from a server with a master, or else the latest
    lineage: messages.Welcome  # one with the most ancestors, since a replica on a new disk knows of none
    leads: set[str] = field(default_factory=set)  # every member that any has listed
    former: set[str] = field(default_factory=set)  # every proxy that any has known

    def has_master(self) -> bool:
        return not self.welcome.no_master

    def members(self) -> list[str]:
        return [member.addr for member in self.welcome.replicas]

    def live_proxies(self) -> list[str]:
        return self.welcome.proxies + self.welcome.live_proxies

    def listed(self) -> list[str]:
        return [*self.members(), *self.live_proxies(), *self.former]


class Census:
    """Records who has answered where. A server is an IP address and port, or a name that has yet to be resolved."""

    def __init__(self, cell: Cell, *, certified: bool, pinned: bool, offset: int = 0, bound: int = 0) -> None:
        self._bound = bound  # unless it is zero, the only cell that may be meant, as for a session that follows another
        self._offset = offset  # where in the list its greetings begin, so that a fleet's are spread evenly
        self._cell = cell
        self._is_named = certified or bool(cell.identity)
        self._pinned = pinned
        self._given = list(dict.fromkeys(map(canonical, cell.addresses)))
        self._resolved: dict[str, list[str]] = {}  # the servers of each name; none if they will never be known
        self._answers: dict[str, int] = {}  # the cell that last answered at each server, which stands while that is silent
        self._tried: set[str] = set()  # the servers that have had a round to answer in, since the last cell was found
        self._passed_over: set[str] = set()  # those that have had their time in a roll call, likewise
        self._preferred: list[str] = []  # those that the client was dialling as that began, and so samples first, in this order
        self._unjoined: dict[str, messages.Welcome] = {}  # by server, its latest answer as a replica that has joined no cell
        self._cells: dict[int, _Known] = {}
        self._rounds = 0
        self._asked_in: dict[str, int] = {}  # the last round that greeted each server

    # What it is told.

    def resolved(self, name: str, servers: Iterable[str]) -> None:
        name, behind = canonical(name), list(dict.fromkeys(map(canonical, servers)))
        self._resolved[name] = behind
        if name in self._answers and len(behind) == 1:
            self._answers[behind[0]] = self._answers.pop(name)

    def answered(self, server: str, welcome: messages.Welcome) -> None:
        """Take an answer, which may be a refusal."""
        servers = self._servers_at([server])
        if not welcome.cell_id:
            if welcome.replica and len(servers) == 1:
                self._unjoined[servers[0]] = welcome
            return
        if len(servers) == 1:
            self._answers[servers[0]] = welcome.cell_id
        if welcome.cell_id not in self._cells:
            self._tried.clear()  # the outage in which they were silent may have just ended
            self._passed_over.clear()
        known = self._cells.setdefault(welcome.cell_id, _Known(welcome, welcome))
        if len(welcome.ancestors) > len(known.lineage.ancestors):
            known.lineage = welcome
        if not welcome.no_master or not known.has_master():
            known.welcome = welcome
        known.leads.update(member.addr for member in welcome.replicas)
        known.former.update(welcome.former_proxies)

    def end_round(self, targets: list[str]) -> None:
        """Note that a round's targets have had their time. Their answers still count if they come later."""
        self._tried.update(targets)

    def prefer(self, servers: Iterable[str]) -> None:
        self._preferred.extend(servers)

    def pass_over(self, server: str) -> None:
        """Note that an awaited server has had its time."""
        self._passed_over.add(server)

    # What it needs.

    def lookups(self) -> list[str]:
        """Return the names whose servers it needs to know."""
        listed = [address for cell_id in self._candidates() for address in self._cells[cell_id].listed()]
        return list(filter(has_name, dict.fromkeys(self._given + listed)))

    def begin_round(self, most: int = MAX_TARGETS) -> list[str]:
        """Return whom to greet next: the given servers that have had no turn, or else those that have waited longest for another.

        The members that a cell has listed are among the latter, since one may have a master.
        """
        leads = [] if self._pinned else [address for cell_id in self._candidates() for address in sorted(self._cells[cell_id].leads)]
        due = self._unheard() or self._servers_at(self._given + leads)
        first = self._offset % len(due)
        targets = sorted(due[first:] + due[:first], key=lambda server: self._asked_in.get(server, 0))[:most]
        self._rounds += 1
        self._asked_in.update(dict.fromkeys(targets, self._rounds))
        return targets

    # What it finds.

    def has_found_a_cell(self) -> bool:
        return bool(self._cells)

    def count_servers(self) -> int:
        """Return how many the given addresses stand for. A machine in both families of addresses counts once."""
        return self._share_of(set())[1]

    def is_settled(self) -> bool:
        """Report whether some cell is meant."""
        return any(map(self.means, self._candidates()))

    def means(self, cell_id: int) -> bool:
        return self._is_chosen(cell_id) and not self.awaited(cell_id)

    def chosen(self) -> int:
        """Return a cell that is meant unless a restoration of it has yet to answer, one with a master if it can, or else zero."""
        return max(filter(self._is_chosen, self._candidates()), key=lambda cell_id: self._cells[cell_id].has_master(), default=0)

    def _is_chosen(self, cell_id: int) -> bool:
        """Report whether a cell is meant, unless a restoration of it has yet to answer."""
        candidates = self._candidates()
        if cell_id not in candidates or self._may_be_given_up(cell_id):
            return False
        if self._bound:
            return True
        if self._cell.has_id_of(self._cells[cell_id].welcome):
            is_alone = len(candidates) == 1  # two restores may have been given one incarnation
            return is_alone and (self._cells[cell_id].has_master() or self._has_found_no_master())
        if self._accounts_for_all(cell_id) and self._hears_most(cell_id):
            return True
        if self._is_named and len(candidates) == 1 and not self._unheard():
            return True
        if any(has_name(server) and server not in self._resolved for server in self._unheard()):
            return False  # it is not known how many servers there are
        return self._is_majority(self._owned_by(cell_id))

    def awaited(self, cell_id: int) -> list[str]:
        """Return the given servers that must answer, or have their time, before a cell is taken.

        Those are all that have yet to, except in a fleet of proxies that the cell says are running, of which it takes a sample.
        That has first, and has more of, those to which a proxy's name leads the client, if the proxy is not known to listen there.
        """
        running = self.running(cell_id)
        servers = self._servers_at(self._given)
        first = self._offset % len(servers)
        due = [server for server in servers[first:] + servers[:first] if server not in self._answers and server not in self._passed_over]
        known = self._cells[cell_id]
        own = {canonical(address) for address in known.live_proxies() + known.welcome.named_proxy_ips if not has_name(address)}
        fleet = [server for server in dict.fromkeys(self._preferred + due) if server in running and server in due]
        sampled = running.intersection(servers).difference(fleet)
        in_doubt = [server for server in fleet if server not in own][: max(NAMED_PROXY_SAMPLE - len(sampled - own), 0)]
        others = [server for server in fleet if server in own][: max(PROXY_SAMPLE - len(sampled) - len(in_doubt), 0)]
        return [server for server in due if server not in running] + in_doubt + others

    def running(self, cell_id: int) -> set[str]:
        """Return the proxies that a cell says are running."""
        return set(self._servers_at(self._cells[cell_id].live_proxies()))

    def has_had_round(self, server: str) -> bool:
        return server in self._tried

    def is_known_lost(self, cell_id: int, server: str) -> bool:
        """Report whether the cell has lost a server, or the same name has led to an answer only in the other family of addresses."""
        welcome = self._cells[cell_id].welcome
        if server in self._servers_at(welcome.silent_replicas + welcome.former_proxies):
            return True
        beside = [servers for address in self._given if server in (servers := self._servers_at([address]))]
        return any({other.startswith("[") for other in servers if other in self._answers} == {not server.startswith("[")} for servers in beside)

    def is_known_hung(self, cell_id: int, server: str) -> bool:
        """Report whether the cell has lost a server, and has its own calls there left waiting."""
        return self.is_known_lost(cell_id, server) and server in self._servers_at(self._cells[cell_id].welcome.reached_replicas)

    def silent(self) -> list[str]:
        """Return the servers that were passed over, and have not answered since. A name's only server is given by that name, which may yet move."""
        silent = self._passed_over.difference(self._answers)
        behind = {address: self._servers_at([address]) for address in self._given}
        return [address if len(servers) == 1 else server for address, servers in behind.items() for server in servers if server in silent]

    def _replaces(self, later: int, earlier: int) -> bool:
        return later != earlier and supersedes(self._cells[later].lineage, self._cells[earlier].lineage)

    def _successor_of(self, cell_id: int) -> int:
        """Return a cell that has answered and replaces this one, or zero."""
        return next((other for other in sorted(self._cells) if self._replaces(other, cell_id)), 0)

    def _may_be_given_up(self, cell_id: int) -> bool:
        """Report whether a restoration has no master, while a cell that it replaces has one. Only an operator knows which is to stay."""
        serving = (old for old in self._answering() if self._cells[old].has_master())
        return not self._cells[cell_id].has_master() and any(self._replaces(cell_id, old) for old in serving)

    def _doubt_of_restore(self) -> str:
        """Say what to do if the addresses lead to a cell that has been replaced."""
        for old in self._answering():
            if new := self._successor_of(old):
                later = self._cells[new].lineage
                fact = f'cell "{self._cells[old].welcome.cell}" (id {old:016x}) has been restored as "{later.cell}"'
                if self._may_be_given_up(new):
                    return f"{fact}, which has no master: stop the old cell for good, or else the new one if that restore was given up"
                return f"{fact}: stop the old cell for good, and give the address {lasting_id(later):016x}@{','.join(self._cell.addresses)}"
        return ""

    def _has_found_no_master(self) -> bool:
        """Tell whether a round has found no master. Until then, a cell with none may have been restored at the other addresses."""
        has_asked = bool(self._tried) or not self._unheard()
        return has_asked and all(self._cells[cell_id].welcome.no_master for cell_id in self._candidates())

    def doubt(self) -> str:
        """Say why no cell is meant, and what to give in place of these addresses. It is empty if one is meant, or if none has answered."""
        if not self._answering() or self._bound or self.is_settled():
            return ""
        facts = []
        for cell_id in self._answering():
            welcome = self._cells[cell_id].welcome
            master = ", with no master" if welcome.no_master else ""
            facts.append(f'cell "{welcome.cell}" (id {cell_id:016x}) answers at {_list_a_few(self._servers_of(cell_id))}{master}')
        if silent := self._servers_of(0):
            facts.append(f"no cell answers at {_list_a_few(silent)}")
        if advice := self._doubt_of_restore():
            return f"{advice}; {'; '.join(facts)}"
        if self.chosen():
            return f"{'; '.join(facts)}; a silent address has some seconds to show whether that cell has been restored there"
        choices = " or ".join(f"{cell_id:016x}@{','.join(self._cell.addresses)}" for cell_id in self._candidates())
        if not choices:
            return f'no server of cell "{self._cell.identity}" has answered: {"; ".join(facts)}; check the name and the addresses'
        advice = f"correct them, or name the cell, as in {choices}"
        is_id = self._cell.has_id_of(self._cells[self._candidates()[0]].welcome)
        why = "that id leads to several, or some addresses have yet to answer" if is_id else "none has most of the addresses"
        return f"cannot tell which cell is meant, since {why}: {'; '.join(facts)}; {advice}"

    def _accounts_for_all(self, cell_id: int) -> bool:
        """Report whether a cell has answered at, or lists, every given server. That spares an ordinary start a vote among them all."""
        known = self._cells[cell_id]
        listed = set(self._servers_at(known.members() + known.live_proxies())) if known.has_master() else set()
        owned, servers, _ = self._share_of((listed - self._answers.keys()).union(self._servers_of(cell_id)))
        return owned == servers

    def _hears_most(self, cell_id: int) -> bool:
        """Report whether a cell that lists every given server has a majority without its silent members. Another cell may run there."""
        silent = set(self._servers_at(self._cells[cell_id].welcome.silent_replicas)).difference(self._servers_of(cell_id))
        return not silent or self._is_majority(set(self._servers_at(self._given)) - silent)

    def _is_majority(self, claimed: set[str]) -> bool:
        owned, servers, addresses = self._share_of(claimed)
        # It also needs a part in half of the addresses as they were given, or one stale name for a whole cell would outweigh all the rest.
        return 2 * owned > servers and 2 * addresses >= len(self._given)

    def _owned_by(self, cell_id: int) -> set[str]:
        """An answer beats any list. A member that is listed may be dead, and its address another cell's, so it must first have had its time."""
        known, claimed = self._cells[cell_id], set()
        if known.has_master():  # or else its lists may be of any age
            claimed = self._tried.intersection(self._servers_at(known.listed())).union(self._servers_at(known.live_proxies()))
            claimed.update(server for server, welcome in self._unjoined.items() if self._is_newcomer_to(known, welcome))
        for rival in self._candidates():
            if rival != cell_id and self._cells[rival].has_master():
                claimed.difference_update(self._servers_at(self._cells[rival].listed()))
        inherited = [self._servers_of(old) for old in self._answering() if self._replaces(cell_id, old)]
        return (claimed - self._answers.keys()).union(self._servers_of(cell_id), *inherited)

    def _is_newcomer_to(self, known: _Known, unjoined: messages.Welcome) -> bool:
        """Report whether a replica was started with a cell's name and every one of its members."""
        members, awaited = set(self._servers_at(known.members())), self._servers_at([member.addr for member in unjoined.replicas])
        return unjoined.cell == known.welcome.cell and bool(members) and members.issubset(awaited)

    def _share_of(self, owned: set[str]) -> tuple[int, int, int]:
        """Return how many of the given servers are owned, how many there are, and how many given addresses have an owned one.

        A name's servers count in one family of addresses, that in which the cell does best, since those of the other may be the same machines.
        """
        counted: set[str] = set()
        addresses = 0
        for address in self._given:
            servers = set(self._servers_at([address]))
            six = {server for server in servers if server.startswith("[")}
            family = max(servers - six, six, key=lambda part: (len(part & owned), len(part)))
            addresses += bool(family & owned)
            counted |= family
        return len(counted & owned), len(counted), addresses

    def _servers_at(self, addresses: list[str]) -> list[str]:
        return list(dict.fromkeys(server for address in map(canonical, addresses) for server in self._resolved.get(address) or [address]))

    def _servers_of(self, cell_id: int) -> list[str]:
        """Return the given servers at which a cell, or with zero no cell, has answered."""
        return [server for server in self._servers_at(self._given) if self._answers.get(server, 0) == cell_id]

    def _unheard(self) -> list[str]:
        return [server for server in self._servers_of(0) if server not in self._tried]

    def _answering(self) -> list[int]:
        return sorted({self._answers[server] for server in self._servers_at(self._given) if server in self._answers})

    def _candidates(self) -> list[int]:
        if self._bound:  # at whatever address it has answered
            return [self._bound] if self._bound in self._cells else []
        matching = (cell_id for cell_id in self._answering() if self._cell.matches(self._cells[cell_id].welcome))
        return [cell_id for cell_id in matching if not self._successor_of(cell_id)]


def _list_a_few(servers: list[str]) -> str:
    more = len(servers) - MAX_TARGETS
    return ", ".join(servers[:MAX_TARGETS]) + (f", and {more} more" if more > 0 else "")

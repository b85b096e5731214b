"""The servers that a client may dial, how each has fared, and which is best. It follows table.go and refusal.go in internal/core/dial."""

import random
from collections import Counter
from dataclasses import dataclass, field

from .. import errors
from .address import canonical
from .addresses import AddressBook, Placement
from .dial_params import FEW_PROXIES, MISSES_BEFORE_REPLICAS

LONG_AGO = -(1 << 62)
OUT_OF_TURN = LONG_AGO - 1  # the tried_at of a server that is to go before all others

# Tiers rank servers that have waited equally long.
FIRST_CHOICE, SECOND_CHOICE, THIRD_CHOICE, IN_SUSPECT_ZONE, LAST_RESORT = range(5)


class Untrusted(errors.PermissionDenied):
    """We refused a server, and not the server us. The fault may be that one server's."""


@dataclass(eq=False)
class Endpoint:
    """One server, however many addresses lead to it, or a name that has yet to be looked up."""

    server: str  # canonical
    address: str  # as it was given or learned
    order: tuple[float, ...] = ()  # drawn at random, so that a fleet spreads evenly
    zone: str = ""
    tier: int = LAST_RESORT
    tried_at: int = LONG_AGO  # the one that has waited longest goes first
    due_at: int = LONG_AGO  # it is not dialled before then
    failures: int = 0
    refusal: errors.Error | None = None  # Untrusted, or Invalid if it was of another cell
    is_given: bool = False
    is_member: bool = False
    has_had_turn: bool = False  # it has answered, failed or been silent for a turn
    is_wanted: bool = False  # a search has yet to try it
    is_down: bool = False  # its latest attempt failed at once, or it is a member and that failed or made no connection
    was_unreachable: bool = False  # a connection to it has been refused, or not made in a turn, since it last answered
    was_useless: bool = False  # it has let us in, and that came to nothing
    is_awake: bool = False  # it has answered a probe since it was last tried

    def address_to_dial(self) -> str:
        return self.address if canonical(self.address) == self.server else self.server


@dataclass
class HostName:
    servers: list[str] = field(default_factory=list)  # canonical; the latest that were found
    is_pending: bool = False
    ask_at: int = LONG_AGO  # when the answer is old


class Table:
    def __init__(self, book: AddressBook, rand: random.Random) -> None:
        self._book = book
        self._rand = rand
        self.endpoints: dict[str, Endpoint] = {}
        self.names: dict[str, HostName] = {}
        self.left: tuple[str, ...] = ()  # the server that was last in use, as dialled and as reached
        self.misses = 0
        self.zone_misses: Counter[str] = Counter()
        self.fill()

    def fill(self) -> None:
        """List the servers afresh, and keep what is known of each."""
        book, old = self._book, self.endpoints
        self.endpoints = {}
        for address in book.cell.addresses:
            for p in self._list(address, old, may_add=True):
                p.is_given = True
                p.tier = THIRD_CHOICE if book.is_direct else FIRST_CHOICE
        for i, (address, zone) in enumerate(book.proxies.items()):
            for p in self._list(address, old, may_add=book.is_direct or i < FEW_PROXIES):
                p.zone = zone
                p.tier = FIRST_CHOICE if book.is_direct and zone and zone == book.zone else min(p.tier, SECOND_CHOICE)
        for i, address in enumerate(book.replicas):
            for p in self._list(address, old, may_add=book.placement is not Placement.PINNED):
                p.is_member |= i < book.members
                if book.is_direct and p.is_member:
                    p.tier = LAST_RESORT

    def _list(self, address: str, old: dict[str, Endpoint], *, may_add: bool) -> list[Endpoint]:
        """A name's servers take its place in the order: at random, but those in the family of the resolver's first choice first."""
        servers, parent = self.servers_at(address), old.get(canonical(address))
        for server in servers:
            if server in self.endpoints or not may_add:
                continue
            p = self.endpoints[server] = old.get(server) or Endpoint(server, address, (self._rand.random(),))
            if parent and server not in old:
                p.order = (*parent.order, _is_ipv6(server) != _is_ipv6(servers[0]), *p.order)
                p.is_wanted = parent.is_wanted
                p.is_awake = parent.is_awake
            p.tier = LAST_RESORT
            p.is_member = False
        return [self.endpoints[server] for server in servers if server in self.endpoints]

    def servers_at(self, address: str) -> list[str]:
        name = canonical(address)
        return self.names.get(name, HostName()).servers or [name]

    def find(self, server: str) -> Endpoint:
        """For a server that is not listed, return an endpoint that is not kept."""
        return self.endpoints.get(server) or Endpoint(server, server)

    def is_being_looked_up(self, p: Endpoint) -> bool:
        return p.server in self.names and self.names[p.server].is_pending

    def is_urgent(self, p: Endpoint) -> bool:
        """Report whether a server now comes before the proxies that have yet to be tried."""
        return p.tried_at == OUT_OF_TURN or (p.is_member and self.misses >= MISSES_BEFORE_REPLICAS)

    def preference(self, p: Endpoint) -> tuple[int, int, tuple[float, ...]]:
        """The least goes first. A whole zone is suspect once one of its servers has failed us. For the client's own it takes two."""
        was_left = p.server in self.left
        is_suspect = bool(p.zone) and self.zone_misses[p.zone] > (p.zone == self._book.zone)
        tier = max(p.tier, IN_SUSPECT_ZONE) if is_suspect or (was_left and self._book.is_direct) else p.tier
        return p.tried_at, tier, (1.0,) if was_left else p.order

    def majority_refusal(self, kind: type[errors.Error]) -> errors.Error | None:
        """Return a refusal of one kind, if most of the given servers have such a one. A machine in both families counts once."""
        found, everyone, some = None, 0, 0
        for address in self._book.cell.addresses:
            servers = self.servers_at(address)
            refusing = [server for server in servers if isinstance(self.find(server).refusal, kind)]
            everyone += _in_larger_family(servers)
            some += _in_larger_family(refusing)
            found = self.find(refusing[0]).refusal if refusing else found
        return found if 2 * some > everyone else None


def _is_ipv6(server: str) -> bool:
    return server.startswith("[")


def _in_larger_family(servers: list[str]) -> int:
    return max(Counter(map(_is_ipv6, servers)).values(), default=0)

"""Where a client connects, and which cell it must find there."""

import copy
import enum
import random
from collections.abc import Iterable
from typing import NamedTuple

from . import messages
from .address import parse_cell
from .census import Census
from .protocol import VERSION

# How many proxies are tried on the cell's word alone. Where their
# addresses lead nowhere, as from behind NAT, each costs a timeout.
MAX_UNVERIFIED_PROXIES = 2


class Placement(enum.Enum):
    """Where a client may connect."""

    SPREAD = "spread"
    """Find the cell's proxies from any one address, prefer them to replicas, and move when a proxy asks."""
    # STICKY and PINNED gain control over which servers the client dials; that gain was not measured. They are off
    # because such a client helps less to even out the proxies' load, and a pinned one is cut off when its own addresses
    # fail. Use STICKY to keep a client near chosen servers, and PINNED if it must dial no others. See journal/proxies.md.
    STICKY = "sticky"
    """Keep to the addresses given, and turn to the replicas only when all of those fail."""
    PINNED = "pinned"
    """Never dial an address that was not given."""


class Server(NamedTuple):
    """The one that a dial reached, of those that a host name stands for. By default it is the only server at an address, or none."""

    resolved: tuple[str, int] | None = None
    others: int = 0  # the name's other addresses of the same family; those of the other family may be the same machines
    all: tuple[tuple[str, int], ...] = ()  # every address of the name, of both families, with this one first and the useless last


ONLY_SERVER = Server()


class AddressBook:
    """Each client goes round the addresses in an order of its own, so those of a dead proxy spread evenly."""

    def __init__(self, cell: str | Iterable[str], placement: Placement, rand: random.Random) -> None:
        self.cell = parse_cell(cell)
        self.given = _unique(self.cell.addresses)
        rand.shuffle(self.given)
        self._placement, self._rand = placement, rand
        self._replicas: list[str] = []  # all that it has heard of and may dial, but for those given
        self._members: list[str] = []  # the replicas as last heard, of those that it may dial
        self._proxies: list[str] = []  # a few, from the latest Welcome
        self._direct = False  # it has reached a proxy at the address that the proxy advertises

        self._cell = ""  # the name of the cell that opened its first session; it will talk to no other
        self._session_cell_id = 0  # likewise
        self._last_cell_id = 0  # in the latest Welcome that had one
        self.seen = 0  # the highest revision that its sessions have seen of their cell

    def copy(self) -> "AddressBook":
        return copy.deepcopy(self, {id(self._rand): self._rand})  # all but the source of randomness

    # Identity.

    def new_census(self, *, certified: bool) -> Census:
        return Census(self.cell, certified=certified, pinned=self._placement is Placement.PINNED)

    def hello(self, address: str, secret: int) -> messages.Hello:
        """Return what to say to a server. It refuses a caller that names another cell than its own.

        Until there is a session, a given address may lead to any cell. But a learned one must
        lead to the cell that named it, since it may have passed to another (P13).
        """
        cell_id = self._session_cell_id or (0 if address in self.given else self._last_cell_id)
        return messages.Hello(version=VERSION, cell=self._cell, session=secret, cell_id=cell_id, wants_all_proxies=not self.has_cell())

    def keep_to(self, welcome: messages.Welcome) -> None:
        """Note the server through which a session was opened. Its locks exclude nobody in any other cell."""
        self._cell = self._cell or welcome.cell
        self._session_cell_id = self._session_cell_id or welcome.cell_id

    def has_cell(self) -> bool:
        return self._session_cell_id != 0

    def is_other_cell(self, welcome: messages.Welcome) -> bool:
        """Report whether a server is of another cell. One with no id is of none yet, and its name may be a guess."""
        other_name = self._cell and welcome.cell and self._cell != welcome.cell
        other_id = self._session_cell_id and self._session_cell_id != welcome.cell_id
        return bool(welcome.cell_id and (other_name or other_id))

    def is_restoration(self, welcome: messages.Welcome) -> bool:
        """Report whether a cell is named as the runbook names a later restoration of ours: "prod.2" follows "prod" and "prod.1"."""
        (base, number), (old_base, old_number) = _split_cell_name(welcome.cell), _split_cell_name(self._cell)
        return welcome.cell_id != 0 and base == old_base and number > old_number

    # What it learns.

    def learn(self, welcome: messages.Welcome, *reached_by: str) -> None:
        if not welcome.cell_id:
            return  # it knows only the addresses that it was given, and any may have passed to another cell (P13)
        self._last_cell_id = welcome.cell_id
        self.learn_replicas(welcome.replicas)
        if self._placement is Placement.SPREAD:
            self._proxies = welcome.proxies.copy() or self._proxies  # during a failover none is ready
            self._direct |= welcome.addr in reached_by

    def learn_replicas(self, replicas: list[messages.Address]) -> None:
        if not replicas:
            return
        self._members = [r.addr for r in replicas if self._placement is not Placement.PINNED or r.addr in self.given]
        for address in self._members:
            if address not in self.given and address not in self._replicas:
                self._replicas.insert(self._rand.randint(0, len(self._replicas)), address)

    def tried(self, address: str) -> None:
        """Send an address to the back of its kind."""
        for kind in self.given, self._proxies:
            if address in kind:
                kind.remove(address)
                kind.append(address)

    def is_replica(self, address: str) -> bool:
        return address in self._members

    def enough_for_majority(self, replicas: int) -> int:
        """Return how many of so many replicas must be tried, to meet any majority that is among them."""
        return max(1, replicas - len(self._members) // 2)

    # Where to go, best first.

    def round(self) -> list[str]:
        few, rest = self._proxies[:MAX_UNVERIFIED_PROXIES], self._proxies[MAX_UNVERIFIED_PROXIES:]
        if self._direct:
            return _unique(few + self.given + rest + self._replicas)
        return _unique(self.given + few + self._replicas)

    def destinations(self, move: messages.Move) -> list[str]:
        """Return where to go when a proxy asks."""
        named = [move.to] if self._placement is Placement.SPREAD and move.to else []
        if not move.draining:
            return named
        return _unique(named + self.round() if self._direct else self.given + named + self._replicas)

    def alternatives(self, present: tuple[str, ...], unreachable: list[str], *, only_replica: bool) -> list[str]:
        """Return the best two places but the present one, and then a replica. They are few, as a whole fleet may search at once.

        But if the proxy has named the replicas that it cannot reach, all of those take the place of the one.
        """
        found = [] if only_replica else [a for a in self.round() if a not in present][:MAX_UNVERIFIED_PROXIES]
        replicas = [a for a in self._members if a not in present and a not in found and (a in unreachable or not unreachable)]
        self._rand.shuffle(replicas)
        return found + (replicas if unreachable else replicas[:1])


def _split_cell_name(cell: str) -> tuple[str, int]:
    base, dot, number = cell.rpartition(".")
    return (base, int(number)) if dot and number.isascii() and number.isdigit() and len(number) < 20 else (cell, 0)


def _unique(addresses: Iterable[str]) -> list[str]:
    return list(dict.fromkeys(addresses))

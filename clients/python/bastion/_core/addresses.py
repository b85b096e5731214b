"""Where a client connects, and which cell it must find there."""

import copy
import enum
import itertools
from collections.abc import Iterable

from . import messages
from .address import parse_cell, parse_zone, supersedes
from .census import Census
from .dial_params import MAX_REPLICAS
from .protocol import VERSION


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


class AddressBook:
    """What a client has been given and has learned. Its lists are never changed in place."""

    def __init__(self, cell: str | Iterable[str], placement: Placement, zone: str = "") -> None:
        self.cell = parse_cell(cell)
        self.placement = placement
        self.zone = parse_zone(zone)
        self.proxies: dict[str, str] = {}  # a few from the latest Welcome that named any, each with its zone
        self.replicas: list[str] = []  # the members as last heard, and then those heard of before, since the news may have been old
        self.members = 0
        self.is_direct = False  # it has reached a proxy at the address that the proxy advertises

        self._cell = ""  # the name of the cell that opened its first session; it will talk to no other
        self._session_cell_id = 0  # likewise
        self._last_cell_id = 0  # in the latest Welcome that had one
        self._lineage = messages.Welcome()  # that cell's id and ancestors
        self.seen = 0  # the highest revision that its sessions have seen of their cell
        self.replaced = ""  # says, for good, that the cell's restoration has been found serving

    def copy(self) -> "AddressBook":
        return copy.copy(self)

    # Identity.

    def new_census(self, *, certified: bool, offset: int) -> Census:
        return Census(self.cell, certified=certified, pinned=self.placement is Placement.PINNED, offset=offset, bound=self._session_cell_id)

    def hello(self, *, may_be_any_cell: bool) -> messages.Hello:
        """Return what to say to a server. It refuses a caller that names another cell than its own.

        Until there is a session, a given address may lead to any cell. But a learned one must
        lead to the cell that named it, since it may have passed to another (P13).
        """
        cell_id = self._session_cell_id or (0 if may_be_any_cell else self._last_cell_id)
        return messages.Hello(version=VERSION, cell=self._cell, cell_id=cell_id, seen=self.seen, zone=self.zone, wants_all_proxies=not cell_id)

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
        """Report whether a server's cell has taken the place of ours. A copy has not, whatever its name."""
        return self.has_cell() and supersedes(welcome, self._lineage)

    # What it learns.

    def note_restoration(self, address: str, welcome: messages.Welcome) -> None:
        """Take any server's answer. A restoration with no master may yet be given up."""
        if self.is_restoration(welcome) and not welcome.no_master:
            fact = f'this cell has been restored as another cell, "{welcome.cell}", which serves at {address}'
            self.replaced = self.replaced or f"{fact}; stop the old one for good, and start afresh"
        elif welcome.error and welcome.replaced_cell and welcome.replaced_cell == self._session_cell_id:
            self.note_left_by_proxy(welcome.error)

    def note_left_by_proxy(self, said: messages.Error) -> None:
        """Take a proxy's word that it has found our cell's restoration serving."""
        self.replaced = self.replaced or f"a proxy has left the cell: {said.message}"

    def learn(self, welcome: messages.Welcome, *reached_by: str) -> None:
        """Take what a server of the right cell has said."""
        if welcome.cell_id != self._last_cell_id or welcome.ancestors:  # a replica on a new disk knows of none
            self._lineage = messages.Welcome(cell_id=welcome.cell_id, ancestors=welcome.ancestors)
        self._last_cell_id = welcome.cell_id
        self.learn_replicas(welcome.replicas)
        if self.placement is Placement.SPREAD:
            zones = itertools.chain(welcome.proxy_zones, itertools.repeat(""))
            self.proxies = dict(zip(welcome.proxies, zones)) or self.proxies  # during a failover none is ready
            self.is_direct |= welcome.addr in reached_by

    def learn_replicas(self, members: list[messages.Address]) -> None:
        if members:
            self.replicas = list(dict.fromkeys([member.addr for member in members] + self.replicas))[:MAX_REPLICAS]
            self.members = len(members)

    def addresses(self) -> list[str]:
        """Return all that may be dialled."""
        return self.cell.addresses + ([] if self.placement is Placement.PINNED else [*self.proxies, *self.replicas])

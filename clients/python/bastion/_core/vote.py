"""Finds which cell a list of addresses means.

A client that has no cell yet knows only the addresses that it was given, and one of those may have passed
to another cell. So it does not believe the first server that answers, but lets the addresses vote (P13).
"""

from . import messages
from .protocol import SECOND

ENOUGH_AGREEMENT = 3  # so many settle the vote if none disagrees, which spares a client with a long list many handshakes
PATIENCE = SECOND  # how long an address may be silent before the vote goes on without it


class CellVote:
    def __init__(self, given: list[str]) -> None:
        self._given = set(given)
        self._cells: dict[str, int] = {}  # by given address, the last cell that it led to
        self._silent_at: dict[str, int] = {}  # by address, when we stop waiting for its vote
        self._now = 0

    def dialling(self, now: int, addresses: set[str]) -> None:
        self._now = now
        for address in addresses:
            self._silent_at.setdefault(address, now + PATIENCE)

    def ended(self, address: str, cell_id: int = 0) -> None:
        """Note the end of an attempt. A vote stands while its address is silent."""
        self._silent_at[address] = 0
        if cell_id and address in self._given:
            if not self._cells:  # those that failed or were silent until now may have been in an outage
                self._silent_at = {}
            self._cells[address] = cell_id

    def objection(self, welcome: messages.Welcome) -> str:
        """Return why a server's cell is not known to be the one that is meant, or nothing if it is."""
        agree = sum(cell == welcome.cell_id for cell in self._cells.values())
        disagree, absent = len(self._cells) - agree, self._given - self._cells.keys()
        # Without a master, a server's lists may be of any age.
        named = 0 if welcome.no_master else len(absent & {*welcome.proxies, *(r.addr for r in welcome.replicas)})
        if 2 * agree > len(self._given) or (not disagree and (agree >= ENOUGH_AGREEMENT or named == len(absent))):
            return ""
        if any(address not in self._silent_at or self._now < self._silent_at[address] for address in absent):
            return "the other addresses have yet to say which cell they lead to"
        if not disagree or 2 * (agree + named) > len(self._given):  # those that are silent may be gone for good
            return ""
        votes = ", ".join(f"{address} is of cell {cell:016x}" for address, cell in sorted(self._cells.items()))
        return f"the addresses given lead to different cells ({votes}); correct them"

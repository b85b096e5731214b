"""Finds which cell a list of addresses means.

A client that has no cell yet knows only the addresses that it was given, and one of those may have passed
to another cell. So it does not believe the first server that answers, but lets the addresses vote (P13).

A host name has one vote, or a single stale name could outvote all the rest. If it stands for several servers,
those decide how it is cast, by the same rules.

A replica that has no cell yet, such as a member of one that is being founded, votes for none.
But it votes against any cell of another name, for as long as it answers so.
"""

from collections.abc import Collection

from . import messages
from .addresses import ONLY_SERVER, Server
from .protocol import SECOND

MAX_VOTERS = 9  # a cell needs a majority of up to so many addresses or servers. Among more, a sample spares handshakes.
SAMPLED_VOTERS = 5  # so many are asked of a name that has more servers. Two strays among them are outvoted.
ENOUGH_AGREEMENT = 3  # so many addresses of a longer list settle the vote, if none disagrees
PATIENCE = SECOND  # how long an address may be silent before the vote goes on without it


class CellVote:
    def __init__(self, given: list[str]) -> None:
        self._given = set(given)
        self._cells: dict[str, int] = {}  # by address, the last cell that it led to
        self._awaiting: dict[str, messages.Welcome] = {}  # by address, its last answer, if that was from a replica with no cell
        self._behind: dict[str, list[str]] = {}  # for each given name that has several servers, the addresses of those that vote
        self._silent_at: dict[str, int] = {}  # by address, when we stop waiting for its vote
        self._hurried: dict[str, int] = {}  # by address, when it connected, if it is being asked beside the next
        self._now = 0

    def dialling(self, now: int, addresses: set[str]) -> None:
        self._now = now
        for address in addresses:
            self._silent_at.setdefault(address, now + PATIENCE)

    def hurry(self, now: int, address: str) -> bool:
        """Report whether to dial the next address without waiting for this one's handshake.

        That is so once there is a candidate, in a list where it takes more than ENOUGH_AGREEMENT to settle the vote.
        """
        needs_more = 2 * ENOUGH_AGREEMENT <= len(self._given) <= MAX_VOTERS
        if not needs_more or not self._cells or address in self._cells or address not in self._given:
            return False
        if self._silent_at.get(address):
            self._hurried[address] = now
        return True

    def ended(self, address: str, welcome: messages.Welcome | None = None, server: Server = ONLY_SERVER) -> None:
        """Note the end of an attempt. A vote stands while its address is silent.

        An objection does not, since a replica that has no cell may well be stopped for good when its cell is restored.
        A proxy that has no cell makes none, since it only repeats a name that it has heard.
        """
        self._silent_at[address] = 0
        self._hurried.pop(address, None)
        self._awaiting.pop(address, None)
        if server.resolved:
            self._awaiting.pop(_join(server.resolved), None)
        if welcome and (welcome.cell_id or (welcome.cell and welcome.replica)) and (address in self._given or address in self.behind()):
            if welcome.cell_id and not self._cells:  # those that failed or were silent until now may have been in an outage
                self._silent_at = {}
            self._cast(address, welcome)
            if server.resolved:
                self._cast(_join(server.resolved), welcome)
            if address in self._given:
                self._behind[address] = _choose_voters(self._behind.get(address, []), server)

    def _cast(self, address: str, welcome: messages.Welcome) -> None:
        if welcome.cell_id:
            self._cells[address] = welcome.cell_id
        else:
            self._awaiting[address] = welcome  # an earlier vote stands, since the replica may have lost its disk

    def _awaits_another(self, address: str, welcome: messages.Welcome) -> bool:
        """Report whether an address has led to no cell, but to a replica that awaits another than this one.

        Its list of members is no evidence: a newcomer or a wiped replica may list only itself, or spell the others differently.
        """
        empty = self._awaiting.get(address)
        return empty is not None and address not in self._cells and welcome.cell not in ("", empty.cell)

    def behind(self) -> list[str]:
        """Return the addresses of the servers that vote for a host name, but for any that was given too."""
        return list(dict.fromkeys(address for voters in self._behind.values() for address in voters if address not in self._given))

    def unasked(self) -> list[str]:
        """Return those of them that have yet to be dialled."""
        return [address for address in self.behind() if address not in self._cells and address not in self._silent_at]

    def objection(self, welcome: messages.Welcome) -> str:
        """Return why a server's cell is not known to be the one that is meant, or nothing if it is."""
        if self._wins(self._given, welcome, all_asked=False):
            return ""
        voters = [*self._given, *self.behind()]
        is_awaited = any(a not in self._cells and (a not in self._silent_at or self._now < self._silent_at[a]) for a in voters)
        if is_awaited or self._is_hasty(welcome):
            return "the other addresses have yet to say which cell they lead to"
        if self._wins(self._given, welcome, all_asked=True):
            return ""
        servers = [a for a in sorted(voters) if not self._behind.get(a)]
        votes = [f"{a} is of cell {self._cells[a]:016x}" for a in servers if a in self._cells]
        votes += [f'{a} awaits another cell, called "{self._awaiting[a].cell}"' for a in servers if self._awaits_another(a, welcome)]
        return f"the addresses given lead to different cells ({', '.join(votes)}); correct them"

    def _is_hasty(self, welcome: messages.Welcome) -> bool:
        """Report whether few agree, and those that were hurried have yet to have a second each. They may be slow members."""
        if not self._hurried or sum(self._cells.get(address) == welcome.cell_id for address in self._given) >= ENOUGH_AGREEMENT:
            return False
        return self._now < min(self._hurried.values()) + PATIENCE * len(self._hurried)

    def _wins(self, voters: Collection[str], welcome: messages.Welcome, *, all_asked: bool) -> bool:
        # Without a master, a server's lists may be of any age.
        listed = set() if welcome.no_master else {*welcome.proxies, *(r.addr for r in welcome.replicas)}
        agree = named = disagree = 0
        for address in voters:
            servers = self._behind.get(address)
            cells = {self._cells[a] for a in servers or [address] if a in self._cells}
            if welcome.cell_id in cells and (not servers or self._wins(servers, welcome, all_asked=all_asked)):
                agree += 1
            elif cells - {welcome.cell_id} or any(self._awaits_another(a, welcome) for a in servers or [address]):
                disagree += 1
            elif address in listed and not servers:
                named += 1
        if all_asked:  # those that are silent may be gone for good
            return not disagree or 2 * (agree + named) > len(voters)
        is_enough = len(voters) > MAX_VOTERS and agree >= ENOUGH_AGREEMENT
        return 2 * agree > len(voters) or (not disagree and (is_enough or agree + named == len(voters)))


def _choose_voters(earlier: list[str], server: Server) -> list[str]:
    """Return which of a name's servers vote, or none if it has only one.

    They are of one family, so that no machine counts twice. The earlier choice stands as far as the name still leads there.
    """
    addresses = [_join(address) for address in server.all]
    in_order = [a for a in addresses if a in earlier] + [a for a in addresses if a not in earlier]
    voters = [a for a in in_order if a.startswith("[") == in_order[0].startswith("[")]
    if len(voters) > MAX_VOTERS:
        return voters[:SAMPLED_VOTERS]
    return voters if len(voters) > 1 else []


def _join(resolved: tuple[str, int]) -> str:
    host, port = resolved
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"

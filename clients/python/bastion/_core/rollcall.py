"""Greets the servers that might be a chosen cell's restoration's, before that cell is used. It follows rollcall.go in internal/core/dial."""

from dataclasses import dataclass

from .census import Census
from .dial_params import LOST_SERVER_WAIT, MIN_PAUSE, RESTORATION_WAIT, STAGGER, TURN
from .pace import Effort, Stage


@dataclass
class _Call:
    """How one server has been dialled."""

    since: int
    dials: int = 0
    is_deferred: bool = False  # the server was crowded, and is to be dialled again at since
    is_unbegun: bool = False  # it has yet to be dialled. A name waits for its look-up, which may show that it need not be.


class RollCall:
    def __init__(self, cell_id: int, census: Census, effort: Effort) -> None:
        self.cell_id = cell_id
        self._census = census
        self._effort = effort
        self._calls: dict[str, _Call] = {}  # by server
        census.prefer(a.server for stage in (Stage.GREETING, Stage.QUEUED, Stage.CONNECTING) for a in effort.in_stage(stage))

    def advance(self, now: int, slowest: int, lag: int) -> bool:
        """Greet and time the servers that the cell awaits, and report whether there are any left.

        The slowest answer so far took so long, and the lag allows for the caller's own lateness.
        """
        for server in self._census.awaited(self.cell_id):
            ends_at = self._call(now, server, slowest)
            if ends_at is None or self._effort.is_due(now, ends_at + lag):
                self._census.pass_over(server)
        return bool(self._census.awaited(self.cell_id))

    def call_again(self, server: str, at: int) -> None:
        """Follow a server's word that it is crowded. A running proxy is spared, or a fleet's start would feed its own crowd."""
        if server in self._calls and server not in self._census.running(self.cell_id):
            self._calls[server] = _Call(at, is_deferred=True)

    def close_redials(self, server: str) -> None:
        """Follow a connection to a server. If that has been dialled twice, one handshake is enough."""
        if server in self._calls:
            for a in self._effort.in_stage(Stage.CONNECTING, server):
                self._effort.end(a)

    def _call(self, now: int, server: str, slowest: int) -> int | None:
        """Dial a server if that is due. Return when its wait ends, or None if it has refused, hung up or answered for no cell."""
        e = self._effort
        if queued := e.in_stage(Stage.QUEUED, server):
            e.greet(now, queued[0])
        handshakes = e.in_stage(Stage.GREETING, server)
        call = self._calls.setdefault(server, _Call(now, is_unbegun=not handshakes))
        if call.is_unbegun and not e.table.is_being_looked_up(e.table.find(server)):
            call = self._calls[server] = _Call(now)
            self._dial(now, server)
        if call.is_deferred:
            if now >= e.began_at + RESTORATION_WAIT or not e.is_due(now, call.since):
                return e.began_at + RESTORATION_WAIT
            call.is_deferred = False
            self._dial(now, server)
        if handshakes:
            greeted_at = handshakes[0].since + handshakes[0].distance()
            ends_at = max(e.began_at + RESTORATION_WAIT, greeted_at + TURN)
            return min(ends_at, greeted_at + MIN_PAUSE + 2 * slowest) if self._census.is_known_hung(self.cell_id, server) else ends_at
        if not call.is_unbegun and not e.in_stage(Stage.CONNECTING, server):
            return None
        if call.dials == 1 and e.is_due(now, call.since + STAGGER + min(slowest, STAGGER)):  # TCP would repeat a lost SYN only after a second
            self._dial(now, server)
        ends_at = max(e.began_at + RESTORATION_WAIT, call.since + (LOST_SERVER_WAIT if self._census.has_had_round(server) else TURN))
        is_lost = self._census.is_known_lost(self.cell_id, server) and not e.table.is_being_looked_up(e.table.find(server))
        return min(ends_at, call.since + LOST_SERVER_WAIT + 3 * slowest) if is_lost else ends_at

    def _dial(self, now: int, server: str) -> None:
        self._calls[server].dials += 1
        self._effort.connect(now, self._effort.table.find(server))

"""One call of Barrier.wait. The protocol is that of the Go package coord, whose barrier.go explains it."""

import contextlib
import re
import threading
import time
from typing import NamedTuple

from . import _clock, _threads, errors, op
from ._core import messages
from ._core.protocol import NEVER
from ._hold import Hold
from ._recipe import await_children, children, retry_over_quota
from .client import Client
from .values import Entry

ROUND_LIMIT = 2**64
_TICKET = "+"
_CONFIRMATION = "confirmed."
_RETRY_GAP = 0.25  # seconds for which a call that has failed leaves its ticket for the next to take over


class _Ticket(Hold):
    """A ticket's file."""

    _keeps_others_out = False


class _Round:
    """What a barrier's listing says of one round."""

    def __init__(self, number: int, entries: tuple[Entry, ...]) -> None:
        self.party_of: dict[str, str] = {}  # by ticket
        self.waited_until: dict[str, str] = {}  # by ticket, the newest that its caller has confirmed
        for entry in entries:
            if entry.name.startswith(_CONFIRMATION):
                ticket, _, until = entry.name.removeprefix(_CONFIRMATION).partition(".")
                self.waited_until[ticket] = max(self.waited_until.get(ticket, ""), until)
            elif entry.name.startswith(f"{number}."):
                party, _, ticket = entry.name.partition(".")[2].rpartition(_TICKET)
                if party:
                    self.party_of[ticket] = party
        self.newest = max(self.party_of, default="")

    def parties(self) -> int:
        return len(set(self.party_of.values()))

    def most_at_once(self) -> int:
        """Return the largest number of parties that are known to have waited at one moment."""
        return max(map(self._waiting_at, set(self.waited_until.values())), default=0)

    def _waiting_at(self, moment: str) -> int:
        return len({party for ticket, party in self.party_of.items() if ticket <= moment <= self.waited_until.get(ticket, "")})


class Arrival(NamedTuple):
    """A party in a round."""

    client: Client
    path: str
    parties: int
    party: str
    round: int


class _Left(NamedTuple):
    """The waiter of a call that has just failed. The Go package's barrierretry.go says why it is kept."""

    waiter: "_Waiter"
    until: int
    is_spoken_for: threading.Lock  # by whoever is to use or withdraw it


_left: dict[Arrival, _Left] = {}


def wait(arrival: Arrival, deadline: int) -> None:
    left = _left.get(arrival)
    if left and _clock.now() < left.until and left.is_spoken_for.acquire(blocking=False):
        left.waiter.wait(deadline)
    else:
        _Waiter(arrival).wait(deadline)


class _Waiter:
    """One call, or several that follow each other at once."""

    def __init__(self, arrival: Arrival) -> None:
        self._arrival = arrival
        self._client = arrival.client
        self._path = f"{arrival.path}/rounds"
        self._gate = f"{self._path}/passed"
        self._hold = _Ticket(self._client)
        self._ticket = ""
        self._confirmations: list[str] = []  # the paths of those that it has made, or may have, and has not deleted

    def wait(self, deadline: int) -> None:
        try:
            await_children(self._client, self._path, deadline, lambda _: retry_over_quota(lambda: self._advance(deadline), deadline))
            self._withdraw()
        except BaseException as e:
            may_count = bool(self._confirmations)
            self._leave()
            if may_count and isinstance(e, errors.Error):
                raise errors._in_doubt(e, "the round may pass with this party") from None
            raise

    def _advance(self, deadline: int) -> bool:
        """Do all that can be done for the round, and report whether it has passed."""
        while True:
            state = _Round(self._arrival.round, children(self._client, self._path, deadline))
            highest, generation = self._read_gate(deadline)  # last, so that it shows any pass for which a ticket has gone
            if self._arrival.round <= highest:
                return True
            with contextlib.suppress(errors.Conflict):
                if self._ticket not in state.party_of:
                    self._take_ticket(deadline)
                elif state.most_at_once() >= self._arrival.parties:
                    self._open_gate(generation, deadline)
                    return True
                elif state.parties() >= self._arrival.parties and state.waited_until.get(self._ticket, "") < state.newest:
                    self._confirm(state, deadline)
                else:
                    return False

    def _read_gate(self, deadline: int) -> tuple[int, int]:
        """Return the highest round that has passed, or -1, and the gate's generation."""
        try:
            gate = self._client.fetch(self._gate, timeout=_clock.remaining(deadline))
        except errors.NotFound:
            return -1, 0
        digits = gate.data.decode(errors="replace").strip("\ufeff \t\r\n")
        if not re.fullmatch("[0-9]{1,20}", digits) or int(digits) >= ROUND_LIMIT:
            raise errors.Invalid(f"{self._gate} does not hold the number of a round")
        return int(digits), gate.stat.generation

    def _take_ticket(self, deadline: int) -> None:
        prefix = f"{self._path}/{self._arrival.round}.{self._arrival.party}{_TICKET}"
        self._ticket = ""
        self._hold = _Ticket(self._client)
        self._hold._make(deadline, op.create_sequential(prefix, parents=True, ephemeral=True))
        self._ticket = self._hold._file()[0].removeprefix(prefix)

    def _confirmation(self, until: str) -> str:
        return f"{self._path}/{_CONFIRMATION}{self._ticket}.{until}"

    def _confirm(self, state: _Round, deadline: int) -> None:
        """Replace the confirmation. The guard keeps a late one from landing after the withdrawal."""
        path, earlier = self._confirmation(state.newest), ""
        steps = [self._hold.op_check(), op.write(path, "", ephemeral=True)]
        if until := state.waited_until.get(self._ticket):
            earlier = self._confirmation(until)
            steps.append(op.delete(earlier))
        self._confirmations.append(path)  # before the call, which may be interrupted
        try:
            self._client.commit(*steps, timeout=_clock.remaining(deadline))
        except errors.Error as e:
            if not isinstance(e, errors.UnknownOutcome):
                self._confirmations.pop()
            if not isinstance(e, errors.NotFound):  # or else a confirmation that the call before had given up has landed
                raise
        else:
            self._confirmations = [made for made in self._confirmations if made != earlier]

    def _open_gate(self, generation: int, deadline: int) -> None:
        """Delete the ticket in the same change. That wakes the others, who watch only the listing."""
        ticket, ticket_generation = self._hold._file()
        opening = op.write(self._gate, str(self._arrival.round), if_generation=generation)
        self._client.commit(opening, op.delete(ticket, if_generation=ticket_generation), timeout=_clock.remaining(deadline))
        self._ticket = ""

    def _leave(self) -> None:
        """Leave the ticket to be taken over or withdrawn."""
        if not self._ticket:
            self._hold._start_release()  # the call may have been interrupted just as it got one
            self._withdraw()
            return
        left = _left[self._arrival] = _Left(self, _clock.deadline(_RETRY_GAP), threading.Lock())

        def withdraw_unless_taken_over() -> None:
            if _left.get(self._arrival) is left:
                _left.pop(self._arrival, None)
            if left.is_spoken_for.acquire(blocking=False):
                self._withdraw()

        def after_the_gap() -> None:
            time.sleep(_clock.remaining(left.until) or 0)
            withdraw_unless_taken_over()

        try:
            _threads.start(after_the_gap, "bastion-barrier")
        except RuntimeError:  # there is no thread to be had
            withdraw_unless_taken_over()

    def _withdraw(self) -> None:
        """Delete the files in the background, the ticket first. A deletion fails only if the file has gone, or is about to go with its session."""
        driver = self._client._driver
        paths = [self._hold._file()[0]] if self._ticket else []
        paths += self._confirmations

        def delete_next() -> None:
            if paths:
                driver.session.commit(messages.Txn([op.delete(paths.pop(0))._message]), lambda _: driver.post(delete_next), NEVER)

        driver.post(delete_next)

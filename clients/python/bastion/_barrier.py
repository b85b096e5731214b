"""One call of Barrier.wait. The protocol is that of the Go package coord, whose barrier.go explains it."""

import contextlib
import threading
import time
from collections.abc import Callable

from . import _clock, _threads, errors, op
from ._core import messages
from ._core.protocol import NEVER, SECOND
from ._driver import Outcome
from ._hold import Hold
from ._recipe import await_children, children, out_of_jeopardy, retry_over_quota
from .client import Client
from .values import Entry

_TICKET = "+"
_CONFIRMATION = "confirmed."
_RETRY_GAP = 0.25  # seconds for which a call that has failed leaves its ticket for the next to take over
# A write of the gate changes no listing. So if its writer then gives up or dies, the others learn of it only by looking, this often.
_GATE_INTERVAL = 2 * SECOND
_PASS_TIMEOUT = 5 * SECOND  # for how long past its deadline a party may take to record that it passes. It covers a failover.


class _Place(Hold):
    """A ticket's file."""

    _keeps_others_out = False


class _State:
    """What a barrier's files say."""

    def __init__(self, passed: str, generation: int, entries: tuple[Entry, ...], parties: int) -> None:
        # A ticket is older than the gate that holds it, so one that is not was copied from another cell.
        self.passed = passed if passed <= f"{generation:020d}" else ""  # the last ticket that may pass
        self.generation = generation  # of the gate
        self.party_of: dict[str, str] = {}  # by ticket
        self.confirmations: dict[str, str] = {}  # their tickets, by their files' names. One that was given up may land beside a later one.
        for entry in entries:
            party, _, ticket = entry.name.rpartition(_TICKET)
            if party:
                self.party_of[ticket] = party
            elif entry.name.startswith(_CONFIRMATION):
                self.confirmations[entry.name] = entry.name.split(".")[1]
        self.last = ""  # the last ticket of the next round, if that is full
        self.newest = ""  # the newest ticket of any party in that round, which may be after last
        self._find_round(parties)

    def _find_round(self, parties: int) -> None:
        in_round: set[str] = set()
        has_ended = False
        for ticket in sorted(ticket for ticket in self.party_of if ticket > self.passed):
            if len(in_round) == parties and self.party_of[ticket] not in in_round:
                has_ended = True
                continue
            in_round.add(self.party_of[ticket])
            self.newest = ticket
            if len(in_round) == parties and not has_ended:
                self.last = ticket

    def place_in_round(self, party: str, own: str) -> str:
        """Return the ticket that a caller is to confirm: its own, or an earlier one of its party. It is "" if there is none."""
        tickets = (ticket for ticket, owner in self.party_of.items() if owner == party)
        return max((ticket for ticket in tickets if self.passed < ticket <= min(own, self.last)), default="")

    def confirmation_name(self, ticket: str) -> str:
        return f"{_CONFIRMATION}{ticket}.{self.newest}.{self.generation}"

    def has_confirmed(self, ticket: str) -> bool:
        """Whether a ticket is confirmed for the next round as it now stands."""
        return self.confirmation_name(ticket) in self.confirmations

    def confirmed_parties(self) -> int:
        return len({party for ticket, party in self.party_of.items() if self.has_confirmed(ticket)})

    def unheard_passes(self, party: str) -> list[str]:
        """Return the confirmations of a party's tickets that have passed."""
        return [name for name, ticket in self.confirmations.items() if ticket <= self.passed and self.party_of.get(ticket) == party]

    def orphans(self) -> list[str]:
        """Return the confirmations whose tickets have gone."""
        return [name for name, ticket in self.confirmations.items() if ticket not in self.party_of]


# By client, barrier and party, the calls that have just failed. The Go package's barrierretry.go says why.
_left_tickets: dict[tuple[Client, str, str], "Waiter"] = {}


def _may_pass(cause: errors.Error) -> errors.UnknownOutcome:
    return errors._in_doubt(cause, "the round may pass with this party")


class Waiter:
    def __init__(self, client: Client, path: str, parties: int, party: str) -> None:
        self._client = client
        self._path = path
        self._gate = f"{path}/gate"
        self._parties = parties
        self._party = party
        self._place = _Place(client)
        self._ticket = ""
        self._round: str | None = None  # the last ticket of the full round that its party was last seen in
        self._may_have_confirmed = False
        self._left_until = 0  # once it has given up, when its ticket may no longer be taken over
        self._is_spoken_for = threading.Lock()  # by whoever is to use or withdraw that ticket
        self._is_recording = False  # it belongs to the driver's thread

    def wait(self, deadline: int) -> None:
        # Once the confirmations have gone, nothing in the cell says that the party has yet to hear so.
        untold, key = self._client._untold_passes, (self._path, self._party)
        if earlier := untold.get(key):
            self._await_record(earlier, deadline)
            if untold.pop(key, None) is earlier and earlier.result is True:
                return
        recorded: Outcome[bool] = Outcome()
        state = None
        try:
            if not self._take_over_ticket(deadline):
                retry_over_quota(lambda: self._take_ticket(deadline), deadline)
            state = await_children(
                self._client, self._path, deadline, lambda _: retry_over_quota(lambda: self._advance(deadline), deadline), _GATE_INTERVAL
            )
            self._start_record(state, recorded)
        except BaseException as e:
            if state:  # it was interrupted just as it passed
                self._start_record(state, recorded)
                raise
            self._give_up()
            if self._may_have_confirmed and isinstance(e, errors.Error):
                raise _may_pass(e) from None
            raise
        self._await_record(recorded, min(deadline + _PASS_TIMEOUT, NEVER))
        if isinstance(recorded.result, errors.Error):
            raise _may_pass(recorded.result)
        self._remove_earlier_tickets(state, deadline)
        untold.pop(key, None)

    def _start_record(self, state: _State, recorded: Outcome[bool]) -> None:
        """Delete the party's confirmations, even after the caller has given up. With one left, its next call would pass alone.

        The outcome is whether this deleted any, and so no other call has passed in its place. It may be called more than once.
        """
        driver, names = self._client._driver, state.unheard_passes(self._party)

        def start() -> None:
            if not self._is_recording:
                self._is_recording = True
                delete_next(False)

        def delete_next(is_own: bool) -> None:
            if names:
                txn = messages.Txn([op.delete(f"{self._path}/{names.pop()}")._message])
                driver.session.commit(txn, lambda result: deleted(result, is_own), NEVER)
            else:
                self._place._start_release()  # which has the others look at the gate again
                recorded.set(is_own)

        def deleted(result: messages.Reply | errors.Error, is_own: bool) -> None:
            if isinstance(result, (messages.Reply, errors.NotFound)):
                driver.post(lambda: delete_next(is_own or isinstance(result, messages.Reply)))
            else:
                self._may_have_confirmed = True  # or an earlier call has
                self._give_up()
                recorded.set(result)

        self._client._untold_passes[self._path, self._party] = recorded
        driver.post(start)

    def _await_record(self, recorded: Outcome[bool], deadline: int) -> None:
        driver = self._client._driver
        if not driver.wait(recorded.signal, recorded.is_set, deadline):
            raise _may_pass(driver.no_answer())

    def _take_over_ticket(self, deadline: int) -> bool:
        """Use the one that the party has just left, unless that has passed: another call may have used its pass."""
        left = _left_tickets.get((self._client, self._path, self._party))
        if left is None or _clock.now() >= left._left_until:
            return False
        try:
            if not left._is_spoken_for.acquire(blocking=False):
                return False
            self._place, self._ticket, self._may_have_confirmed = left._place, left._ticket, left._may_have_confirmed
            state = self._read(deadline)
            if self._ticket > state.passed and self._ticket in state.party_of:
                return True
        except errors.Jeopardy:
            pass
        self._place, self._ticket, self._may_have_confirmed = _Place(self._client), "", False
        left._on_thread(left._withdraw)
        return False

    def _take_ticket(self, deadline: int) -> None:
        self._place = _Place(self._client)
        self._place._make(deadline, op.create_sequential(f"{self._path}/{self._party}{_TICKET}", parents=True, ephemeral=True))
        self._ticket = self._place._file()[0].rpartition(_TICKET)[2]

    def _read(self, deadline: int) -> _State:
        """Take the gate first, so that a change that is guarded by its generation has missed no withdrawal."""
        try:
            gate = self._client.fetch(self._gate, timeout=_clock.remaining(deadline))
            passed, generation = gate.text, gate.stat.generation
        except errors.NotFound:
            passed, generation = "", 0
        return _State(passed, generation, children(self._client, self._path, deadline), self._parties)

    def _advance(self, deadline: int) -> _State | None:
        """Do all that can be done for the round, and return the state if the caller may pass."""
        while True:
            state = self._read(deadline)
            round_has_passed = self._round == state.passed  # though the earlier ticket that it confirmed may have gone
            if self._ticket <= state.passed or round_has_passed or state.unheard_passes(self._party):
                return state
            place = state.place_in_round(self._party, self._ticket)
            if not place:
                return None
            self._round = state.last
            with contextlib.suppress(errors.Conflict):
                if not state.has_confirmed(place):
                    self._confirm(state, place, deadline)
                elif state.confirmed_parties() == self._parties:
                    self._client.write(self._gate, state.last, if_generation=state.generation, timeout=_clock.remaining(deadline))
                else:
                    return None

    def _confirm(self, state: _State, place: str, deadline: int) -> None:
        """Replace the confirmation. The guard keeps a late one from looking like a pass that nobody heard of."""
        if self._ticket == state.newest:  # one party of a round is enough to tidy up
            self._remove(state.orphans(), deadline)
        steps = [op.check(self._gate, if_generation=state.generation)]
        steps += [op.delete(f"{self._path}/{earlier}") for earlier, ticket in state.confirmations.items() if ticket == place]
        steps.append(op.create(f"{self._path}/{state.confirmation_name(place)}"))
        had_confirmed = self._may_have_confirmed
        self._may_have_confirmed = True  # before the call, which may be interrupted
        try:
            self._client.commit(*steps, timeout=_clock.remaining(deadline))
        except errors.Error as e:
            self._may_have_confirmed = had_confirmed or isinstance(e, errors.UnknownOutcome)
            if not isinstance(e, (errors.Exists, errors.NotFound)):  # or else another call of the same party was quicker
                raise

    def _remove_earlier_tickets(self, state: _State, deadline: int) -> None:
        for ticket, party in state.party_of.items():
            if party == self._party and ticket <= state.passed and ticket != self._ticket:
                with contextlib.suppress(errors.Error):  # if it is another session's, it goes with that
                    self._client.delete(f"{self._path}/{party}{_TICKET}{ticket}", timeout=_clock.remaining(deadline))

    def _give_up(self) -> None:
        key = self._client, self._path, self._party

        def withdraw_unless_taken_over() -> None:
            time.sleep(_clock.remaining(self._left_until) or 0)
            if _left_tickets.get(key) is self:
                _left_tickets.pop(key, None)
            if self._is_spoken_for.acquire(blocking=False):
                self._withdraw()

        if self._ticket:
            self._left_until = _clock.deadline(_RETRY_GAP)
            _left_tickets[key] = self
            self._on_thread(withdraw_unless_taken_over)
        else:
            self._place._start_release()

    def _on_thread(self, withdraw: Callable[[], None]) -> None:
        try:
            _threads.start(withdraw, "bastion-barrier")
        except RuntimeError:  # with no thread to be had, a later call may count in the next round
            _left_tickets.pop((self._client, self._path, self._party), None)
            self._place._start_release()

    def _withdraw(self) -> None:
        """Delete a ticket that may be confirmed, unless it has passed: then it stays for the party's next call."""
        with contextlib.suppress(errors.Error):
            if self._may_have_confirmed or out_of_jeopardy(self._client, NEVER, self._is_confirmed):
                out_of_jeopardy(self._client, NEVER, lambda: retry_over_quota(self._delete_unless_passed))
                return
        self._place._start_release()

    def _is_confirmed(self) -> bool:
        """Report whether the ticket has a confirmation, which a later call of its party may have made."""
        return self._ticket in self._read(NEVER).confirmations.values()

    def _delete_unless_passed(self) -> None:
        """Rewrite the gate in the same change, which stops whoever has seen the confirmation and is about to open it."""
        while self._ticket > (state := self._read(NEVER)).passed:
            with contextlib.suppress(errors.Conflict):
                self._client.commit(op.write(self._gate, state.passed, if_generation=state.generation), op.delete(self._place._file()[0]))
                del state.party_of[self._ticket]
                self._remove(state.orphans(), NEVER)
                return

    def _remove(self, names: list[str], deadline: int) -> None:
        for name in names:
            with contextlib.suppress(errors.NotFound):
                self._client.delete(f"{self._path}/{name}", timeout=_clock.remaining(deadline))

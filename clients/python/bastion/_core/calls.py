"""Requests, from when they are submitted until they are answered or cancelled."""

import enum
import heapq
import random
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, replace

from .. import errors
from . import checksums, codec, listing, messages
from .lease import Leases, State, state_error
from .protocol import MAX_FRAME_REQUESTS, MAX_LANES, MILLISECOND, NEVER, SECOND, Code, to_error
from .shed import ShedLimit
from .trip import TripMeter

MAX_READS = 128  # in flight for the application, and as many for watches: all their answers must fit in the proxy's queue
WINDOW_BYTES = 16 << 20
FRAME_BYTES = 64 << 10  # where one frame ends and the next begins
MAX_CONGESTED_MOVES = 2  # for one call. If every proxy's link is too narrow, it must finish on one.
MIN_BACKOFF, MAX_BACKOFF = 10 * MILLISECOND, SECOND
OVERLOADED = "the cell is overloaded; send less, or try again later"

Result = messages.Reply | errors.Error


def jitter(rand: random.Random, duration: int) -> int:
    """Return a time between half of the duration and all of it."""
    return rand.randint(duration // 2, duration)


def overloaded(retry_after: int) -> errors.Overloaded:
    error = errors.Overloaded(OVERLOADED)
    error.retry_after = max(retry_after, MIN_BACKOFF) / SECOND
    return error


class Phase(enum.Enum):
    QUEUED = enum.auto()  # for room in its window
    JOINED = enum.auto()  # behind another read of its name
    IN_FLIGHT = enum.auto()
    FINISHED = enum.auto()


@dataclass(eq=False, slots=True)
class Call:
    """A request that is sent, on one connection after another, until it is answered or cancelled."""

    request: messages.Request
    done: Callable[[Result], None]  # called once
    window: "Window | None" = None  # None if it need not wait its turn
    deadline: int = NEVER
    may_block: bool = False  # it may rightly go unanswered for long
    generation: int = 0  # for a read: its entry's, from before it was sent (C4)
    progress: listing.Progress | None = None  # for the read of a listing

    phase: Phase = Phase.QUEUED
    size: int = 0
    lane: int = 0
    sends: int = 0
    turned_away: int = 0  # how many of those sendings are known to have gone no further than a proxy
    moves: int = 0  # how many connections have ended with it in flight
    unanswered: bool = False  # it was sent on this connection, and that has not been answered
    backoff: int = 0
    timeout: int = 0  # what was left until its deadline when it was submitted
    dispatched_at: int = 0
    among: int = 0  # changes that were on their way then
    has_moved: bool = False  # since it was last sent

    @property
    def may_have_arrived(self) -> bool:
        """Whether any sending of it may have reached a master, and so may yet take effect (P8)."""
        return self.sends > self.turned_away

    def verified(self, reply: messages.Reply) -> messages.Reply:
        """Return its reply, or a refusal in place of an answer that fails its checksum, so that the read is sent again (S4)."""
        read, answer = self.request.read, reply.answer
        if self.request.feed and reply.feed:
            if all(page.checksum == checksums.of_page(self.request.feed, page) for page in reply.feed.pages):
                return reply
        elif not read or not answer:
            return reply
        elif checksums.is_intact(read.name, answer):
            return reply
        return messages.Reply(reply.id, messages.Error(Code.OVERLOADED, "the answer was altered on its way"))


class Window:
    """Bounds the calls of one kind in flight, and queues the rest.

    Each call in flight has a lane, a small number that no other has meanwhile.
    The cell remembers each lane's last change, so as to make it only once (P8).
    """

    def __init__(self, limit: int) -> None:
        self.limit = limit
        self.bytes = 0  # of the requests in flight
        self.queue: OrderedDict[Call, None] = OrderedDict()
        self._lanes = 0  # ever used
        # A heap. The lowest goes first, since a cell that is short of memory accepts only lanes that it remembers.
        self._free: list[int] = []

    @property
    def taken(self) -> int:
        return self._lanes - len(self._free)

    def first(self) -> Call | None:
        """Return the first call in the queue, if there is one and there is room for it."""
        if not self.queue or self.taken >= self.limit or self.bytes >= WINDOW_BYTES:
            return None
        return next(iter(self.queue))

    def take_first(self) -> Call:
        """Take a call from the queue, and give it a lane."""
        call, _ = self.queue.popitem(last=False)
        if self._free:
            call.lane = heapq.heappop(self._free)
        else:
            call.lane = self._lanes
            self._lanes += 1
        return call

    def release(self, lane: int) -> None:
        heapq.heappush(self._free, lane)


class CallTable:
    """Numbers calls, packs them into frames, matches replies to them, and sends them again."""

    def __init__(self, leases: Leases, rand: random.Random) -> None:
        self._leases, self._rand = leases, rand
        self.last_id = 0
        self.replies_due = 0  # calls in flight that may not block
        self.retry_at = NEVER

        self.reads, self.changes = Window(MAX_READS), Window(MAX_LANES)
        # The polls of watches have windows of their own, and jeopardy does not fail them.
        # The master may hold back those in long_polls, which must not delay the others.
        self.polls, self.long_polls = Window(MAX_READS // 2), Window(MAX_READS // 2)

        self._shed_limit = ShedLimit()
        self._trip = TripMeter()
        self._in_flight: dict[int, Call] = {}  # in order of id
        self._unsent: list[Call] = []  # some may have finished since
        self._refused: list[Call] = []  # by an overloaded cell; all go again at retry_at
        # Reads that were cancelled while unanswered. The cell will still
        # send each answer, so each keeps its place in its window until then.
        self._abandoned: dict[int, Call] = {}

    def next_id(self) -> int:
        """Return a number above all earlier ones. Requests and interests share the sequence."""
        self.last_id += 1
        return self.last_id

    def submit(self, call: Call) -> Call:
        """Enqueue a call on the application's behalf, or fail it if the session may not make it."""
        may_wait = self._leases.state is State.JEOPARDY and call.window is not self.reads
        error = None if may_wait else state_error(self._leases.state, self._leases.note)
        if error is None and not self._shed_limit.admit(self._leases.now, call.deadline, self.changes.taken):
            error = overloaded(self._shed_limit.retry_after)
        expected = self._trip.expected(self._leases.now, self.changes.taken)
        if error is None and call.deadline != NEVER and self._time_left(call) < expected:
            error = overloaded(expected)
        if error is None:
            self.enqueue(call)
        else:
            call.phase = Phase.FINISHED
            call.done(error)
        return call

    def enqueue(self, call: Call) -> None:
        """Have a call sent as soon as its window has room, whatever the session's state."""
        call.size = len(codec.encode(call.request))
        if call.deadline != NEVER:
            call.timeout = self._time_left(call)
        if call.window is None:
            self._dispatch(call)
            return
        call.phase = Phase.QUEUED
        call.window.queue[call] = None
        self._fill(call.window)

    def _fill(self, window: Window) -> None:
        while (call := window.first()) is not None:
            if call.timeout and self._trip.is_too_late(call.timeout, self._time_left(call)):
                self.finish(call, overloaded(call.timeout - self._time_left(call)))
            else:
                self._dispatch(window.take_first())

    def _dispatch(self, call: Call) -> None:
        """Put a call in flight. It is numbered only now, so that the numbers in each lane rise."""
        request = call.request
        request.id, call.phase = self.next_id(), Phase.IN_FLIGHT
        call.dispatched_at = self._leases.now
        if call.deadline != NEVER:
            request.timeout = self._time_left(call)
        if request.change:
            request.change.lane = call.lane
            call.among = self.changes.taken + self._trip.given_up
        request.checksum = checksums.of_request(request)
        if call.window:
            call.window.bytes += call.size
        if not call.may_block:
            self.replies_due += 1
        self._in_flight[request.id] = call
        self._unsent.append(call)

    def _time_left(self, call: Call) -> int:
        return min(max(call.deadline - self._leases.now, 1), 3600 * SECOND)

    def unsent_bytes(self) -> int:
        """Forget the unsent calls that have finished, and return the size of the rest."""
        self._unsent = [call for call in self._unsent if call.phase is Phase.IN_FLIGHT]
        return sum(call.size for call in self._unsent)

    def take_frames(self, only_one: bool = False) -> tuple[list[messages.ClientFrame], bool]:
        """Return frames of the unsent calls, and whether any of those is due a prompt reply."""
        frames: list[messages.ClientFrame] = []
        size, reply_due = 0, False
        unsent, self._unsent = self._unsent, []
        for i, call in enumerate(unsent):
            if call.phase is not Phase.IN_FLIGHT:
                continue
            if not frames or size + call.size > FRAME_BYTES or len(frames[-1].requests) == MAX_FRAME_REQUESTS:
                if frames and only_one:
                    self._unsent = unsent[i:]
                    break
                frames.append(messages.ClientFrame())
                size = 0
            if call.timeout and call.sends and not call.may_have_arrived:  # the proxy sheds it by the time that is left now
                call.request = replace(call.request, timeout=self._time_left(call))
            if call.request.change:
                self._state_wait(call)
            frames[-1].requests.append(call.request)
            size += call.size
            call.sends += 1
            call.unanswered = True
            reply_due = reply_due or not call.may_block
        return frames, reply_due

    def _state_wait(self, call: Call) -> None:
        """Have a change's first sending on a later connection say how long it has waited."""
        waited = min(self._leases.now - call.dispatched_at, 3600 * SECOND) * 1000 // SECOND if call.has_moved else 0
        call.has_moved = False
        if waited != call.request.waited_millis:
            call.request = replace(call.request, waited_millis=waited)

    def drop_unsent(self) -> None:
        """Stand in for take_frames while there is no connection. The calls stay in flight, for resend."""
        self._unsent = []

    def resend(self) -> None:
        """Have all that is in flight sent again on a new connection (P8)."""
        for call in list(self._abandoned.values()):
            self._free_lane(call)  # its answer went with the old connection
        self._trip.given_up = 0
        self._unsent = list(self._in_flight.values())
        for call in self._unsent:
            call.moves += 1
            call.has_moved = True
            call.unanswered = False
        self._refused, self.retry_at = [], NEVER

    def keeps_moving(self) -> bool:
        """Report whether some call has been started again so often that the next proxy is unlikely to do better."""
        return any(not call.may_block and call.moves >= MAX_CONGESTED_MOVES for call in self._in_flight.values())

    def retry_if_due(self) -> None:
        if self._leases.now >= self.retry_at:
            self._unsent += self._refused
            self._refused, self.retry_at = [], NEVER

    def receive(self, reply: messages.Reply, frame: messages.ServerFrame) -> bool:
        """Take a reply, and the frame that it came in. If it says that the session has expired, only report that."""
        call = self._in_flight.get(reply.id)
        if call is None:  # cancelled, or answered already
            if reply.id in self._abandoned:
                self._free_lane(self._abandoned[reply.id])
            else:
                self._trip.note_late_reply(self._leases.now)
            self._shed_limit.note_late_reply(self._leases.now, self.changes.taken)
            return False
        reply = call.verified(reply)
        error = reply.error
        if call.unanswered and error and (error.shed or frame.no_room):
            call.turned_away += 1
        call.unanswered = False
        if call.progress and call.request.read and reply.answer:
            self._read_on(call, call.progress, call.request.read, reply.answer)
        elif reply.feed and self._leases.state is State.JEOPARDY:  # no read is answered then (P5)
            self._back_off(call)
        elif error is None:
            self._answered(call, reply)
        elif error.code == Code.EXPIRED:
            return True
        elif error.shed and call.request.timeout and not call.may_have_arrived:
            self._shed(call, frame.retry_after_millis * MILLISECOND)
        elif error.code == Code.OVERLOADED:
            self._back_off(call, frame.retry_after_millis * MILLISECOND)
        else:
            self._answered(call, to_error(error, of_change=call.request.change is not None))
        if call.phase is not Phase.IN_FLIGHT and call.may_have_arrived and call.backoff and call.request.change is not None:
            self._retry_next_change()
        return False

    def _answered(self, call: Call, result: Result) -> None:
        if call.timeout:
            self._shed_limit.note_answered(call.timeout, self._leases.now - call.dispatched_at)
        if call.request.change:
            self._trip.note_answered(self._leases.now, call.dispatched_at, call.among)
        self.finish(call, result)

    def _shed(self, call: Call, retry_after: int) -> None:
        """Fail a change that is sure to have had no effect."""
        self.finish(call, overloaded(retry_after or call.timeout // 2))
        self._shed_limit.note_shed(self._leases.now, call.timeout, self.changes.taken)

    def _read_on(self, call: Call, progress: listing.Progress, read: messages.Read, answer: messages.Answer) -> None:
        """Finish a call that reads a listing, or send its next request in the same lane."""
        step = progress.take(read, answer)
        if progress.starts > listing.MAX_STARTS:
            lost = "changed while it was being listed, and the master no longer has it as it was; list it again"
            self.finish(call, errors.Conflict(f"{read.name[:-1]} {lost}"))
        elif isinstance(step, messages.Answer):
            self.finish(call, messages.Reply(answer=step))
        else:
            self._untrack(call)
            call.request, call.may_block, call.backoff = messages.Request(read=step), False, 0
            call.size = len(codec.encode(call.request))
            self._dispatch(call)

    def _back_off(self, call: Call, retry_after: int = 0) -> None:
        call.backoff = min(max(2 * call.backoff, MIN_BACKOFF, retry_after), MAX_BACKOFF)
        self._retry_later(call)

    def _retry_later(self, call: Call) -> None:
        """Have a refused call sent again after its backoff.

        But if it has never got past a proxy, and would by then have waited for half of its time, shed it as the proxy would.
        """
        at = self._leases.now + jitter(self._rand, call.backoff)
        if call.timeout and not call.may_have_arrived and call.deadline - at < call.timeout // 2:
            self._shed(call, call.backoff)
            return
        self._refused.append(call)
        self.retry_at = min(self.retry_at, at)

    def _retry_next_change(self) -> None:
        """Send the oldest refused change at once. A cell that takes one at a time would otherwise take one in each backoff."""
        for i, call in enumerate(self._refused):
            if call.phase is Phase.IN_FLIGHT and call.request.change is not None:
                self._unsent.append(self._refused.pop(i))
                return

    def finish(self, call: Call, result: Result) -> None:
        """Give a call its result, in whatever phase it is, unless it has had one."""
        phase, call.phase = call.phase, Phase.FINISHED
        if phase is Phase.FINISHED:
            return
        if phase is Phase.QUEUED and call.window:
            del call.window.queue[call]
        elif phase is Phase.IN_FLIGHT:
            self._untrack(call)
            if call.unanswered and (call.request.read or call.request.feed):
                self._abandoned[call.request.id] = call
            else:
                self._free_lane(call)
        call.done(result)

    def _untrack(self, call: Call) -> None:
        """Take a call out of flight. Its lane is still taken."""
        del self._in_flight[call.request.id]
        call.phase = Phase.FINISHED
        if call.window:
            call.window.bytes -= call.size
        if not call.may_block:
            self.replies_due -= 1

    def _free_lane(self, call: Call) -> None:
        self._abandoned.pop(call.request.id, None)
        if call.window:
            call.window.release(call.lane)
            self._fill(call.window)

    def supersede(self, call: Call, successor: Call, cause: errors.Error) -> None:
        """Fail a call that is in flight, and dispatch its successor in the same lane."""
        self._untrack(call)
        successor.lane = call.lane
        self._dispatch(successor)
        call.done(cause)

    def cancel(self, call: Call, cause: errors.Error) -> None:
        """Fail a call. A change that has been sent may still take effect (P8)."""
        if call.timeout and call.unanswered:
            self._shed_limit.note_given_up(call.timeout, self._time_left(call))
        change = call.request.change
        if change and call.phase is Phase.IN_FLIGHT and call.unanswered:
            self._trip.given_up += 1
        if call.may_have_arrived and change and change.txn:
            cause = errors.UnknownOutcome(f"the change may or may not take effect: {cause}")
        elif change and change.release and call.sends > 0 and type(cause) in (errors.Expired, errors.Closed):
            kind = errors.ExpiredInDoubt if isinstance(cause, errors.Expired) else errors.ClosedInDoubt
            cause = kind(f"{cause}; the release may have arrived first")
        self.finish(call, cause)

    def cancel_all(self, cause: errors.Error, only: Window | None = None) -> None:
        # Those that are queued go first, lest they be dispatched into the lanes that the others free.
        queued = [call for window in (self.reads, self.polls, self.long_polls, self.changes) for call in window.queue]
        for call in queued + list(self._in_flight.values()):
            if only is None or call.window is only:
                self.cancel(call, cause)

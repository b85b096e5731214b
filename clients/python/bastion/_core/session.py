"""The client's side of a session: its leases, its cache, its watches, and its unanswered requests.

The caller owns the connection and the clock. It works in steps: it calls advance with the time, then
reports events or makes requests, and ends with flush. It takes a step with tick in it by the deadline.
Results come through callbacks, which run inside these calls and must not call back in.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

from .. import errors
from . import checksums, codec, messages
from .cache import interpret
from .calls import Call, CallTable, Phase, Result, jitter
from .feedwaits import FeedWaits
from .fragments import MIN_FRAGMENT, Fragmenter, ReplyAssembler
from .lease import Leases, State, state_error
from .listing import Progress
from .monitor import MAX_RENEWAL_TIMEOUT, SHORT_LEASE, Action, Monitor
from .protocol import MAX_FORGETS, NEVER
from .reader import OnAnswer, Reader

MAX_FRAME_ACKS = 4096  # a proxy refuses a frame of over 32,768 nested messages

AWAITS_VOUCH = " (the cell has no master, and waits for missing replicas or for 'bastion vouch': 'bastion status' says what to do)"


@dataclass(eq=False)
class Claim:
    """One attempt to take a lock, from the request to the release."""

    acquire: Call
    wait: Call | None = None  # for the grant, once the claim is queued
    refused: bool = False  # the cell has no such claim, and never will


class Session:
    """One session, which starts to open as it is made. It is not safe for concurrent use."""

    def __init__(
        self,
        now: int,
        rand: random.Random,
        notify: Callable[[], None],
        *,
        cache_bytes: int,
        lease: int = 0,
        grace: int = 0,
        has_spare_socket: Callable[[], bool] = lambda: True,
    ) -> None:
        """The nonce comes from rand. notify is called at each change of state and each renewal, before any result."""
        self.secret = self.id = 0  # until it is open
        self.seen = 0  # the highest revision that a reply has rested on
        self.refusal: errors.Error | None = None  # why the cell would not open it
        self.left_open = False  # it was closed or abandoned here, and the cell has not confirmed its end
        self.leases = Leases(now)
        self.monitor = Monitor(has_spare_socket)
        self._calls = CallTable(self.leases, rand)
        self._feed_waits = FeedWaits(self._calls)
        self.reader = Reader(self.leases, self._calls, cache_bytes, rand)
        self._rand, self._notify = rand, notify
        self._first_connected = NEVER
        self._closing = False  # it is closed here, and still asking the cell to end it
        self._forgetting = False  # a batch of removals of interest is in flight
        self._granted: set[Claim] = set()  # and not released
        self.holds: set[object] = set()  # the ephemeral files that keep others out as a lock does
        self._control = messages.ClientFrame()  # all but requests, for the next flush
        self._fragments: Fragmenter | None = None  # None unless the present server takes them
        self._replies: ReplyAssembler | None = None  # likewise
        request = messages.Request(open=messages.Open(rand.getrandbits(64), lease, grace))
        self._calls.enqueue(Call(request, self._opened))

    def _opened(self, result: Result) -> None:
        if isinstance(result, messages.Reply) and result.opened and result.opened.leases:
            asked_at = self._first_connected  # no Open can have left sooner (L2)
            self.secret, self.id = result.opened.secret, result.opened.id
            self.leases.opened(asked_at, result.opened.leases.grace)
            self._renew(messages.Renewal(asked_at, result.opened.leases, epoch=result.opened.epoch, horizon=result.opened.horizon))
            # A fleet that starts all at once should not renew all at once.
            self.leases.renew_at = asked_at + jitter(self._rand, self.leases.renew_every)
        elif not self.leases.state.final:
            self.refusal = result if isinstance(result, errors.Error) else errors.Invalid("the cell's reply makes no sense")
            self._stop(State.CLOSED)

    @property
    def finished(self) -> bool:
        """Whether the session has no more use for a connection."""
        return self.leases.state.final and not self._closing

    # The clock.

    def advance(self, now: int) -> None:
        """Begin a step, and draw the consequences of the time (L3)."""
        leases = self.leases
        leases.now = max(leases.now, now)
        if leases.state is State.SAFE and leases.now >= leases.session_until:
            self._calls.cancel_all(self._enter_failed(State.JEOPARDY), only=self._calls.reads)
        if (leases.state is State.JEOPARDY or self._closing) and leases.now >= leases.give_up_at():
            self._stop(State.EXPIRED)

    def wall_clock_stepped(self, step: int) -> None:
        """Take a step forward, for which time our clock may have stood still. See internal/core/session/stepped.go."""
        self.leases.stepped += step
        if self.leases.is_open:
            self.leases.shorten(step)
            if self._reply_due():
                self.monitor.sent_call(self.leases.now)
            self.reader.invalidate_all()  # a new master may have renewed us since, while we took the cache lease to be unbroken (C6)

    def _reply_due(self) -> bool:
        """Report whether a call that may not block is in flight, or a renewal is as urgent."""
        awaits_confirmation = self.leases.state is State.SAFE and self.leases.now >= self.leases.sure_until
        return self._calls.replies_due > 0 or awaits_confirmation

    def tick(self) -> bool:
        """Do what has fallen due, and report whether the connection has been silent for so long that we must leave it."""
        if self.finished:
            return False
        self._calls.retry_if_due()
        self.reader.shorten_queued_polls()
        action = self.monitor.tick(self.leases.now, self._reply_due()) if self.monitor.up else None
        if action is Action.PING or action is Action.ROUTINE_PING:
            # No KeepAlive goes with it: a slow master must not be sent more for being slow.
            self._control.ping, self._control.routine = True, action is Action.ROUTINE_PING
        return action is Action.LEAVE

    def deadline(self) -> int:
        due = min(self._calls.retry_at, self.reader.shorten_at, self.reader.revalidate_at(), self.leases.deadline())
        if self.monitor.up:
            due = min(due, self.leases.renew_at, self.monitor.deadline(self._reply_due()))
        return due

    # The connection.

    def connected(self, takes_fragments: bool = False) -> None:
        """Start afresh on a new connection, on which the session has said hello with its secret."""
        self._first_connected = min(self._first_connected, self.leases.now)
        self.monitor.connected(self.leases.now, jitter(self._rand, MAX_RENEWAL_TIMEOUT))
        self.leases.unserved_at = self.leases.now
        self._fragments = Fragmenter() if takes_fragments else None
        self._replies = ReplyAssembler() if takes_fragments else None
        self._calls.resend()
        self._keep_alive()  # tells the master where we are, and fetches what we missed

    def disconnected(self) -> None:
        """Note the end of the connection. The session goes on (L4)."""
        self.monitor.up = False

    def refused(self, welcome: messages.Welcome) -> None:
        """Note why a server would not take the session, if its caller must be told (R2)."""
        if welcome.went_back and welcome.error:
            self.leases.note = f" ({welcome.error.message})"

    def receive(self, frame: messages.ServerFrame) -> None:
        """Take a frame. Raise Malformed if it is altered, or a fragment of garbage, and then the connection must end."""
        if self.finished:
            return
        if frame.fragment and self._replies:
            frame = self._replies.add(self.leases.now, frame, self.leases.granted) or frame
        checksums.verify_parts(frame)
        for invalidation in frame.invalidations:
            self._invalidate(invalidation)
        if frame.pong:
            self.leases.note = AWAITS_VOUCH if frame.awaits_vouch else ""
        if frame.renewal:
            self.leases.note = ""
            self._renew(frame.renewal)
        for reply in frame.replies:
            expired = self._calls.receive(reply, frame)
            if expired:
                self._ended_by_cell()
        if self.secret:  # until then the frame may be from any cell
            self.seen = max(self.seen, frame.revision)
        if frame.wants_receipt:
            self._control.receipt = True
        if frame.fragment_taken and self._fragments:
            self._fragments.taken(self.leases.now, self.leases.granted)
        if frame.ended:
            self._ended_by_cell()
        if frame.pong and not frame.no_master:
            self.leases.note_sign_of_life(self.leases.now)
        if frame.no_master:
            self.leases.unserved_at = self.leases.now
        if frame.no_master and not self.monitor.awaits_renewal and not self.finished:
            self._keep_alive()  # the renewal timeout on this proxy runs from then
        congested = frame.congested and not self._calls.keeps_moving()
        self.monitor.received(self.leases.now, frame, self._reply_due(), congested=congested)

    def flush(self, send: Callable[[messages.ClientFrame, bool], None]) -> None:
        """End a step, and pass on each frame to be sent, with whether it is urgent and may overtake others (L5)."""
        connected = self.monitor.up and not self.finished
        if connected and self.leases.now >= self.leases.renew_at:
            self._keep_alive()
        if not connected:
            self.leases.unserved_at = self.leases.now
        self.reader.revalidate()
        if not connected:
            self._calls.drop_unsent()
            return
        self._send_forgets()
        if self._replies:  # before any request, lest the replies have no limit
            self._control.reply_allowance = self._replies.allowance_if_due(self.leases.now, self._wants_fragments())
        control, self._control = self._control, messages.ClientFrame()
        while len(control.acks) > MAX_FRAME_ACKS:
            send(messages.ClientFrame(acks=control.acks[:MAX_FRAME_ACKS]), True)
            del control.acks[:MAX_FRAME_ACKS]
        if control != self._control:
            send(control, True)
        frames, reply_due = self._take_frames()
        for frame in frames:
            send(frame, False)
        if reply_due:
            self.monitor.sent_call(self.leases.now)

    def _wants_fragments(self) -> bool:
        return self.monitor.left_blocked or 0 < self.leases.granted < SHORT_LEASE

    def _take_frames(self) -> tuple[list[messages.ClientFrame], bool]:
        """Return what may be sent of the unsent calls, whole or in fragments, and whether a prompt reply is now due."""
        fragments, calls = self._fragments, self._calls
        if not fragments or not ((self._wants_fragments() and calls.unsent_bytes() > MIN_FRAGMENT) or fragments.busy):
            return calls.take_frames()
        reply_due = False
        if not fragments.busy:
            (frame,), reply_due = calls.take_frames(only_one=True)
            fragments.begin(codec.encode(frame))
        fragment = fragments.next(self.leases.now)
        return [fragment] if fragment else [], reply_due

    def _invalidate(self, invalidation: messages.Invalidation) -> None:
        self.reader.invalidate(invalidation)
        self._control.acks.append(messages.Ack(invalidation.epoch, invalidation.id))  # it counts only in its epoch (C7)
        self._control.receipt = True

    def _renew(self, renewal: messages.Renewal) -> None:
        leases = self.leases
        if renewal.leases is None or not leases.accepts(renewal.keep_alive, renewal.leases):
            return
        # While our lease had lapsed a master was free to write without telling us, and only it knows what (C6).
        same_master = renewal.epoch != 0 and renewal.epoch == leases.epoch
        horizon = checksums.sound_horizon(renewal)
        if not leases.covers_cache(leases.now) and not same_master and not leases.missed_nothing_before(horizon):
            self.reader.invalidate_all()
        for invalidation in renewal.unacknowledged:
            self._invalidate(invalidation)  # before anything can be read under the new lease (C5)
        leases.extend(renewal.keep_alive, renewal.leases, horizon, overloaded=self.monitor.overloaded)
        leases.epoch = renewal.epoch
        self.monitor.renewed(leases.now, renewal.keep_alive, renewal.leases.session)
        if leases.state is State.OPENING:
            # A renewal takes two of an Open's three round trips.
            due = leases.now + min(leases.now - renewal.keep_alive, leases.granted) * 2 // 3
            leases.drop_if_too_short(due)
            self.monitor.expect_renewal(due)
        if not leases.state.final:
            # The answer may have been too long on its way.
            self._enter(State.SAFE if leases.now < leases.session_until else State.JEOPARDY)

    def _keep_alive(self) -> None:
        if not self.secret:
            return
        self._control.keep_alive = self.leases.now
        self.leases.sent_keep_alive()
        self.monitor.sent_keep_alive(self.leases.now)
        self.reader.sweep()

    def _send_forgets(self) -> None:
        """Send the next batch of removals of interest, in a request, since the cell allows a session only so many."""
        forgets = self.reader.forgets
        if not forgets or self._forgetting or not self.leases.is_open:
            return
        batch = forgets[:MAX_FORGETS]
        del forgets[:MAX_FORGETS]

        def done(_: Result) -> None:
            self._forgetting = False

        self._forgetting = True
        self._calls.enqueue(Call(messages.Request(forgets=batch), done, may_block=True))

    # What an application may ask. Reads through the cache, and watches, are the reader's.

    def commit(self, txn: messages.Txn, done: Callable[[Result], None], deadline: int = NEVER) -> Call:
        """Send a change, which takes effect at most once. In jeopardy it waits. The caller cancels it at the deadline."""
        return self._calls.submit(Call(messages.Request(change=messages.Change(txn=txn)), done, self._calls.changes, deadline))

    def query(self, request: messages.Request, done: Callable[[Result], None]) -> Call:
        """Send a request that changes nothing and is never cached. In jeopardy it fails."""
        return self._calls.submit(Call(request, done, self._calls.reads))

    def poll(self, request: messages.Request, done: Callable[[Result], None]) -> Call:
        """Send a Feed, or the Read of a file that a page lacked. In jeopardy it waits."""
        if request.feed and request.feed.wait:  # any number may be held, and must not delay the others
            return self._feed_waits.join(request.feed, done)
        return self._calls.submit(Call(request, done, self._calls.polls))

    def fetch(self, read: messages.Read, done: OnAnswer, progress: Progress | None = None) -> Call:
        call = self.query(messages.Request(read=read), lambda result: done(interpret(read, None, result, progress)))
        call.progress = progress
        return call

    def cancel(self, call: Call, cause: errors.Error) -> None:
        self._calls.cancel(call, cause)

    def acquire(self, acquire: messages.Acquire, done: Callable[[messages.Sequencer | errors.Error], None]) -> Claim:
        """Claim a lock, and call done once: with the grant, or with why there is none."""

        def answered(result: Result) -> None:
            if isinstance(result, errors.Stale):  # the claim has gone, and we did not release it
                kind = errors.PermissionDeniedInDoubt if acquire.create and claim.wait else errors.PermissionDenied
                done(kind(f"{acquire.path}: the right to write was lost during the wait for the lock"))
            elif isinstance(result, errors.Error):
                claim.refused = isinstance(result, (errors.Busy, errors.NotFound))
                done(result)
            elif result.grant:
                self._granted.add(claim)
                done(result.grant)
            else:
                request = messages.Request(await_=messages.Await(claim.acquire.request.id))
                claim.wait = self._calls.submit(Call(request, answered, may_block=True))

        claim = Claim(Call(messages.Request(change=messages.Change(acquire=acquire)), answered, self._calls.changes))
        self._calls.submit(claim.acquire)
        return claim

    def release(self, claim: Claim, done: Callable[[Result], None]) -> None:
        """End a claim, at whatever stage it is. The caller has stopped acting as its holder (L4)."""
        self._granted.discard(claim)
        released = errors.Released("the lock has been released")
        if claim.wait:
            self._calls.cancel(claim.wait, released)
        if claim.acquire.sends == 0 or claim.refused:
            self._calls.cancel(claim.acquire, released)
            done(messages.Reply())
            return
        release = Call(messages.Request(change=messages.Change(release=claim.acquire.request.id)), done, self._calls.changes)
        if claim.acquire.phase is Phase.FINISHED:
            self._calls.submit(release)
        else:
            # The Acquire may be anywhere. Follow it in its own lane: if it
            # arrives first it is undone, and if it arrives second it is refused.
            self._calls.supersede(claim.acquire, release, released)

    # The end.

    def close(self) -> None:
        """End the session. It stops caching and holding before it says so (L4), and is finished when the cell has heard."""
        if self._closing:
            return
        was_open = self.leases.is_open
        self._stop(State.CLOSED)
        if was_open:
            self._closing = self.left_open = True
            self._calls.enqueue(Call(messages.Request(change=messages.Change(close=True)), self._closed, self._calls.changes))

    def _closed(self, result: Result) -> None:
        self._closing = False
        if isinstance(result, messages.Reply):
            self.left_open = False

    def exit(self) -> None:
        """End the session of a program that has not closed it.

        Locks and holds are left to the lease, since threads, children and unflushed files outlast this. Only the cache is then given up.
        """
        if not (self._granted or self.holds) or not self.leases.is_open:
            self.close()
            return
        forgets = self.reader.all_forgets()
        self.abandon()  # which ends all use of the cache, before the cell is told (L4)
        batches = [forgets[i : i + MAX_FORGETS] for i in range(0, len(forgets), MAX_FORGETS)]

        def send_next(_: Result | None = None) -> None:
            self._closing = bool(batches)
            if batches:
                self._calls.enqueue(Call(messages.Request(forgets=batches.pop()), send_next, may_block=True))

        send_next()

    def abandon(self, state: State = State.CLOSED) -> None:
        """End the session here without a word to the cell, as a crash would."""
        self.left_open |= self.leases.is_open
        self._stop(state)

    def _ended_by_cell(self) -> None:
        self.left_open = False
        self._stop(State.EXPIRED)

    def _stop(self, state: State) -> None:
        """Enter a final state, unless the session is in one, and fail all that waits."""
        cause = self._enter_failed(self.leases.state if self.leases.state.final else state)
        self.reader.stop(cause)
        self._calls.cancel_all(cause)
        self.reader.revalidate()  # fails the reads that wait for one

    def _enter(self, state: State) -> None:
        self.leases.state = state
        self._notify()

    def _enter_failed(self, state: State) -> errors.Error:
        """Enter a state other than SAFE, and return the error with which calls fail in it."""
        self._enter(state)
        error = state_error(state, self.leases.note)
        assert error
        return error

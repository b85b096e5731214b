"""Keeps a session on one connection after another. It belongs to the driver's thread."""

import contextlib
import logging
import selectors
import socket
from collections.abc import Callable
from dataclasses import dataclass

from . import _hosts, _log, _tls, errors
from ._connection import Connection, Dialer, call_dialer, open_connection
from ._core import codec, messages
from ._core.address import has_name, split_address
from ._core.connector import Connector
from ._core.dial_params import LOOKOUT_TIMEOUT
from ._core.lease import State
from ._core.lookout import Lookout
from ._core.pace import Attempt, Verb
from ._core.protocol import NEVER, SECOND
from ._core.session import Session
from ._descriptors import has_spare_descriptor
from ._steps import Steps, Wait, when_ready

# A server checks what a hello says has been seen of the cell (R2). For so long that stands, though the client has since seen more.
FRESH_HELLO = 4 * SECOND


@dataclass(frozen=True)
class Transport:
    """How connections are made."""

    dialer: Dialer | None  # the application's
    credentials: _tls.Credentials | None
    principal: messages.Principal | None


class Link:
    def __init__(
        self,
        session: Session,
        connector: Connector,
        transport: Transport,
        selector: selectors.BaseSelector,
        wake: Callable[[], None],
    ) -> None:
        """Any thread may call wake, to have the driver take a step."""
        self.reconnects = 0
        self.refusal: errors.Error | None = None  # the connector's, for any thread to read
        self._session, self._connector, self._transport = session, connector, transport
        self._selector, self._wake = selector, wake
        # Attempts, and names that are being looked up, oldest first. The selector has the sockets of each Wait.
        self._tasks: dict[Attempt | str, tuple[Steps[None], Wait]] = {}
        self._answered: dict[Attempt, Connection] = {}  # that the connector has yet to use or close
        self._connection: Connection | None = None
        self._has_session = False  # as the connector knows it
        self._unreachable: list[str] = []  # as of the latest frame
        self._lookout: Lookout | None = None  # once there is a session
        self._lookout_greetings: list[Attempt] = []  # of its round, if one is under way
        self._lookout_at = NEVER  # when that round ends, or else when the next begins

    def deadline(self) -> int:
        """Return when resume_attempts is next due, if no socket is ready before."""
        return min([self._lookout_at, *(wait.until for _, wait in self._tasks.values())])

    def read(self) -> list[messages.ServerFrame]:
        try:
            if self._connection and self._transport.credentials:
                self._transport.credentials.review(self._connection.sock)
            return self._connection.read() if self._connection else []
        except (OSError, codec.Malformed) as e:
            self.hang_up(str(e))
            return []

    def receive(self, frame: messages.ServerFrame) -> None:
        if self._connection is None:  # an earlier frame of this step ended it
            return
        try:
            self._session.receive(frame)
        except codec.Malformed as e:
            self.hang_up(str(e))
            return
        if self._session.secret and not self._has_session:
            self._has_session = True
            self._lookout = self._connector.opened(self._session.leases.now, self._connection.welcome)
            self._lookout_at = self._session.leases.now + self._lookout.pause()
        if self._session.secret:
            self._connector.granted(self._session.leases.granted)
            self._connector.book.seen = max(self._connector.book.seen, self._session.seen)
        if frame.renewal:
            self._connector.renewed()
        if frame.replicas:
            self._connector.learn_replicas(frame.replicas)
            self._look_up_ahead()
        if frame.replaced:
            self._connector.book.note_left_by_proxy(frame.replaced)
        if frame.move:
            self._connector.move(self._session.leases.now, frame.move)
        self._unreachable = frame.unreachable

    def flush(self) -> None:
        """End a step: send what the session has to send, and dial whatever is due."""
        session = self._session
        session.flush(self._send)
        self._write()
        if session.finished:
            return
        search, session.monitor.search_request = session.monitor.search_request, None
        if search and self._connection:
            self._connector.search(search, self._unreachable)
            if session.monitor.is_search_late:
                self._connector.hurry(session.leases.now)
        self._act()

    def _send(self, frame: messages.ClientFrame, urgent: bool) -> None:
        assert self._connection
        self._connection.send(frame, urgent)

    def _write(self) -> None:
        if self._connection is None:
            return
        try:
            unsent = self._connection.write()
        except OSError as e:
            self.hang_up(str(e))
            return
        self._selector.modify(self._connection.sock, selectors.EVENT_READ | (selectors.EVENT_WRITE if unsent else 0))

    def _act(self) -> None:
        """Do what the connector asks. The next step takes up the tasks that this begins."""
        while action := self._connector.next_action(self._session.leases.now):
            if isinstance(action, str):
                self._tasks.setdefault(action, (self._look_up(action), Wait(until=0)))
                continue
            verb, attempt = action
            if verb is Verb.CONNECT:
                self._tasks[attempt] = self._attempt(attempt), Wait(until=0)
            elif verb is Verb.PROBE:
                self._tasks[attempt] = self._probe(attempt), Wait(until=0)
            elif verb is Verb.GREET and attempt in self._tasks:
                steps, wait = self._tasks[attempt]
                self._tasks[attempt] = steps, wait._replace(until=0)
            elif verb is Verb.CLOSE:
                self._end_task(attempt)
            elif verb is Verb.USE:
                self._use(self._answered.pop(attempt))
        self.refusal = self._connector.refusal()
        if isinstance(self.refusal, errors.PermissionDenied):
            self._session.leases.note = f" ({self.refusal})"
        self._session.leases.note_sign_of_life(self._connector.sign_of_life_at)
        if self._connector.book.replaced and not self._session.finished:
            self._session.leases.note = f" ({self._connector.book.replaced})"
            self._session.abandon(State.EXPIRED)

    def _advance_lookout(self, lookout: Lookout) -> None:
        """End its round once every greeting has ended or had its time, or else begin one if that is due."""
        now, greetings = self._session.leases.now, self._lookout_greetings
        if greetings and (now >= self._lookout_at or not any(greeting in self._tasks for greeting in greetings)):
            while greetings:
                self._end_task(greetings.pop())
            self._lookout_at = now + lookout.pause()
        elif now >= self._lookout_at:
            self._lookout_at = now + LOOKOUT_TIMEOUT
            greetings += [Attempt(address, address, now, self._lookout_at) for address in lookout.targets()]
            for greeting in greetings:
                self._tasks[greeting] = self._greet_for(lookout, greeting), Wait(until=0)

    def _greet_for(self, lookout: Lookout, greeting: Attempt) -> Steps[None]:
        def await_hello(_remote: str) -> Steps[messages.Hello]:
            yield from ()
            hello = lookout.hello()
            hello.principal = self._transport.principal
            return hello

        if has_name(greeting.server) and not self._transport.dialer:
            greeting.address = lookout.any_of((yield from _hosts.look_up(greeting.server, self._wake)) or [greeting.server])
        outcome = yield from open_connection(greeting.address, self._dial(greeting), await_hello, self._transport.credentials)
        if isinstance(outcome, Connection):
            outcome.close()
            lookout.answered(greeting.server, outcome.welcome)

    def _look_up(self, name: str) -> Steps[None]:
        servers = yield from _hosts.look_up(name, self._wake)
        self._connector.resolved(self._session.leases.now, name, servers)

    def _dial(self, attempt: Attempt) -> Steps[socket.socket]:
        target = split_address(attempt.address)
        if self._transport.dialer:
            return (yield from call_dialer(self._transport.dialer, target, (attempt.ends_at - attempt.since) / SECOND, self._wake))
        return (yield from _hosts.dial(target, self._wake))

    def _probe(self, attempt: Attempt) -> Steps[None]:
        if not has_spare_descriptor():
            return
        # The application's dialer may raise anything. A probe that fails shows nothing, and the connector ends it in its time.
        with contextlib.suppress(Exception), contextlib.closing((yield from self._dial(attempt))) as sock:
            sock.setblocking(False)
            sock.shutdown(socket.SHUT_WR)
            yield from when_ready(sock, selectors.EVENT_READ, lambda: sock.recv(1), (attempt.ends_at - attempt.since) / SECOND)
            self._connector.awake(attempt)

    def _attempt(self, attempt: Attempt) -> Steps[None]:
        def await_hello(remote: str) -> Steps[messages.Hello]:
            self._connector.connected(self._session.leases.now, attempt, remote)
            while not attempt.hello:
                yield Wait()
            attempt.hello.session = self._session.secret
            attempt.hello.principal = self._transport.principal
            return attempt.hello

        outcome = yield from open_connection(attempt.address, self._dial(attempt), await_hello, self._transport.credentials)
        now = self._session.leases.now
        is_outdated = attempt.hello and attempt.hello.seen < self._connector.book.seen and now - attempt.since > FRESH_HELLO
        if isinstance(outcome, Exception):
            self._connector.failed(now, attempt, outcome)
            _log.add(logging.INFO, "cannot connect to %s: %s", attempt.address, outcome)
        elif is_outdated:
            outcome.close()
            self._connector.failed(now, attempt, ConnectionError("the server answered a hello that is out of date"))
        else:
            self._answered[attempt] = outcome
            self._session.refused(outcome.welcome)
            self._connector.answered(now, attempt, outcome.welcome)

    def resume_attempts(self) -> None:
        """Take each task as far as it can go without blocking."""
        for key, (steps, earlier) in list(self._tasks.items()):
            self._unregister(earlier)  # first, since it may close them
            del self._tasks[key]
            if (wait := next(steps, None)) is not None:
                for sock in wait.socks:
                    self._selector.register(sock, wait.event)
                self._tasks[key] = steps, wait
        if self._lookout:
            self._advance_lookout(self._lookout)
        self._act()

    def _unregister(self, wait: Wait) -> None:
        for sock in wait.socks:
            self._selector.unregister(sock)

    def _end_task(self, key: Attempt | str) -> None:
        if key in self._tasks:
            steps, wait = self._tasks.pop(key)
            self._unregister(wait)
            steps.close()
        if isinstance(key, Attempt) and key in self._answered:
            self._answered.pop(key).close()

    def _use(self, connection: Connection) -> None:
        self._close_connection()
        self._connection = connection
        self._selector.register(connection.sock, selectors.EVENT_READ)
        self.reconnects += self._session.secret != 0
        self._session.connected(connection.welcome.takes_fragments)
        self._look_up_ahead()
        _log.add(logging.INFO, "connected to %s", connection.address)

    def _look_up_ahead(self) -> None:
        if not self._transport.dialer:  # the application's dialer has its own idea of names
            _hosts.look_up_ahead(self._connector.book.addresses())

    def hang_up(self, reason: str) -> None:
        if self._connection:
            _log.add(logging.INFO, "left %s: %s", self._connection.address, reason)
        self._close_connection()
        self._session.disconnected()
        self._connector.disconnected(self._session.leases.now)

    def close(self) -> None:
        for key in [*self._tasks, *self._answered]:
            self._end_task(key)
        self._close_connection()

    def _close_connection(self) -> None:
        connection, self._connection = self._connection, None
        if connection:
            self._selector.unregister(connection.sock)
            connection.close()

"""Keeps a session on one connection after another. It belongs to the driver's thread."""

import logging
import selectors
import socket
from collections.abc import Callable
from dataclasses import dataclass

from . import _hosts, _tls
from ._connection import Attempt, Connection, Dialer, call_dialer
from ._core import codec, messages
from ._core.connector import HANDSHAKE_WAIT, Connector
from ._core.protocol import NEVER
from ._core.session import Session
from ._steps import Steps, Wait

log = logging.getLogger("bastion")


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
        self._session, self._connector, self._transport = session, connector, transport
        self._selector, self._wake = selector, wake
        self._attempts: dict[Attempt, tuple[Steps[None], Wait]] = {}  # oldest first. The selector has the sockets of each Wait.
        self._connection: Connection | None = None
        self._present_server: _hosts.Target | None = None  # where that leads, if it was made by a name with several addresses
        self._asked: messages.Move | None = None  # it waits for the session to open, since the next hello must name that
        self._unreachable: list[str] = []  # as of the latest frame

    def deadline(self) -> int:
        """Return when resume_attempts is next due, if no socket is ready before."""
        return min((wait.until for _, wait in self._attempts.values()), default=NEVER)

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
        if self._session.secret:
            self._connector.book.keep_to(self._connection.welcome)
            self._connector.book.seen = max(self._connector.book.seen, self._session.seen)
        if frame.renewal:
            self._connector.renewed()
        if frame.replicas:
            self._connector.book.learn_replicas(frame.replicas)
            self._look_up_ahead()
        self._asked, self._unreachable = frame.move or self._asked, frame.unreachable

    def flush(self) -> None:
        """End a step: send what the session has to send, and dial whatever is due."""
        session, now = self._session, self._session.leases.now
        session.flush(self._send)
        self._write()
        if session.finished:
            return
        search, session.monitor.search_request = session.monitor.search_request, None
        if search and self._connection:
            self._connector.search(search, self._unreachable)
        if self._asked and session.secret:
            self._connector.move(now, self._asked)
            self._asked = None
        self._resolve_for_census()
        address = self._connector.next_address(now, has_session=session.secret != 0)
        if address:
            self._dial(address)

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

    def _dial(self, address: str) -> None:
        """Begin an attempt, which the next step takes up."""
        attempt = Attempt(address, self._connector.book.hello(address, self._session.secret))
        attempt.hello.seen = self._connector.book.seen
        attempt.hello.principal = self._transport.principal
        if self._connection and self._present_server:
            _hosts.put_last(self._present_server)  # so that its name leads to another

        def dial(target: tuple[str, int], timeout: float) -> Steps[socket.socket]:
            if self._transport.dialer:
                sock = yield from call_dialer(self._transport.dialer, target, timeout, self._wake)
                peer = None  # it may reach every server through one relay
            else:
                sock, peer = yield from _hosts.dial(target, timeout, lambda others: self._connector.resolved(address, others), self._wake)
                attempt.server = _hosts.server_of(target, sock)
                if attempt.server.others:
                    attempt.gives_way_at = self._session.leases.now + HANDSHAKE_WAIT
            self._connector.reached(self._session.leases.now, address, peer)
            return sock

        self._attempts[attempt] = attempt.run(dial, self._transport.credentials), Wait(until=0)

    def resume_attempts(self) -> None:
        """Take each attempt as far as it can go without blocking."""
        ended = []
        for attempt, (steps, earlier) in list(self._attempts.items()):
            self._unregister(earlier)  # first, since it may close them
            del self._attempts[attempt]
            wait = next(steps, None)
            if wait is None:
                ended.append(attempt)
                continue
            for sock in wait.socks:
                self._selector.register(sock, wait.event)
            if self._session.leases.now >= attempt.gives_way_at:
                self._give_way(attempt)
            self._attempts[attempt] = steps, wait._replace(until=min(wait.until, attempt.gives_way_at))
        for attempt in ended:  # last, since this logs, which lets a green thread fork
            self._attempt_ended(attempt)

    def _give_way(self, attempt: Attempt) -> None:
        assert attempt.server.resolved
        attempt.gave_way, attempt.gives_way_at = True, NEVER
        _hosts.put_last(attempt.server.resolved)
        self._connector.gave_way(attempt.address, attempt.server)

    def _unregister(self, wait: Wait) -> None:
        for sock in wait.socks:
            self._selector.unregister(sock)

    def _attempt_ended(self, attempt: Attempt) -> None:
        connection = attempt.connection
        if attempt.server.resolved and (connection is None or connection.welcome.error or connection.welcome.no_master):
            _hosts.put_last(attempt.server.resolved)
        if connection is None:
            assert attempt.error
            self._connector.failed(attempt.address, attempt.error, attempt.server, gave_way=attempt.gave_way)
            log.info("cannot connect to %s", self._connector.last_failure)
            return
        outdated = attempt.hello.session != self._session.secret
        server, welcome = attempt.server, connection.welcome
        if welcome.error:
            self._session.refused(welcome)
        self._resolve_for_census()
        if not self._connector.answered(attempt.address, connection.remote, welcome, outdated=outdated, server=server, gave_way=attempt.gave_way):
            connection.close()
            if self._connector.is_new() and not self._transport.dialer:
                _hosts.look_up_ahead(self._connector.census.lookups())
            return
        # Only the first Welcome may send us on, or proxies could pass us round for ever.
        self._asked = None if self._connection else connection.welcome.move
        self._close_connection()
        self._connection, self._present_server = connection, server.resolved
        self._selector.register(connection.sock, selectors.EVENT_READ)
        self.reconnects += self._session.secret != 0
        self._session.connected(connection.welcome.takes_fragments)
        self._look_up_ahead()
        log.info("connected to %s", connection.address)

    def _resolve_for_census(self) -> None:
        census = self._connector.census
        for name in census.lookups() if self._connector.is_new() else []:
            if self._transport.dialer:  # it has its own idea of names
                census.resolved(name, [])
            elif servers := _hosts.known_servers(name):
                census.resolved(name, servers)

    def _look_up_ahead(self) -> None:
        if not self._transport.dialer:  # the application's dialer has its own idea of names
            _hosts.look_up_ahead(self._connector.book.round())

    def hang_up(self, reason: str) -> None:
        if self._connection:
            log.info("left %s: %s", self._connection.address, reason)
        self._close_connection()
        self._asked = None
        self._session.disconnected()
        self._connector.disconnected()

    def close(self) -> None:
        while self._attempts:
            attempt, (steps, wait) = self._attempts.popitem()
            self._unregister(wait)
            steps.close()
            if attempt.server.resolved:  # so that a program whose timeout is short comes to the name's other servers
                _hosts.put_last(attempt.server.resolved)
        self._close_connection()

    def _close_connection(self) -> None:
        connection, self._connection = self._connection, None
        if connection:
            self._selector.unregister(connection.sock)
            connection.close()

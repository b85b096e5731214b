"""Keeps a session on one connection after another. It belongs to the driver's thread."""

import logging
import selectors
import socket
from collections.abc import Callable
from dataclasses import dataclass

from . import _hosts, _threads, _tls
from ._connection import Attempt, Connection, Dialer
from ._core import codec, messages
from ._core.connector import Connector
from ._core.protocol import SECOND
from ._core.session import Session

log = logging.getLogger("bastion")


@dataclass(frozen=True)
class Transport:
    """How connections are made."""

    dialer: Dialer
    credentials: _tls.Credentials | None
    principal: messages.Principal | None


class Link:
    def __init__(
        self,
        session: Session,
        connector: Connector,
        transport: Transport,
        selector: selectors.BaseSelector,
        post: Callable[[Callable[[], None]], None],
    ) -> None:
        """Any thread may call post, to have a function run in a step."""
        self.reconnects = 0
        self._session, self._connector, self._transport = session, connector, transport
        self._selector, self._post = selector, post
        self._connection: Connection | None = None
        self._present_server: _hosts.Target | None = None  # where that leads, if it was made by a name with several addresses
        self._asked: messages.Move | None = None  # it waits for the session to open, since the next hello must name that
        self._unreachable: list[str] = []  # as of the latest frame
        self._closed = False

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
        """Make an attempt on a thread of its own, since name lookups and dialers block."""
        attempt = Attempt(address, self._connector.book.hello(address, self._session.secret))
        attempt.hello.principal = self._transport.principal
        handshake_timeout = self._connector.shared_name_timeout() / SECOND
        if self._connection and self._present_server:
            _hosts.put_last(self._present_server)  # so that its name leads to another

        def note_others(others: int) -> None:
            if others:
                self._post(lambda: self._connector.resolved(address, others))

        def dial(target: tuple[str, int], timeout: float) -> socket.socket:
            if self._transport.dialer is _hosts.dial:
                sock = _hosts.dial(target, timeout, note_others)
                attempt.server = _hosts.server_of(target, sock)
                attempt.handshake_timeout = handshake_timeout if attempt.server.others else None
            else:
                sock = self._transport.dialer(target, timeout)
            self._post(lambda: self._connector.reached(self._session.leases.now, address))
            return sock

        def run() -> None:
            attempt.run(dial, self._transport.credentials)
            welcome = attempt.connection.welcome if attempt.connection else None
            if attempt.server.resolved and (welcome is None or welcome.error or welcome.no_master):
                _hosts.put_last(attempt.server.resolved)
            self._post(lambda: self._attempt_ended(attempt))
            if self._closed and attempt.connection:  # there will be no such step
                attempt.connection.close()

        try:
            _threads.start(run, "bastion-dial", connecting=True)
        except RuntimeError as e:  # the process can start no more threads just now
            self._connector.failed(address, e)

    def _attempt_ended(self, attempt: Attempt) -> None:
        connection = attempt.connection
        if connection is None:
            assert attempt.error
            self._connector.failed(attempt.address, attempt.error, attempt.server)
            log.info("cannot connect to %s", self._connector.last_failure)
            return
        outdated = attempt.hello.session != self._session.secret or self._closed
        server = attempt.server
        if not self._connector.answered(connection.address, connection.remote, connection.welcome, outdated=outdated, server=server):
            connection.close()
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

    def _look_up_ahead(self) -> None:
        if self._transport.dialer is _hosts.dial:  # the application's dialer has its own idea of names
            _hosts.look_up_ahead(self._connector.book.round())

    def hang_up(self, reason: str) -> None:
        if self._connection:
            log.info("left %s: %s", self._connection.address, reason)
        self._close_connection()
        self._asked = None
        self._session.disconnected()
        self._connector.disconnected()

    def close(self) -> None:
        self._closed = True
        self._close_connection()

    def _close_connection(self) -> None:
        connection, self._connection = self._connection, None
        if connection:
            self._selector.unregister(connection.sock)
            connection.close()

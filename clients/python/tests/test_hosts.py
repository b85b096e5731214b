"""Host names whose name servers or addresses are silent."""

import socket
import sys
import threading
import unittest
from unittest import mock

import bastion
from bastion import _hosts
from bastion._core import messages as m
from bastion._core import pace
from bastion._core.protocol import SECOND

from .cell import PATIENCE, eventually
from .test_driver import FakeCell, Listener

BY_ID = "0000000000000005@"  # a FakeCell lists no members, so a bare name would need answers from most of its servers


class HostsTest(unittest.TestCase):
    def setUp(self):
        self.names, self.asked, self.answering = {}, [], threading.Event()
        self.answering.set()
        self.addCleanup(self.answering.set)
        self.patch(socket, "getaddrinfo", self.getaddrinfo)

    def patch(self, *args):
        patcher = mock.patch.object(*args)
        patcher.start()
        self.addCleanup(patcher.stop)

    def getaddrinfo(self, host, *args):  # no keywords, since those of eventlet 0.33 are not the standard ones
        if host == "127.0.0.1":
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (host, args[0]))]
        self.answering.wait()
        answer = self.names.get(host, socket.gaierror(socket.EAI_NONAME, "no such host"))
        self.asked.append(host)
        if isinstance(answer, Exception):
            raise answer
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in answer]

    def host(self, name, *addresses):
        """Return an address whose host no other test has looked up."""
        host = f"{name}.{self.id()}"
        self.names[host] = list(addresses)
        return f"{host}:1"

    def cell(self):
        cell = FakeCell()
        self.addCleanup(cell.listener.stop)
        return cell

    def connect(self, address):
        client = bastion.connect(address, timeout=PATIENCE)
        self.addCleanup(client._driver.abandon)
        return client

    @unittest.skipUnless(sys.platform == "linux", "a full queue drops packets there")
    def test_silent_addresses_of_a_name_do_not_hide_one_that_answers(self):
        with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.socket() as filler, socket.socket() as refusing:
            filler.connect(full.getsockname())
            refusing.bind(("127.0.0.1", 0))
            self.connect(BY_ID + self.host("all", full.getsockname(), refusing.getsockname(), self.cell().listener.address))

    def closing_server(self):
        """Return the address of a server that accepts connections, and hangs up on each."""
        listener = Listener(socket.socket.close)
        self.addCleanup(listener.stop)
        return listener.address

    def test_servers_of_a_name_that_are_hung_or_fail_the_handshake_do_not_hide_a_sound_one(self):
        with socket.create_server(("127.0.0.1", 0)) as hung:
            self.connect(BY_ID + self.host("all", hung.getsockname(), self.closing_server(), self.cell().listener.address))

    def test_a_slow_handshake_goes_on_while_the_other_servers_of_its_name_are_dialled(self):
        cell, accepted = self.cell(), []

        def answer_the_first_once_there_are_two(sock):
            self.addCleanup(sock.close)
            accepted.append(sock)
            if len(accepted) == 2:
                cell.take(accepted[0])

        listeners = [Listener(answer_the_first_once_there_are_two) for _ in range(2)]
        for listener in listeners:
            self.addCleanup(listener.stop)
        self.connect(BY_ID + self.host("all", *(listener.address for listener in listeners)))

    def connect_by_a_name_of_two_servers(self, take, identity=""):
        """Connect a new client. The servers give each connection to a function, one at a time."""
        self.patch(pace, "TURN", SECOND // 20)
        mutex = threading.Lock()

        def take_in_turn(sock):
            self.addCleanup(sock.close)
            with mutex:
                take(sock)

        listeners = [Listener(take_in_turn) for _ in range(2)]
        for listener in listeners:
            self.addCleanup(listener.stop)
        return self.connect(identity + self.host("all", *(listener.address for listener in listeners)))

    def test_a_new_client_connects_by_a_name_though_every_handshake_is_slow(self):
        cell, waiting = self.cell(), []

        def answer_each_once_the_next_has_come(sock):
            waiting.append(sock)
            if len(waiting) == 2:
                cell.take(waiting.pop(0))

        self.connect_by_a_name_of_two_servers(answer_each_once_the_next_has_come)

    def test_a_new_client_keeps_the_first_server_that_has_its_cells_id(self):
        cell, accepted, hung_up = self.cell(), [], threading.Event()

        def serve(sock):
            if sock is accepted[0]:
                cell.serve(sock)
                hung_up.set()
            elif hung_up.wait(PATIENCE):  # by then the bug has shown
                cell.serve(sock)

        def answer_only_the_first(sock):
            accepted.append(sock)
            threading.Thread(target=serve, args=[sock], daemon=True).start()

        self.connect_by_a_name_of_two_servers(answer_only_the_first, BY_ID)
        self.assertFalse(hung_up.is_set())

    @unittest.skipUnless(sys.platform == "linux", "a full queue drops packets there")
    def test_a_slow_answer_joins_the_dial_of_an_old_address_that_is_silent(self):
        begin_connecting = _hosts._begin_connecting

        def answer_once_dialling(*address):
            self.answering.set()
            return begin_connecting(*address)

        with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.socket() as filler:
            filler.connect(full.getsockname())
            _hosts._Lookup.of((self.host("cell", full.getsockname()).removesuffix(":1"), 1)).done.wait()
            self.answering.clear()
            self.patch(_hosts, "_begin_connecting", answer_once_dialling)
            self.connect(self.host("cell", self.cell().listener.address))

    def test_a_spare_replica_is_reached_while_the_name_servers_are_silent(self):
        first, spare = self.cell(), self.cell()
        self.connect(self.host("first", first.listener.address))
        address = self.host("spare", spare.listener.address)
        first.send(replicas=[m.Address(addr=address)])
        eventually(lambda: address.removesuffix(":1") in self.asked)
        self.answering.clear()
        first.listener.stop()
        first.sock.shutdown(socket.SHUT_RDWR)
        spare.hellos.get(timeout=PATIENCE)

    def test_a_name_outlasts_a_failure_to_look_it_up_and_is_followed_when_it_moves(self):
        old, new = self.cell(), self.cell()
        address = self.host("cell", old.listener.address)
        self.connect(address)
        self.names[address.removesuffix(":1")] = socket.gaierror(socket.EAI_AGAIN, "no name server answers")
        self.connect(address)
        self.host("cell", new.listener.address)
        old.listener.stop()
        self.connect(address)
        self.assertFalse(new.hellos.empty())

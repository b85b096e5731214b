import random
import unittest

from bastion import Placement, errors
from bastion._core import messages as m
from bastion._core.addresses import AddressBook
from bastion._core.connector import Connector
from bastion._core.monitor import Search
from bastion._core.protocol import NEVER, SECOND, Code

OURS = m.Welcome(cell="cell", cell_id=1, replicas=[m.Address("r:1")])
OTHER = m.Welcome(cell="cell", cell_id=2, error=m.Error(Code.INVALID, "this is another cell"))


class ConnectorTest(unittest.TestCase):
    def start(self, *given, placement=Placement.SPREAD):
        self.now, self.book = SECOND, AddressBook(given, placement, random.Random(1))
        self.connector = Connector(self.book, random.Random(1))

    def dial(self):
        while not (address := self.connector.next_address(self.now, has_session=True)):
            self.now = self.connector.deadline()
        return address

    def answer(self, address, welcome=OURS, outdated=False):
        return self.connector.answered(address, address, welcome, outdated=outdated)

    def open_session(self):
        address = self.dial()
        self.assertTrue(self.answer(address))
        self.book.keep_to(OURS)
        self.connector.renewed()
        return address

    def test_a_session_names_its_cell_to_every_server(self):
        self.start("a:1")
        self.open_session()
        for book in self.book, self.book.copy():
            self.assertEqual(book.hello("a:1", 9), m.Hello(version=1, cell="cell", session=9, cell_id=1))

    def test_a_session_takes_no_welcome_from_another_cell_or_from_none(self):
        self.start("a:1")
        self.open_session()
        self.connector.disconnected()
        self.assertFalse(self.answer(self.dial(), m.Welcome(cell="cell", cell_id=2, replicas=[m.Address("stranger:1")])))
        self.assertFalse(self.answer(self.dial(), m.Welcome(cell="cell")))
        self.assertEqual(self.book.round(), ["a:1", "r:1"])

    def test_a_learned_address_must_lead_to_the_cell_that_named_it(self):
        self.start("a:1")
        self.answer(self.dial())
        self.assertEqual((self.book.hello("a:1", 0).cell_id, self.book.hello("r:1", 0).cell_id), (0, 1))

    def test_only_a_majority_of_another_cell_is_a_reason_to_give_up(self):
        for strangers, gives_up in ({"a:1"}, False), ({"a:1", "b:1"}, True):
            self.start("a:1", "b:1", "c:1")
            self.open_session()
            self.connector.disconnected()
            for _ in range(9):
                address = self.dial()
                if address in strangers:
                    self.answer(address, OTHER)
                else:
                    self.connector.failed(address, ConnectionRefusedError())
            self.assertEqual(isinstance(self.connector.refusal, errors.Invalid), gives_up)

    def test_a_slow_handshake_is_given_longer_each_time_and_goes_on_beside_the_next(self):
        self.start("a:1", "b:1", "c:1")
        addresses, times = [], []
        for _ in range(3):
            addresses.append(self.dial())
            times.append(self.now / SECOND)
            self.connector.reached(self.now, addresses[-1])
        self.assertEqual([round(time - times[0], 3) for time in times], [0, 1, 2.5])
        self.assertEqual([self.answer(address) for address in addresses], [True, False, False])

    def test_a_firewall_that_hides_the_replicas_does_not_keep_a_client_long_from_its_proxy(self):
        self.start("proxy:1")
        self.book.learn_replicas([m.Address(f"r{i}:1") for i in range(5)])
        timeouts, tried = {}, self.now
        while self.now < 60 * SECOND:
            address = self.dial()
            timeouts[address] = self.now + (0 if address == "proxy:1" else 6 * SECOND)
            for ended in [address for address, at in timeouts.items() if at <= self.now]:
                self.connector.failed(ended, OSError(timeouts.pop(ended)))
            self.assertLess(self.now - tried, 2.5 * SECOND)
            tried = self.now if address == "proxy:1" else tried

    def test_a_search_tries_every_replica_that_the_proxy_cannot_reach(self):
        self.start("a:1")
        self.open_session()
        self.book.learn_replicas([m.Address(f"r{i}:1") for i in range(5)])
        self.connector.search(Search.REPLICA, ["r1:1", "r3:1", "stranger:1"])
        self.assertEqual({self.dial(), self.dial()}, {"r1:1", "r3:1"})
        self.assertEqual(self.connector.deadline(), NEVER)

    def test_a_hello_from_before_the_session_opened_is_not_used(self):
        self.start("a:1")
        self.assertFalse(self.answer(self.dial(), outdated=True))

    def test_a_search_replaces_the_connection_only_while_it_lasts_and_with_a_better_one(self):
        self.start("a:1")
        self.open_session()
        self.connector.search(Search.ANY_SERVER, [])
        address = self.dial()
        self.connector.search(Search.STOP, [])
        self.assertFalse(self.answer(address))
        for no_master in True, False:
            self.connector.search(Search.MASTER, [])
            self.assertEqual(self.answer(self.dial(), m.Welcome(cell_id=1, no_master=no_master)), not no_master)

    def test_placement_limits_moves(self):
        for placement, asked, draining in (
            (Placement.SPREAD, ["p:1"], ["p:1", "r:1"]),
            (Placement.STICKY, [], ["r:1"]),
            (Placement.PINNED, [], []),
        ):
            self.start("a:1", placement=placement)
            self.open_session()
            self.assertEqual(self.book.destinations(m.Move("p:1")), asked)
            self.assertEqual(self.book.destinations(m.Move("p:1", draining=True)), ["a:1", *draining])

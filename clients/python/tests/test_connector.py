"""Which cell a client uses. test_scenarios.py has how soon it is served."""

import itertools
import random
import unittest

from bastion import Placement, errors
from bastion._core import messages as m
from bastion._core.address import join_address
from bastion._core.addresses import AddressBook
from bastion._core.connector import Connector
from bastion._core.monitor import Search
from bastion._core.pace import Stage, Verb
from bastion._core.protocol import SECOND, Code

OURS = m.Welcome(cell="cell", cell_id=1, replicas=[m.Address("r:1")])
OTHER = m.Welcome(cell="cell", cell_id=2, error=m.Error(Code.INVALID, "this is another cell"))
LATEST = SECOND + 7 * SECOND // 2  # the clock starts at one second, and a silent address has 3.5


class InOrder(random.Random):
    """Leaves addresses in the order in which they were given."""

    def random(self):
        self.draws = getattr(self, "draws", 0) + 1
        return self.draws / 1e6


class ConnectorTest(unittest.TestCase):
    def start(self, *given, placement=Placement.SPREAD, looks_up=False):
        self.now, self.book, self.used = SECOND, AddressBook(given, placement), None
        self.connector = Connector(self.book, InOrder(1), looks_up=looks_up)

    def dial(self):
        """Return the next attempt to begin its handshake."""
        while True:
            verb, attempt = self.connector.next_action(self.now) or (None, None)
            if verb is None:
                self.now = self.connector.deadline()
            elif verb is Verb.CONNECT:
                self.connector.connected(self.now, attempt, attempt.address)
            elif verb is Verb.GREET:
                return attempt

    def answer(self, attempt, welcome=OURS):
        """Report whether the connection is used."""
        self.connector.answered(self.now, attempt, welcome)
        return self.connector.next_action(self.now) == (Verb.USE, attempt)

    def open_session(self, welcome=OURS):
        self.assertTrue(self.answer(self.dial(), welcome))
        self.connector.opened(self.now, OURS)

    def test_a_server_that_has_joined_no_cell_teaches_no_address_and_no_name(self):
        self.start("a:1")
        for _ in range(5):
            attempt = self.dial()
            self.assertEqual((attempt.address, attempt.hello.cell), ("a:1", ""))
            self.assertFalse(self.answer(attempt, m.Welcome(cell="stray", replicas=[m.Address("r:1")], proxies=["p:1"])))
        self.assertTrue(self.answer(self.dial()))

    def test_the_name_of_a_server_that_has_joined_no_cell_is_no_reason_to_give_up(self):
        for name in "stray", "cell.1":
            self.start("a:1", placement=Placement.PINNED)
            self.open_session()
            self.connector.disconnected(self.now)
            for _ in range(3):
                self.assertFalse(self.answer(self.dial(), m.Welcome(cell=name, error=OTHER.error)))
                self.assertIsNone(self.connector.refusal())

    def first_cell(self, given, servers, refuses, name="", delays=None, behind=None):
        """Return the id of the first cell that a new client would use, if any. Other addresses refuse it, or are silent.

        Some servers take so many seconds to answer. The address name:1 may stand for those behind it.
        """
        self.start(name + given[0], *given[1:], looks_up=behind is not None)
        due, self.greeted = {}, 0
        while self.now < 20 * SECOND:
            action = self.connector.next_action(self.now)
            if isinstance(action, str):
                self.connector.resolved(self.now, action, behind if action == "name:1" else [])
                continue
            verb, attempt = action or (None, min(due, key=due.get, default=None))
            if verb is Verb.USE:
                return attempt.welcome.cell_id
            if verb is Verb.CONNECT and attempt.address in servers:
                self.connector.connected(self.now, attempt, attempt.address)
            elif verb is Verb.CONNECT and refuses:
                self.connector.failed(self.now, attempt, ConnectionRefusedError())
            elif verb is Verb.PROBE and attempt.address in servers and not (delays or {}).get(attempt.address):
                self.connector.awake(attempt)
            elif verb is Verb.GREET:
                self.greeted += 1
                due[attempt] = self.now + int((delays or {}).get(attempt.address, 0) * SECOND)
            elif verb is None and attempt and due[attempt] <= self.now:
                del due[attempt]
                self.connector.answered(self.now, attempt, servers[attempt.address])
            elif verb is None:
                self.now = min([self.connector.deadline(), *due.values()])
        return None

    def test_a_new_client_uses_the_cell_that_most_of_its_addresses_lead_to(self):
        ours = m.Welcome(cell="cell", cell_id=1, replicas=[m.Address("a:1"), m.Address("b:1")])
        stray = m.Welcome(cell="other", cell_id=2, replicas=[m.Address("x:1")])
        for given, servers, want in (
            ("a:1 b:1 x:1", {"a:1": ours, "b:1": ours, "x:1": stray}, 1),
            ("a:1 b:1 x:1", {"a:1": ours, "x:1": stray}, 1),
            ("a:1 x:1", {"a:1": ours, "x:1": stray}, None),
            ("a:1 old:1 old:2", {"a:1": ours}, None),
            ("a:1 b:1 x:1", {"x:1": stray}, None),
        ):
            for order, refuses in itertools.product(itertools.permutations(given.split()), (True, False)):
                self.assertEqual(self.first_cell(order, servers, refuses), want, order)
                self.assertTrue(want is None or self.now <= LATEST)

    def test_a_cell_that_is_named_needs_only_one_address(self):
        servers = {"a:1": OURS, "x:1": m.Welcome(cell="other", cell_id=2), "y:1": m.Welcome(cell="other", cell_id=2)}
        for order, refuses in itertools.product(itertools.permutations(["a:1", "old:1", "x:1", "y:1"]), (True, False)):
            for name in "cell@", "0000000000000001@":
                self.assertEqual(self.first_cell(order, servers, refuses, name), 1, order)
                self.assertLessEqual(self.now, LATEST)

    def test_servers_with_no_cell_count_for_none(self):
        def server(name, cell_id, members):
            return m.Welcome(cell=name, cell_id=cell_id, replica="r", replicas=[m.Address(address) for address in members.split()])

        ours, empty = server("prod", 1, "a:1 b:1 c:1"), server("prod", 0, "a:1 b:1 c:1")
        for given, servers, want in (
            ("a:1 b:1 c:1 x:1", {"a:1": empty, "b:1": empty, "x:1": server("test", 2, "a:1 x:1")}, None),
            ("a:1 d:1", {"a:1": ours, "d:1": server("prod", 0, "d:1")}, 1),
            ("a:1 c:1", {"a:1": ours, "c:1": server("prod", 0, "a.test:1 b.test:1 c.test:1")}, 1),
            ("a:1 p:1 p:2", {"a:1": ours, "p:1": m.Welcome(cell="old"), "p:2": m.Welcome(cell="old")}, 1),
            ("a:1 b:1 c:1", {"a:1": ours, "b:1": empty, "c:1": empty}, 1),
            ("a:1 d:1", {"a:1": ours, "d:1": server("prod", 0, "a:1 old:1 d:1")}, 1),
            ("a:1 p:1 p:2", {"a:1": ours, "p:1": m.Welcome(), "p:2": m.Welcome()}, 1),
            ("a:1 b:1 x:1", {"a:1": ours, "x:1": server("test", 0, "x:1 y:1 z:1")}, 1),
        ):
            for order, refuses in itertools.product(itertools.permutations(given.split()), (True, False)):
                self.assertEqual(self.first_cell(order, servers, refuses, "prod@" if want else ""), want, order)

    def test_a_stray_of_the_same_name_is_not_believed_during_founding(self):
        empty = m.Welcome(cell="prod", replica="r", replicas=[m.Address("a:1"), m.Address("b:1")])
        stray = m.Welcome(cell="prod", cell_id=2, replicas=[m.Address("x:1")])
        used = self.first_cell(["a:1", "b:1", "x:1"], {"a:1": empty, "b:1": empty, "x:1": stray}, refuses=True)
        self.assertIsNone(used)

    def first_cell_in_time(self, servers, name=""):
        """Return the first cell that a new client would use, and when. Each server connects at once, and answers after so many seconds."""
        welcomes = {f"s{i}:1": m.Welcome(cell="cell", cell_id=cell_id) for i, (cell_id, _) in enumerate(servers)}
        used = self.first_cell(list(welcomes), welcomes, False, name, {f"s{i}:1": delay for i, (_, delay) in enumerate(servers)})
        return used, self.now / SECOND - 1

    def test_a_new_client_does_not_wait_for_each_hung_address_in_turn(self):
        well, hung = (1, 0), (1, 3600)
        for servers in [well] * 3 + [hung] * 6, [hung, well, hung] * 3, [well, hung] * 4:
            cell, took = self.first_cell_in_time(servers, "cell@")
            self.assertEqual(cell, 1)
            self.assertLessEqual(took, 3.5, servers)

    def test_slow_members_are_not_beaten_by_strays(self):
        for strays in 1, 2, 3, 4:
            self.assertEqual(self.first_cell_in_time([(2, 0)] * strays + [(1, 4.5)] * 5)[0], 1)

    def test_a_new_client_finds_the_addresses_that_are_not_hung(self):
        _, took = self.first_cell_in_time([(1, 3600)] * 6 + [(1, 0)] * 3, "cell@")
        self.assertLess(took, 5)

    def test_it_finds_them_in_a_bare_list_too(self):
        given = [f"s{i}:1" for i in range(9)]  # the cell lists them, since three answers are no majority
        servers = dict.fromkeys(given, m.Welcome(cell="cell", cell_id=1, live_proxies=given))
        self.assertEqual(self.first_cell(given, servers, refuses=False, delays=dict.fromkeys(given[:6], 3600)), 1)
        self.assertLess(self.now / SECOND - 1, 5)

    def test_each_server_behind_a_name_is_counted(self):
        ours, stray = m.Welcome(cell="cell", cell_id=1), m.Welcome(cell="cell", cell_id=2)
        fleet = m.Welcome(cell="cell", cell_id=1, live_proxies=[f"1.0.0.{i}:1" for i in range(200)])
        for given, behind, want in (  # the name leads to the first, and None is silent
            ("name:1", {"1.0.0.1": stray, "1.0.0.2": ours, "1.0.0.3": ours}, 1),
            ("name:1", {"1.0.0.1": stray, "::1": stray, "1.0.0.2": ours, "1.0.0.3": ours}, 1),
            ("name:1", {f"1.0.0.{i}": stray if i < 3 else ours for i in range(8)}, 1),
            ("name:1", {"1.0.0.1": stray, "1.0.0.2": ours}, None),
            ("name:1", {"1.0.0.1": ours, "1.0.0.2": None, "1.0.0.3": None}, None),
            ("name:1", {f"1.0.0.{i}": fleet for i in range(200)}, 1),
            ("name:1 a:1 b:1", {f"1.0.0.{i}": stray for i in range(5)}, None),
        ):
            named = {join_address(ip, 1): welcome for ip, welcome in behind.items()}
            servers = {"a:1": ours, "b:1": ours} | {address: welcome for address, welcome in named.items() if welcome}
            self.assertEqual(self.first_cell(given.split(), servers, False, behind=list(named)), want, behind)
            self.assertTrue(len(behind) < 200 or self.greeted == 3, self.greeted)
            self.assertTrue(want is None or self.now <= LATEST)

    def test_a_session_names_its_cell_to_every_server(self):
        self.start("a:1")
        self.open_session()
        for book in self.book, self.book.copy():
            self.assertEqual(book.hello(may_be_any_cell=True), m.Hello(version=2, cell="cell", cell_id=1))

    def test_a_session_takes_no_welcome_from_another_cell_or_from_none(self):
        self.start("a:1")
        self.open_session()
        self.connector.disconnected(self.now)
        self.assertFalse(self.answer(self.dial(), m.Welcome(cell="cell", cell_id=2, replicas=[m.Address("stranger:1")])))
        self.assertFalse(self.answer(self.dial(), m.Welcome(cell="cell")))
        self.assertEqual(self.book.addresses(), ["a:1", "r:1"])

    def test_a_learned_address_must_lead_to_the_cell_that_named_it(self):
        self.start("a:1")
        self.answer(self.dial())
        self.connector.disconnected(self.now)
        self.assertEqual({a.address: a.hello.cell_id for a in (self.dial(), self.dial())}, {"a:1": 0, "r:1": 1})

    def test_one_address_of_a_restoration_is_a_reason_to_give_up(self):
        for ancestors, gives_up in ([1, 2], True), ([], False), ([7, 8], False):
            self.start("0000000000000001@a:1", "b:1", "c:1")
            for _ in range(3):
                self.connector.answered(self.now, self.dial(), OURS)
            while self.connector.next_action(self.now):
                pass
            self.connector.opened(self.now, OURS)
            self.connector.disconnected(self.now)
            for _ in range(9):
                if self.book.replaced:  # it dials no more
                    break
                if (attempt := self.dial()).address == "a:1":
                    self.answer(attempt, m.Welcome(cell="cell.1", cell_id=1 << 40, ancestors=ancestors, error=OTHER.error))
                else:
                    self.connector.failed(self.now, attempt, ConnectionResetError())
            self.assertEqual(isinstance(self.connector.refusal(), errors.Invalid), gives_up)

    def test_a_hello_from_before_the_session_opened_is_not_used(self):
        self.start("0000000000000001@a:1", "b:1")
        slow = self.dial()
        quick = self.dial()
        self.assertFalse(self.answer(quick, m.Welcome(cell_id=1, no_master=True)))  # the other has the rest of the round
        while (action := self.connector.next_action(self.now)) is None or action[1].stage is Stage.PROBING:
            if action:
                self.connector.awake(action[1])
            else:
                self.now = self.connector.deadline()
        self.assertEqual(action, (Verb.USE, quick))
        self.connector.opened(self.now, OURS)
        self.assertEqual(self.connector.next_action(self.now), (Verb.CLOSE, slow))

    def test_a_search_replaces_the_connection_only_while_it_lasts_and_with_a_better_one(self):
        self.start("a:1")
        self.open_session()
        self.connector.search(Search.ANY_SERVER, [])
        attempt = self.dial()
        self.connector.search(Search.STOP, [])
        self.assertFalse(self.answer(attempt))
        for no_master in True, False:
            self.connector.search(Search.MASTER, [])
            self.assertEqual(self.answer(self.dial(), m.Welcome(cell_id=1, no_master=no_master)), not no_master)

    def test_a_zone_is_checked_and_named_in_each_hello(self):
        self.assertEqual(AddressBook("a:1", Placement.SPREAD, "\ufeffEU-1a\r\n").hello(may_be_any_cell=True).zone, "eu-1a")
        for zone in "a b", "a,b", "$ZONE", "zoné", "a" * 64:
            self.assertRaises(errors.Invalid, AddressBook, "a:1", Placement.SPREAD, zone)

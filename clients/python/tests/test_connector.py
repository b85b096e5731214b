import itertools
import random
import ssl
import unittest

from bastion import Placement, _tls, errors
from bastion._core import messages as m
from bastion._core.address import join_address
from bastion._core.addresses import AddressBook, Server
from bastion._core.connector import Connector
from bastion._core.monitor import Search
from bastion._core.protocol import NEVER, SECOND, Code

from . import knownbug

OURS = m.Welcome(cell="cell", cell_id=1, replicas=[m.Address("r:1")])
OTHER = m.Welcome(cell="cell", cell_id=2, error=m.Error(Code.INVALID, "this is another cell"))


def is_replica(address):
    return address.startswith("r")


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

    def test_a_server_that_has_joined_no_cell_teaches_no_address(self):
        self.start("a:1")
        for _ in range(5):
            self.assertEqual(self.dial(), "a:1")
            self.answer("a:1", m.Welcome(cell="cell", replicas=[m.Address("r:1")], proxies=["p:1"]))

    def test_the_name_of_a_server_that_has_joined_no_cell_is_not_kept(self):
        self.start("a:1")
        self.assertFalse(self.answer(self.dial(), m.Welcome(cell="stray")))
        self.assertEqual(self.book.hello("a:1", 0).cell, "")
        self.assertTrue(self.answer(self.dial()))

    def test_the_name_of_a_server_that_has_joined_no_cell_is_no_reason_to_give_up(self):
        for name in "stray", "cell.1":
            self.start("a:1", placement=Placement.PINNED)
            self.open_session()
            self.connector.disconnected()
            for _ in range(3):
                self.assertFalse(self.answer(self.dial(), m.Welcome(cell=name, error=OTHER.error)))
                self.assertIsNone(self.connector.refusal)

    def first_cell(self, given, servers, refuses, name=""):
        """Return the id of the first cell that a new client would use, if any. Other addresses refuse it, or are silent."""
        self.start(name + given[0], *given[1:])
        self.book.given = list(given)  # unshuffled
        while self.now < 10 * SECOND:
            address = self.connector.next_address(self.now, has_session=False)
            if address is None:
                self.now = max(self.now, self.connector.deadline())
            elif address in servers and self.answer(address, servers[address]):
                return servers[address].cell_id
            elif address not in servers and refuses:
                self.connector.failed(address, ConnectionRefusedError())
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
                self.assertTrue(want is None or self.now < 4 * SECOND)

    def test_a_cell_that_is_named_needs_only_one_address(self):
        servers = {"a:1": OURS, "x:1": m.Welcome(cell="other", cell_id=2), "y:1": m.Welcome(cell="other", cell_id=2)}
        for order, refuses in itertools.product(itertools.permutations(["a:1", "old:1", "x:1", "y:1"]), (True, False)):
            for name in "cell@", "0000000000000001@":
                self.assertEqual(self.first_cell(order, servers, refuses, name), 1, order)
                self.assertLess(self.now, 4 * SECOND)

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
        given = {f"s{i}:1": server for i, server in enumerate(servers)}
        self.start(name + ",".join(given))
        self.book.given, began, due = list(given), self.now, {}
        while self.now < began + 20 * SECOND:
            if address := self.connector.next_address(self.now, has_session=False):
                self.connector.reached(self.now, address)
                due[address] = self.now + int(given[address][1] * SECOND)
            elif due and min(due.values()) <= self.now:
                del due[address := min(due, key=due.get)]
                if self.answer(address, m.Welcome(cell="cell", cell_id=given[address][0])):
                    return given[address][0], (self.now - began) / SECOND
            else:
                self.now = max(self.now, min([self.connector.deadline(), *due.values()]))
        return None, 20

    def test_a_new_client_does_not_wait_for_each_hung_address_in_turn(self):
        well, hung = (1, 0), (1, 3600)
        for servers, within in ([well] * 3 + [hung] * 6, 2.5), ([hung, well, hung] * 3, 3.5), ([well, hung] * 4, 2.5):
            cell, took = self.first_cell_in_time(servers, "cell@")
            self.assertEqual(cell, 1)
            self.assertLess(took, within, servers)

    def test_slow_members_are_not_beaten_by_strays(self):
        for strays in 1, 2, 3, 4:
            self.assertEqual(self.first_cell_in_time([(2, 0)] * strays + [(1, 4.5)] * 5)[0], 1)

    def test_known_issue_a_new_client_waits_for_each_hung_address_until_one_answers(self):
        _, took = self.first_cell_in_time([(1, 3600)] * 6 + [(1, 0)] * 3)
        with knownbug.expect(self):
            self.assertLess(took, 5)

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
            self.start(*given.split())
            self.book.given = given.split()
            name = Server(next((ip, 1) for ip in behind), len(behind) - 1, tuple((ip, 1) for ip in behind))
            servers = {"name:1": next(iter(behind.values())), "a:1": ours, "b:1": ours} | {join_address(ip, 1): w for ip, w in behind.items()}
            used, greeted = None, 0
            while used is None and self.now < 4 * SECOND:
                address = self.connector.next_address(self.now, has_session=False)
                if address is None:
                    self.now = max(self.now, self.connector.deadline())
                elif welcome := servers[address]:
                    greeted += 1
                    if self.connector.answered(address, address, welcome, outdated=False, server=name if address == "name:1" else Server()):
                        used = welcome.cell_id
            self.assertEqual(used, want, behind)
            self.assertTrue(len(behind) < 200 or greeted == 1, greeted)

    def test_a_session_names_its_cell_to_every_server(self):
        self.start("a:1")
        self.open_session()
        for book in self.book, self.book.copy():
            self.assertEqual(book.hello("a:1", 9), m.Hello(version=2, cell="cell", session=9, cell_id=1))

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

    def test_only_a_majority_of_untrusted_servers_is_a_reason_to_give_up(self):
        error = ssl.SSLCertVerificationError()
        error.verify_message = "certificate has expired"
        for untrusted, gives_up in ({"a:1"}, False), ({"a:1", "b:1"}, True):
            self.start("a:1", "b:1", "c:1")
            for _ in range(9):
                address = self.dial()
                self.connector.failed(address, _tls.explain(error) if address in untrusted else ConnectionRefusedError())
            self.assertEqual(isinstance(self.connector.refusal, errors.PermissionDenied), gives_up)

    def test_each_server_behind_a_host_name_counts_as_if_it_were_listed(self):
        error = ssl.SSLCertVerificationError()
        error.verify_message = "certificate has expired"
        for ips, others, gives_up in (
            (["10.0.0.1"], 2, False),
            (["10.0.0.1", "fd00::1"], 2, False),
            (["10.0.0.1", "10.0.0.2"], 2, True),
            (["10.0.0.1"], 0, True),  # its other address is of the other family
        ):
            self.start("cell:1")
            for i in range(9):
                self.connector.failed(self.dial(), _tls.explain(error), Server((ips[i % len(ips)], 1), others))
            self.assertEqual(isinstance(self.connector.refusal, errors.PermissionDenied), gives_up, ips)

    def test_a_host_name_whose_servers_are_all_down_counts_for_each_of_them(self):
        error = ssl.SSLCertVerificationError()
        error.verify_message = "certificate has expired"
        for given in ["cell:1", "old:1", "old:2"], ["old:1", "old:2", "cell:1"]:
            self.start(*given)
            self.book.given = given  # unshuffled
            for _ in range(9):
                address = self.dial()
                if address == "cell:1":
                    self.connector.resolved(address, others=2)
                self.connector.failed(address, ConnectionRefusedError() if address == "cell:1" else _tls.explain(error))
                self.assertIsNone(self.connector.refusal)

    def test_a_search_tries_the_other_servers_of_the_present_host_name(self):
        for search in Search.MASTER, Search.ANY_SERVER:
            self.start("cell:1", placement=Placement.PINNED)
            self.assertTrue(self.connector.answered(self.dial(), "10.0.0.1:1", OURS, outdated=False, server=Server(("10.0.0.1", 1), 1)))
            self.connector.search(search, [])
            self.assertEqual(self.connector.next_address(self.now, has_session=True), "cell:1")
            self.assertTrue(self.connector.answered("cell:1", "10.0.0.2:1", OURS, outdated=False, server=Server(("10.0.0.2", 1), 1)))

    def test_one_address_of_a_restoration_is_a_reason_to_give_up(self):
        for name, gives_up in ("cell.1", True), ("other.1", False):
            self.start("a:1", "b:1", "c:1")
            self.open_session()
            self.connector.disconnected()
            for _ in range(9):
                if (address := self.dial()) == "a:1":
                    self.answer(address, m.Welcome(cell=name, cell_id=2, error=OTHER.error))
                else:
                    self.connector.failed(address, ConnectionRefusedError())
            self.assertEqual(isinstance(self.connector.refusal, errors.Invalid), gives_up)

    def begin_slow_handshakes(self):
        """Return the addresses of seven handshakes that are not answered, and how many seconds after the first each began."""
        self.start(*(f"p{i}:1" for i in range(7)))
        addresses, times = [], []
        for _ in range(7):
            addresses.append(self.dial())
            times.append(self.now / SECOND)
            self.connector.reached(self.now, addresses[-1])
        return addresses, [round(time - times[0], 3) for time in times]

    def test_a_slow_handshake_is_given_a_second_and_goes_on_beside_the_next(self):
        addresses, times = self.begin_slow_handshakes()
        self.assertEqual(times, [0, 1, 2, 3, 4, 5, 6])
        self.assertEqual([self.answer(address) for address in addresses], [True] + [False] * 6)

    def test_known_issue_a_client_whose_handshakes_are_all_slow_does_not_slow_down(self):
        _, times = self.begin_slow_handshakes()
        with knownbug.expect(self):
            self.assertEqual(times, [0, 1, 2, 3, 4, 5.5, 7.75])

    def test_a_hung_server_is_waited_for_once_though_it_has_a_name_and_a_number(self):
        self.start("one:1", "two:1", "10.0.0.1:1", "10.0.0.2:1")
        self.book.learn_replicas([m.Address("r:1")])
        self.book.is_replica = lambda address: False  # so that it comes last
        began = self.now
        while (address := self.dial()) != "r:1":
            self.connector.reached(self.now, address, ("10.0.0.1" if address in ("one:1", "10.0.0.1:1") else "10.0.0.2", 1))
        self.assertLess(self.now - began, 2.5 * SECOND)

    def open_among_many(self):
        """Open a session at one of thirty proxies, which tells of five replicas."""
        self.start(*(f"p{i}:1" for i in range(30)))
        self.open_session()
        self.book.learn_replicas([m.Address(f"r{i}:1") for i in range(5)])

    def time_to_dial(self, wanted, *, hung):
        """Return how long it takes to dial a wanted address, if the others accept connections and hang, or else are silent."""
        began = self.now
        while not wanted(address := self.dial()):
            self.assertLess(self.now - began, 30 * SECOND)
            if hung:
                self.connector.reached(self.now, address)
        return (self.now - began) / SECOND

    def test_the_replicas_come_next_after_two_silent_addresses(self):
        self.open_among_many()
        self.connector.disconnected()
        self.assertLess(self.time_to_dial(is_replica, hung=False), 0.5)

    def test_every_proxy_and_a_minority_of_replicas_hang(self):
        self.open_among_many()
        self.connector.disconnected()
        replicas = []
        self.assertLess(self.time_to_dial(lambda a: is_replica(a) and (replicas.append(a) or len(replicas) == 3), hung=True), 4.1)

    def test_replicas_that_are_still_hung_after_an_outage_are_soon_passed(self):
        for outage in range(5 * SECOND, 60 * SECOND, SECOND // 3):
            self.start(*(f"r{i}:1" for i in range(5)))
            ends, pending = self.now + outage, {}  # each attempt, with when it times out
            while self.now < ends or all(address < "r2:1" for address in pending):
                if address := self.connector.next_address(self.now, has_session=True):
                    self.connector.reached(self.now, address)
                    pending[address] = self.now + 6 * SECOND
                    continue
                self.now = min(self.connector.deadline(), *pending.values(), ends if self.now < ends else NEVER)
                for address in [address for address, until in pending.items() if until <= self.now]:
                    del pending[address]
                    self.connector.failed(address, TimeoutError())
            self.assertLess(self.now - ends, 4 * SECOND, outage)

    def test_refusals_send_nobody_to_the_replicas(self):
        self.open_among_many()
        self.connector.disconnected()
        for _ in range(30):
            self.assertFalse(is_replica(address := self.dial()))
            self.connector.failed(address, ConnectionRefusedError())

    def test_the_search_from_a_silent_proxy_covers_every_address(self):
        self.open_among_many()
        self.connector.search(Search.ANY_SERVER, [])
        dialled = set()
        while self.connector.deadline() != NEVER:
            dialled.add(self.dial())
        self.assertEqual(len(dialled), 29 + 6)  # with the replica of the first welcome

    def test_an_idle_client_in_a_long_outage_tries_only_enough_replicas_to_meet_a_majority(self):
        self.open_among_many()
        self.connector.search(Search.FEW_REPLICAS, ["r0:1", "r1:1", "r2:1"])
        self.assertTrue(is_replica(address := self.dial()))
        self.assertFalse(self.answer(address, m.Welcome(cell_id=1, no_master=True)))
        self.assertEqual(self.connector.deadline(), NEVER)

    def test_an_idle_client_searches_past_replicas_that_refuse_it_or_hang_up(self):
        self.open_among_many()
        self.connector.search(Search.FEW_REPLICAS, ["r0:1", "r1:1", "r2:1"])
        self.connector.failed(self.dial(), ConnectionRefusedError())
        self.assertNotEqual(self.connector.deadline(), NEVER)
        self.connector.reached(self.now, address := self.dial())
        self.connector.failed(address, ConnectionResetError())
        self.assertNotEqual(self.connector.deadline(), NEVER)
        self.assertTrue(self.answer(self.dial()))

    def test_an_idle_client_searches_past_replicas_that_it_cannot_reach(self):
        self.open_among_many()
        self.connector.search(Search.FEW_REPLICAS, ["r0:1", "r1:1", "r2:1"])
        self.dial()  # which stays silent
        self.assertNotEqual(self.connector.deadline(), NEVER)
        self.connector.failed(self.dial(), OSError("no route to host"))
        self.assertNotEqual(self.connector.deadline(), NEVER)
        self.assertTrue(self.answer(self.dial()))

    def test_a_move_does_not_end_at_a_proxy_that_has_no_master(self):
        for no_master in True, False:
            self.start("a:1")
            self.open_session()
            self.connector.move(self.now, m.Move("p:1"))
            self.assertEqual(self.answer(self.dial(), m.Welcome(cell_id=1, addr="p:1", no_master=no_master)), not no_master)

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

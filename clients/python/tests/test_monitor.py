"""When a session searches for another proxy, and when it leaves its own."""

from bastion._core.monitor import Search
from bastion._core.protocol import SECOND

from .test_session import SessionTest


class Monitor(SessionTest):
    def tick_wants_another(self):
        return self.step(self.session.tick) or self.session.monitor.search_request is Search.NEW_CONNECTION

    def run_until_it_leaves(self, on_ping=lambda: None):
        """Return how many seconds that takes, and when it first searched."""
        began, searched = self.now, None
        while not self.tick_wants_another():
            if self.session.monitor.search_request is Search.ANY_SERVER:
                searched = searched or (self.now - began) / SECOND
            if any(frame.ping for frame in self.frames):
                on_ping()
            self.frames.clear()
            self.now = max(self.now + 1, self.session.deadline())
        return (self.now - began) / SECOND, searched

    def test_a_call_to_a_hung_proxy_searches_early_and_then_leaves(self):
        self.read("/f")
        self.assertEqual(self.run_until_it_leaves(), (0.9, 0.3))

    def test_a_silent_proxy_is_kept_until_there_is_another_connection(self):
        self.read("/f")
        for _ in range(36):
            self.now += SECOND // 10
            self.assertFalse(self.step(self.session.tick))
        self.assertIs(self.session.monitor.search_request, Search.NEW_CONNECTION)
        self.receive(pong=True)
        self.assertIs(self.session.monitor.search_request, Search.STOP)

    def test_a_connection_is_kept_through_a_stall_while_another_is_dialled(self) -> None:
        for tenth in range(500):
            self.now += SECOND // 10
            self.assertFalse(self.step(self.session.tick))
            if tenth > 200:
                self.receive(pong=True, no_master=True, cut_off=True)
        self.assertIs(self.session.monitor.search_request, Search.NEW_CONNECTION)

    def seconds_until_it_hangs_up(self, sockets_last: int) -> float:
        began = self.now
        self.session.monitor._has_spare_socket = lambda: self.now < began + sockets_last
        while self.now < began + 50 * SECOND and not self.step(self.session.tick):
            self.now = max(self.now + 1, self.session.deadline())
        return (self.now - began) / SECOND

    def test_with_no_spare_socket_it_hangs_up_in_order_to_dial(self) -> None:
        self.assertLess(self.seconds_until_it_hangs_up(0), 12)

    def test_it_hangs_up_if_sockets_run_short_later(self) -> None:
        self.assertAlmostEqual(self.seconds_until_it_hangs_up(20 * SECOND), 21.5, delta=1.5)

    def test_only_a_renewal_stops_the_search_that_is_to_save_the_lease(self):
        self.session.monitor._conn.renewal_timeout = 3 * SECOND
        self.run_until_it_leaves(lambda: self.receive(pong=True))
        self.receive(pong=True)
        self.assertTrue(self.session.monitor.up)
        self.assertIs(self.session.monitor.search_request, Search.NEW_CONNECTION)

    def test_a_proxy_that_answers_is_left_only_as_the_lease_nears_its_end(self):
        left, searched = self.run_until_it_leaves(lambda: self.receive(pong=True))
        self.assertTrue(5 < left <= 10 and searched is None, (left, searched))

    def test_a_proxy_with_no_master_is_left_sooner(self):
        left, _ = self.run_until_it_leaves(lambda: self.receive(pong=True, no_master=True))
        self.assertTrue(1.5 < left <= 5.5, left)

    def test_a_proxy_that_says_to_stay_is_left_only_once_it_hangs(self):
        hangs_at = self.now + 30 * SECOND
        left, searched = self.run_until_it_leaves(lambda: self.now < hangs_at and self.receive(pong=True, no_master=True, outage=True, stay=True))
        self.assertTrue(30 < left <= 35 and searched is None, (left, searched))

    def test_a_busy_proxy_is_pinged_later_and_left_no_later(self):
        self.receive(pong=True, busy=True)
        began, pinged = self.now, []
        self.read("/f")
        left, _ = self.run_until_it_leaves(lambda: pinged.append((self.now - began) / SECOND))
        self.assertEqual((pinged[0], left), (1.9, 5.2))

    def test_a_call_searches_in_time_though_its_proxy_has_been_busy(self):
        self.receive(pong=True, busy=True)
        self.read("/f")
        self.assertLessEqual(self.run_until_it_leaves()[1], 4.2)

    def test_a_call_leaves_a_congested_proxy_only_twice(self):
        self.read("/f")
        for want in Search.MASTER, Search.MASTER, None:
            self.receive(pong=True, congested=True)
            self.assertIs(self.session.monitor.search_request, want)
            self.session.monitor.search_request = None
            self.step(self.session.connected)

    def test_an_idle_session_searches_less_in_a_long_outage(self):
        began, searches = self.now, {Search.REPLICA: [], Search.FEW_REPLICAS: [], None: []}
        while self.now - began < 50 * SECOND:
            if self.tick_wants_another():
                self.step(self.session.connected)
            if any(frame.ping for frame in self.frames):
                self.receive(pong=True, no_master=True, outage=True, cut_off=True)
            self.frames.clear()
            searches[self.session.monitor.search_request].append((self.now - began) / SECOND)
            self.session.monitor.search_request = None
            self.now = max(self.now + 1, self.session.deadline())
        self.assertLess(max(searches[Search.REPLICA], default=0), 8.5)
        self.assertTrue(7 <= len(searches[Search.FEW_REPLICAS]) <= 15, searches[Search.FEW_REPLICAS])

    def test_a_client_whose_every_timer_is_late_leaves_a_proxy_that_renews_nothing(self):
        began = self.now
        while not self.tick_wants_another():
            if any(frame.ping for frame in self.frames):
                self.receive(pong=True)
            self.frames.clear()
            self.now = max(self.now, self.session.deadline()) + SECOND
            self.session.monitor.ran_late(self.now, SECOND)
            self.assertLess(self.now - began, 12 * SECOND)

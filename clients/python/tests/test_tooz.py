"""What tooz's own tests do not try: the loss of a session, and a fork. python_test.go runs those."""

import contextlib
import gc
import importlib.util
import json
import os
import threading
import unittest
from concurrent import futures
from unittest import mock
from urllib import parse

import bastion
from bastion import _clock, election
from bastion._core.protocol import SECOND

from . import knownbug
from .cell import PATIENCE, Cell, eventually, needs_cell


@needs_cell
@unittest.skipUnless(importlib.util.find_spec("tooz"), "tooz is not installed")
class ToozCase(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1")

    def start(self, member, identity="", **options):
        from bastion.tooz import BastionDriver

        driver = BastionDriver(member, parse.urlsplit(f"bastion://{identity}{self.cell.addresses}/{self.id()}"), options)
        driver.start()
        self.addCleanup(driver.stop)
        return driver

    def lose_session(self, driver):
        """End the session at once. To the driver that is the same as an expiry."""
        driver.client().close()

    def jeopardy(self, driver):
        """Return a patch under which the session's lease has run out by its own clock."""
        session = driver.client()._driver
        state = session.state
        return mock.patch.object(session, "state", lambda *status: state() if state().final else bastion.State.JEOPARDY)


class ToozTest(ToozCase):
    def test_the_url_names_its_cell(self):
        import tooz.coordination

        status = json.loads(self.cell.command("status", "--json"))
        for identity in status["cell"], status["address"].partition("@")[0]:
            self.assertEqual(list(self.start(b"a", identity + "@").get_groups().get()), [])
        with self.assertRaises(tooz.coordination.ToozConnectionError):
            self.start(b"a", "another@", timeout=["0.5"])

    def test_nothing_is_kept_of_a_group_that_was_left(self) -> None:
        driver = self.start(b"a")
        for group in b"x", b"y":
            driver.join_group_create(group)
            driver.leave_group(group).get()

        def is_empty() -> bool:
            gc.collect()
            return not driver._mutexes and not driver._last_changes

        eventually(is_empty)

    def test_the_url_chooses_a_grace_period(self):
        self.assertEqual(self.start(b"a", grace=["7"])._client.grace, 7)

    def test_a_waiter_that_has_lost_the_right_to_write_has_not_timed_out(self):
        import tooz

        from bastion._tooz_calls import tooz_errors

        with self.assertRaises(tooz.ToozError) as raised, tooz_errors():
            raise bastion.errors.PermissionDeniedInDoubt("no")
        self.assertIs(type(raised.exception), tooz.ToozError)

    def test_a_heartbeat_recovers_the_groups_of_a_lost_session_but_not_its_locks(self):
        a, b = self.start(b"../a"), self.start(b"b")
        a.join_group_create(b"..", {"weight": 2})
        lock = a.get_lock("lock")
        self.assertTrue(lock.acquire() and lock.is_still_owner())
        self.cell.command("evict", str(a.client().session_id))
        eventually(lambda: not lock.is_still_owner() and not b.get_members(b"..").get())
        eventually(lambda: a.heartbeat() and b.get_members(b"..").get() == {b"../a"})
        self.assertEqual(b.get_member_capabilities(b"..", b"../a").get(), {"weight": 2})
        self.assertFalse(lock.release())

    def test_a_group_that_was_left_is_not_joined_again_however_it_was_named(self):
        driver = self.start(b"a")
        driver.join_group_create(b"group")
        driver.leave_group("group").get()
        self.lose_session(driver)
        driver.heartbeat()
        self.assertEqual(driver.get_members(b"group").get(), set())

    def test_a_leader_stands_down_however_its_group_was_named(self):
        driver = self.start(b"a")
        driver.watch_elected_as_leader(b"group", lambda event: None)
        driver.run_watchers()
        self.assertTrue(driver.stand_down_group_leader("group"))
        self.assertIsNone(driver.get_leader(b"group").get())

    def test_a_candidate_whose_session_is_replaced_just_as_it_wins_campaigns_again(self):
        driver, campaign = self.start(b"a"), election.campaign
        driver.watch_elected_as_leader(b"group", lambda event: None)

        def win_and_lose(*args, **kwargs):
            term = campaign(*args, **kwargs)
            self.lose_session(driver)
            driver.heartbeat()  # as another thread might
            return term

        with mock.patch.object(election, "campaign", win_and_lose):
            driver.run_elect_coordinator()
        driver.run_elect_coordinator()
        self.assertEqual(driver.get_leader(b"group").get(), b"a")
        self.assertTrue(driver.stand_down_group_leader(b"group"))

    def test_a_campaign_is_not_won_if_the_lease_has_run_out_by_the_time_the_address_is_published(self):
        driver, publish = self.start(b"a"), election.Term.publish
        with contextlib.ExitStack() as stack:

            def publish_late(*args, **kwargs):
                publish(*args, **kwargs)
                stack.enter_context(self.jeopardy(driver))
                threading.Timer(0.1, self.lose_session, [driver]).start()

            stack.enter_context(mock.patch.object(election.Term, "publish", publish_late))
            self.assertRaises(bastion.Error, election.campaign, driver.client(), "/" + self.id(), "a")

    def test_no_hook_is_told_of_a_term_that_has_been_lost(self):
        driver, told = self.start(b"a"), []
        driver.watch_elected_as_leader(b"group", lambda event: told or self.lose_session(driver))
        driver.watch_elected_as_leader(b"group", told.append)
        driver.run_watchers()
        self.assertEqual(told, [])
        told.append("next term")
        driver.run_watchers()
        self.assertEqual(len(told), 2)

    def test_a_jeopardy_between_two_hooks_ends_no_term(self):
        driver, told = self.start(b"a"), []
        with contextlib.ExitStack() as stack:
            driver.watch_elected_as_leader(b"group", lambda event: stack.enter_context(self.jeopardy(driver)))
            driver.watch_elected_as_leader(b"group", told.append)
            driver.run_elect_coordinator()
        self.assertEqual(told, [])
        driver.run_elect_coordinator()
        driver.run_elect_coordinator()
        self.assertEqual(len(told), 1)
        self.assertEqual(driver.get_leader(b"group").get(), b"a")

    def test_a_leader_that_has_lost_its_session_has_nothing_to_stand_down_from(self):
        driver = self.start(b"a")
        driver.watch_elected_as_leader(b"group", lambda event: None)
        driver.run_watchers()
        self.lose_session(driver)
        self.assertFalse(driver.stand_down_group_leader(b"group"))

    def test_a_group_whose_join_timed_out_but_took_effect_is_joined_again(self):
        from tooz import coordination

        driver = self.start(b"a")
        driver.create_group(b"group").get()
        create = driver.client().create

        def lose_the_answer(*args, **kwargs):
            create(*args, **kwargs)
            raise bastion.UnknownOutcome("no answer")

        with mock.patch.object(driver.client(), "create", lose_the_answer):
            self.assertRaises(coordination.OperationTimedOut, driver.join_group(b"group").get)
        self.assertRaises(coordination.MemberAlreadyExist, driver.join_group(b"group").get)
        self.lose_session(driver)
        driver.heartbeat()
        self.assertEqual(driver.get_members(b"group").get(), {b"a"})

    def test_a_group_that_is_left_while_a_heartbeat_joins_it_again_stays_left(self):
        driver = self.start(b"a")
        driver.join_group_create(b"group")
        self.lose_session(driver)
        write, writing, go_on = driver.client().write, threading.Event(), threading.Event()

        def slow_write(*args, **kwargs):  # as if it waited for a dead cacher of the group
            writing.set()
            go_on.wait(PATIENCE)
            return write(*args, **kwargs)

        with mock.patch.object(driver.client(), "write", slow_write), futures.ThreadPoolExecutor(2) as threads:
            beat = threads.submit(driver.heartbeat)
            self.assertTrue(writing.wait(PATIENCE))
            futures.wait([threads.submit(driver.leave_group, b"group")], timeout=0.5)  # it may rightly wait for the heartbeat
            go_on.set()
            beat.result()
        self.assertEqual(driver.get_members(b"group").get(), set())

    def test_a_change_of_membership_that_timed_out_does_not_undo_a_later_one(self):
        import tooz

        def rejoin(driver):
            driver.join_group(b"group").get()
            self.lose_session(driver)
            return driver.heartbeat

        for method, prepare, later, members in (
            ("write", rejoin, "leave_group", set()),
            ("create", lambda driver: lambda: driver.join_group(b"group").get(), "leave_group", set()),
            ("delete", lambda driver: lambda: driver.leave_group(b"group").get(), "join_group", {b"delete"}),
        ):
            with self.subTest(method), futures.ThreadPoolExecutor(1) as cell:
                driver, thawed = self.start(method.encode()), threading.Event()
                with contextlib.suppress(tooz.ToozError):
                    driver.create_group(b"group").get()
                earlier = prepare(driver)
                change, sent = getattr(driver.client(), method), []

                def delayed(*args, timeout=None, change=change, sent=sent, thawed=thawed, **kwargs):
                    """Wait as if for a frozen cacher of the group. The change is made even if its caller has given up."""
                    sent.append(cell.submit(lambda: thawed.wait(PATIENCE) and change(*args, **kwargs)))
                    if not futures.wait(sent, timeout).done:
                        raise bastion.UnknownOutcome("no answer")
                    return sent[0].result()

                def later_is_settled(driver=driver, later=later):
                    try:
                        getattr(driver, later)(b"group").get()
                    except tooz.coordination.OperationTimedOut:
                        return False
                    except tooz.coordination.MemberNotJoined:
                        pass
                    return True

                driver.timeout = 0.3
                with mock.patch.object(driver.client(), method, delayed):
                    while not sent:  # a slow machine may use up the timeout before the change
                        self.assertRaises(tooz.coordination.OperationTimedOut, earlier)
                settled = later_is_settled()
                thawed.set()
                futures.wait(sent)
                driver.timeout = PATIENCE
                self.assertTrue(settled or later_is_settled())
                self.assertEqual(driver.get_members(b"group").get(), members)

    def test_a_leave_is_not_acknowledged_while_a_lost_session_keeps_the_member_listed(self):
        from tooz import coordination

        driver = self.start(b"a")
        driver.join_group_create(b"group")
        lost = driver.client()
        self.addCleanup(lost.close)
        driver._client = self.cell.connect()  # and the cell keeps the old session, as a new master does
        driver.timeout = 0.5
        for _ in range(2):
            self.assertRaises(coordination.OperationTimedOut, driver.leave_group(b"group").get)
        driver.timeout, watch = PATIENCE, driver.client().watch

        def watch_and_end_the_session(*args, **kwargs):
            watcher = watch(*args, **kwargs)
            lost.close()
            return watcher

        with mock.patch.object(driver.client(), "watch", watch_and_end_the_session):
            driver.leave_group(b"group").get()
        driver.heartbeat()
        self.assertEqual(driver.get_members(b"group").get(), set())

    def test_a_heartbeat_does_not_write_old_capabilities_over_new(self):
        import tooz

        driver = self.start(b"a")
        driver.join_group_create(b"group", "old")
        self.lose_session(driver)
        write, writing, go_on = driver.client().write, threading.Event(), threading.Event()

        def slow_first_write(*args, **kwargs):
            if not writing.is_set():
                writing.set()
                go_on.wait(PATIENCE)
            return write(*args, **kwargs)

        def join_and_update():
            with contextlib.suppress(tooz.ToozError):
                driver.join_group(b"group", "new").get()
            driver.update_capabilities(b"group", "new").get()

        with mock.patch.object(driver.client(), "write", slow_first_write), futures.ThreadPoolExecutor(2) as threads:
            beat = threads.submit(driver.heartbeat)
            self.assertTrue(writing.wait(PATIENCE))
            update = threads.submit(join_and_update)
            futures.wait([update], timeout=0.5)  # it may rightly wait for the heartbeat
            go_on.set()
            beat.result(), update.result()
        self.assertEqual(driver.get_member_capabilities(b"group", b"a").get(), "new")

    def test_an_update_that_timed_out_but_took_effect_outlasts_its_session(self):
        from tooz import coordination

        driver = self.start(b"a")
        driver.join_group_create(b"group", "old")
        write = driver.client().write

        def lose_the_answer(*args, **kwargs):
            write(*args, **kwargs)
            raise bastion.UnknownOutcome("no answer")

        with mock.patch.object(driver.client(), "write", lose_the_answer):
            self.assertRaises(coordination.OperationTimedOut, driver.update_capabilities(b"group", "new").get)
        self.lose_session(driver)
        driver.heartbeat()
        self.assertEqual(driver.get_member_capabilities(b"group", b"a").get(), "new")

    def test_the_steps_of_a_call_share_its_timeout(self):
        driver = self.start(b"a")
        real, timeouts = driver._client, []

        class SlowClient:
            """Each call takes a second, by a clock that only this thread sees."""

            state = bastion.State.EXPIRED

            def __getattr__(self, name):
                def call(*args, timeout, **kwargs):
                    timeouts.append(timeout)
                    return working if name == "reopen" else mock.Mock()

                return call

        working = SlowClient()
        working.state = bastion.State.SAFE
        now, thread = _clock.now, threading.get_ident()
        self.addCleanup(setattr, driver, "_client", real)
        # A change of membership has no timeout of its own, so that of the wait for it stands in.
        waits = mock.patch("bastion.tooz._in_background", lambda call: mock.Mock(result=lambda timeout: call(timeout=timeout)))
        with waits, mock.patch.object(_clock, "now", lambda: len(timeouts) * SECOND if threading.get_ident() == thread else now()):
            for call in driver.create_group, driver.delete_group, driver.join_group, lambda group: driver.update_capabilities(group, ""):
                driver._client = SlowClient()
                timeouts.clear()
                call(b"group").get()
                self.assertEqual(timeouts, [driver.timeout - step for step in range(len(timeouts))])
                self.assertGreater(len(timeouts), 1)

    def test_an_endless_timeout_is_not_taken_for_none_at_all(self):
        from bastion._tooz_calls import wait_for

        self.assertEqual(wait_for(_clock.deadline(float("inf"))), threading.TIMEOUT_MAX)

    def test_a_stop_during_the_replacement_of_a_session_leaves_none_open(self):
        import tooz

        driver = self.start(b"a")
        lost = driver.client()
        self.lose_session(driver)
        replacement = lost.reopen()
        self.addCleanup(replacement.close)
        with mock.patch.object(lost, "reopen", lambda timeout: (driver.stop(), replacement)[1]):
            self.assertRaises(tooz.ToozError, driver.get_lock(b"lock").acquire)
        self.assertIs(replacement.state, bastion.State.CLOSED)
        driver.start()

    def test_a_stop_ends_a_heart_that_cannot_replace_its_session(self):
        driver = self.start(b"a")
        lost, reopening = driver.client(), threading.Event()
        self.lose_session(driver)

        def reopen_in_an_outage(timeout):
            reopening.set()
            driver.heart._dead.wait(PATIENCE)
            raise bastion.Unavailable("no session")

        with futures.ThreadPoolExecutor(1) as threads, mock.patch.object(lost, "reopen", reopen_in_an_outage):
            driver.heart.start()
            self.assertTrue(reopening.wait(PATIENCE))
            threads.submit(driver.stop).result(PATIENCE)
        driver.start()

    def test_a_call_does_not_outlast_its_timeout_behind_another_that_is_replacing_the_session(self):
        from tooz import coordination

        driver = self.start(b"a")
        lost, reopening, go_on = driver.client(), threading.Event(), threading.Event()
        self.lose_session(driver)
        driver.timeout = 0.1

        def reopen_in_an_outage(timeout):
            reopening.set()
            go_on.wait(PATIENCE)
            raise bastion.Unavailable("no session")

        with mock.patch.object(lost, "reopen", reopen_in_an_outage), futures.ThreadPoolExecutor(2) as threads:
            threads.submit(driver.get_groups)
            self.assertTrue(reopening.wait(PATIENCE))
            done, _ = futures.wait([threads.submit(driver.get_groups)], timeout=10)
            go_on.set()
        self.assertTrue(done)
        self.assertRaises(coordination.OperationTimedOut, done.pop().result().get)

    def test_members_share_all_the_work_however_their_ids_are_given(self):
        drivers = [self.start(member) for member in ("a", b"b", "\u00e5")]
        rings = [driver.join_partitioned_group("group") for driver in drivers]
        for driver in drivers:
            driver.run_watchers()
        self.assertEqual({sum(ring.belongs_to_self(job) for ring in rings) for job in range(100)}, {1})

    def test_names_come_back_as_the_members_id_was_given(self):
        text, raw, joined = self.start("a"), self.start(b"\xff"), []
        text.create_group("group").get()
        text.watch_join_group("group", lambda event: joined.append(event.member_id))
        text.watch_elected_as_leader("group", lambda event: None)
        text.join_group("group", {"weight": 2}).get()
        text.run_watchers()
        raw.join_group("group").get()
        self.assertEqual((joined, text.get_leader("group").get(), text.get_groups().get()), (["a"], "a", {"group"}))
        self.assertEqual(text.get_members_with_capabilities("group").get(), {"a": {"weight": 2}, b"\xff": None})
        self.assertEqual(raw.get_members("group").get(), {b"a", b"\xff"})
        self.assertTrue("group" in raw.get_groups().get() and b"group" in text.get_groups().get())

    def test_a_long_name_beyond_ascii_is_limited_by_its_own_size(self):
        import tooz

        name = "\u6771" * 80 + "/ %41"
        driver = self.start(name)
        driver.join_group_create(name)
        self.assertEqual(driver.get_members(name).get(), {name})
        with driver.get_lock(name):
            self.assertFalse(driver.get_lock(name.encode()).acquire(blocking=False))
        self.assertRaisesRegex(tooz.ToozError, "takes 258 bytes", driver.get_lock, "\u6771" * 86)

    def test_a_lock_may_have_any_name_of_up_to_255_bytes(self) -> None:
        driver, other = self.start(b"a"), self.start(b"b")
        for name in b"/" * 255, b"mount-nas:" + b"/volume" * 28, b"\xff" * 255:
            with driver.get_lock(name):
                self.assertFalse(other.get_lock(name).acquire(blocking=False))
                self.assertTrue(other.get_lock(name[:-1]).acquire(blocking=False))

    def test_known_issue_a_group_with_many_slashes_is_refused(self) -> None:
        import tooz

        driver, refusal = self.start(b"a"), None
        try:
            driver.create_group(b"/volume" * 30).get()
        except tooz.ToozError as error:
            self.assertIn("takes 270 bytes", str(error))
            refusal = error
        with knownbug.expect(self):
            self.assertIsNone(refusal)

    def test_a_lock_has_the_path_that_earlier_releases_give_it(self):
        with self.start(b"a").get_lock("z\u00fcrich: a") as lock:
            self.assertEqual(lock.sequencer.path, f"/{self.id()}/locks/z%C3%BCrich%3A%20a")

    def test_no_option_is_dropped(self):
        import tooz

        from bastion.tooz import BastionDriver

        def make(query, **keywords):
            url = parse.urlsplit(f"bastion://{self.cell.addresses}?{query}")
            return BastionDriver(b"a", url, {**parse.parse_qs(url.query), **{name: [value] for name, value in keywords.items()}})

        for query, complaint in {
            "cert=/etc/bastion": "no option 'cert'; there are certs",
            "lock_timeout=5": "no option",
            "certs=": "no value",
            "certs": "no value",
            "certs=a&certs=b": "twice",
            "lease=3s": "seconds",
            "lease=3;certs=a": "seconds",
            "timeout=-1": "seconds",
            "principal=a#b&certs=a": "%23",
        }.items():
            self.assertRaisesRegex(tooz.ToozError, complaint, make, query)
        self.assertRaisesRegex(tooz.ToozError, "no option", make, "", cert="a")
        self.assertEqual(make("timeout=3&lease=4", timeout=5, lock_timeout=60).timeout, 5)

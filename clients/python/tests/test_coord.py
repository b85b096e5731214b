import os
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import bastion
from bastion import _barrier, _clock, coord, election, errors, op

from .cell import PATIENCE, Cell, eventually, needs_cell

TIMED_OUT = (bastion.Unavailable, bastion.UnknownOutcome, bastion.Overloaded)  # by what was under way


@needs_cell
class CoordTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=3", "--proxies=0")

    def test_results_times_and_writer(self):
        client, began = self.cell.connect(), time.time()
        made = client.transact(op.add("/n", -2), op.create_sequential("/s/", "a", parents=True), op.create_sequential("/s/"), op.add("/n"))
        self.assertEqual(made.sums, (-2, -1))
        self.assertEqual(list(made.paths), ["/s/" + name for name in client.list("/s").names])
        self.assertEqual(self.cell.command("add", "/n", "5"), "4\n")
        self.assertEqual(coord.Counter(client, "/n").value(), 4)
        self.assertRaises(bastion.Invalid, client.add, made.paths[0])
        self.assertRaises(bastion.Invalid, coord.Counter(client, made.paths[0]).value)
        stat = client.stat("/n")
        self.assertAlmostEqual(stat.created, began, delta=10 * PATIENCE)
        self.assertEqual((stat.writer, client.stat("/").modified), ("anonymous", None))

    def test_an_item_returns_to_its_place(self):
        ends, stays = (coord.Queue(self.cell.connect(), "/returns") for _ in range(2))
        ends.put("first")
        ends.put("second")
        lost = ends.take()
        with self.assertRaises(KeyError), stays.take() as second:
            self.assertRaises(bastion.Unavailable, stays.take, timeout=0.1)
            raise KeyError
        second.release()
        ends.client.close()
        self.assertFalse(lost.held)
        for data in b"first", b"second":
            with stays.take(timeout=PATIENCE) as item:
                self.assertEqual(item.data, data)
                self.assertRaises(bastion.Conflict, second.done)
        self.assertEqual(stays.client.list("/returns").names, [])

    def test_a_take_passes_the_items_that_others_have_turns_for_while_more_are_free(self):
        other, queue = self.cell.connect(), coord.Queue(self.cell.connect(), "/turns")
        for data in "abcd":
            queue.put(data)
        turns = [other.create_sequential("/turns/turn-", ephemeral=True) for _ in range(2)]
        self.assertEqual([queue.take(timeout=0).data for _ in range(4)], [b"c", b"d", b"a", b"b"])
        self.assertEqual(["/turns/" + name for name in other.list("/turns").names if "turn" in name], turns)

    def test_done_puts_back_an_item_that_was_rewritten(self):
        queue = coord.Queue(self.cell.connect(), "/rewritten")
        path = queue.put("a")
        item = queue.take()
        self.assertRaises(bastion.Conflict, item.done, op.check(path, if_generation=1))
        self.assertTrue(item.held)  # the conflict was the caller's own
        queue.client.write(path, "a and b")
        self.assertRaises(bastion.Conflict, item.done)
        self.assertFalse(item.held)
        self.assertEqual(queue.take(timeout=PATIENCE).data, b"a and b")

    def test_a_done_that_may_yet_take_effect_leaves_no_sure_hold_and_is_not_repeated_without_its_steps(self):
        queue = coord.Queue(self.cell.connect(), "/in-doubt")
        queue.put("a")
        with queue.take() as item:
            with mock.patch.object(queue.client._session, "commit") as commit:  # which is never answered
                self.assertRaises(bastion.UnknownOutcome, item.done, op.add("/in-doubt-done"), timeout=0.05)
                eventually(lambda: commit.called)
            self.assertFalse(item.held)
        self.assertEqual(queue.take(timeout=PATIENCE).data, b"a")

    def test_done_puts_back_a_rewritten_item_after_its_timeout(self):
        queue = coord.Queue(self.cell.connect(), "/rewritten-late")
        path = queue.put("a")
        item = queue.take()
        queue.client.write(path, "b")
        with mock.patch.object(bastion._clock, "remaining", return_value=0):  # no time is left after the first round trip
            self.assertRaises(bastion.Conflict, item.done, timeout=PATIENCE)
        item = queue.take(timeout=PATIENCE)
        queue.client.write(path, "c")
        self.assertRaises((bastion.Conflict, bastion.UnknownOutcome), item.done, timeout=0)
        self.assertEqual(queue.take(timeout=PATIENCE).data, b"c")

    def test_a_repeated_done_gives_the_outcome_of_the_first(self):
        queue = coord.Queue(self.cell.connect(), "/repeated")
        queue.put("a")
        item = queue.take()
        with mock.patch.object(queue.client._driver, "wait", return_value=False):  # the timeout passes
            self.assertRaises(bastion.UnknownOutcome, item.done, op.add("/repeated-sum", 1))
        self.assertRaises(bastion.Conflict, item.done, op.add("/repeated-sum", 2))
        item.done(op.add("/repeated-sum", 1))
        self.assertRaises(bastion.Conflict, item.done, op.add("/repeated-sum", 1))
        self.assertEqual(coord.Counter(queue.client, "/repeated-sum").value(), 1)

    def test_a_block_puts_back_an_item_whose_steps_failed(self):
        queue = coord.Queue(self.cell.connect(), "/failed-steps")
        queue.put("a")
        with queue.take() as item:
            self.assertRaises(bastion.NotFound, item.done, op.write("/absent/result", "a"))
        self.assertEqual(queue.client.fetch(item.path).data, b"a")
        self.assertEqual(queue.take(timeout=PATIENCE).path, item.path)

    def test_a_take_that_does_not_wait_gets_a_free_item(self):
        queue = coord.Queue(self.cell.connect(), "/polled")
        self.assertRaises(bastion.Unavailable, queue.take, timeout=0)
        queue.put("a")
        self.assertEqual(queue.take(timeout=0).data, b"a")
        self.assertRaises(bastion.Unavailable, queue.take, timeout=0)

    def test_a_hold_that_is_given_up_leaves_no_file(self):
        client = self.cell.connect()
        hold = coord.Hold(client)
        hold._start_release()  # as when the wait ends before the answer comes
        hold._make(bastion._clock.deadline(PATIENCE), op.create_sequential("/given-up/", parents=True, ephemeral=True))
        eventually(lambda: not client.list("/given-up").names)

    def test_a_semaphore_has_one_limit(self):
        ends, stays = (coord.Semaphore(self.cell.connect(), "/one", 1) for _ in range(2))
        with self.assertRaises(bastion.Closed), ends.acquire():
            self.assertRaises(bastion.Unavailable, stays.acquire, timeout=0.1)
            self.assertRaises(bastion.Invalid, coord.Semaphore(stays.client, "/one", 2).acquire)
            ends.client.close()
        stays.client.commit(stays.acquire(timeout=PATIENCE).op_check())

    def test_a_barrier_counts_a_party_once_and_ignores_the_files_of_one_without_rounds(self):
        client = self.cell.connect()
        barrier = coord.Barrier(client, "/barrier", 2)
        client.create_sequential("/barrier/rounds/0.a.1++", parents=True, ephemeral=True)  # as its last run left
        client.create_sequential("/barrier/c+", ephemeral=True)
        client.write("/barrier/gate", "09000000000000000000")
        self.assertRaises(TIMED_OUT, barrier.wait, "a.1+", 0, timeout=0.2)
        self.assertRaises(TIMED_OUT, barrier.wait, "b", 0, timeout=0.2)  # since the other is not waiting
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda party: barrier.wait(party, 0, timeout=PATIENCE), ("a.1+", "b")))
        eventually(lambda: len(client.list("/barrier/rounds").names) == 2)  # the last run's ticket, and the gate

    def test_a_barrier_refuses_what_is_no_party_or_round(self):
        barrier = coord.Barrier(self.cell.connect(), "/refuses", 1)
        for party, number in ("a/b", 1), ("a", -1), ("a", 2**64), ("a", 1.0), ("a", "1"), ("a", True):
            self.assertRaises(bastion.Invalid, barrier.wait, party, number)
        barrier.client.write("/refuses/rounds/passed", "-1", parents=True)
        self.assertRaises(bastion.Invalid, barrier.wait, "a", 0)

    def test_a_retry_counts_once_on_any_client_and_after_its_session_has_ended(self):
        first, second = (coord.Barrier(self.cell.connect(), "/moved", 2) for _ in range(2))
        other = self.cell.connect().create_sequential("/moved/rounds/1.b+", parents=True, ephemeral=True).rpartition("+")[2]
        times_out = mock.patch.object(first.client, "watch_children", side_effect=bastion.Unavailable("the timeout passed"))
        with times_out, mock.patch("bastion._barrier._RETRY_GAP", PATIENCE):
            self.assertRaises(errors.ClaimInDoubt, first.wait, "a", 1)
        own = second.client.list("/moved/rounds").names[0].rpartition("+")[2]
        second.client.create(f"/moved/rounds/confirmed.{other}.{own}", ephemeral=True)
        second.wait("b", 1, timeout=PATIENCE)
        second.wait("a", 1, timeout=PATIENCE)
        first.client.close()
        second.wait("a", 1, timeout=PATIENCE)
        self.assertRaises(TIMED_OUT, second.wait, "b", 2, timeout=0.2)

    def test_parties_that_never_waited_at_once_do_not_pass(self):
        client = self.cell.connect()
        a, b = (client.create_sequential(f"/apart/rounds/1.{party}+", parents=True, ephemeral=True).rpartition("+")[2] for party in "ab")
        client.create(f"/apart/rounds/confirmed.{a}.{b}", ephemeral=True)
        self.assertRaises(TIMED_OUT, coord.Barrier(client, "/apart", 2).wait, "b", 1, timeout=0.3)

    def test_a_ticket_counts_only_in_its_own_round_and_a_later_round_wakes_its_caller(self):
        client = self.cell.connect()
        client.write("/late/rounds/passed", "0\n", parents=True)  # from now on, a write of it changes no listing
        with ThreadPoolExecutor(1) as pool:
            behind = pool.submit(coord.Barrier(self.cell.connect(), "/late", 2).wait, "a", 1, timeout=PATIENCE)
            eventually(lambda: len(client.list("/late/rounds").names) == 2)
            self.assertRaises(TIMED_OUT, coord.Barrier(client, "/late", 2).wait, "b", 11, timeout=0.3)
            eventually(lambda: len(client.list("/late/rounds").names) == 2)
            self.assertFalse(behind.done())
            with mock.patch.object(_barrier._Waiter, "_withdraw"):  # it dies as it opens the gate
                coord.Barrier(client, "/late", 1).wait("b", 2**64 - 1, timeout=PATIENCE)
                behind.result()

    def test_a_party_that_calls_again_at_once_changes_nothing(self) -> None:
        client = self.cell.connect()
        barrier, files = coord.Barrier(client, "/again", 2), []
        client.create_sequential("/again/rounds/1.slow+", parents=True, ephemeral=True)
        times_out = mock.patch.object(client, "watch_children", side_effect=bastion.Unavailable("the timeout passed"))
        with times_out, mock.patch("bastion._barrier._RETRY_GAP", PATIENCE):
            for _ in range(2):
                self.assertRaises(errors.ClaimInDoubt, barrier.wait, "a", 1)
                files.append(client.list("/again/rounds").names)
        self.assertEqual(files[0], files[1])
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda party: barrier.wait(party, 1, timeout=PATIENCE), ("a", "slow")))

    def queue_under(self, name: str, *quota: str) -> coord.Queue:
        """Return a queue of two items, whose principal then gets a quota."""
        self.cell.command("mkdir", f"/{name}")
        self.cell.command("acl", "set", f"/{name}", "--read=*", "--write=*")
        queue = coord.Queue(self.cell.connect(principal=name), f"/{name}")
        for data in "ab":
            queue.put(data)
        self.cell.command("quota", "set", name, *quota)
        return queue

    def use_up_writes(self, queue: coord.Queue) -> None:
        with self.assertRaises(bastion.LimitExceeded):
            while True:
                queue.client.commit(op.check(queue.path))

    def test_a_queue_at_its_quotas_can_be_drained(self) -> None:
        queue = self.queue_under("drains", "--writes=1", "--files=2")
        self.use_up_writes(queue)
        for data in b"a", b"b":
            with queue.take(timeout=PATIENCE) as item:
                self.assertEqual(item.data, data)

    def test_value_reads_what_add_does(self) -> None:
        counter = coord.Counter(self.cell.connect(), "/parsed")
        for text in "", "\ufeff -7\r\n", str(-(2**63)):
            counter.client.write(counter.path, text)
            self.assertEqual(counter.value(), counter.add(0))
        for text in "7\ufeff", "7\f", str(2**63), "7" + " " * 256:
            counter.client.write(counter.path, text)
            self.assertRaises(bastion.Invalid, counter.add, 0)
            self.assertRaises(bastion.Invalid, counter.value)

    def test_a_conflict_of_the_callers_own_keeps_the_item_at_a_quota_of_writes(self) -> None:
        queue = self.queue_under("keeps", "--writes=1")
        item = queue.take(timeout=PATIENCE)
        self.use_up_writes(queue)
        self.assertRaises(bastion.Conflict, item.done, op.check(queue.path, if_generation=0))
        item.done()

    def test_a_killed_party_holds_up_no_round_that_has_enough_others(self):
        client = self.cell.connect()
        barrier = coord.Barrier(client, "/behind", 2)
        client.create_sequential("/behind/rounds/1.a+", parents=True, ephemeral=True)
        with ThreadPoolExecutor(1) as pool:
            b = pool.submit(barrier.wait, "b", 1, timeout=PATIENCE)
            eventually(lambda: len(client.list("/behind/rounds").names) == 3)
            barrier.wait("c", 1, timeout=PATIENCE)
            b.result()
        eventually(lambda: len(client.list("/behind/rounds").names) == 2)  # a's ticket, and the gate

    def test_a_party_that_has_confirmed_gives_up_in_doubt_and_withdraws(self):
        client = self.cell.connect()
        dead = client.create_sequential("/withdraws/rounds/1.a+", parents=True, ephemeral=True)
        with mock.patch.object(client, "watch_children", side_effect=bastion.Unavailable("the timeout passed")):
            self.assertRaises(errors.ClaimInDoubt, coord.Barrier(client, "/withdraws", 2).wait, "b", 1)
        eventually(lambda: client.list("/withdraws/rounds").names == [dead.rpartition("/")[2]])

    def test_a_barrier_outlasts_a_busy_quota(self):
        client = self.cell.connect()
        commit, refusals = client.commit, [False, True, False, True]  # of the confirmation and the gate, from the end

        def refuse_once(*args, **kwargs):
            if refusals.pop():
                raise bastion.LimitExceeded("too many writes")
            return commit(*args, **kwargs)

        with mock.patch.object(client, "commit", refuse_once):
            coord.Barrier(client, "/busy", 1).wait("a", 1, timeout=PATIENCE)
        self.assertEqual(refusals, [])

    def test_a_hold_that_may_yet_be_made_is_in_doubt(self):
        client = self.cell.connect()
        with mock.patch.object(client._session, "commit"):  # which is never answered
            self.assertRaises(errors.ClaimInDoubt, coord.Hold(client)._make, _clock.deadline(0.05), op.create("/unanswered", ephemeral=True))

    def test_a_campaign_that_has_published_gives_up_in_doubt(self):
        client = self.cell.connect()
        wait = bastion.Lock.wait

        def times_out_once_published(lock, timeout=None):
            if election.current(client, "/published"):
                raise bastion.Unavailable("the timeout passed in jeopardy")
            wait(lock, timeout)

        with mock.patch.object(bastion.Lock, "wait", times_out_once_published):
            self.assertRaises(errors.ClaimInDoubt, election.campaign, client, "/published", "a:1")

    def test_with_the_master_killed(self):
        master, arrivals, holders = self.cell.master(), [], []

        def work(client):
            queue, taken = coord.Queue(client, "/all/queue"), []
            for turn in range(4):
                arrivals.append(turn)
                coord.Barrier(client, "/all/barrier", 3).wait(str(id(client)), turn, timeout=PATIENCE)
                self.assertEqual(arrivals.count(turn), 3)
                number = coord.Counter(client, "/all/ids").add()
                if number == 5:
                    os.kill(master["pid"], signal.SIGKILL)
                with coord.Semaphore(client, "/all/semaphore", 1).acquire(timeout=PATIENCE):
                    holders.append(client)
                    queue.put(str(number))
                    self.assertEqual(holders, [client])
                    holders.clear()
                with queue.take(timeout=PATIENCE) as item:
                    taken.append(int(item.data))
            return taken

        with ThreadPoolExecutor(3) as pool:
            taken = [item for items in pool.map(work, [self.cell.connect() for _ in range(3)]) for item in items]
        self.assertEqual(sorted(taken), list(range(1, 13)))

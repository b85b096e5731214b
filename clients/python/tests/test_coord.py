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

    def test_a_barrier_counts_a_party_once_and_ignores_a_gate_from_another_cell(self):
        client = self.cell.connect()
        barrier = coord.Barrier(client, "/barrier", 2)
        client.create_sequential("/barrier/a+", parents=True, ephemeral=True)  # as its last run left
        client.write("/barrier/gate", "09000000000000000000")
        self.assertRaises(bastion.Unavailable, barrier.wait, "a", timeout=0.2)
        self.assertRaises(bastion.Invalid, barrier.wait, "a/b")
        self.assertRaises(TIMED_OUT, barrier.wait, "b", timeout=0.2)  # since a is not waiting
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda party: barrier.wait(party, timeout=PATIENCE), "ab"))

    def test_a_party_that_was_counted_unawares_passes_once(self):
        client = self.cell.connect()
        barrier = coord.Barrier(client, "/unawares", 2)
        ticket = self.cell.connect().create_sequential("/unawares/a+", parents=True, ephemeral=True).rpartition("+")[2]
        with ThreadPoolExecutor(1) as pool:
            b = pool.submit(barrier.wait, "b", timeout=PATIENCE)
            eventually(lambda: len(client.list("/unawares").names) == 3)
            last = client.list("/unawares").names[1].rpartition("+")[2]
            client.create(f"/unawares/confirmed.{ticket}.{last}.0")  # as Go names it; and then a is killed
            b.result()
        coord.Barrier(self.cell.connect(), "/unawares", 2).wait("a", timeout=PATIENCE)
        for party in "ab":
            self.assertRaises(TIMED_OUT, barrier.wait, party, timeout=0.2)

    def test_a_party_whose_pass_was_in_doubt_counts_once(self) -> None:
        a, b = (coord.Barrier(self.cell.connect(), "/untold", 2) for _ in range(2))
        commit, wait, answers = a.client._session.commit, a.client._driver.wait, []

        def keep_the_answer_to_a_pass(txn, done, *args):
            is_pass = "/confirmed." in txn.ops[0].path and not answers
            return commit(txn, (lambda result: answers.append(lambda: done(result))) if is_pass else done, *args)

        def interrupt_once_it_is_kept(signal, ready, deadline, *_):
            is_ready = wait(signal, lambda: ready() or answers, deadline, 0.01)
            if answers:
                raise KeyboardInterrupt
            return is_ready

        with ThreadPoolExecutor(1) as pool, mock.patch.object(a.client._session, "commit", keep_the_answer_to_a_pass):
            other = pool.submit(b.wait, "b", timeout=PATIENCE)
            with mock.patch.object(a.client._driver, "wait", interrupt_once_it_is_kept):
                self.assertRaises(KeyboardInterrupt, a.wait, "a", timeout=PATIENCE)
            other.result()
        self.assertRaises(errors.ClaimInDoubt, a.wait, "a", timeout=0)
        a.client._driver.post(answers[0])
        a.wait("a", timeout=PATIENCE)
        self.assertRaises(TIMED_OUT, a.wait, "a", timeout=0.2)
        self.assertRaises(TIMED_OUT, b.wait, "b", timeout=0.2)

    def test_a_gate_that_opens_after_its_writer_gave_up_lets_the_others_go(self) -> None:
        a, b = self.cell.connect(), self.cell.connect()
        generation = a.write("/late/gate", "", parents=True)  # from now on, a write of it changes no listing
        ticket = a.create_sequential("/late/a+", ephemeral=True).rpartition("+")[2]
        get, asleep = bastion.Watcher.get, []

        def open_gate_once_asleep(watcher: bastion.Watcher, timeout: float | None) -> bastion.Event | None:
            asleep.append(watcher)
            if len(asleep) == 2:  # the first event is only the present state
                last = a.list("/late").names[1].rpartition("+")[2]
                a.write("/late/gate", last, if_generation=generation)
            return get(watcher, timeout)

        with mock.patch.object(bastion.Watcher, "get", open_gate_once_asleep):
            coord.Barrier(b, "/late", 2).wait("b", timeout=PATIENCE)
        eventually(lambda: a.list("/late").names == [f"a+{ticket}", "gate"])

    def test_a_party_that_calls_again_at_once_changes_nothing(self) -> None:
        client = self.cell.connect()
        barrier, files = coord.Barrier(client, "/again", 2), []
        client.create_sequential("/again/slow+", parents=True, ephemeral=True)
        times_out = mock.patch.object(client, "watch_children", side_effect=bastion.Unavailable("the timeout passed"))
        with times_out, mock.patch("bastion._barrier._RETRY_GAP", PATIENCE):
            for _ in range(2):
                self.assertRaises(errors.ClaimInDoubt, barrier.wait, "a")
                files.append(client.list("/again").names)
        self.assertEqual(files[0], files[1])
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda party: barrier.wait(party, timeout=PATIENCE), ("a", "slow")))

    def test_a_party_that_calls_again_on_another_client_counts_once(self) -> None:
        first, second, others = (self.cell.connect() for _ in range(3))
        waiter = _barrier.Waiter(first, "/moved", 2, "a")
        waiter._take_ticket(_clock.deadline(PATIENCE))
        last = others.create_sequential("/moved/b+", ephemeral=True).rpartition("+")[2]
        others.create_sequential("/moved/c+", ephemeral=True)  # so the second call confirms the first one's ticket
        barrier = coord.Barrier(second, "/moved", 2)
        times_out = mock.patch.object(second, "watch_children", side_effect=bastion.Unavailable("the timeout passed"))
        with times_out, mock.patch("bastion._barrier._RETRY_GAP", PATIENCE):
            self.assertRaises(errors.ClaimInDoubt, barrier.wait, "a")
            others.write("/moved/gate", last)
            with mock.patch.object(waiter._place, "_start_release") as release:
                waiter._withdraw()
            release.assert_not_called()
            barrier.wait("a")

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

    def test_a_party_that_comes_back_behind_others_takes_its_old_place(self):
        client = self.cell.connect()
        barrier = coord.Barrier(client, "/behind", 2)
        client.create_sequential("/behind/a+", parents=True, ephemeral=True)
        with ThreadPoolExecutor(1) as pool:
            b = pool.submit(barrier.wait, "b", timeout=PATIENCE)
            eventually(lambda: len(client.list("/behind").names) == 3)
            client.create_sequential("/behind/c+", ephemeral=True)
            barrier.wait("a", timeout=PATIENCE)
            b.result()

    def test_a_party_that_has_confirmed_gives_up_in_doubt_and_withdraws(self):
        client = self.cell.connect()
        dead = client.create_sequential("/withdraws/a+", parents=True, ephemeral=True)
        with mock.patch.object(client, "watch_children", side_effect=bastion.Unavailable("the timeout passed")):
            self.assertRaises(errors.ClaimInDoubt, coord.Barrier(client, "/withdraws", 2).wait, "b")
        eventually(lambda: client.list("/withdraws").names == [dead.rpartition("/")[2], "gate"])

    def test_a_barrier_outlasts_a_busy_quota(self):
        client = self.cell.connect()
        write, refusals = client.write, [bastion.LimitExceeded("too many writes")]

        def refuse_once(*args, **kwargs):
            if refusals:
                raise refusals.pop()
            return write(*args, **kwargs)

        with mock.patch.object(client, "write", refuse_once):
            coord.Barrier(client, "/busy", 1).wait("a", timeout=PATIENCE)
        self.assertEqual(refusals, [])

    def test_a_hold_that_may_yet_be_made_is_in_doubt(self):
        client = self.cell.connect()
        with mock.patch.object(client._session, "commit"):  # which is never answered
            self.assertRaises(errors.ClaimInDoubt, coord.Barrier(client, "/unanswered", 1).wait, "a", timeout=0.05)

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
                coord.Barrier(client, "/all/barrier", 3).wait(str(id(client)), timeout=PATIENCE)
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

import asyncio
import socket
import threading
import unittest
from unittest import mock

import bastion
from bastion import aio

from .cell import PATIENCE, Cell, eventually, needs_cell


@needs_cell
class AsyncTest(unittest.IsolatedAsyncioTestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1")
        cls.other = cls.cell.connect()

    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.client = await aio.connect(self.cell.addresses, timeout=PATIENCE)
        self.addAsyncCleanup(self.client.close, timeout=PATIENCE)
        self.path = "/" + self._testMethodName

    def claims(self):
        info = self.other.lock_info(self.path)
        return info.holder_count, info.waiter_count

    async def hold(self):
        lock = self.client.lock(self.path)
        try:
            async with lock:
                await asyncio.Event().wait()
        finally:
            self.assertRaises(bastion.Released, lock.check)

    async def test_a_cancelled_read_of_a_tree_leaves_no_thread(self):
        before = set(threading.enumerate())
        with mock.patch.object(self.client._driver, "post") as post:  # so nothing is answered
            task = asyncio.ensure_future(self.client.read_tree("/"))
            await asyncio.sleep(0)
            eventually(lambda: post.called)
            await self.cancel(task)
            eventually(lambda: not [t for t in set(threading.enumerate()) - before if t.name == "bastion-aio"])

    async def cancel(self, *tasks):
        for task in tasks:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            self.assertIsInstance(result, asyncio.CancelledError)

    async def test_cancelled_tasks_leave_no_claim(self):
        held, threads = self.other.lock(self.path, create=True), threading.active_count()
        first, *others = (asyncio.create_task(self.hold()) for _ in range(50))
        await asyncio.sleep(0)
        eventually(lambda: self.claims() == (1, 50))
        self.assertLess(threading.active_count(), threads + 10)
        await self.cancel(*others)
        eventually(lambda: self.claims() == (1, 1))
        held.release()
        eventually(lambda: self.claims() == (1, 0))  # which blocks the loop, so the task has yet to hear of its grant
        await self.cancel(first)
        eventually(lambda: self.claims() == (0, 0))

    async def test_a_holder_that_is_cancelled_twice_lets_go(self):
        holding = asyncio.Event()

        async def work():
            async with self.client.lock(self.path, create=True) as lock:
                holding.set()
                await lock.guard().sleep()

        task = asyncio.create_task(work())
        await holding.wait()
        task.cancel()
        await asyncio.sleep(0)
        await self.cancel(task)
        eventually(lambda: self.claims() == (0, 0))

    async def test_a_lock_fences_and_times_out(self):
        async with self.client.lock(self.path, create=True) as lock:
            await self.client.check(lock.sequencer)
            with self.assertRaises(bastion.Busy):
                await self.client.lock(self.path, wait=False).acquire()
            with self.assertRaises(bastion.Unavailable):
                await self.client.lock(self.path, timeout=0.05).acquire()
            guarding = asyncio.create_task(lock.guard().sleep())
        self.assertFalse(await guarding)
        with self.assertRaises(bastion.Stale):
            await self.client.write(self.path, "late", if_held=lock.sequencer)
        eventually(lambda: self.claims() == (0, 0))

    async def test_files_watches_and_feeds(self):
        client, file = self.client, self.path + "/f"
        await client.mkdir(self.path)
        feed = client.follow_tree(self.path, (await client.read_tree(self.path)).revision)
        async with client.watch(file) as watcher:
            self.assertFalse((await anext(watcher)).exists)
            for stream in watcher, feed:
                with self.assertRaises(asyncio.TimeoutError):
                    await asyncio.wait_for(anext(stream), 0.01)
            made = await client.create(file, "x")
            self.assertEqual(((await anext(watcher)).version, (await anext(feed)).revision), (made, made))
        self.assertEqual([event async for event in watcher], [])
        self.assertEqual(await client.read(file), (b"x", await client.stat(file)))
        self.assertEqual((await client.list(self.path)).names, ["f"])
        self.assertIs(await client.recover(), client)
        with self.assertRaises(bastion.NotFound):
            await client.fetch(file + "2")
        await client.close(timeout=PATIENCE)
        self.assertEqual([commit async for commit in feed], [])


class CancelledThreadTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_cancelled_connect_stops_dialling(self):
        before = set(threading.enumerate())
        with socket.create_server(("127.0.0.1", 0)) as silent:
            task = asyncio.ensure_future(aio.connect(f"127.0.0.1:{silent.getsockname()[1]}", timeout=None))
            silent.settimeout(PATIENCE)
            await asyncio.sleep(0)
            with silent.accept()[0]:
                task.cancel()
                await asyncio.gather(task, return_exceptions=True)
                eventually(lambda: not [t for t in set(threading.enumerate()) - before if t.name in ("bastion", "bastion-aio")])

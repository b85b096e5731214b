"""Bugs that are open. Each has a row in KNOWN_ISSUES.md."""

import asyncio
import threading
import time
import unittest
from unittest import mock

import bastion
from bastion import aio

from . import knownbug
from .cell import PATIENCE, Cell, needs_cell
from .test_recovery import give_up


class InterruptedMutex:
    """An RLock whose maker is interrupted just as it has acquired it."""

    def __init__(self) -> None:
        self.mutex = threading.RLock()
        self._maker = threading.get_ident()

    def acquire(self, timeout: float) -> bool:
        acquired = self.mutex.acquire(timeout=timeout)
        if acquired and threading.get_ident() == self._maker:
            raise KeyboardInterrupt
        return acquired

    def __getattr__(self, name: str) -> object:
        return getattr(self.mutex, name)


@needs_cell
class KnownIssuesTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1", "--session-lease=1m")

    def test_known_issue_an_interrupt_leaves_a_mirror_locked(self) -> None:
        with self.cell.connect().mirror("/") as mirror:
            mirror._using = mutex = InterruptedMutex()
            with self.assertRaises(KeyboardInterrupt), mirror.view(PATIENCE):
                pass
            is_locked = mutex._is_owned()
            if is_locked:
                mutex.release()
            with knownbug.expect(self):
                self.assertFalse(is_locked)

    def test_known_issue_a_cancelled_recovery_leaves_its_thread(self) -> None:
        client = self.cell.connect()
        give_up(client)
        calls = 20

        async def cancel_recoveries() -> None:
            for _ in range(calls):
                task = asyncio.ensure_future(aio.Client(client).recover())
                await asyncio.sleep(0)
                task.cancel()
                with self.assertRaises(asyncio.CancelledError):
                    await task

        with mock.patch.object(client, "reopen", side_effect=bastion.Unavailable("an outage")):
            before = set(threading.enumerate())
            asyncio.run(cancel_recoveries())
            time.sleep(0.5)
            left = set(threading.enumerate()) - before
            client.close()
            for thread in left:
                thread.join(PATIENCE)
        with knownbug.expect(self):
            self.assertLess(len(left), calls)

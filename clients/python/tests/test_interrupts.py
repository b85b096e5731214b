"""What an interrupt or a cancellation leaves behind."""

import asyncio
import threading
import unittest
from unittest import mock

import bastion
from bastion import aio

from .cell import PATIENCE, Cell, eventually, needs_cell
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
class InterruptsTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1", "--session-lease=1m")

    def test_an_interrupt_leaves_no_mirror_locked(self) -> None:
        with self.cell.connect().mirror("/") as mirror:
            mutex = InterruptedMutex()
            mirror._holders[mutex] = None
            mirror._using = mutex
            with self.assertRaises(KeyboardInterrupt), mirror.view(PATIENCE):
                pass
            self.assertRaises(RuntimeError, mutex.release)

    def test_a_cancelled_recovery_leaves_no_thread(self) -> None:
        client = self.cell.connect()
        give_up(client)

        async def cancel_recovery() -> None:
            task = asyncio.ensure_future(aio.Client(client).recover())
            await asyncio.sleep(0)
            task.cancel()
            with self.assertRaises(asyncio.CancelledError):
                await task

        self.addCleanup(client.close)
        with mock.patch.object(client, "reopen", side_effect=bastion.Unavailable("an outage")):
            before = set(threading.enumerate())
            asyncio.run(cancel_recovery())
            eventually(lambda: "bastion-aio" not in [thread.name for thread in set(threading.enumerate()) - before])

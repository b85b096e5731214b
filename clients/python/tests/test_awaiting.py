import asyncio
import unittest
from unittest import mock

from bastion import _awaiting, _clock, errors
from bastion._core.protocol import NEVER


class TurnTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_task_that_is_cancelled_as_its_turn_comes_ends_and_passes_the_turn_on(self) -> None:
        driver = mock.Mock(no_answer=lambda: errors.Unavailable("no answer"))
        with mock.patch.object(_awaiting, "MAX_READS", 1):
            turns = await _awaiting.turn_to_read(driver, NEVER)
        for steps in range(6):
            task = asyncio.ensure_future(_awaiting.turn_to_read(driver, _clock.deadline(600)))
            with self.assertRaises(errors.Unavailable):
                await _awaiting.turn_to_read(driver, _clock.deadline(0.01))
            turns.release()
            for _ in range(steps):
                await asyncio.sleep(0)
            if task.cancel():
                with self.assertRaises(asyncio.CancelledError):
                    await task
                await _awaiting.turn_to_read(driver, _clock.deadline(60))

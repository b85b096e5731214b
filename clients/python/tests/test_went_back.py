"""A cell whose only disk is put back to an old image."""

import os
import shutil
import signal
import unittest

import bastion

from .cell import PATIENCE, Cell, eventually, is_listened_on, needs_cell


@needs_cell
class WentBackTest(unittest.TestCase):
    def test_a_client_refuses_a_cell_that_lacks_what_it_has_seen(self) -> None:
        cell = Cell(self.addCleanup, "--replicas=1")
        (replica,) = cell.processes
        pid, data, image = replica["pid"], replica["data"], str(cell.dir / "image")

        def restart_with_copy(source: str, target: str) -> None:
            nonlocal pid
            os.kill(pid, signal.SIGKILL)
            eventually(lambda: not is_listened_on(int(replica["addr"].rpartition(":")[2])))
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
            pid = cell.start(*replica["argv"]).pid

        client = cell.connect(lease=3, grace=2)
        client.write("/file", "old")
        restart_with_copy(data, image)  # which has the client's session
        client.write("/file", "new")
        restart_with_copy(image, data)

        with self.assertRaisesRegex(bastion.Error, "gone back in time"):
            client.read("/file", timeout=PATIENCE)
        eventually(lambda: client.state is bastion.State.EXPIRED)
        with self.assertRaisesRegex(bastion.Invalid, "gone back in time"):
            client.reopen(timeout=PATIENCE)

"""The cases that Go's package trust is tested with too. Its directories_test.go explains them."""

import json
import shutil
import ssl
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

import bastion
from bastion import _tls

from .cell import PROGRAM, Cell, eventually, needs_cell

CASES = Path(__file__).parent / "../../../internal/net/trust/testdata/directories.json"


@needs_cell
class CredentialsTest(unittest.TestCase):
    def issue(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        argv = [PROGRAM, "certs", "init", f"--dir={folder.name}/certs", "--cell-name=prod", "--members=r1=127.0.0.1:1"]
        subprocess.run(argv, check=True, capture_output=True)
        return Path(folder.name, "certs", "admin")

    def test_the_thread_that_renews_reads_no_file(self):
        client, readers, read = Cell(self.addCleanup, "--replicas=1", "--tls").connect(), [], _tls._read_text

        def note_reader(path):
            readers.append(threading.current_thread().name)
            return read(path)

        with mock.patch.object(_tls, "_read_text", note_reader):
            client._driver.post(lambda: client._driver.link.hang_up("for the test"))
            eventually(lambda: readers and client.stats.reconnects)
        self.assertNotIn("bastion", readers)

    def test_directories_are_read_as_every_client_reads_them(self):
        issued, other = self.issue(), self.issue()
        parts = {name: (issued / name).read_text() for name in ("ca.crt", "tls.crt", "tls.key")}
        parts["other ca.crt"] = (other / "ca.crt").read_text()
        parts["serial"] = format(_tls._serial(ssl.PEM_cert_to_DER_cert(parts["tls.crt"])), "x")

        def fill(text):
            for name, part in parts.items():
                text = text.replace("{" + name + "}", part)
            return text

        for case in json.loads(CASES.read_text()):
            with self.subTest(case["name"]):
                directory = shutil.copytree(issued, issued.with_name(case["name"]))
                running = _tls.Credentials(directory)
                for name, text in case.get("files", {}).items():
                    (directory / name).write_bytes(fill(text).encode())
                if case.get("loads"):
                    _tls.Credentials(directory)
                else:
                    self.assertRaises(bastion.Invalid, _tls.Credentials, directory)
                running._reload()
                self.assertEqual(running._bundle._revoked, {int(fill(serial), 16) for serial in case.get("revokes", [])})

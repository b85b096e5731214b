"""The cases that Go's package trust is tested with too. Its directories_test.go explains them."""

import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

import bastion
from bastion import _tls

from .cell import PATIENCE, PROGRAM, Cell, eventually, needs_cell

CASES = Path(__file__).parent / "../../../internal/net/trust/testdata/directories.json"

# It needs a new interpreter, in which no test has imported anything.
PRINT_IMPORTS = """
import os, sys, threading, time
import bastion
bastion._tls.REVIEW_INTERVAL = 3600
client = bastion.connect(os.environ["BASTION_CELL"], certs=os.environ["BASTION_CERTS"])
sys.addaudithook(lambda event, args: event == "import" and threading.current_thread().name == "bastion" and print(args[0]))
bastion._tls.REVIEW_INTERVAL = 0.01
client._driver.post(lambda: client._driver.link.hang_up("for the test"))
time.sleep(0.02)
client.write("/f", "")
"""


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

    def test_the_thread_that_renews_imports_nothing(self) -> None:
        cell = Cell(self.addCleanup, "--replicas=1", "--tls")
        program = subprocess.run([sys.executable, "-c", PRINT_IMPORTS], env=cell.env, capture_output=True, check=False, timeout=PATIENCE)
        self.assertEqual((program.returncode, program.stdout), (0, b""), program.stderr)

    def test_the_end_of_a_certificate_is_read_as_ssl_reads_it(self) -> None:
        for text in "Jan  5 09:34:43 2018 GMT", "Feb 29 00:00:00 2028 GMT", "Jul 10 01:02:03 2050 GMT", "Dec 31 23:59:59 9999 GMT":
            self.assertEqual(_tls._parse_time(text), ssl.cert_time_to_seconds(text))

    def test_a_certificate_that_is_partly_commented_out_is_not_read(self) -> None:
        block = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"
        for text in block.replace("AAAA", "#AAAA"), block.replace("-----END", "#-----END"):
            self.assertEqual(_tls._certificates({"ca.crt": text + block.replace("AAAA", "BBBB")}, "ca.crt"), [b"\x04\x10A"])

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
                self.assertEqual({line.serial for line in running._bundle._revoked}, {int(fill(serial), 16) for serial in case.get("revokes", [])})


@unittest.skipUnless(shutil.which("openssl"), "this needs the openssl command")
class IssuersTest(unittest.TestCase):
    """The cases of Go's TestASerialNumberRevokesOnlyItsIssuersCertificate."""

    def sign(self, name, serial, issuer=None, role=None):
        extension = f"subjectAltName=URI:bastion://prod/{role}/{name}" if role else "basicConstraints=critical,CA:TRUE"
        argv = ["openssl", "req", "-x509", "-config", os.devnull, "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        argv += ["-subj", f"/O=x/CN={name}", "-set_serial", f"0x{serial}", "-keyout", f"{name}.key", "-out", f"{name}.crt"]
        argv += ["-addext", extension, "-addext", "subjectKeyIdentifier=" + name.encode().hex(":")]
        if issuer:
            argv += ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key", "-addext", "authorityKeyIdentifier=keyid"]
        subprocess.run(argv, cwd=self.folder, check=True, capture_output=True)
        self.chains[name] = [(self.folder / f"{name}.crt").read_text(), *self.chains.get(issuer, [])]

    def test_a_serial_number_revokes_only_its_issuers_certificate(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder, self.chains = Path(folder.name), {}
        cases = json.loads(CASES.with_name("issuers.json").read_text())
        for certificate in cases["certificates"]:
            self.sign(**certificate)
        holders = [certificate["name"] for certificate in cases["certificates"] if "role" in certificate]
        for case in cases["cases"]:
            with self.subTest(case["revoked"]):
                own = "laptop" if case["revokes"] == ["r1"] else "r1"
                shutil.copy(self.folder / f"{own}.key", self.folder / "tls.key")
                (self.folder / "tls.crt").write_text("".join(self.chains[own]))
                (self.folder / "ca.crt").write_text("".join(self.chains[name][0] for name in case["trusts"]))
                (self.folder / "revoked").write_text("")
                running = _tls.Credentials(self.folder)
                (self.folder / "revoked").write_text(case["revoked"].replace("{key of next}", b"next".hex(":")))
                if case.get("refused"):
                    self.assertRaisesRegex(bastion.Invalid, "line 1,", _tls.Credentials, self.folder)
                else:
                    _tls.Credentials(self.folder)
                running._reload()
                chains = {name: [*map(ssl.PEM_cert_to_DER_cert, self.chains[name])] for name in holders}
                trusted = [name for name in holders if name != "r2" or "next" in case["trusts"]]
                self.assertEqual([name for name in trusted if running._bundle._is_revoked(chains[name])], case["revokes"])

"""An altered byte costs time, and never a wrong answer (S4). Every test with a real cell shows that Go makes the same checksums."""

import contextlib
import socket
import unittest
from unittest import mock

from bastion._connection import Connection, _framed
from bastion._core import checksums, codec
from bastion._core import messages as m

from . import test_session


class FrameTest(unittest.TestCase):
    def test_no_altered_byte_of_a_frame_changes_its_message(self):
        message = codec.encode(m.ServerFrame(replies=[m.Reply(id=1, grant=m.Sequencer("/primary", False, 7, 9))]))
        sent = checksums.add_to_frame(message)
        self.assertEqual((checksums.verify_frame(sent), checksums.verify_frame(message)), (message, message))
        for at in range(len(sent)):
            for value in range(256):
                with contextlib.suppress(codec.Malformed):
                    self.assertEqual(checksums.verify_frame(sent[:at] + bytes([value]) + sent[at + 1 :]), message)

    def test_altered_length_is_refused_without_waiting_for_more(self):
        body = checksums.add_to_frame(b"")
        with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as near:
            connection = Connection(near, "here")
            with server.accept()[0] as far:
                far.sendall((len(body) + 0x10000).to_bytes(4, "big") + body)
            self.assertRaisesRegex(codec.Malformed, "altered", connection.read)

    def test_frames_are_read_whole_wherever_they_are_cut(self):
        frames = [m.ServerFrame([m.Reply(id=i, answer=m.Answer(contents=b"file"), results=["é"])]) for i in (1, 300)]
        sent = b"".join(map(_framed, frames))
        for at in range(1, len(sent)):
            connection = Connection(mock.Mock(**{"recv.side_effect": [sent[:at], sent[at:]]}), "here")
            got = [frame for frame in connection.read() + connection.read() if not frame.receiving]
            self.assertEqual(got, frames)
            self.assertIs(type(got[0].replies[0].answer.contents), bytes)


class CallTest(unittest.TestCase):
    def test_altered_answer_is_asked_for_again(self):
        cell = test_session.SessionTest()
        cell.setUp()
        cell.step(cell.session.query, m.Request(read=m.Read(name="/f")), cell.results.append)
        checksum = checksums.of_answer("/f", m.Answer(version=7, contents=b"right"))
        request = cell.sent()
        self.assertEqual(request.checksum, checksums.of_request(request))
        cell.answer(request, 7, contents=b"wrong", checksum=checksum)
        self.assertEqual(cell.results, [])
        cell.wait(0.02)
        cell.step(cell.session.tick)
        cell.answer(cell.sent(), 7, contents=b"right", checksum=checksum)
        self.assertEqual([reply.answer.contents for reply in cell.results], [b"right"])

    def test_altered_renewal_invalidation_or_result_ends_the_connection(self):
        cell = test_session.SessionTest()
        cell.setUp()
        for part in (
            {"renewal": m.Renewal(cell.now, test_session.LEASES, checksum=1)},
            {"invalidations": [m.Invalidation(1, 1, "/f", checksum=1)]},
            {"replies": [m.Reply(id=2, revision=7, checksum=1)]},
        ):
            self.assertRaisesRegex(codec.Malformed, "altered", cell.receive, **part)

    def test_renewal_without_a_checksum_is_believed_only_within_reason(self):
        cell = test_session.SessionTest()
        cell.setUp()
        leases, before = cell.session.leases, cell.session.leases.session_until
        cell.wait(2)
        cell.step(cell.session.connected)
        cell.receive(renewal=m.Renewal(cell.now - 1, test_session.LEASES))
        self.assertEqual(leases.session_until, before)
        cell.receive(renewal=m.Renewal(cell.now, m.Leases(session=1 << 50, cache=1 << 50)))
        self.assertLess(leases.session_until - cell.now, 120e9)
        self.assertLess(leases.cache_until - cell.now, 8e9)

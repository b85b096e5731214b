"""A client whose cache is never out of date. See "Frames" in docs/protocol.md.

usage: cache.py HTTP_ADDRESS,...

For each path on standard input it prints the count of cache hits so far, and the file's contents.
"""

import dataclasses
import queue
import random
import secrets
import sys
import threading
import time

import grpc

from cell import SECOND, Cell, Error, now

VERSION = 1
MAX_ENTRIES = 10_000
PATIENCE = 3 * SECOND  # with a connection on which no renewal comes


@dataclasses.dataclass
class Entry:
    interest: int
    answer: object = None  # None while void
    voided: int = 0  # how often


@dataclasses.dataclass
class Call:
    request: object
    reply: object = None
    refused: bool = False  # by an overloaded cell, and so to be sent again


class Client:
    """One session. Any thread may read through it."""

    def __init__(self, cell):
        self._cell = cell
        self._mutex = threading.Condition()  # guards all the rest
        self._counter = 0
        self._calls = {}  # unanswered, by id
        self._entries = {}  # by name, oldest first
        self.hits = 0

        self._cell_name, self._secret, self._ended = "", 0, False
        self._cache_until = self._session_until = self._renew_every = 0
        self._renew_at = self._give_up_at = self._leave_at = float("inf")
        self._stream, self._outbox = None, queue.SimpleQueue()

        with self._mutex:
            self._open_sent = now()
            for work in self._stay_connected, self._keep_time:
                threading.Thread(target=work, daemon=True).start()
            self._ask(open={"nonce": secrets.randbits(64)})

    def read(self, path):
        """Returns a file's contents, or None if it is absent."""
        with self._mutex:
            entry = self._entries.get(path) or self._new_entry(path)
            answer = entry.answer
            if answer is not None and now() < self._cache_until:
                self.hits += 1
            else:
                voided = entry.voided
                answer = self._ask(read={"name": path, "interest": entry.interest}).answer
                if answer.cacheable and entry.voided == voided:
                    entry.answer = answer
            return answer.contents if answer.version else None

    # Requests

    def _next(self):
        self._counter += 1
        return self._counter

    def _send(self, **frame):
        self._outbox.put(self._cell.message("FromClient")(frame=frame))

    def _ask(self, **request):
        """Waits for a request's reply, and lets go of the mutex meanwhile."""
        number = self._next()
        call = self._calls[number] = Call(dict(request, id=number))
        self._send(requests=[call.request])
        self._mutex.wait_for(lambda: call.reply is not None or self._trouble())
        del self._calls[number]
        if call.reply is None:
            raise self._trouble()
        if call.reply.HasField("error"):
            raise Error(self._cell.kind(call.reply.error.code), call.reply.error.message)
        return call.reply

    def _trouble(self):
        if self._ended:
            return Error("EXPIRED", "the session has ended")
        if self._secret and now() >= self._session_until:
            return Error("JEOPARDY", "the session's lease cannot be confirmed")
        return None

    def _answered(self, reply):
        call, kind = self._calls.get(reply.id), self._cell.kind(reply.error.code)
        if call is None or call.reply is not None:
            return
        if kind == "OVERLOADED":
            call.refused = True
            return
        call.reply = reply
        if kind == "EXPIRED":
            self._end()
        elif reply.HasField("opened"):
            self._secret = reply.opened.secret
            self._renewed(self._open_sent, reply.opened.leases, owed=[])
            self._renew_at = self._open_sent + self._renew_every

    # The cache

    def _new_entry(self, name):
        if len(self._entries) >= MAX_ENTRIES:
            oldest = next(iter(self._entries))
            del self._entries[oldest]
            self._forget(oldest)
        entry = self._entries[name] = Entry(interest=self._next())
        return entry

    def _forget(self, name):
        self._send(forgets=[{"name": name, "interest": self._counter}])

    def _void(self, *entries):
        for entry in entries:
            entry.answer = None
            entry.voided += 1

    def _invalidate(self, invalidation):
        if invalidation.all:
            self._void(*self._entries.values())
        elif invalidation.name in self._entries:
            self._void(self._entries[invalidation.name])
        else:
            self._forget(invalidation.name)
        self._send(acks=[{"epoch": invalidation.epoch, "round": invalidation.round}])

    # Leases

    def _renewed(self, sent, leases, owed):
        if now() >= self._cache_until:
            self._void(*self._entries.values())
        for invalidation in owed:
            self._invalidate(invalidation)
        self._cache_until = max(self._cache_until, sent + leases.cache * 98 // 100)
        self._session_until = max(self._session_until, sent + leases.session * 98 // 100)
        self._give_up_at = self._session_until + leases.grace
        self._renew_every = leases.cache // 2
        self._leave_at = now() + self._renew_every + PATIENCE

    def _keep_alive(self):
        if self._secret:
            self._send(keep_alive=now())
            self._renew_at = now() + self._renew_every

    def _end(self):
        self._ended, self._cache_until = True, 0

    def _keep_time(self):
        while not self._ended:
            time.sleep(0.05)
            with self._mutex:
                if now() >= self._give_up_at:
                    self._end()
                if now() >= self._renew_at:
                    self._keep_alive()
                if self._stream and (self._ended or now() >= self._leave_at):
                    self._stream.cancel()
                for call in self._calls.values():
                    if call.refused:
                        call.refused = False
                        self._send(requests=[call.request])
                self._mutex.notify_all()  # those who wait may be in jeopardy by now

    # The connection

    def _stay_connected(self):
        pause = 0.02
        while not self._ended:
            try:
                for message in self._connect():
                    pause = 0.02
                    self._receive(message)
            except grpc.RpcError:
                pass  # which says nothing about the session
            self._outbox.put(None)
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, 1)

    def _connect(self):
        with self._mutex:
            self._outbox = queue.SimpleQueue()
            hello = {"version": VERSION, "cell": self._cell_name, "session": self._secret}
            self._outbox.put(self._cell.message("FromClient")(hello=hello))
            self._send(requests=[call.request for call in self._calls.values()])
            self._keep_alive()
            self._stream, self._leave_at = self._cell.frames(iter(self._outbox.get, None)), now() + PATIENCE
            return self._stream

    def _receive(self, message):
        frame = message.frame
        with self._mutex:
            self._cell_name = self._cell_name or message.welcome.cell
            for invalidation in frame.invalidations:
                self._invalidate(invalidation)
            if frame.HasField("renewal") and not self._ended:
                self._renewed(frame.renewal.keep_alive, frame.renewal.leases, frame.renewal.owed)
            for reply in frame.replies:
                self._answered(reply)
            if frame.ended:
                self._end()
            self._mutex.notify_all()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    client = Client(Cell(sys.argv[1]))
    for line in sys.stdin:
        try:
            contents = client.read(line.strip())
            print(client.hits, "(absent)" if contents is None else contents.decode(errors="replace"), flush=True)
        except Error as e:
            print(client.hits, f"({e.kind})", flush=True)

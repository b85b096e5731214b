"""Makes calls of the Python client for bridge.go, each on a thread. Calls and replies are lines of JSON."""

import base64
import json
import logging
import os
import socket
import sys
import threading
from concurrent import futures

sys.path.insert(0, sys.argv[1])  # the directory that has the package

import bastion
from bastion import op

SECOND = 1_000_000_000
objects = {}  # clients, locks and watchers, by the ID of the call that made each
replying = threading.Lock()
replies = open(1, "w")  # not sys.stdout: if that is unbuffered, it loses the rest of a write that a pause interrupts


class Call:
    """Each public method but run is a function that bridge.go may name."""

    def __init__(self, line):
        call = json.loads(line)
        self.id, self.function, self.timeout, self.argument = call["ID"], call["Function"], call["Timeout"], call["Argument"]
        self.object = objects.get(call["Object"])
        self.result = None

    def run(self):
        reply = {"ID": self.id}
        try:
            getattr(self, self.function)()
        except Exception as e:
            reply.update(Error=type(e).__name__, Message=str(e))
        line = json.dumps({**reply, "Result": self.result})
        with replying:
            replies.write(line + "\n")
            replies.flush()

    def _keep(self, made, **result):
        objects[self.id], self.result = made, {"Object": self.id, **result}

    def ping(self):
        pass

    def connect(self):
        source = (self.argument["From"], 0) if self.argument["From"] else None
        client = bastion.connect(
            self.argument["Cell"],
            lease=self.argument["Lease"] / SECOND,
            zone=self.argument["Zone"] or None,
            placement=[bastion.Placement.SPREAD, bastion.Placement.STICKY, bastion.Placement.PINNED][self.argument["Placement"]],
            dialer=lambda address, timeout: socket.create_connection(address, timeout, source),
            timeout=self.timeout,
        )
        self._keep(client, Session=client.session_id)

    def status(self):
        state, left, granted, serial = self.object.lease()
        self.result = dict(
            State=state.value, Left=int(left * SECOND), Granted=round(granted * SECOND), Serial=serial, Hits=self.object.stats.hits
        )

    def await_change(self):
        self.object.lease(after=self.object.lease()._replace(serial=self.argument))

    def await_end(self):
        lease = self.object.lease()
        while not lease.state.final:
            lease = self.object.lease(after=lease)

    def close(self):
        self.object.close(timeout=self.timeout)

    def crash(self):
        self.object.close(timeout=0)

    def check(self):
        self.object.check(bastion.Sequencer.parse(self.argument), timeout=self.timeout)

    def read(self):
        (kind, path), before, self.result = self.argument, self.object.lease(), {}
        try:
            found = getattr(self.object, kind)(path, timeout=self.timeout)
            if kind == "list":
                self.result = {"Revision": found.version, "Names": "".join(found.names)}
            elif kind == "stat":
                self.result = {"Revision": found.generation, "Instance": found.instance, "Sum": found.checksum}
            else:
                self.result = describe(found)
        finally:
            self.result["Unconfirmed"] = before.state is not bastion.State.SAFE and self.object.lease().serial == before.serial

    def commit(self):
        self.result = self.object.commit(*[made for step in self.argument for made in to_ops(step)], timeout=self.timeout)

    def acquire(self):
        r = self.argument
        lock = self.object.lock(r["Path"], shared=r["Shared"], wait=r["Wait"], lock_delay=r["Delay"] / SECOND, timeout=self.timeout)
        self._keep(lock, Grant=str(lock.sequencer))

    def hold(self):
        self.object.check()

    def release(self):
        self.object.release(self.timeout)

    def watch(self):
        kind, path = self.argument
        self._keep(self.object.watch_children(path) if kind == "list_event" else self.object.watch(path))

    def next_event(self):
        event = self.object.get()
        self.result = {"Version": event.version, "File": event.file and describe(event.file)}

    def read_tree(self):
        self._report(self.object.read_tree(self.argument["Path"], contents=not self.argument["StatOnly"], timeout=self.timeout))

    def mirror(self):
        self._keep(self.object.mirror(self.argument["Path"], contents=not self.argument["StatOnly"], timeout=self.timeout))

    def view(self):
        with self.object.view(self.timeout) as tree:
            self._report(tree)

    def _report(self, tree):
        paths = [path for path in tree if os.path.dirname(path) == self.argument["Room"]]
        self.result = {"Revision": tree.revision, "Files": {os.path.basename(path): describe(tree[path]) for path in paths}}

    def follow(self):
        self._keep(self.object.follow_tree(self.argument["Path"], self.argument["After"], contents=not self.argument["StatOnly"]))

    def next_commit(self):
        revision, changes = self.object.get(self.timeout) or (self.object.revision, ())
        self.result = {"Revision": revision, "Files": {os.path.basename(c.path): describe(c.file) if c.file else {} for c in changes}}

    def unsubscribe(self):
        if isinstance(objects.pop(self.argument), bastion.Mirror):
            self.object.close()


def describe(file):
    stat = file.stat
    return {"Revision": stat.generation, "Instance": stat.instance, "Sum": stat.checksum, "Data": base64.b64encode(file.data).decode()}


def to_ops(step):
    path, data, generation = step["Path"], base64.b64decode(step["Data"] or ""), step["IfGeneration"]
    held = step["IfHeld"] and bastion.Sequencer.parse(step["IfHeld"])
    if step["Verb"] == "write":
        return [op.write(path, data, parents=step["Parents"], if_generation=generation, if_held=held)]
    if step["Verb"] == "delete":
        return [op.delete(path, if_generation=generation, if_held=held)]
    if step["Verb"] == "mkdir":
        return [op.mkdir(path, parents=step["Parents"])]
    # In Python create takes no generation, so the guards go in a step of their own.
    return [
        op.check(path, if_generation=generation, if_held=held),
        op.create(path, data, parents=step["Parents"], ephemeral=step["Ephemeral"]),
    ]


logging.getLogger("bastion").setLevel("ERROR")  # jeopardy is no news here
pool = futures.ThreadPoolExecutor(10_000)  # which starts a thread only when none is idle
for line in sys.stdin:
    pool.submit(Call(line).run)
os._exit(0)  # without waiting for the calls that were abandoned

"""Times 1,000 puts on a queue by 20 producers, here and with kazoo on ZooKeeper. Each has three replicas.

    BASTION_PROGRAM=../../bin/bastion python3 -m tests.bench_queue

It needs Debian's zookeeper and python3-kazoo. Each producer has a session of its own, opened before the clock starts.
"""

import contextlib
import logging
import multiprocessing
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from kazoo.client import KazooClient

import bastion

from .cell import PATIENCE, Cell, reserve_ports

PRODUCERS, PUTS, ROUNDS = 20, 1000, 9


def start_zookeeper(cleanup):
    first, hold = reserve_ports()
    cleanup.callback(hold.close)
    servers = "".join(f"server.{i}=127.0.0.1:{first + 10 + i}:{first + 20 + i}\n" for i in (1, 2, 3))
    for i in 1, 2, 3:
        data = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        (data / "myid").write_text(str(i))
        settings = "tickTime=2000\ninitLimit=10\nsyncLimit=5\nmaxClientCnxns=0\nadmin.enableServer=false\nclientPortAddress=127.0.0.1\n"
        (data / "zoo.cfg").write_text(f"{settings}{servers}dataDir={data}\nclientPort={first + i}\n")
        argv = ["java", "-cp", "/usr/share/java/zookeeper.jar", "org.apache.zookeeper.server.quorum.QuorumPeerMain", data / "zoo.cfg"]
        server = cleanup.enter_context(subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        cleanup.callback(server.kill)
    return ",".join(f"127.0.0.1:{first + i}" for i in (1, 2, 3))


@contextlib.contextmanager
def kazoo_queue(addresses, path):
    client = KazooClient(addresses)
    client.start(PATIENCE)
    yield client.Queue(path).put, lambda: len(client.get_children(path))
    client.stop()
    client.close()


@contextlib.contextmanager
def bastion_queue(addresses, path):
    with bastion.connect(addresses, timeout=PATIENCE) as client:
        yield bastion.coord.Queue(client, path).put, lambda: len(client.list(path).entries)


def produce(open_queue, addresses, path, together):
    with open_queue(addresses, path) as (put, _):
        together.wait()
        for _ in range(PUTS // PRODUCERS):
            put(bytes(100))
        together.wait()


def measure(kind, open_queue, addresses, path):
    together = multiprocessing.Barrier(PRODUCERS + 1, timeout=PATIENCE)
    producers = [kind(target=produce, args=(open_queue, addresses, path, together)) for _ in range(PRODUCERS)]
    for producer in producers:
        producer.start()
    while together.n_waiting < PRODUCERS and not together.broken:
        time.sleep(0.01)
    began = time.monotonic()
    together.wait()
    together.wait()
    took = time.monotonic() - began
    for producer in producers:
        producer.join()
    with open_queue(addresses, path) as (_, count):
        assert count() == PUTS
    return took


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    with contextlib.ExitStack() as stack:
        ours, theirs = Cell(stack.callback, "--replicas=3", "--proxies=0").addresses, start_zookeeper(stack)
        for i in range(ROUNDS):
            for kind in multiprocessing.Process, threading.Thread:
                path = f"/{kind.__name__}{i}"
                here, there = measure(kind, bastion_queue, ours, path), measure(kind, kazoo_queue, theirs, path)
                print(f"each a {kind.__name__:7}  Bastion {here:.2f} s, ZooKeeper {there:.2f} s: {here / there:.2f}", flush=True)

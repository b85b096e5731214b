"""Times the client against a cell of one replica: BASTION_PROGRAM=../../bin/bastion python3 -m tests.bench"""

import contextlib
import threading
import time
from concurrent import futures

from .cell import Cell


def rate(name, call, threads=1, seconds=2):
    def repeat(thread):
        count, end = 0, time.monotonic() + seconds
        while time.monotonic() < end:
            call(thread)
            count += 1
        return count

    with futures.ThreadPoolExecutor(threads) as pool:
        print(f"{name}, {threads} threads: {sum(pool.map(repeat, range(threads))) / seconds:,.0f} a second")


def least_lease(client, threads, seconds=10):
    """Print how near the lease came to its end, while so many threads computed without a pause."""
    end, least = time.monotonic() + seconds, []

    def compute():
        low = client.lease().granted
        while time.monotonic() < end:
            low = min(low, client.lease().remaining)
        least.append(low)

    workers = [threading.Thread(target=compute) for _ in range(threads)]
    for step in threading.Thread.start, threading.Thread.join:
        for worker in workers:
            step(worker)
    print(f"least left of the lease, beside {threads} busy threads: {min(least):.1f} s")


with contextlib.ExitStack() as cleanup:
    client = Cell(cleanup.callback, "--replicas=1").connect()
    client.write("/file", bytes(100))
    for threads in 1, 16:
        rate("cached reads", lambda _: client.read("/file"), threads)
        rate("reads past the cache", lambda _: client.fetch("/file"), threads)
        rate("writes", lambda thread: client.write(f"/{thread}", bytes(100)), threads)
    for threads in 1, 16, 64:
        least_lease(client, threads, seconds=15)

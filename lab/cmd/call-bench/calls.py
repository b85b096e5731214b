"""Makes one measurement for call-bench, and prints calls a second, or nothing if the client has no such call.

The kinds of call are those of kinds.go. They are written once, as coroutines. Those of a blocking client never yield, and each has a thread.
"""

import asyncio
import inspect
import itertools
import os
import queue
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent import futures
from typing import Any

import bastion
import bastion.aio

SMALL, LARGE = b"s" * 100, b"L" * (250 << 10)

Call = Callable[[], Awaitable[bool]]  # returns whether the answer was right
Stream = Callable[[], Awaitable[Any]]


async def result(value: Any) -> Any:
    return await value if inspect.iscoroutine(value) else value


class Bastion:
    """Either of its clients."""

    def __init__(self, client: Any) -> None:
        self.client = client

    async def cached(self, path: str) -> Any:
        return (await result(self.client.read(path))).data

    async def read(self, path: str) -> Any:
        return (await result(self.client.fetch(path))).data

    async def write(self, path: str, value: bytes) -> None:
        await result(self.client.write(path, value))

    create = write

    async def names(self, path: str) -> list[str]:
        return [entry.name for entry in self.client.entries(path)]

    async def tree(self, path: str) -> list[bytes]:
        return [file.data for file in (await result(self.client.read_tree(path))).values() if not file.stat.is_dir]

    def lock(self, path: str) -> Any:
        return self.client.lock(path, create=True)

    async def watch(self, path: str) -> Stream:
        watcher = self.client.watch(path)

        async def get() -> Any:
            return (await result(watcher.get())).file.data

        await get()
        return get

    async def feed(self, path: str) -> Stream:
        feed = self.client.follow_tree(path, (await result(self.client.read_tree(path))).revision)

        async def get() -> Any:
            return (await result(feed.get())).changes[0].file.data

        return get

    async def close(self) -> None:
        await result(self.client.close())


class Kazoo:
    def __init__(self, addresses: str) -> None:
        from kazoo.client import KazooClient  # type: ignore[import]

        self.client = KazooClient(addresses)
        self.client.start()
        self.lock = self.client.Lock

    async def read(self, path: str) -> Any:
        return self.client.get(path)[0]

    async def write(self, path: str, value: bytes) -> None:
        self.client.set(path, value)

    async def create(self, path: str, value: bytes) -> None:
        self.client.create(path, value)

    async def names(self, path: str) -> list[str]:
        return sorted(self.client.get_children(path))

    async def watch(self, path: str) -> Stream:
        events: queue.SimpleQueue[object] = queue.SimpleQueue()
        self.client.get(path, events.put)

        async def get() -> Any:
            events.get()
            return self.client.get(path, events.put)[0]

        return get

    async def close(self) -> None:
        self.client.stop()


async def reads(read: Callable[[str], Awaitable[object]], path: str, want: object) -> Call:
    async def call() -> bool:
        return await read(path) == want

    return call


async def writes(client: Any, path: str, value: bytes) -> Call:
    await client.create(path, value)
    was_stored: bool = await client.read(path) == value

    async def call() -> bool:
        await client.write(path, value)
        return was_stored

    return call


holders: dict[str, object] = {}


async def locks(client: Any, path: str) -> Call:
    async def call() -> bool:
        lock = client.lock(path)
        if isinstance(lock, bastion.aio.Lock):
            async with lock:
                holders[path] = lock
                await asyncio.sleep(0)
                return holders[path] is lock
        with lock:
            holders[path] = lock
            os.sched_yield()
            return holders[path] is lock

    return call


async def hears(client: Any, path: str, subscribe: Callable[[str], Awaitable[Stream]]) -> Call:
    await client.create(path, SMALL)
    get, numbers = await subscribe(path), itertools.count()

    async def call() -> bool:
        value = b"%0100d" % next(numbers)
        await client.write(path, value)
        return bool(await get() == value)

    return call


def names(count: int) -> list[str]:
    return [f"name-{i:05}" for i in range(count)]


KINDS: dict[str, Callable[[Any, str], Awaitable[Call]]] = {
    "hit": lambda c, _: reads(c.cached, "/small", SMALL),
    "read": lambda c, _: reads(c.read, "/small", SMALL),
    "read-250k": lambda c, _: reads(c.read, "/large", LARGE),
    "write": lambda c, own: writes(c, own, SMALL),
    "write-250k": lambda c, own: writes(c, own, LARGE),
    "lock": locks,
    "one-lock": lambda c, _: locks(c, "/python-lock"),
    "list": lambda c, _: reads(c.names, "/few", names(10)),
    "list-10k": lambda c, _: reads(c.names, "/many", names(10_000)),
    "tree-10k": lambda c, _: reads(c.tree, "/many", [SMALL] * 10_000),
    "watch": lambda c, own: hears(c, own, c.watch),
    "feed": lambda c, own: hears(c, own, c.feed),
}
LACKS = {"python": (), "asyncio": ("list", "list-10k"), "kazoo": ("hit", "tree-10k", "feed")}  # asyncio lists only through its cache


async def repeat(call: Call, until: float) -> int:
    count = 0
    while not count or time.monotonic() < until:
        if not await call():
            raise AssertionError("a wrong answer")
        count += 1
    return count


async def rate(calls: list[Call], seconds: float, on_threads: bool) -> float:
    began = time.monotonic()
    callers = [repeat(call, began + seconds) for call in calls]
    with futures.ThreadPoolExecutor(len(calls)) as pool:
        made: int = sum(pool.map(asyncio.run, callers) if on_threads else await asyncio.gather(*callers))
    return made / (time.monotonic() - began)


async def main(via: str, addresses: str, kind: str, callers: str, seconds: str, own: str) -> None:
    if kind not in KINDS or kind in LACKS[via]:
        return
    connect: Any = bastion.aio.connect if via == "asyncio" else bastion.connect
    client: Any = Kazoo(addresses) if via == "kazoo" else Bastion(await result(connect(addresses)))
    calls = [await KINDS[kind](client, f"{own}-{i:04}") for i in range(int(callers))]
    await rate(calls, float(seconds) / 3, via != "asyncio")
    print(await rate(calls, float(seconds), via != "asyncio"))
    await client.close()


asyncio.run(main(*sys.argv[1:]))

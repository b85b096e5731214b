# Popular writes and failovers that cost the master only as much as it has proxies

## The problem

For each cacher of a name the master registered a wait, sent a token, took an acknowledgement and answered a read. With a million cachers, the first three
alone took it 477 ms (`BenchmarkPopularWrite`, KeepAlives meanwhile included). Above 262,144 it told nobody, and left them to their renewals. After a failover it
offered each cacher to every proxy. And every proxy sorted and visited all its clients before it sent the new master anything.

The floor is three frames for each watcher: the invalidation, an acknowledgement that carries the next read, and the answer. That is about 37 µs of system calls,
half of it at the proxy, or 0.3 core-seconds for a proxy of 15,000. None of it need be the master's.

## What we built

- **Wide invalidations (C10)** go once to each proxy, which finds its own cachers and acknowledges once.
- **The roster (F6)** tells the next master which proxies to wait for.
- **Shared reads (C11).** A proxy asks the master twice for all its watchers: once for the first to ask, and once for the last, whose answer will do for the rest.
- **Proxies pace fan-outs**, 96 frames at a time.
- **At a failover a proxy visits only the clients that wait**, and those with changes first.

[busy-names](busy-names.md) refused to trust proxies with P4. We now do, for popular names only. Interests are still replicated, so a dead proxy holds up no other name.

## Options

Those not chosen were weighed on paper, unless a commit is named.

| question | chosen | not chosen |
|---|---|---|
| Where is the roster? | In entries that the state ignores, like F5's waits. It binds only its own epoch, and not to know it is safe. | In the state: new records, sums and audits, and even the smallest cell's first KeepAlive would wait for the log. |
| What does a resumed session cache? | The master lists its interests in its first renewal. Clients do not change. | "Anything": it would be told every popular name, including those that it may not read, for life. The client says: old clients never would. |
| The index | Exact, by a salted SHA-256 of the name, filled as leave to cache passes. | A Bloom filter leaks names. Filling it from requests lets anybody make a writer wait. XXH64 lets a tenant make two names collide. |
| When is an invalidation wide? | From 256 cachers, or 32 just after a failover, but only if no proxy is missing and no cacher has moved within a lease. Past 32,768 in a turn, always. | Always: a proxy must wait out a client that has left it, so each move would hold up its popular names for 2.3 s. |
| Few cachers after a failover | Still offered to every proxy. | A message with only the name is no smaller, and would make every write wait for a dead proxy. |
| Who adds open invalidations to renewals? | The proxy, which knows who has acknowledged. | The master would repeat one to a whole fleet while it waited for one dead cacher. |

## What failed

- **Trusting the order of a connection** (`17279d46`). The proxy wrote an invalidation once, before any later renewal, and then forgot it. The model passed, since it made the same assumption.
  The master's random test loses single frames, and found a stale cache in most seeds. TCP loses none, but no other rule rests on that. Now the proxy repeats what is owed until it is acknowledged, and the model loses frames too.
- **Sharing reads hid watchers from the master's budget**, so restless names were never put off. A shared read now says how many it stands for.
- **A proxy that outlived its cell** would have taken the new cell's first invalidations for repeats. We found that by reading.
- We expected a gain on a small machine too. There is none: the time is in sockets and clients.

## Numbers

On three cores of a busy AMD EPYC virtual machine, one run each. "Before" is `5be5a0f8`.

| | before | after |
|---|---|---|
| the master's time in a write that 250,000 acknowledge | 116 ms | 1.0 ms |
| the same for a million | 477 ms | 8.7 ms, nearly all of it KeepAlives |
| a proxy of 15,000 idle clients turns to a new master | 3.2 ms | 0.05 to 0.2 ms |
| the relay's time for a change that 15,000 watch, with the test's own | | 54 to 59 ms |

`fanout --scale 0.12 --replicas 3 --proxies 1` for 9 s with four publishes, everything on the same three cores, three alternating runs. All is within the noise.

| | last watcher, ms | worst second, ms | servers' CPU, s |
|---|---|---|---|
| the proxy's pacing only; the master lists cachers within its window | 314 to 455 | 63, 72, 74 | 12.0 to 12.4 |
| wide invalidations and shared reads | 257 to 464 | 111, 77, 61 | 12.3 to 12.8 |
| and a window of 384 unacknowledged at the proxy | 270 to 493 | 89, 88, 62 | 12.0 to 12.8 |

We kept the window since it bounds a queue, not for a measured gain.
`region-publish` at scale 0.012 filled those cores: acknowledged in 1.1 and 1.2 s, the last watcher at 2.9 and 3.5 s, a worst second of 1.7 s with the drivers as far behind, and no violation. That was before the window.

## What it costs

- Proxies' clocks and memory now count for P4. The index had no checksum until [a review](runs/review-caches.md).
- We charge 128 bytes an interest, from a 24th of the proxy's memory. Held answers gave that up.
- A client's first KeepAlive through a proxy that had no clients waits for one commit, in cells of 32 sessions or more.
- A shared read takes up to one more round trip. When fan-outs are over their budget, a busy name's watchers can be put off twice.
- Behind proxies of `b30bd03c`, a write to a name with over 32,768 cachers takes a whole cache lease, and smaller fan-outs are no longer paced by acknowledgements.
- While a wide invalidation is open, the master cannot name its silent cachers. It names one afterwards, if a proxy said which.
- An answer is shared in memory, but still encoded for each client.

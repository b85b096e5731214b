# What a session costs in the Go client and the proxy

`region` at scale 0.25 wanted about 35 cores, most of them for clients and proxies ([region-lab](region-lab.md)).

**In short.** A hot cache hit takes 0.27 of its former time. A driver takes a fifth less CPU, and 8% less again with a later change to the lab.
It takes 30% less memory, and a fleet logs in in under half the time. **A proxy's CPU did not fall** outside logins: three fifths of it are in the kernel.

All figures are from four cores of a virtual machine whose other 28 were busy, with a load average of 20 to 70. One build varied by 15% in CPU and threefold in latency.
The workload was `region`'s workers alone: 14,500 in one driver, on one proxy and three replicas, in the clear. Each second that is 7,250 KeepAlives, 27,000 hits, 750 misses and 60 writes.
"Side by side" is one run with 24,000, and with a driver and a proxy of each build. Two like drivers then differed by under 2%, and two like proxies by up to 11%.

| two alternating runs each | before (`5be5a0f8`) | after (`253598a9`) |
|---|---|---|
| driver, cores | 0.76, 0.87 | 0.60, 0.69 |
| proxy, cores | 0.35, 0.42 | 0.36, 0.42 |
| all logged in and current, s | 12.9, 22.0 | 5.5, 10.0 |
| CPU until the warm-up, s: driver; proxy | 27, 31; 12, 15 | 11, 16; 7, 9 |
| resident MiB: driver; proxy | 1,855, 1,910; 201, 203 | 1,292, 1,295; 248, 247 |
| `BenchmarkCacheHit`, ns, three runs | 483 to 518 | 129 to 134 |

The second build has all the other work of that day too, such as the proxy's index of interests.

## Each change

| | who gains | measured |
|---|---|---|
| A hit reads no clock by a system call | every client | most of the hot hit's gain; on cold memory the clock fell from 7% of a driver to 4% |
| An index that takes one fetch, a flat `Node`, and the session inside the `Client` | every client | a cold hit has four dependent fetches, where it had about fifteen |
| No sweep while all entries are valid; the timer for a ping is put off once the answer has come | every client | the sweep was 2% of a driver. An idle session wakes twice in each renewal, not three times |
| Timers of one millisecond share a goroutine (`clock.Alarm`) | only processes with many sessions | not measured alone |
| A process's KeepAlives are brought forward to multiples of 40 ms | likewise | without it, 0.68 cores for the driver, between runs of 0.60 and 0.69 with it. Its kernel time was 0.29 against 0.23 and 0.24 |
| `Watcher.OnEvent` needs no idle goroutine | programs that use it, as the lab does | side by side, with reads that bypass the runtime and the session inside the `Client`: 1,629 to 1,151 MiB, and 8% less CPU |
| `Client.WatchAll`: a login takes 4 round trips, not 14 | likewise | current in 7.4 s, not 10.9; one pair |
| The proxy reads its links while it lets clients' frames gather | every call | write p50 4.8 ms, and 5.6 without; one pair, within the noise. By arithmetic 0.25 ms |
| Renewals are written beside the poller | every call | write p50 8.3 ms without; but a later run with it had 9.0 |
| The lab does a busy driver's reads once a millisecond | only the lab | side by side, 8% less CPU. It adds about 0.5 ms to the wait that the lab reports for a read |

Aligned KeepAlives reach a proxy in bursts, which a fleet of separate processes would not send. So the lab may now flatter the proxy a little: without them it took 0.41 cores.
With `WatchAll` the lab asks the same questions at a login, in fewer frames. `lab/build-against.sh` uses neither new call with an earlier client, so their gains count as the product's.

## The clock

A lease is counted on `CLOCK_MONOTONIC_RAW` plus the time spent suspended, and Go can read that only by a system call.

- The prototype kept a reading for 10 ms. A real client reads a few times a second, and would have made the call every time.
- One clock alone would save about 30 ns. The monotonic one misses a suspension, and the wall clock can be set back.
- **Chosen:** `clock.NowAgainst` is given the end of the lease. It uses a reading of any age, if the lease would last even with the monotonic clock at half speed,
  and if the wall clock shows no suspension. Otherwise it asks the kernel. So it decides as the exact clock would, and causes no needless miss.

`time.Now` is 40% of what is left and the mutex 15%, so the goal of 50 ns is out of reach this way.

## What failed, or was left

- **The poller kept its thread while idle** (`279cac13`, removed in `c5570fd4`). Side by side it gained 3%, and would have cost a replica with two threads one of them.
- **No sleep in the poller** cost the same CPU side by side. But those KeepAlives came in bursts, and a real fleet's would wake it for each. The sleep stays, for clients' frames only.
- **The second read, which finds nothing,** stays. All reads together are under 5% of a driver, and Go forgets an edge that comes between two of them.
- **The proxy's one mutex** stays. In a login at scale 0.1, taking it was 3% of a proxy, and about a quarter of the work was under it. So we expect a proxy to stop gaining at about four cores.

## What is left

| percent of a driver | | of a proxy | |
|---|---|---|---|
| `write`, with loopback's delivery | 16 | the same | 36 |
| `read` and `epoll` | 8 | the same, and the sleep | 12 |
| allocation | 4 | that and the collector | 8 to 13 |
| a hit's fetches; the lab's sum | 6; 4 | | |

No other function is over 3%: the rest is cache misses, spread thinly. Over half of the proxy's `write` is the kernel receiving for the client, which separate machines would not pay.
Only fewer KeepAlives would gain much more.

## TLS

One run: a driver took 0.54 cores and 2,345 MiB, and the proxy 0.35 cores and 464 MiB. All were current in 21 s, before `WatchAll`.
Looking at every connection's certificates twice a second was over 1% of the proxy. It is now done only when the credentials change or the chain expires.

When 8,000 clients in TLS start at one moment, on one proxy, most early handshakes are turned away. They made 5,000 to 7,000 connections a second, and at first about 90 got in each second.
A wasted attempt costs the proxy very roughly 200 µs. With the dialler's backoff from crowded servers all were current in 21 and 25 s, against 24 to 26 without it, and 5.4 in the clear.
The four cores were full. **Other clients' writes had a p99 of 0.6 and 1.3 s meanwhile, and 1,000 and 4,600 caches lapsed.** Without the backoff those were 0.1 to 0.6 s, and 170 to 750.
These runs cannot tell the proxy's part in that from the machine's.

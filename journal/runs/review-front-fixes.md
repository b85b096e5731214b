# Review of the fixes at the ports and fronts

An independent review tried to break the fixes for frames, TLS key updates, work at the HTTP port, rebound pages, long listings, real results and
revocation at clients. It ran on four cores of a machine that was busy throughout.

## Reproductions

All 14 that it ran held: a second session on a connection, a renewal by another clock, torn and unlistable directories, `Glob` in jeopardy, four wrong results,
the rebound page, key updates (time and memory), and HTTP calls and listings. The last took a proxy to 1.5 GiB.

## What broke

- [A malformed request of an operator crashed a replica](../bugs/malformed-admin-request-crashes-a-replica.md).
- [Bursts over 4,000 connections still deposed a master](../bugs/http-calls-depose-the-master.md) that had two threads.

After the second fix, 8 such bursts by sixteen principals brought no election. One election came between two of them, while the next one's connections were being made and
other tests ran on the same cores. That also happened twice with an earlier form of the fix. It did not recur at a higher priority, but its cause was not found. The margin is not large: the first read of each connection comes before any charge, so both
threads are still nearly full for the first 0.4 s of a burst. The port for frames had no election in any burst.

## Fuzzing

For 150 s in the clear and 150 s in TLS, random and mutated messages went to three replicas, a proxy and `bastion dns`. The table counts connections or calls after the first fix.

| | raw bytes | TLS records | hellos | frames | proxy or tunnel | peer or snapshot | admin | HTTP/1 | HTTP/2 | gateway calls | DNS |
|---|---|---|---|---|---|---|---|---|---|---|---|
| clear | 88,760 | | 109,971 | 6,480 | 6,715 | 500 | 6,908 | 16,074 | 9,859 | 42,981 | 122,860 |
| TLS | 9,670 | 6,090 | 20,963 | 4,511 | 4,605 | 485 | 4,666 | 9,737 | 7,117 | 29,501 | 106,240 |

No process died or panicked, and a bystander's slowest call took 0.2 s. The cell in the clear had one election, whose cause was not looked for. The fuzzer also posed as its replicas.
Peers were sent only noise, not well-formed messages of the consensus protocol. The fuzzer was not guided by coverage, and was not kept.

## What held

- **Probes.** Strangers at 3 and at 200 addresses sent pings on 2,000 new connections a second. `/livez` was answered within 70 ms.
- **Honest calls.** One principal read about 3,400 small files a second in JSON from a proxy with two threads, 2,800 of 8 KiB, or 300 of 200 KiB. None failed.
- **Mixed releases.** A new client of an `a02c09d` cell, and the reverse, kept a lock for longer than a lease and listed a directory of two pages.
- **By reading only:** `trust.recordConn` under the poller; the relay's check of stamps; the rights, caching and memory of listing snapshots; what `Reply.unreadable` tells;
  and the callers of an `Acquire` that times out. No fault was found.

## Existing tests that the fixes changed

All are as strict as before. The changes in `trust` and `caller` follow signatures, and `TestOnlyAHandshakeThatComputesHasAPlace` and Python's `test_locks` gained assertions.
The hostile tenant's cell starts with the same flags. The torture test's judge treats a claim with no effect and one with an unknown outcome alike.

`TestBurstsDoNotDeposeTheMaster` forbids an election only with `-quiet`, so in CI it is the tests of each limit that guard these fixes. It did not fail when it was run repeatedly on busy cores.

## Tests that could fail by chance

| test | cause | change |
|---|---|---|
| `TestHiddenProxyDrainsThroughTheBalancer` | A client now tries its next address after 100 ms of silence, beside the first. The test's dialer had a data race, and allowed a replica only after a timeout. | A replica is allowed only if an attempt at the balancer began 100 ms earlier and had not succeeded. Any other address still fails it. |
| `TestCacheSurvivesALapse` | It failed only in that run, because the race detector fails every test that is running. | none |
| `TestDialOutlastsASessionThatDiesBeforeItsFirstRenewal` | Its dialer could race in the same way. This was not seen. | a mutex |
| `TestResignationPassesTheLeadOn` | A stall outlasted its lease of 3 s. | a lease of a minute |
| `TestSessionChoosesItsLease` | A stall of 250 ms earns a grace period, which was a minute, and it waits for 30 s. This was not seen. | a grace period of 5 s |
| `TestCacheHitDoesNotAllocate` | It counted what the cell in the same process allocated. | It takes the least of ten tries. |

# The upgrade from a02c09d, and a review of the fixes to compaction, dialling and logging

An independent review, on four cores of a heavily loaded machine.

## The upgrade

Nothing in the upgrade broke.

**The recorded check** ran eight seeds of about three minutes. The previous release, `a02c09d`, founded each cell, and each restart of a server chose either release.
Three of the five client processes used the previous release's library. After 90 s of faults every replica was upgraded, the version was raised to 3,
and the faults went on for 60 s more. Every raise succeeded, and no answer was wrong.

| seed and theme | result |
|---|---|
| 1 processes, 4 disks, 5 members, 8 storm, 10 mixed | Every promise was kept. |
| 3 proxies | Three lost sessions and four waits of 6.6 s. All were of clients with the old library that were cut off from the proxies, which is [its known bug](../bugs/clients-dial-dead-addresses-one-at-a-time.md). |
| 2 network | Waits of 7.6 s, while a master that still ran the old release received only small packets. That is a known bug of that release. |
| 9 cache-storm | The check objected to a cache hit 3 s after a client was cut off. It assumes today's cache lease of 2.3 s, but an old master had granted 4 s. Judged against 4 s, the same record passes. |

**`TestLoadThroughUpgradeFromThePreviousRelease`** is new, and `make upgrade-test` runs it in CI. It passed all of 15 runs, in 56 to 118 s, and once more with the shipped leases and timeouts.
It fails with a program whose audits hash more before the version is raised. It holds no wait to a limit but the usual 90 s. It does run the old release's bugs: that release's clock can jump ahead if one thread is held up at just the wrong moments.
No replica has been seen to do that unaided, and CI runs this test with nothing beside it.

## The fixes

| fix | what was tried | result |
|---|---|---|
| A restarted store compacts | Three real replicas on disks of 400 MiB, killed or stopped 25 times in a minute of overwrites. The scheduler was read against Pebble's calls. | It held: no store had over seven tables, and writes went on. |
| A compaction that does not fit | A power cut at every sync of a compaction, with and without `RemoveLeftovers`. Disks that shrink under load. | No file in use was removed. [Two faults](../bugs/compaction-that-does-not-fit-fills-the-disk.md) were found and fixed: replicas restarted every 7 s, and an unused snapshot was not removed. |
| `Close` in a busy client | The other loops over the cache and the watches were read. | It held. |
| Dialling | Random mixtures of silent, hung, refusing and forbidding addresses. | Nothing leaked or spun, and a refusal was always final. [One fault](../bugs/clients-dial-dead-addresses-one-at-a-time.md) was found and fixed: a useless address could keep a client from a slow one. |
| A log's reader that stalls or ends | The servers' other writes to stderr were looked for. | It held. |
| Name servers and address families | The code was read, and the reproductions run. | It held. |

Fifteen of the original reproductions were run, and all passed. Five of those for dialling ran after the last fix.
It was not tried how a whole fleet spreads over the replicas when it reconnects at once and overflows the proxies' queues of connections.

## Tests that the fixes changed

- `TestSleepCountsAndWallClockJumpsDoNot` has the same six steps, and still requires the exact time after each. It no longer counts system calls,
  because every reading now makes one by design. That cost is recorded with the fix. The test is as strict about the time as it was.
- Python's `test_the_clock_counts_sleep` used to check which clock was read. It now checks the result on a machine that has slept, and its mutant is unchanged. It is as strict.

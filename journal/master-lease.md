# The master lease (L1)

Code: `internal/core/consensus/lease.go`, `handover.go`, `election.go`.

The log is still the lease. But its length, what a lapse costs, the handover and the timers have since been replaced: see [lapsed-lease.md](lapsed-lease.md).

## The problem

A master answers reads and renews sessions without asking the others, so two replicas must never both believe they may.
The raft library's `ReadOnlyLeaseBased` has no lease in it: it counts ticks, counts from when a reply arrived, and is
overridden by a restart or a late leadership transfer.

## Options

- **A quorum round trip for each batch of reads** (ReadIndex). Safe, but every cache miss and KeepAlive waits for it.
- **Followers promise not to vote** (CockroachDB). Needs no disk write to renew, but the promise must survive restarts,
  rolled-back disks, forced elections and membership changes, each a rule of its own, and needs a fork of the library.
- **The log is the lease** (LeaseGuard). Chosen. The successor waits, so nothing depends on how votes are given. The
  price is that an idle cell syncs a small entry every 71 ms, and that a master whose commits take longer than the lease
  stops serving until they speed up.

The first two were ruled out on paper, not built.

## Details that took thought

- **Lengths.** Replicas may be configured differently, so the log declares the length. The obvious rule, "the last
  declaration wins", is wrong: a master with a short lease could declare it and die while its predecessor's long lease
  still ran. So a master lowers the length only when its own wait is over (`TestLongLeaseOutlivesTwoSuccessors`).
- **Handover.** Declaring a length of zero would spare the successor its wait, but then its first entry would earn it no
  lease, and it would need a second commit. So the release is a flag on one entry, and the length stays.
- **The master's own disk.** With asynchronous writes the library applies only what is synced locally, so one slow sync on
  the master would stall a cell whose followers had committed. We tell it at once that entries are stored, and hold back
  only votes and acknowledgements. The store can then be ahead of the log after a crash, which `New` must handle anyway
  for snapshots. A slow disk is judged by how long the others have been ahead of it, not by how long a sync takes, so
  that disks that stall together cause no election.
- **Timers.** The library draws its timeouts from `crypto/rand`, so we never let it time anything. Followers campaign in
  turn, 30 ms apart, beginning after the last master.
- **The commit index is not saved**, which spares a write for each commit. Membership changes need two small rules in
  return: `knownCommit` and `learnMembership`.

Defaults: election timeout 300 ms, lease 285 ms (291 ms with drift, so the wait is over before anyone campaigns),
heartbeat 37.5 ms. (Those were the first; the timeout is now 200 ms, and the rest in proportion: see
[failure-detection.md](failure-detection.md).)

## Numbers

These are simulated times, from a throwaway loop over the package's test cell: five replicas, 1 ms each way, 2 ms for a
sync, ticks every 5 to 10 ms, 500 seeds. They count rounds and timers, and say nothing of a real machine.

| until a master holds a lease | least | median | worst |
|---|---|---|---|
| after the master is killed | 316 ms | 323 ms | 332 ms |
| after a planned handover | 21 ms | 21 ms | 21 ms |
| after all five restart | 315 ms | 320 ms | 941 ms |

No vote was split in the 500 kills.

## Can the tests fail?

Each rule was broken in turn, and the package's tests run with `-seeds 200`. A directed test caught every one. The random
histories caught few: narrow windows need directed tests.

| broken on purpose | random histories that failed |
|---|---|
| the successor does not wait | 12 |
| it waits its own length, not the log's | 12 |
| the length is lowered during the wait | 1 |
| no allowance for drift; no wait from a restart | 0; 0 |
| the lease runs from the acknowledgement | 0 |
| a length is used before it is committed | 0 |
| the master serves after giving its lease up | 0 |

## A wrong guess

The checker first demanded that a lease holder had applied every proposal that *anyone* had applied. Random histories
broke that at once, and rightly: a successor commits and applies what it inherits while it is still waiting. That is
harmless only because nothing is revealed until it serves. The check is now that a holder has all that any *serving*
master has applied, and that no later term has taken on work. The lesson for the rest of the system: **a follower's state
may be ahead of the lease holder's**, so it must never decide what a client is told is current.

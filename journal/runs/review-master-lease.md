# Review: the short lease, failure detection and resignation

An independent review tried to break P4, P6, P10 and P12 through the 20 ms lease, the answers that are held for it,
the second connection between replicas, and the master that resigns. It found no wrong answer, and two outages with a healthy majority.
The runs were on a 32-core machine that was shared with other work.

## What broke

### A master that cannot commit

Only replies to heartbeats decided whether a master stayed, and they prove nothing about entries.

- **Its connections for entries are stuck.** Five real replicas ran behind a forwarder that stopped passing on a connection from the master
  at its first read of over 1,500 bytes, as a path that drops large packets would. One write of 3 KB stopped the cell. After 26 s it still had the same master,
  and status said "it can take 2 more failures". While heartbeats travelled behind the entries, this fault had silenced them too.
- **Its only majority has a stuck disk.** The master reaches two followers of four, and one of those cannot sync. The other
  stays loyal, so the two that are cut off cannot elect anyone.

Now the master times its commits (`consensus/stall.go`). It hands over after 2 s, and if it cannot, as when its first entry has not committed, it
leaves office 200 ms later. With the same forwarder the write took 2.07 s. The simulator has the sickness, as "lost entries".

| rule considered | why not |
|---|---|
| Followers say in their replies that they are syncing, and only those that are neither syncing nor acknowledging are taken for absent. | A stuck disk is always syncing. |
| Nothing at all has committed for 2 s. | It misses entries that all arrive 4 s late, since commits still come steadily. |
| The oldest entry in flight is 2 s old. | A flood of large writes on narrow links would move the master, and so would a stall of every disk. So only the first megabyte in flight is timed, from when some voter has synced it. |
| Time it from the master's own sync. | It misses a master with a stuck disk that reaches a bare majority. |

The first version of the mend deposed a master whose only follower was catching up with a long log. Time no longer counts then, nor while a voter is sent a snapshot.

### Two sick replicas

With reads hanging on two replicas of five, each resigned to the other for ever: see [bugs](../bugs.md#two-sick-replicas-passed-the-mastership-back-and-forth).
Having resigned as sick is only a reason to be chosen last. Were it a bar, a cell could be left with no successor though all had recovered.

## A random search

A throwaway test ran `internal/core/consensus` in cells of 3, 5 and 7, nearly a third of them with wide-area delays. It gave each of a minority, usually including the master, a random
mix of slow or stuck syncs, starvation, and loss or delay for each direction of each of the two connections to each peer. For 30 s it required
every proposal to commit within 5 s, with at most five new terms.

| | seeds | missed 5 s | two leases at once |
|---|---|---|---|
| before | 600 | 68 | 0 |
| after | 1,200 | 14 | 0 |

In all 14 the master had two faults at once: trouble on its connections for entries, and a slow disk, a stuck disk or starvation. Eleven took 5 to 10.5 s.
The three with a stuck disk never recovered, since no voter had synced the entry. That was mended afterwards: a follower's reply now says if it has nothing
left to sync, and the time then counts (`TestMasterWithAStuckDiskWhoseEntriesAreLostHandsOver`). The search was not run again.

## The simulator

Of seeds 1 to 5,000 with the mend, one failed: 4530, on P6, which fails in the same way without it. A replayed KeepAlive, two seconds old, arrived through
the session's former proxy and never reached the master's handling of KeepAlives, presumably because its link had been replaced. The oracle still took that proxy to be
the session's, and so expected a grace period when it crashed. The client had died behind a proxy that went on answering, so the expiry was right. The oracle was left as it is.

## What held

- **Mixed releases.** Two new replicas ran with three of `f1bc38a`, through eight handovers within and across releases and the kill of a master of each.
  The next write always succeeded, within 0.2 s. A handover across releases loses its note, and so starts a grace period. The docs now say so.
- **`bastion handover`** moves a real master that cannot commit, in 0.26 s.
- **By reading only:** the raising and lowering of the length, a release that is heard late or by some, a restart during a successor's wait, the order of held
  renewals and invalidations (C5), the declared waits of F5, and a note that is ahead of the successor's log.

## Suspected, and not shown

- While nothing commits, held renewals are bounded by time (30 s) and not by size. Many sessions that send KeepAlives as fast as they can, during a stall of every disk, could take gigabytes.
- Heartbeats are repeated for 200 ms after a resignation. A follower of an older release takes them for real ones, which may call off its campaign where round trips exceed 10 ms.
- A client that can saturate the master's CPU or link may move the mastership once a minute.

# A master with several faults at once

Code: `internal/core/consensus/stall.go`, `connection.go` and `follower.go`.

## The problem

[A review's search](runs/review-master-lease.md#a-random-search) had found waits of up to 10.5 s when a master had trouble in sending entries and also a slow disk or too little CPU.
That search was not kept. `TestRandomSicknesses` is a new one, with the shipped timeouts, in cells of 3, 5 and 7. It gives each of a minority, usually with the master among them, a random mix of
slow or stuck syncs, starvation, and delay or loss in each direction of each connection. Ten changes begin each second, and each must commit within 5 s.

```sh
go test ./internal/core/consensus -run TestRandomSicknesses -seeds 32000    # 16,000 histories
```

| | histories | in which a change waited for over 5 s |
|---|---|---|
| before | 4,000 | 33 |
| with the first two mends below | 4,000 | 7 |
| with the first four | 10,000 | 4 |
| with all | 16,000 | 2 |

The mends were made for the failures that these same seeds showed, so the last figure is a little flattering.

## The causes

We had expected the allowance for the master's own slow disk to be the cause. It had a part in only a few.

| cause | wait | mend |
|---|---|---|
| The wait for a commit was added up from gaps between ticks, and a gap counted for at most 67 ms. So the clock of a starved master ran at a third of its speed. | up to 13.6 s | A gap counts for up to two election timeouts. With no bound at all, a pause of the whole cell moves the master. |
| The connection for heartbeats was seconds late. The resignation queued behind old heartbeats, which kept the followers from campaigning. | as long as the delay | A resignation goes by both connections. |
| A master whose entries were lost had the longest log, and was elected again. | for ever | For 10 s it waits 2 s longer than the others to campaign. It is not barred, since it may be the only one that can win. |
| The successor was sick too, and took another 2.2 s to find out. | up to 6.6 s | The successor of a sick master has 1 s and three round trips for its first commit. |
| With the master's disk stuck, time counts only while some follower has nothing to sync. A starved master took its unread replies for silence. It also sent entries and heartbeats in bursts, so that every reply found a sync under way. | not measured past 5 s | Replies are judged as of the last tick, and a sync that began a moment ago does not count as one. |

For the fourth we considered a shorter limit for every master, and did not build it. Round trips of 1.5 s must still serve, and busy machines would see more needless handovers.
The short limit applies only once in a row, so that it cannot keep a slow cell without a master.

Each mend has a case in `TestMasterWithSeveralFaultsIsReplacedInTime`, which fails without it. None was tried on real processes with these faults.

## What is left

- History 10875 has three sick replicas of seven, which become master one after another.
- History 14556 has a master with lost entries, heartbeats 0.9 s late, syncs of 1.2 s and starvation. There the allowance for its own disk does matter.
- A master whose commits take just under 2 s stays, though another would be quick.

## Status when a disk is lost during a removal

In the simulator's seed 205625 a replica awaited one with a longer log, which could not be elected either. Both logs had a removal, and a disk of the two remaining members was empty.

Simply to report the worst of a replica's memberships is wrong: the longer log may be about to replace that removal, and to salvage a cell that would have recovered can lose writes.
So a reply to a pre-vote now names the last change of membership that its sender has yet to apply. A candidate looks past the longer logs only if they all name the same change as it has.
An older release names none, and the advice is then as it was. The advice now also says whose disks are lost. It is still two commands, a backup and a restore.

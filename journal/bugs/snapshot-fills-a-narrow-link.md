# A snapshot that fills a narrow link's queue gets its sender replaced

## How it showed

Found by [independent testing of the real programs](../runs/testing-consensus-fixes.md). Every replica had the same narrow uplink, behind a router with a plain queue. A minority came back and needed a snapshot,
while clients made at most five small writes a second. The master "fell silent" and was replaced every 4 to 30 s, and each new master began the snapshot again.

| replicas | link, queue | state | time to catch up | the link needed | elections |
|---|---|---|---|---|---|
| 5 | 10 Mbit/s, 500 ms | 30 MB | over 150 s | 48 s | 10 |
| 3 | 5 Mbit/s, 1 s | 15 MB | 65 s | 24 s | 3 |
| 3 | 10 Mbit/s, 400 ms | 60 MB | 97 s | 48 s | 2 |

It showed in about half of the runs with queues of 400 ms or more, mostly with CUBIC and a few times with BBR, and in none of four with 100 to 200 ms. The release 847fe015 has it too.
Nothing was lost, but the cell had no spare replica meanwhile. Writes stopped for at most 4.8 s, except once for 8.3 s at 2 Mbit/s behind a queue of 2 s.

## Cause

This is inferred, since no packets were captured. A snapshot is limited only to 256 MiB a second, so TCP fills the queue. A heartbeat is dropped, and is resent only after a timeout that the queue has lengthened.
Where routers sent small packets first, no master fell silent in 15 runs.

Also, when two followers are behind, the first to install its snapshot can complete a majority that complains of slow pings. The master resigns, and the other's snapshot is thrown away.

## Fix

It has since been [fixed in another way](../refilling.md#transfers-that-resume-and-spare-a-links-queue), and the two tests below are ordinary ones under new names. Before that we built three forms of a fix, and kept none. In each, the sender read `TCP_INFO` and bounded the bytes that its socket held unacknowledged.

1. The bound was what had been acknowledged in the last 50 ms plus twice the least round trip, and at least 16 KiB. On a nearby link that keeps about 50 ms in the queue.
2. The bound allowed 200 ms of queue, and never fell, so as to yield less to other traffic.
3. The bound was the first form's, but was lifted for good once the delay had kept it under a third of its peak for 2 s, as if that delay were another's.

These are the seconds that the real programs took, on a busy machine, with CUBIC unless BBR is named. Each figure is one run, except on loopback, where there were four.
The first three rows end when the cell is whole, and the rest when the snapshot is installed. The rival is one bulk TCP connection over the same link, which starts 3 s after the follower.

| link, queue, state | no fix | first form | second | third |
|---|---|---|---|---|
| 10 Mbit/s, 500 ms, 30 MB to each of two followers | over 150 | 78, 76 | 98, over 130 | over 130 in all three |
| 5 Mbit/s, 1 s, 15 MB | 97 | 31 | 32 | 31 |
| 10 Mbit/s, 400 ms, 60 MB | over 150 | 56 | 55 | 56 |
| 100 Mbit/s, 100 ms, a round trip of 300 ms, 40 MB | 10.6 | 11.4 | 10.2 | 11.7 |
| the same with BBR | 8.8 | 9.6 | 9.3 | not run |
| loopback, 1 GB | 4.0 to 4.1 | 4.1 to 4.2 | 4.0 to 4.1 | not run |
| 10 Mbit/s, 200 ms, 15 MB, with a rival | 19 | 47 | 18 | 36 |
| the same with a queue of 400 ms | 16, 15 | 52, 50 | 20, 20 | 56 |
| the same with a queue of 1 s | 16, 15 | 91 | 27, 26 | 20 |

**The first form cured the silence, but any other traffic starved it.** No master fell silent in its four runs of the first three rows, against 21 times in three runs without it, which supports the cause above.
But a sender that yields to delay yields to every connection that does not. Beside one, the snapshot took 2.4 to 6 times as long, on links where it had had no trouble.
A slower snapshot is also more easily overtaken by the log. The second and third forms did not cure the case of two followers, and were still slower beside a rival.

Even with the first form, the master resigned over slow pings as the first snapshot was installed, in all four runs. With two followers that cost about 30 s.

It has not been tried to apply the first form only after a follower has lost a snapshot to a change of master. The follower would have to tell the next sender so.

## The transfer now ends

The sender can still be replaced, but its transfer no longer starts again without end. A receiver dropped any transfer of under 8 MiB a second for a later master's, whose link was no wider.
Each time that it does so it now asks a sixteenth as much of the next, twice at most (`replica/snapshotgate.go`, `TestSnapshotOnNarrowLinksDoesNotStartAgainForEver`).
These are the seconds that the real programs took for the first row above, with CUBIC, and one figure for each run:

| | `fc763e37` | with the change |
|---|---|---|
| no other fault | 62, 92, 92, 112, 119 | 62, 62, 63, 89, 92 |
| a handover every 15 s | over 150 in both, with neither installed | 82, 84 |

The first row's runs differ mostly in how many elections they happened to have. The cost is that a second narrow sender in a row is kept, though a third might be quick.
In a cell of three at 5 Mbit/s behind a queue of 1 s, no master was replaced, but a `bastion put` took up to 10 s without the change and 16 s with it. No transfer started again in either run.

## The master resigns between two snapshots

Snapshots that fill the master's link make it slow to answer every follower's pings. In a cell of five, the two sound followers' complaints are no majority, and the complaint of one that is being sent a snapshot does not count.
It counts once that snapshot is installed, though the other still fills the link.

The master cannot tell that from a fault in its link. To ignore complaints while it sends any snapshot would leave a sick master in place for as long as that takes, which can be minutes, and would break P10.
The resignation only delays a spare replica, so it has been left.

## Test

`TestKnownIssueSnapshotOverflowsANarrowLinksQueue` is expected to fail. It shows the overflow on a model of the link, and not the election.
`TestKnownIssueMasterResignsBetweenTwoSnapshots` is expected to fail too, and shows the resignation.

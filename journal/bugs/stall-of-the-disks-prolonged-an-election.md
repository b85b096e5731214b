# A stall of every disk during an election cost 6 s more

## How it showed

A search for flaky tests made every sync in a process wait for 4 s in each 9. Five new cells of `coord`'s tests, all started just before a stall, had no master after a minute.
In the consensus core's test cell, one stall of 1 to 12 s that began during a founding or a failover left a cell of three with no master for 5 to 7 s after the disks came back, in about 205 of 300 timings.

## Cause

A candidate whose vote was still waiting for its disk timed out, dropped that election, and asked for pre-votes again. So did its voters.
Those pre-votes also wait for the disks, so all were granted at once when the stall ended, and the vote was split.
The next wait allowed for three syncs of 1 s, and was doubled for a second election: 6.4 s. We infer that in `coord` it ended in the next stall each time.

## Fix

A replica begins no campaign while its term or vote is being saved, unless a master has asked it to. The first election then finishes when the disks do. No rule of safety changes.

In the same trials, with stalls of 1 and 4 s, 296 or more of 300 cells of three had a master within 1 s, and 285 or more of 300 cells of five. The rest took under 4 s.

## Test

`TestElectionEndsSoonAfterAStallOfEveryDisk`.

## Cost

After an election that does fail on slow disks, a replica may campaign one timeout later than before.

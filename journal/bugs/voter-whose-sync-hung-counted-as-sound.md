# In a quiet cell, a voter whose sync hung counted as sound

## How it showed

Found by independent testing, beside [the same bug for full disks](full-replica-counts-as-sound.md). Status overstated how many failures the cell could take,
and a removal of sound voters was accepted that left the cell waiting for the hung disks. No data was lost.

## Cause

A reply to a heartbeat needs no disk. The master asked only for those replies, and that the voter be within 8 MiB of the log's end, which in a quiet cell holds for many minutes.

## Fix

The master goes by what a replica has acknowledged. An entry is *due* once it has been committed for a second, plus what a round trip and the master's own sync take (`advanceDue` in `consensus/progress.go`).
Even an idle master commits several entries a second. A replica that lacks a due entry is not spare, in status or for a removal, and is given neither a vote nor the mastership. Status says that it is catching up.
The same goes for a replica that no entries reach, for one of an earlier release, and for the master's count of itself.

The time runs from the commit, so the majority that made it always counts, however slow the whole cell is. A limit that each replica put on its own syncs would lack that, and would miss the other cases.

## Test

`TestVoterThatSyncsNoEntriesIsNotSpare`, `TestMasterWhoseSyncHangsDoesNotCountItself` and `TestLearnerThatCouldNotServeGetsNoVote`. `TestVotersThatAreAllSlowOrFarAwayAreSpare` holds the other side.

## Cost

A replica that works, but stays over a second behind a majority, is treated likewise, so `member add` waits for it. An `--election-timeout` above 400 ms raises that limit in proportion.
A disk that has hung within the last second still counts. No format or protocol has changed.

# A master with several faults took over 5 s to go

## How it showed

Found by the random histories of the consensus tests.

Two of 16,000 [random histories](../several-faults.md) had a change that waited for over 5 s. In one the master had lost entries, late heartbeats, a slow disk and too little CPU.
In the other, three replicas of seven could not send entries, and each became master in turn.

## Cause

A master with a slow disk added its own sync time to its limit, in case the others' disks were no quicker. And the third sick master in a row had the usual 2.2 s, in case every first commit was slow.

## Fix

Neither allowance is made once probes show that a majority without the master is ready to commit. That mends the first history.
The second is still just over 5 s where links are slow, and is a known issue. With round trips of 80 ms it takes 5.9 s: 2 s for the first master,
1.25 s for each of the next two, and 0.3 to 0.5 s for each election. Quicker elections alone would not be enough, and shorter limits would depose sound masters.

## Test

A case of `TestMasterWithSeveralFaultsIsReplacedInTime`, and `TestMastershipPassesThreeOfSevenThatCannotSendEntriesInTime`.

## Cost

None.

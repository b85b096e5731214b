# After a restart of the cell, a master with a small disk said that the cell was full

## How it showed

Found by independent testing of the real programs. Three replicas had disks of 64, 400 and 400 MiB, and 19 MiB of files. After all three restarted,
a waiting write was refused as over a cap of 16 MiB, in 4 restarts of 16. The true cap was 100 MiB.

## Cause

Replicas report their room with each audit, and the reports are kept only in memory. A voter that had not reported was taken to be like the master.

## Fix

Until a majority have reported, the master's figures are provisional. It then refuses nothing for want of room, and has the client ask again instead.
That includes every change that frees nothing, if the files take over half of the provisional cap. A voter that has still not been heard is taken to have
the median cap of those that have, whoever is master. To set no cap meanwhile would have let a tenant pass the real one at each restart.

## Test

`TestOneSmallDiskDoesNotLowerTheCapThoughOthersHaveYetToReport` and `TestNothingIsRefusedForWantOfRoomUntilAMajorityHaveReported`.

## Cost

In a cell that is over half full, changes wait for two audits after a restart of the whole cell. Audits are 0.2 s apart; the wait was not measured.

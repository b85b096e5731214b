# A replica with a file that could not be read failed at every start

## How it showed

Found by independent testing of the real programs. Reads of one replica's oldest log segment failed with EIO. It exited at each start, and so a cell that had
rebooted waited for it. Had the block read back as zeros, the replica would have repaired itself.

## Cause

Every error that the system reported was passed on, in case the data was sound.

## Fix

At a start, a file whose reading keeps failing with EIO for 15 s is damaged, and the data is set aside. That needs a disk which can still be written and synced, so a
device that has gone away costs no data. A running replica whose store cannot be read still only exits, and decides at its next start.

Our first fix tried only twice, with no pause. Independent testing showed that two failed reads on two replicas of three then left a sound cell in need of a salvage.
Our second counted 31 attempts, which took 77 s when each read took 2 s to fail. It now goes by the time, with three attempts at least. The file `WITNESS` was also waited for three times over (`TestMarkThatCannotBeReadIsWaitedForOnlyOnce`).

## Test

`TestOnlyAFileThatKeepsFailingToBeReadIsDamage` and `TestBadReadsAreRetriedForALimitedTime`.

## Cost

If a passing fault makes reads fail for 15 s on most replicas as they start, while their writes succeed, the cell needs a salvage from `quarantine/`. It used to wait for the fault to pass.

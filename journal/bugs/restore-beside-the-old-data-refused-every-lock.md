# A restore beside the old data refused every new lock

**Found by** an independent test of the operator's tools in a cell at its limits.

**How it showed.** A cell at 75% of its cap was restored on the same disks, as the runbook lays it out. It came up at over 120%, beyond the reserve. No file or lock could be made, and `elect` said nothing for 30 s.

**Cause.** The old directory lowers the capacity. `restore` checked nothing, and the runbook compared sizes only if the old data was on another disk.

**Fix.** A backup's summary says how much room its files need: the least on which they leave half of the reserve. `restore` refuses a smaller disk before it writes anything, and the runbook's `fits` does so before it stops anything. `--over-cap`, or `OVER_CAP=yes`, restores even so, since in a disaster the files may matter more than new locks. `elect` says after a second that it waits for room, and why. `lock` never waited for room: it fails with the cell's reason.

We did not draw the line at the cap itself, because a cell that was just full must restore on empty disks like its own. Nor do we remove the old data, which may have writes that the backup lacks. The disk is measured before a piped backup is copied to a temporary file, which is often on the same disk and would have counted against it.

**Tests.** `TestRestoreRefusesADiskWithNoRoomForLocksUnlessItIsTold`, `TestRestoreBesideTheOldDataNeedsRoomForLocks`, `TestRestoreAfterEmptiedDisksMeasuresTheBackup`, which was a known issue, and `TestOnlyAWaitForRoomThatLastsIsMentionedAndOnlyOnce`.

**Cost.** The runbook's job verifies the backup twice more, once while the cell is stopped. A script that restores onto so small a disk now needs the flag. A salvage has no backup to measure until it has stopped the cell. The cap on memory is not checked, since `restore` cannot know what `serve` will be given.

**The script** that showed it took any failure of `restore` for a fault of its own. Its copy accepts a refusal that has changed nothing, and then follows the advice: with `--over-cap` the cell came up at 117%, `elect` said why it waited, and 8 s after the old data was moved the cell was at 75% and made files, locks and elections.

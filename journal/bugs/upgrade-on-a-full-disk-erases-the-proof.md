# A first start after an upgrade, on a full disk, erased a good proof

## How it showed

Found by independent testing of the real programs. A cell of three on `a02c09d` had one member dead. Another was restarted with the new program while its disk was full, and then got room.
It stayed `unproven`, and the cell had no master until `bastion vouch`. No data was lost. It came with [the fix for exchanged directories](exchanged-directories-strand-a-replica.md), in `fcb00a26`.

## Cause

A start erases a witness file that its directory does not name, unless only earlier releases have used it. It tells that by a note at the file's end, which was written as soon as the file was opened.
A standby opens the file and writes no mark. So the real start found a file with a note, and no mark that named it.

## Fix

The note is written only after the mark. A start that ends between the two leaves a mark that names the file, so that is kept too.

## Test

`TestEarlierReleasesWitnessIsKeptUntilADirectoryHasNamedIt`.

## Cost

None.

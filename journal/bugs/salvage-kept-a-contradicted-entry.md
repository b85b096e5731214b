# A salvage kept a contradicted entry, and missed a log that had been moved

## How it showed

An independent test of the operator's tools found both by reading, and the tests below reproduced them.
When a replay missed a confirmed sum, `backup --data` advised an `--up-to` that kept the wrong entry, and that backup had no warning.
After a crash in the middle of setting data aside, the backup had the store without the log, and so lacked acknowledged writes.

## Cause

The advice named the entry before the one that carried the confirmation. But the state went wrong at some entry after the last sum that matched.
Data is set aside a file at a time, and the salvage read the directory and `quarantine/incoming` apart.

## Fix

The advice is the last entry whose sum matched. After it has saved a backup, the salvage replays what `--up-to` left out, and says `SUSPECT` if a
contradiction comes before a confirmation. It reads the two folders as one, whichever it is given.

## Test

`TestSalvageKeepsNoContradictedEntryWithoutAWarning`, `TestSalvageOfDataThatWasBeingSetAside`.

## Cost

The advice can leave out a few sound entries. The backup says that they are missing.
